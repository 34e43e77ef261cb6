// The synapses of one plastic projection, with their rule.
//
// The spikes that are taken in during a tick change their synapses in the next, since a target's spike of the
// same tick comes first. That suits the cells which add their input a tick later. For the others, and for
// probes of conductances, a tick also *previews* its own spikes' weights, and changes nothing.
#pragma once

#include "engine/learnt_state.h"
#include "engine/plasticity/visit_plan.h"

namespace myelin::engine {

class PlasticProjection {
 public:
  enum class Pass : std::uint8_t { kLearning, kPreview };

  // `bundles` are as in PlasticSynapses.
  PlasticProjection(const TargetPart& part, std::uint32_t index, std::span<const Bundle> bundles,
                    Parallel& parallel);

  std::uint32_t index() const { return index_; }
  const PlasticSynapses& synapses() const { return synapses_; }
  void share_with(LearntState& learnt);

  // Returns what the tick adds to the digest.
  std::uint32_t open(Tick tick, const Intake& intake);
  // Of the open tick or the one before. Making that of the open one while others visit() saves begin() the
  // time.
  VisitPlan& plan(Tick tick);
  // Finds the rows of a pass of the open tick. Without `sending`, no input is wanted.
  void begin(Pass pass, Tick tick, bool sending);
  Load load_of(std::uint32_t strip) const;
  bool sends() const { return sends_; }
  // For every part of the rows in every strip, on any threads. `sums` are needed if it sends().
  Tally visit(std::uint32_t strip, NeuronRange rows, const StripSums* sums);
  void close(Tick tick) { rule_->close(tick); }

  // Between ticks.
  void append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const;
  // Its visits and its rule. The first are megabytes, so a view of them is saved.
  using State = std::pair<Visits::State, Bytes>;
  using StateView = std::pair<const Visits::State&, Bytes>;
  StateView save() const { return {visits_.save(), rule_->save()}; }
  // Once the histories are loaded. Throws DecodeError.
  void load(State saved, Tick tick);

 private:
  struct Scratch;

  RuleContext context(const TargetPart& part) const {
    return {part, part.model.projections[index_], spec_, synapses_};
  }
  double subrow_size(std::uint32_t strip) const;  // on average
  Tally visit_in_bulk(std::uint32_t strip, NeuronRange rows, const StripSums* sums, Scratch& scratch);
  Tally visit_plainly(std::uint32_t strip, NeuronRange rows, const StripSums* sums, Scratch& scratch);
  // Of the synapses from `place` on, whose targets `scratch` has.
  SynapseValues read(std::uint32_t place, Scratch& scratch) const;
  // Also appends their events to `scratch`. Returns the checksum.
  std::uint32_t update(const DueRow& due, std::uint32_t place, const StripSums* sums, Scratch& scratch);

  const std::uint32_t index_;
  const Plasticity& spec_;
  PlasticSynapses synapses_;
  std::unique_ptr<PlasticityRule> rule_;
  Visits visits_;
  bool has_late_targets_ = false;  // that add their input a tick later
  bool needs_preview_ = false;

  std::array<VisitPlan, 2> plans_;  // by the tick's parity

  // Of the present pass.
  VisitPlan* plan_ = nullptr;
  std::uint32_t rows_ = 0;  // the first so many of that
  bool stores_ = false;
  bool sends_ = false;
  bool counts_ = false;
};

}  // namespace myelin::engine
