#pragma once

#include <deque>

#include "engine/delivery.h"
#include "engine/fresh_input.h"
#include "engine/interventions.h"
#include "engine/readout.h"
#include "engine/source_sensors.h"
#include "engine/stimuli.h"
#include "engine/thread_homes.h"

namespace myelin::engine {

class ModuleEngine final : public Engine {
 public:
  ModuleEngine(const Model& model, const Wiring& wiring, ModuleId module, const EngineOptions& options,
               Parallel& parallel);

  Tick tick() const override { return tick_; }

  // In module_step.cpp.
  void prepare(const Intake& intake, Parallel& parallel) override;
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
    Stimuli::Drawn noise;
  };
  struct Band {
    NeuronRange slots;
    std::vector<Segment> segments;
    bool takes_substeps = false;               // which makes its neurons slow
    alignas(64) std::atomic<Slices> free = 0;  // that no thread has taken
  };
  struct alignas(64) SourceClaim {
    std::atomic<bool> taken = false;
  };
  // What one thread works with.
  struct alignas(64) Worker {
    // Neurons that it advanced in one go, and where their spikes are.
    struct Run {
      NeuronRange neurons;
      std::size_t first_spike;
      std::size_t spikes = 0;
    };
    Delivery::Workspace delivery;
    Buffer<float> currents;
    Buffer<NeuronId> fired;
    std::vector<NeuronId> spikes;
    std::vector<Run> runs;

    void note(NeuronRange neurons, std::span<const NeuronId> those_fired);
  };

  InputChannels connect(const Model& model, const Wiring& wiring, ModuleId module,
                        const EngineOptions& options, Parallel& parallel);
  void divide(unsigned threads);
  unsigned width_of(const Parallel& parallel) const;

  // What a thread takes on in a band: its own work, any sums that none has begun, also begun ones, or also
  // others' neurons.
  enum class Reach : std::uint8_t { kHome, kUnbegun, kBegun, kNeurons };
  // In module_threads.cpp.
  void run_pass(bool ahead, Parallel& parallel);
  void work(std::uint32_t seat);
  void help(const Home& home, Worker& worker);
  void fire_sources(NeuronRange pieces, Worker& worker);
  bool visit(std::uint32_t index, const Home& home, Reach reach, Worker& worker);
  void advance_free(Band& band, Slices wanted, Worker& worker);

  // In module_step.cpp.
  void check(std::size_t link, const LinkSpikes& spikes) const;
  void fire(const Sources::Piece& piece, Worker& worker);
  void draw_noise(Band& band);
  void advance(const Band& band, NeuronRange slice, Worker& worker);
  void gather_spikes(std::vector<NeuronId>& fired);

  Tick tick_;
  Tick first_tick_;
  SlotLayout layout_;
  CellState state_;
  std::vector<CellGroup> groups_;  // by population
  Sources sources_;
  std::size_t samples_;  // in each tick
  SourceSensors source_sensors_;
  Interventions interventions_;
  Stimuli stimuli_;
  std::unique_ptr<FreshInput> fresh_input_;  // if a probe needs it
  Readout readout_;
  std::vector<const Link*> links_;
  std::vector<History> histories_;  // of each link, and last of the module itself
  std::deque<Bundle> bundles_;
  Delivery delivery_;
  std::vector<Band> bands_;
  std::vector<SourceClaim> source_claims_;  // for each of the sources' pieces
  std::deque<Worker> workers_;              // by seat
  mutable Seats seats_;

  // Of the present pass.
  bool ahead_ = false;  // of its step
  unsigned working_ = 1;
  std::atomic<bool> failed_ = false;
  std::atomic<bool> gave_up_ = false;  // waiting, so that a thread may have left work
  std::uint64_t events_ = 0;
  std::vector<std::span<const NeuronId>> gathered_;
};

}  // namespace myelin::engine
