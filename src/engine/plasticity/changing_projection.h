// What a module asks of a projection whose synapses change, under a built-in rule or one of the model's own.
//
// The spikes that are taken in during a tick change their synapses in the next. That suits the cells which
// add their input a tick later. For the others, and for probes of conductances, a tick also *previews* its
// own spikes' weights, and changes nothing.
//
// An intervention *amends* the projection between those two passes: it brings every synapse up to date under
// the old terms, and then changes it.
#pragma once

#include "engine/learnt_state.h"
#include "engine/plasticity/visits.h"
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

class ChangingProjection {
 public:
  // Weights in one unit have only band 0, and floats those of weight_bands.h.
  using SumsOfBand = std::function<StripSums(std::uint32_t)>;
  enum class Pass : std::uint8_t { kLearning, kAmending, kPreview };

  ChangingProjection(const TargetPart& part, std::uint32_t index, PlasticSynapses synapses);
  virtual ~ChangingProjection() = default;

  std::uint32_t index() const { return index_; }
  const PlasticSynapses& synapses() const { return synapses_; }
  virtual void share_with(LearntState& learnt) = 0;

  // Before the tick of `after` is opened. The change must last until that is closed. `groups` has the
  // synapses of all the model's projection, these among them.
  virtual void amend(const ProjectionChange& change, const Amendment& after,
                     const std::vector<const PlasticSynapses*>& groups) = 0;
  virtual void open(Tick tick, const Intake& intake) = 0;
  // Before any pass but the first, beside which it may run. Returns what it adds to the digest.
  virtual std::uint32_t take_spikes(Tick tick) = 0;
  // Then planning the open tick while others visit() saves begin() the time.
  virtual void plan_ahead(Tick tick) = 0;
  // Finds the rows of a pass of the open tick. Without `sending`, no input is wanted.
  virtual void begin(Pass pass, Tick tick, bool sending) = 0;
  virtual Load load_of(std::uint32_t strip) const = 0;
  // None if its weights are floats.
  virtual std::optional<float> unit_sent() const { return std::nullopt; }
  // For a thread that is about to visit so many rows.
  virtual void warm(std::uint32_t /*strip*/, std::uint32_t /*rows*/) const {}
  // For every part of the rows in every strip, on any threads.
  virtual Tally visit(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of) = 0;
  virtual void end_visits(Tick /*tick*/) {}
  // As in Learning.
  virtual void close(Tick tick, NeuronRange slots, std::span<const NeuronId> fired) = 0;
  // Once the tick's spikes are in the history.
  virtual void end_tick(Tick /*tick*/) {}

  // Between ticks.
  virtual void append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const = 0;
  // The sources whose spikes its first rows took in at that tick, which was the last.
  virtual std::vector<std::uint32_t> last_arrivals(Tick tick) const = 0;
  // Its visits and its rule. The first are megabytes, so a view of them is saved.
  using State = std::pair<Visits::State, Bytes>;
  using StateView = std::pair<const Visits::State&, Bytes>;
  virtual StateView save() const = 0;
  // Once the histories are loaded. Throws DecodeError.
  virtual void load(State saved, Tick tick) = 0;
  virtual void reseed(const NoiseSeeds& /*seeds*/) {}
  virtual const Amendment& amendment() const = 0;
  // Gives its synapses, with their stored weights and its amendment, to one that begins at the part's first
  // tick.
  virtual std::unique_ptr<ChangingProjection> begin_anew(const TargetPart& part) && = 0;
  // For weights that have it already.
  virtual void restore(const Amendment& amendment) = 0;
  // Weights that no rule changes are not in the LearntState. Once some are set, their owner saves them.
  virtual void append_set_weights(std::vector<std::uint32_t>& /*weights*/) const {}
  // Takes its own from the front. Throws DecodeError.
  virtual void load_set_weights(std::span<const std::uint32_t>& /*weights*/) {}

 protected:
  RuleContext context(const TargetPart& part) const {
    return {part, part.model.projections[index_], spec_, synapses_};
  }
  // Whether any target takes its input from this pass, and whether its events count.
  bool sends_in(Pass pass) const { return pass == Pass::kLearning ? has_late_targets_ : needs_preview_; }
  bool counts_in(Pass pass) const { return (pass == Pass::kLearning) == has_late_targets_; }
  double subrow_size(std::uint32_t strip) const;  // on average

  const std::uint32_t index_;
  const Plasticity spec_;  // in steps
  PlasticSynapses synapses_;

 private:
  bool has_late_targets_ = false;  // that add their input a tick later
  bool needs_preview_ = false;
};

}  // namespace myelin::engine
