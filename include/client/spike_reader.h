#pragma once

#include "base/parallel.h"
#include "client/block_reader.h"
#include "protocol/raster.h"

namespace myelin {

// The spikes of ticks [start, stop): by tick, then module, then neuron, then step.
struct SpikeBatch {
  Tick start = 0;
  Tick stop = 0;
  std::vector<Tick> tick;
  std::vector<ModuleId> module;
  std::vector<NeuronId> neuron;
  std::vector<std::uint8_t> step;  // within the tick
};

// Where spikes are to be written: the columns of a SpikeBatch.
struct SpikeColumns {
  Tick* tick = nullptr;
  ModuleId* module = nullptr;
  NeuronId* neuron = nullptr;
  std::uint8_t* step = nullptr;
};

// The recorded spikes of saved ticks, without gaps. Blocks with many are decoded on several threads, which
// run none of the caller's code.
class SpikeReader {
 public:
  SpikeReader(const RunFolder& folder, const Selection& selection);

  // Overwrites `batch`. False at the end. Throws RunError.
  bool next(SpikeBatch& batch);
  // The same into the caller's own arrays. `make_room` gives those, for so many spikes of ticks [start,
  // stop).
  using MakeRoom = std::function<SpikeColumns(Tick start, Tick stop, std::size_t spikes)>;
  bool write_next(const MakeRoom& make_room);
  // The same without the copying: calls visit(tick, module, neurons) for each tick and module, in order,
  // up to the end of a block. A neuron is there once for each step in which it fired.
  template <class Visit>
  bool visit_next(Visit&& visit) {
    return blocks_.use_next(row_, [&] {
      decode_row();
      for (Tick tick = row_.from; tick < row_.to; ++tick) {
        std::span<const Raster> rest = rasters_;
        for (const ModuleId module : modules_) {
          const std::size_t parts = parts_of(setup_->model, module).size();
          visit(tick, module, without_steps(joined(rest.first(parts), tick), module));
          rest = rest.subspan(parts);
        }
      }
    });
  }
  // During a visit: the step of each of its spikes. Empty if the module has one step in a tick.
  ByteView steps() const { return steps_; }
  // Whether either would return within that time.
  bool wait(Nanos timeout) { return blocks_.wait(timeout); }

 private:
  Parallel& threads_for_row();
  void decode_row();
  void write_tick(Tick tick, const SpikeColumns& columns, std::size_t first) const;
  std::span<const NeuronId> joined(std::span<const Raster> parts, Tick tick);
  std::span<const NeuronId> without_steps(std::span<const NeuronId> spikes, ModuleId module);

  std::shared_ptr<const Setup> setup_;
  std::vector<ModuleId> modules_;
  BlockReader blocks_;
  BlockRow row_;
  std::vector<Raster> rasters_;  // by part
  std::vector<NeuronId> joined_;
  std::vector<NeuronId> neurons_;
  Bytes steps_;
  std::unique_ptr<Parallel> pool_;  // from the first large row on
};

}  // namespace myelin
