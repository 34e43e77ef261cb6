// The state of a module's neurons, and the constants that advance it. docs/guide/cells.md has the equations.
#pragma once

#include <array>

#include "engine/buffer.h"
#include "engine/cells/parameters.h"
#include "engine/cells/slot_layout.h"
#include "engine/delivery/fold_kernels.h"
#include "engine/engine.h"

namespace myelin::engine {

// A refractory neuron keeps no potential, so `v` holds its countdown instead: these bits, a float far above
// any voltage, plus the steps left. That saves an array that every step would read and write.
inline constexpr std::int32_t kHeld = 0x7e000000;

inline constexpr int kConductanceSubsteps = 4;
inline constexpr int kAlphaSubsteps = 12;  // a fast one rises and falls within a quarter of a tick
inline constexpr int kAdaptiveSubsteps = 8;

// An IF_cond_ cell shares its substeps out among a tick's steps. Shorter ones would lose more to rounding
// than they gain.
constexpr int substeps_in_step(int in_tick, std::uint32_t steps) {
  return std::max((in_tick - 1) / static_cast<int>(steps) + 1,
                  2);  // one would overlook a crossing of the threshold
}

// Arrays by slot.
class CellState {
 public:
  // `settable` says whether the module takes interventions.
  CellState(const ModuleSpec& module, const SlotLayout& layout, bool settable = false,
            std::uint32_t numerics = kNumericsVersion);
  // Zero arrays of the same kinds, for only some of the slots.
  CellState(const CellState& whole, NeuronRange slots);

  // Above v_rest, except in Izhikevich cells.
  float* v() { return array(0); }
  const float* v() const { return array(0); }
  // Where weights are added, as sizes: currents or conductances that decay. For delta synapses it is the
  // input of this step, and for alpha synapses what feeds alpha().
  float* input(bool inhibitory) { return array(inhibitory ? 2 : 1); }
  const float* input(bool inhibitory) const { return array(inhibitory ? 2 : 1); }
  // The currents or conductances of alpha synapses, if any of the module's cells has them.
  float* alpha(bool inhibitory) { return array(arrays_ - (inhibitory ? 1 : 2)); }
  const float* alpha(bool inhibitory) const { return array(arrays_ - (inhibitory ? 1 : 2)); }
  // `u` or `w`, if any of the module's cells has one.
  float* adaptation() { return array(3); }
  const float* adaptation() const { return array(3); }
  // What rounding has left out of `v` or of the adaptation, in cells that keep that.
  float* remainder(bool of_adaptation) { return array(first_remainder_ + (of_adaptation ? 1 : 0)); }
  const float* remainder(bool of_adaptation) const {
    return array(first_remainder_ + (of_adaptation ? 1 : 0));
  }

  // What own cells' receptors get in a step. It is zero between steps, and so is not among arrays().
  float* arrivals(std::size_t receptor) { return array(arrays_ + receptor); }
  const float* arrivals(std::size_t receptor) const { return array(arrays_ + receptor); }
  std::size_t receptors() const { return values_.size() / stride_ - arrays_; }

  // Calls add(slots, inlets) with the places where the sizes of such weights go, for all that have some.
  template <class Add>
  void for_each_inlet(const Receptors& receptors, bool inhibitory, NeuronRange slots, const Add& add) {
    const Inlet by_sign{input(inhibitory), 1};
    auto own =
        std::ranges::partition_point(own_, [&](const Own& each) { return each.slots.last <= slots.first; });
    for (; own != own_.end() && own->slots.first < slots.last; slots.first = (own++)->slots.last) {
      if (slots.first < own->slots.first)
        add(NeuronRange{slots.first, own->slots.first}, std::span(&by_sign, 1));
      std::array<Inlet, equations::kMostReceptors> room;
      const std::span<const Inlet> inlets = find_inlets(*own->cell, receptors, inhibitory, room);
      if (!inlets.empty()) add(overlap(slots, own->slots), inlets);
    }
    if (!is_empty(slots)) add(slots, std::span(&by_sign, 1));
  }

  std::size_t arrays() const { return arrays_; }
  float* array(std::size_t index) { return values_.data() + index * stride_ - origin_; }
  const float* array(std::size_t index) const { return values_.data() + index * stride_ - origin_; }

 private:
  struct Own {
    NeuronRange slots;
    const equations::OwnCell* cell;
  };

  std::span<const Inlet> find_inlets(const equations::OwnCell& cell, const Receptors& receptors,
                                     bool inhibitory, std::span<Inlet> room);

