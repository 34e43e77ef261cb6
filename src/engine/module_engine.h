#pragma once

#include <atomic>
#include <deque>

#include "engine/carried_state.h"
#include "engine/cells/band_states.h"
#include "engine/delivery/delivery.h"
#include "engine/delivery/fresh_input.h"
#include "engine/delivery/slice_input.h"
#include "engine/inputs/interventions.h"
#include "engine/inputs/source_sensors.h"
#include "engine/inputs/stimuli.h"
#include "engine/plasticity/learning.h"
#include "engine/readout.h"

namespace myelin::engine {

class ModuleEngine final : public Engine {
 public:
  ModuleEngine(const Model& model, const Wiring& wiring, ModuleId module, const EngineOptions& options,
               Parallel& parallel);

  Tick tick() const override { return tick_; }
  std::size_t slices() const override { return slices_.size(); }
  bool sends(std::size_t slice) const override { return slices_[slice].sends; }
  LearntState& learnt() const override { return learnt_; }
  void for_each_synapse(std::uint32_t projection, NeuronRange sources,
                        const std::function<void(std::span<const Synapse>)>& visit) const override {
    learning_.for_each_synapse(projection, sources, tick_ * steps_, visit);
  }

  // In module_step.cpp.
  void step(const Intake& intake, TickOutput& output, Parallel& parallel) override;
  bool may_overlap(const Intake& intake) const override;
  bool has_rounds() const override { return longest_round_ < steps_; }
  std::size_t open(const Intake& intake) override;
  void work(std::size_t piece) override;
  std::size_t proceed() override;
  void advance(Tick tick, std::size_t slice) override;
  bool allows_hedges() const override { return overlaps_usually() && delivery_.allows_hedges(); }
  bool advance_hedged(Tick tick, std::size_t slice, BandClaims& claims) override;
  void gather_sent(Tick tick, std::vector<NeuronId>& fired) const override { gather(tick, true, fired); }
  void close(TickOutput& output) override;
  void relearn(const Intake& intake, std::span<const NeuronId> fired, Parallel& parallel) override;

  // In checkpoint.cpp.
  Bytes save_unlearnt(Bytes room) const override;
  void load(ByteView state) override;
  void reseed(std::uint64_t seed) override;
  Digest digest() const override;

  // In take_over.cpp. For a new engine at the parent's tick, after which only its saved state is of use.
  void take_over(const ModuleEngine& parent, const Kinship& kinship, const SentSpikes& sent);
  // For the parent's engine: what a link into its heir has of a tick before the fork.
  std::vector<NeuronId> spikes_for(const Link& link, Tick tick, const Kinship& kinship,
                                   const SentSpikes& sent) const;

 private:
  // The slots of one population in one band.
  struct Segment {
    const CellGroup* group;
    NeuronRange slots;
    Stimuli::Selection stimuli;
  };
  // What a slice has made of one tick.
  struct alignas(64) Harvest {
    std::vector<NeuronId> fired;   // spikes, which ascend once the last round is done
    std::size_t before_round = 0;  // how many of them the earlier rounds fired, until then
    std::uint64_t events = 0;
  };
  // Either cells or spike sources.
  struct Slice {
    NeuronRange slots;
    std::vector<Segment> segments;
    std::span<const Sources::Piece> sources;
    bool sends = false;
    SliceInput* input = nullptr;      // of cells, if a tick has several steps
    std::array<Harvest, 2> harvests;  // by the tick's parity
  };
  // What a tick's slices share.
  struct OpenTick {
    std::vector<float> sensor_currents;
    std::vector<float> probes;
  };
  struct Workspace;

  InputChannels connect(const Model& model, const Wiring& wiring, ModuleId module,
                        const EngineOptions& options, Parallel& parallel);
  void lay_slices(const Wiring& wiring, ModuleId module, unsigned wanted);

  // In module_step.cpp.
  Step present_step() const { return (opened_ - 1) * steps_ + step_; }
  bool is_last_round() const { return step_ + round_ == steps_; }
  // Returns what of it acts.
  const Intake& take_in(const Intake& intake);
  void take_samples(const Intake& intake);
  std::size_t open_round(const Intake& intake, unsigned threads);
  std::size_t proceed_in_round();
  std::size_t pieces_or_slices(std::size_t pieces);
  bool overlaps_usually() const {
    return steps_ == 1 && !hears_own_last_tick_ && learning_.empty() && !fresh_input_;
  }
  bool advance(Tick tick, Slice& slice, NeuronRange together, Workspace& workspace,
               BandClaims* claims = nullptr);
  void advance_round(Slice& slice);
  static void sum_ahead(const Slice& slice);
  NeuronRange band_at(const Slice& slice, std::uint32_t slot) const {
    return overlap(slice.slots, layout_.rest_of_band(slot));
  }
  Upcoming state_of(NeuronRange band, bool with_remainders) const;
  void fire_sources(Step step, const Slice& slice, Workspace& workspace, std::vector<NeuronId>& fired) const;
  void advance_band(Step step, const Slice& slice, NeuronRange band, Workspace& workspace,
                    std::vector<NeuronId>& fired, const LastInput& of_band = {}, BandSums* left = nullptr);
  bool add_last_input(const Segment& segment, Step taken_in, Workspace& workspace, CellState& state,
                      LastInput& last) const;
  bool is_driven_hard(const Segment& segment, Step taken_in) const {
    return taken_in >= first_tick_ * steps_ && !segment.stimuli.strong_on_all.on(taken_in).empty();
  }
  void deal_by_step(std::span<const NeuronId> spikes);
  void close_step(Step step, const std::vector<NeuronId>& fired);
  void close_round();
  void gather(Tick tick, bool only_sent, std::vector<NeuronId>& fired) const;

