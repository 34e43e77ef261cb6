#pragma once

#include <deque>

#include "engine/delivery.h"
#include "engine/readout.h"
#include "engine/sources.h"
#include "engine/stimuli.h"

namespace myelin::engine {

class ModuleEngine final : public Engine {
 public:
  ModuleEngine(const Model& model, const Wiring& wiring, ModuleId module, const EngineOptions& options,
               Parallel& parallel);

  Tick tick() const override { return tick_; }
  void step(const Intake& intake, TickOutput& output, Parallel& parallel) override;

  // In checkpoint.cpp.
  Bytes save(Bytes room) const override;
  void load(ByteView state) override;
  Digest digest(Parallel& parallel) const override;

 private:
  // The slots of one population in one band.
  struct Segment {
    const CellGroup* group;
    NeuronRange slots;
    Stimuli::Selection stimuli;
  };
  struct alignas(64) Band {
    std::vector<Segment> segments;
    Buffer<NeuronId> fired;
    std::size_t fired_count = 0;
    std::uint64_t events = 0;
  };
  // A thread's share of a step: a run of bands, from their input to their spikes.
  struct Task {
    Delivery::Workspace delivery;
    Buffer<float> currents;
    alignas(64) std::uint32_t next_band = 0;  // taken atomically
  };

  void connect(const Model& model, const Wiring& wiring, ModuleId module, const SynapseLists* lists,
               Parallel& parallel);
  void divide(unsigned threads);
  void take_in(const Intake& intake);
  void run(std::size_t task);
  void advance(std::uint32_t band, Task& task);
  void gather_spikes(std::vector<NeuronId>& fired);
  void for_each_task(Parallel& parallel, const std::function<void(std::size_t)>& body) const;

  Tick tick_;
  Tick first_tick_;
  SlotLayout layout_;
  CellState state_;
  std::vector<CellGroup> groups_;  // by population
  Sources sources_;
  Stimuli stimuli_;
  Readout readout_;
  std::vector<const Link*> links_;
  std::vector<History> histories_;  // of each link, and last of the module itself
  std::deque<Bundle> bundles_;
  Delivery delivery_;
  std::vector<Band> bands_;
  std::vector<Task> tasks_;
  std::vector<NeuronId> cell_spikes_;
};

}  // namespace myelin::engine