  std::vector<Own> own_;  // the populations of own cells
  std::size_t first_remainder_;
  std::size_t arrays_;
  std::size_t origin_ = 0;  // the slot of each array's first value
  std::size_t stride_;
  Buffer<float> values_;
};

// What a cell's update reads. Each cell uses some. Times are in steps.
//
// A fine step leaves so nearly all of a decaying value that single precision would miss the rate of decay by
// up to 1e-4. So current-based cells then have the share that is lost in kLeak, kDecayE and kDecayI.
enum class Term : std::uint8_t {
  kOffset,     // i_offset
  kRest,       // what `v` counts from
  kThreshold,  // where it fires
  kRheobase,   // the strongest drive that only approaches the threshold: see short_of_threshold()
  kReset,
  kAfterSpike,  // the reset, or a countdown
  kLeak,        // the share of `v` that a step leaves; in conductance cells, the leak conductance
  kGain,        // mV for 1 nA over a step; in conductance cells, over a substep; Izhikevich's step in ms
  kDecayE,      // the share of the synaptic state that a step leaves; in conductance cells, a substep
  kDecayI,
  kEffectE,  // mV for 1 nA at the start of the step; in conductance cells, the substep's mean over its start
  kEffectI,
  kFeedE,  // alpha synapses: what an input of 1 adds to the current or conductance over that time,
  kFeedI,
  kFedEffectE,  // and its effect meanwhile, in the units of kEffectE
  kFedEffectI,
  kReversalE,
  kReversalI,
  kRate,       // the share of its way to its goal that the adaptation goes in a step
  kCoupling,   // that goal for 1 mV
  kJump,       // of the adaptation at a spike
  kOnset,      // of the exponential current: v_thresh,
  kSharpness,  // 1 / delta_T,
  kUpswing,    // and its size at v_thresh
  // Conductance cells again, for a whole step at once. Substeps gather only the terms above these.
  kStepLeak,  // 1 / tau_m
  kStepGain,
  kStepDecayE,
  kStepDecayI,
  kStepEffectE,  // the step's mean over its start, and over the capacitance
  kStepEffectI,
  kEarlyE,  // how long before the middle of the step the conductance acts, on average
  kEarlyI,
  kStepFeedE,
  kStepFeedI,
  kStepFedEffectE,
  kStepFedEffectI,
  kFedEarlyE,
  kFedEarlyI,
  kStepRate,
  kMostCalm,  // the largest conductance, over the capacitance, for which one step is accurate
  kWidth,     // delta_T
  kFarBelow,  // where the exponential current is negligible
  kCount,
};

template <class T>
struct Terms {
  std::array<T, static_cast<std::size_t>(Term::kCount)> values;
  T& operator[](Term term) { return values[static_cast<std::size_t>(term)]; }
  const T& operator[](Term term) const { return values[static_cast<std::size_t>(term)]; }
};

// One value for each slot of a range, or one for all. Either way a vector can be loaded from at().
template <class Number>
struct ColumnOf {
  const Number* values = nullptr;
  std::uint32_t origin = 0;  // the slot of the first value
  std::uint32_t mask = 0;    // all ones if they vary
  const Number* at(std::uint32_t slot) const { return values + ((slot - origin) & mask); }
};
using Column = ColumnOf<float>;

class OwnCells;

// A population that is no spike source.
struct CellGroup {
  Cell cell = Cell::kIfCurrExp;
  NeuronRange slots;
  NeuronId first_neuron = 0;
  std::uint32_t numerics = kNumericsVersion;
  std::uint32_t steps = 1;  // in a tick
  bool keeps_remainders = false;
  bool varies = false;  // whether any term but the offset differs between neurons
  Terms<Column> terms;
  Terms<float> shared{};  // each term's first value
  Terms<Buffer<float>> storage;
  std::shared_ptr<OwnCells> own;  // for own cells, whose only term is an offset of 0

  // Whether a step is short beside its time constants.
  bool has_fine_steps() const { return steps > 1 || keeps_remainders; }
  // In the units of the model file.
  float potential(const CellState& state, std::uint32_t slot) const;
  bool is_refractory(const CellState& state, std::uint32_t slot) const;
  // Unless the neuron is refractory.
  void shift_potential(CellState& state, std::uint32_t slot, double change) const;
};

// Of the population's own slots, which must be some. Also sets their initial state.
CellGroup build_cells(const Model& model, ModuleId module, std::uint32_t population, const SlotLayout& layout,
                      CellState& state, std::uint32_t numerics = kNumericsVersion);
// Works out again the terms that depend on what has changed.
void retune_cells(const Parameters& parameters, const ParameterChange& changed, CellGroup& group);

}  // namespace myelin::engine
