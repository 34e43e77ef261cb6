#pragma once

#include "client/block_reader.h"
#include "protocol/raster.h"

namespace myelin {

// The spikes of ticks [start, stop): by tick, then module, then neuron.
struct SpikeBatch {
  Tick start = 0;
  Tick stop = 0;
  std::vector<Tick> tick;
  std::vector<ModuleId> module;
  std::vector<NeuronId> neuron;

  void add(Tick fired, ModuleId in, std::span<const NeuronId> neurons) {
    tick.insert(tick.end(), neurons.size(), fired);
    module.insert(module.end(), neurons.size(), in);
    neuron.insert(neuron.end(), neurons.begin(), neurons.end());
  }
};

// The recorded spikes of saved ticks, without gaps.
class SpikeReader {
 public:
  SpikeReader(const RunFolder& folder, const Selection& selection);

  // Overwrites `batch`. False at the end. Throws RunError.
  bool next(SpikeBatch& batch);
  // The same without the copying: calls visit(tick, module, neurons) for each tick and module, in order,
  // up to the end of a block.
  template <class Visit>
  bool visit_next(Visit&& visit) {
    return blocks_.use_next(row_, [&] {
      decode_row();
      for (Tick tick = row_.from; tick < row_.to; ++tick) {
        std::span<const Raster> rest = rasters_;
        for (const ModuleId module : modules_) {
          const std::size_t parts = parts_of(setup_->model, module).size();
          visit(tick, module, joined(rest.first(parts), tick));
          rest = rest.subspan(parts);
        }
      }
    });
  }
  // Whether either would return within that time.
  bool wait(Nanos timeout) { return blocks_.wait(timeout); }

 private:
  void decode_row();
  std::span<const NeuronId> joined(std::span<const Raster> parts, Tick tick);

  std::shared_ptr<const Setup> setup_;
  std::vector<ModuleId> modules_;
  BlockReader blocks_;
  BlockRow row_;
  std::vector<Raster> rasters_;  // by part
  std::vector<NeuronId> joined_;
};

}  // namespace myelin
