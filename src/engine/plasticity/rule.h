// What a rule of plasticity has to say. A synapse is brought up to date only when its row is *visited*: by a
// spike, or after a long silence, to *settle* it while the spikes that it depends on are still remembered.
//
// In this folder a tick is one step of the target's module, and delays and time constants count such steps.
#pragma once

#include <utility>

#include "engine/engine.h"
#include "engine/plasticity/bulk_kernels.h"
#include "engine/plasticity/spike_feed.h"

namespace myelin::engine {

// The time from one visit of a row to the next. Its ticks are those in which spikes are taken in.
struct Stretch {
  Tick from = 0;
  Tick to = 0;
  bool ends_in_spike = false;
  Tick last_spike = 0;
  double trace = 0;  // what fire() returned
  std::uint32_t source = 0;
  Tick delay = 0;
  // Further spikes at its end, from a source whose steps are finer. Each ends a stretch of no length.
  std::uint8_t repeats = 0;
  // Whether an amendment takes the place of a visit at its start, or at its end.
  bool follows_amendment = false;
  bool ends_in_amendment = false;
  // How far past its end an amendment took the row, while the spike that ends it was still in the dendrite.
  std::uint16_t overtaken_by = 0;

  Stretch of_a_repeat() const { return {to, to, true, to, 0, source, delay, 0, false, false, overtaken_by}; }
  // The time in which that spike alone has yet to be paired.
  Stretch overtaken() const { return {to, to + overtaken_by, false, to, 1, source, delay}; }
};

// A row, and the stretch that its visit ends.
struct DueRow {
  std::uint32_t row;
  Stretch stretch;
};

// Some of a row's synapses. Each span is followed by kLanes values of padding.
struct SynapseValues {
  std::span<const std::uint32_t> slots;
  std::span<double> weights;
  std::span<double> eligibilities;
  std::uint32_t place = 0;  // of the first
};

// The part that synapses end in.
struct TargetPart {
  const Model& model;
  const ModuleWiring& wiring;
  const SlotLayout& layout;
  Tick first_tick;
  std::uint32_t numerics;
  // Of its own neurons' spikes, and of those of any group that it hears.
  InputChannels::Origin own;
  std::function<std::vector<InputChannels::Origin>(const Group&)> origins_of;
  double threads = 1;  // that are likely to work on it at once
  bool fails_unless_finite = true;

  // With the cells between scattered ones, as its slots have them.
  Group own_targets(const Projection& projection) const {
    return clipped(projection.to.spanned(), layout.own_neurons());
  }
};

// What a rule is built from.
struct RuleContext : TargetPart {
  const Projection& projection;
  const Plasticity& plasticity;
  const PlasticSynapses& synapses;

  double steps_in_a_ms() const { return model.steps_of(projection.to); }
};

// For how long after a spike a row's synapses may change, and how often they are settled meanwhile.
struct Settling {
  Tick lifetime = 0;
  Tick period = 1;
};

class PlasticityRule {
 public:
  explicit PlasticityRule(Settling schedule) : settling(schedule) {}
  virtual ~PlasticityRule() = default;

  // Before the rows of a tick are visited, and after.
  virtual void open(Tick /*tick*/, const Intake& /*intake*/) {}
  virtual void end_visits(Tick /*tick*/) {}
  // Then once for each target, on any threads.
  virtual void close(const Closing& /*some*/) {}

  // A source's spike, which its first row takes in at `tick`, `age` ticks after the last. `trace` is the
  // source's own, and 0 once its lifetime is over. Returns what the spike's stretches get.
  virtual double fire(std::uint32_t source, Tick tick, Tick age, double& trace) = 0;
  // From the weights after the visit that begins the stretch to those after the one that ends it.
  virtual void change(const Stretch& stretch, const SynapseValues& values) const = 0;
  // From those weights to what all spikes at the stretch's end send, if the rule changes no weight.
  virtual void release(const Stretch& /*stretch*/, const SynapseValues& /*values*/, bool /*stores*/) {}
  // What change() will read of some targets.
  virtual void prefetch(NeuronRange /*slots*/) const {}
  // And of the synapses from a place on, if it has values for each.
  virtual void prefetch_synapses(std::uint32_t /*first*/, std::uint32_t /*count*/) const {}
  // The same for the leftovers of some rows, or of one target.
  virtual void prefetch_rows(std::span<const DueRow> /*rows*/) const {}
  virtual void prefetch_target(std::uint32_t /*slot*/) const {}
  // Whether a bulk kernel does that for most synapses, given what fill_in() adds to the rows' numbers and
  // seeds. Its bits differ from change()'s, so which synapses it leaves must not depend on the part.
  virtual bool has_kernel() const { return true; }
  virtual void fill_in(std::span<const DueRow> rows, BulkTerms& terms) = 0;
  // Where a stretch must end to have all that has happened before `tick`.
  virtual Tick present(Tick tick, Tick /*delay*/) const { return tick - 1; }

  // Its own values for each synapse that change.
  virtual std::vector<LearntState::Column> columns() { return {}; }
  // What else does not follow from the histories.
  virtual Bytes save() const { return {}; }
  // Once the histories are loaded. Throws DecodeError.
  virtual void load(ByteView saved, Tick tick) = 0;

  const Settling settling;
};

std::unique_ptr<PlasticityRule> stdp_rule(const RuleContext& context);
std::unique_ptr<PlasticityRule> dopamine_rule(const RuleContext& context);
std::unique_ptr<PlasticityRule> teacher_rule(const RuleContext& context);
std::unique_ptr<PlasticityRule> tsodyks_rule(const RuleContext& context);

}  // namespace myelin::engine
