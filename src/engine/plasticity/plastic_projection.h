// The synapses of one plastic projection, with their rule.
//
// The spikes that are taken in during a tick change their synapses in the next, since a target's spike of the
// same tick comes first. That suits the cells which add their input a tick later. For the others, and for
// probes of conductances, a tick also *previews* its own spikes' weights, and changes nothing.
//
// An intervention *amends* the projection between those two passes: it brings every synapse up to date under
// the old terms, and then changes it.
#pragma once

#include "engine/learnt_state.h"
#include "engine/plasticity/visit_plan.h"
#include "model/projection_change.h"

namespace myelin::engine {

// What interventions have done to a projection, besides writing its weights.
struct Amendment {
  std::optional<Tick> tick;  // of the last
  bool frozen = false;
  // Of weights that no rule changes: the factor of the model's, and the largest that has been set, as scaled
  // since. They decide the unit, so it is the same in every part. From numerics 4 on, set weights need none.
  double gain = 1;
  std::optional<double> largest_set;
  MYELIN_FIELDS(tick, frozen, gain, largest_set)
};

// Of some visits.
struct Tally {
  std::uint64_t events = 0;
  std::uint32_t checksum = 0;
  void add(const Tally& more) { *this = {events + more.events, checksum + more.checksum}; }
};

class WorkingCopy;

class PlasticProjection {
 public:
  // Weights in one unit have only band 0, and floats those of weight_bands.h.
  using SumsOfBand = std::function<StripSums(std::uint32_t)>;
  enum class Pass : std::uint8_t { kLearning, kAmending, kPreview };

  // `bundles` are as in PlasticSynapses.
  PlasticProjection(const TargetPart& part, std::uint32_t index, std::span<const Bundle> bundles,
                    Parallel& parallel);

  std::uint32_t index() const { return index_; }
  const PlasticSynapses& synapses() const { return synapses_; }
  void share_with(LearntState& learnt);

  // Before the tick of `after` is opened. The change must last until that is closed. `groups` has the
  // synapses of all the model's projection, these among them.
  void amend(const ProjectionChange& change, const Amendment& after,
             const std::vector<const PlasticSynapses*>& groups);
  void open(Tick tick, const Intake& intake) { rule_->open(tick, intake); }
  // Before any pass but the first, beside which it may run. Returns what it adds to the digest.
  std::uint32_t take_spikes(Tick tick) { return visits_.open(tick); }
  // Of the open tick or the one before. Making that of the open one while others visit() saves begin() the
  // time.
  VisitPlan& plan(Tick tick);
  // Finds the rows of a pass of the open tick. Without `sending`, no input is wanted.
  void begin(Pass pass, Tick tick, bool sending);
  Load load_of(std::uint32_t strip) const;
  // None if its weights are floats.
  std::optional<float> unit_sent() const;
  // For a thread that is about to visit so many rows, in a pass that threads may share.
  void warm(std::uint32_t strip, std::uint32_t rows, bool is_shared) const;
  // For every part of the rows in every strip, on any threads.
  Tally visit(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of);
  void end_visits(Tick tick) { rule_->end_visits(tick); }
  // As in Learning.
  void close(Tick tick, NeuronRange slots, std::span<const NeuronId> fired);

  // Between ticks.
  void append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const;
  // Its visits and its rule. The first are megabytes, so a view of them is saved.
  using State = std::pair<Visits::State, Bytes>;
  using StateView = std::pair<const Visits::State&, Bytes>;
  StateView save() const { return {visits_.save(), rule_->save()}; }
  // Once the histories are loaded. Throws DecodeError.
  void load(State saved, Tick tick);
  // For weights that have it already.
  void restore(const Amendment& amendment);
  // Weights that no rule changes are not in the LearntState. Once some are set, their owner saves them.
  void append_set_weights(std::vector<std::uint32_t>& weights) const;
  // Takes its own from the front. Throws DecodeError.
  void load_set_weights(std::span<const std::uint32_t>& weights);

 private:
  struct Scratch;

  RuleContext context(const TargetPart& part) const {
    return {part, part.model.projections[index_], spec_, synapses_};
  }
  double unit_under(const Amendment& amendment) const;
  bool has_floats(const Amendment& amendment) const { return sets_floats_ && amendment.largest_set; }
  void keep_first_weights();
  bool uses_kernel() const;
  double subrow_size(std::uint32_t strip) const;  // on average
  // Takes synapses through a stretch, and calls at_spike() after each of its spikes but the last.
  void follow(const Stretch& stretch, const SynapseValues& values, Scratch& scratch,
              const auto& at_spike) const;
  // These return the checksum. Without `sent` they send nothing.
  std::uint32_t visit_in_bulk(std::uint32_t strip, NeuronRange rows, SentWeights* sent, Scratch& scratch);
  std::uint32_t visit_leftovers(std::uint32_t strip, std::uint32_t first_row, SentWeights* sent,
                                Scratch& scratch);
  std::uint32_t visit_exactly(std::uint32_t strip, NeuronRange rows, SentWeights* sent, Scratch& scratch);
  // Of the synapses that `scratch` has read.
  std::uint32_t update(std::uint32_t visit, const SynapseValues& values, SentWeights* sent, Scratch& scratch);
  std::uint32_t write(std::uint32_t seed, Scratch& scratch);
  std::uint32_t amend_source(NeuronId source, Scratch& scratch);
  std::uint32_t amend_floats(NeuronId source, std::vector<Synapse>& listed);
  Tally visit_floats(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of, WorkingCopy& copy);

  const std::uint32_t index_;
  const Plasticity spec_;  // in steps
  const bool sets_floats_;
  PlasticSynapses synapses_;
  std::unique_ptr<PlasticityRule> rule_;
  Visits visits_;
  bool has_late_targets_ = false;  // that add their input a tick later
  bool needs_preview_ = false;
  Amendment amendment_;
  // Those of the open tick, until they are made, and what each leads to.
  std::vector<std::pair<const ProjectionChange*, Amendment>> changes_;
  std::vector<const PlasticSynapses*> groups_;
  std::vector<std::uint32_t> first_weights_;  // for going back to before any was set

  std::array<VisitPlan, 2> plans_;  // by the tick's parity

  // Of the present pass.
  Tick tick_ = 0;
  bool amends_ = false;  // and then its rows are whole sources, all under the first strip
  VisitPlan* plan_ = nullptr;
  std::uint32_t rows_ = 0;  // the first so many of that
  bool stores_ = false;
  bool sends_ = false;
  bool counts_ = false;
};

}  // namespace myelin::engine