  // In take_over.cpp.
  void take_histories(const ModuleEngine& parent, const Kinship& kinship, const SentSpikes& sent);
  std::optional<std::size_t> former_link(const Link& link, const Kinship& kinship) const;
  void take_cells(const ModuleEngine& parent);
  History own_past(const Kinship& kinship) const;
  void deliver_last_arrivals(const History& own, const Kinship& kinship);

  // In module_reset.cpp.
  void keep_beginning();
  bool brings_reset(const Intake& intake) const {
    return model_.takes_resets() && !intake.samples.back().empty();
  }
  // The tick from which a sensor acts again after the last reset.
  Tick resumption_of(const Sensor& sensor) const;
  // Whether a sensor of rates holds its last sample again in the next tick to be opened.
  bool resumes_rates() const;
  const Intake& follow_resets(const Intake& intake);
  void reset(const Reset& reset);
  void reset_cells(const Reset& reset);

  // In checkpoint.cpp.
  void restore_inputs();
  void follow_seeds();
  Digest digest_of_band(std::uint32_t band) const;

  const Model& model_;
  const ModuleWiring& wiring_;
  std::atomic<Tick> tick_;
  Tick opened_;      // the next to open
  Tick first_tick_;  // or that of the last reset
  NoiseSeeds seeds_;
  const std::uint32_t numerics_;
  const unsigned threads_;
  const std::uint32_t steps_;  // in a tick
  SlotLayout layout_;
  const std::vector<NeuronRange> slots_of_slices_;
  CellState state_;
  BandStates band_states_{state_, layout_, threads_};
  std::vector<CellGroup> groups_;  // by population
  // Whether all can add a LastInput themselves.
  const bool cells_take_input_ =
      std::ranges::none_of(groups_, [](const CellGroup& group) { return group.own != nullptr; });
  Sources sources_;
  const Intake no_intake_;  // what the steps after a tick's first take in: an empty sample for each sensor
  SourceSensors source_sensors_;
  Learning learning_;
  ProjectionChanges projection_changes_;
  Interventions interventions_;
  Stimuli stimuli_;
  std::unique_ptr<FreshInput> fresh_input_;  // if a probe needs it
  Readout readout_;
  std::vector<const Link*> links_;
  std::vector<History> histories_;  // of each link, and last of the module itself
  std::deque<Bundle> bundles_;
  mutable LearntState learnt_;
  bool hears_own_last_tick_ = false;
  std::uint32_t longest_round_ = steps_;
  // With several steps in a tick, these deliver instead of `delivery_`.
  std::deque<SliceInput> slice_inputs_;
  Delivery delivery_;
  const std::function<void(std::size_t)> advance_round_ = [this](std::size_t slice) {
    advance_round(slices_[slice]);
  };
  const std::function<void(std::size_t)> sum_ahead_ = [this](std::size_t slice) {
    sum_ahead(slices_[slice]);
  };
  // Of the present stage. The two go through their stages side by side. All threads wait for each cache line
  // that a round has changed, so these share one.
  alignas(kCacheLine) std::size_t learning_pieces_ = 0;
  std::size_t delivery_pieces_ = 0;
  std::size_t first_delivery_pieces_ = 0;  // as it was last opened
  bool opens_delivery_beside_ = false;     // in the first of learning's pieces
  unsigned round_threads_ = 1;
  // Of the tick that was opened last.
  std::uint32_t step_ = 0;   // the first of the present round
  std::uint32_t round_ = 1;  // its steps
  bool pieces_are_slices_ = false;
  std::uint64_t events_ = 0;  // of the steps of tick() so far, without the slices' own
  alignas(kCacheLine) std::vector<std::vector<NeuronId>> fired_by_step_{steps_};  // scratch
  std::vector<Slice> slices_;
  std::array<OpenTick, 2> open_ticks_;  // by parity
  std::vector<Digest> band_digests_;
  Tick digested_ = -1;  // the tick at whose start they were right
  // If the model takes resets.
  std::vector<std::vector<float>> first_cells_;  // by array and own slot
  Bytes first_learnt_;
  std::vector<std::vector<float>> last_samples_;  // of the sensors that hold them
  Intake heeded_;
};

}  // namespace myelin::engine
