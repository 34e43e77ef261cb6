// The input that probed cells take in during a step, and that their state gets only at the start of the next.
// A probe of an exponential conductance, or of what receives in an own cell, shows it. It is summed apart
// from the state, so that a probe changes no bit of anything else.
#pragma once

#include "engine/delivery/slice_input.h"
#include "engine/inputs/projection_changes.h"
#include "engine/inputs/stimuli.h"

namespace myelin::engine {

class FreshInput {
 public:
  // Null if the part has no such probe.
  static std::unique_ptr<FreshInput> of(const Model& model, const Part& part, const Stimuli& stimuli);
  FreshInput(const ModuleSpec& module, const std::vector<NeuronRange>& probed, const Stimuli& stimuli);

  // As in InputChannels.
  void add(const Bundle& bundle, std::span<const InputChannels::Origin> origins);
  void plan_channels() { input_.plan_channels(); }

  // Once the histories have the tick's intake.
  void sum(Step step);
  // Then this for each slice's slots, a band at most at a time.
  void add_previews(const Learning& learning, const ProjectionChanges& changes, Step step, NeuronRange slots,
                    SumSpace& space) {
    learning.deliver(0, layout_.own_among(slots), space, sums_);
    changes.deliver(step, layout_.own_among(slots), sums_);
  }
  void restore(Step step) { input_.restore(step); }
  void follow_gains(Step step) { input_.follow_gains(step); }
  // By slot.
  const float* sums(bool inhibitory) const { return sums_.input(inhibitory); }
  const CellState& state() const { return sums_; }

 private:
  ModuleSpec at_once_;  // the module, with cells that take their input at once
  SlotLayout layout_;   // whose own slots span the probed ones
  std::vector<NeuronRange> probed_slots_;
  const Stimuli& stimuli_;
  Stimuli::Selection selection_;
  SliceInput input_;
  Delivery::Workspace workspace_;
  CellState sums_;
};

}  // namespace myelin::engine
