// The synapses of one projection with a built-in rule. A target's spike comes before an input of the same
// tick.
#pragma once

#include "engine/plasticity/changing_projection.h"
#include "engine/plasticity/visit_plan.h"

namespace myelin::engine {

class WorkingCopy;

class PlasticProjection final : public ChangingProjection {
 public:
  PlasticProjection(const TargetPart& part, std::uint32_t index, PlasticSynapses synapses);

  void share_with(LearntState& learnt) override;
  void amend(const ProjectionChange& change, const Amendment& after,
             const std::vector<const PlasticSynapses*>& groups) override;
  void open(Tick tick, const Intake& intake) override { rule_->open(tick, intake); }
  std::uint32_t take_spikes(Tick tick) override { return visits_.open(tick); }
  void plan_ahead(Tick tick) override { plan(tick); }
  void begin(Pass pass, Tick tick, bool sending) override;
  Load load_of(std::uint32_t strip) const override;
  std::optional<float> unit_sent() const override;
  void warm(std::uint32_t strip, std::uint32_t rows) const override;
  Tally visit(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of) override;
  void end_visits(Tick tick) override { rule_->end_visits(tick); }
  void close(Tick tick, NeuronRange slots, std::span<const NeuronId> fired) override;

  void append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const override;
  std::vector<std::uint32_t> last_arrivals(Tick tick) const override { return visits_.spiking(tick); }
  StateView save() const override { return {visits_.save(), rule_->save()}; }
  void load(State saved, Tick tick) override;
  const Amendment& amendment() const override { return amendment_; }
  std::unique_ptr<ChangingProjection> begin_anew(const TargetPart& part) && override;
  void restore(const Amendment& amendment) override;
  void append_set_weights(std::vector<std::uint32_t>& weights) const override;
  void load_set_weights(std::span<const std::uint32_t>& weights) override;

 private:
  struct Scratch;

  // Of the open tick or the one before.
  VisitPlan& plan(Tick tick);
  double unit_under(const Amendment& amendment) const;
  bool has_floats(const Amendment& amendment) const { return sets_floats_ && amendment.largest_set; }
  void keep_first_weights();
  bool uses_kernel() const;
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

  const bool sets_floats_;
  std::unique_ptr<PlasticityRule> rule_;
  Visits visits_;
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
