// A whole step of a conductance cell at once, with no division. It holds for *calm* neurons: those whose
// conductance is moderate, and that cannot fire in this step. The others must take substeps instead.
#if defined(MYELIN_ENGINE_CELL_CALM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_CELL_CALM_INL_H
#undef MYELIN_ENGINE_CELL_CALM_INL_H
#else
#define MYELIN_ENGINE_CELL_CALM_INL_H
#endif

#include "engine/cells/cell_equations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// How `v` moves over a step if there is no threshold and no exponential current.
struct Drift {
  Floats conductance;  // its mean, over the capacitance
  Floats relaxed;      // the part of an Euler step that relaxation really makes
  Floats change;
  Floats mean;    // of `v`
  Floats swing;   // the furthest that it can stray from a straight path, since synapses act mostly early
  Floats growth;  // how many widths delta_T the exponential current would add along that path
};

// Where a relaxing path has its mean, as a share of its change.
HWY_INLINE Floats middle(Floats conductance) { return conductance * splat(1.0F / 12) + splat(0.5F); }

// The adaptation's change over a step in which `v` has this mean.
template <class Terms>
HWY_INLINE Floats adapted(const auto& n, Floats mean, const Terms& term) {
  return term(Term::kStepRate) * (term(Term::kCoupling) * mean - n.adaptation);
}

// The conductance of one sign over a step.
struct Course {
  Floats mean;   // over the capacitance
  Floats pull;   // on `v`, were it to stay
  Floats early;  // those two, times how long before the middle of the step they act
  Floats lead;
};

HWY_INLINE Course decaying(Floats mean, Floats early, Floats distance) {
  const Floats pull = mean * distance;
  return {mean, pull, mean * early, pull * early};
}

HWY_INLINE Course with_fed(Floats mean, Floats early, Floats fed_mean, Floats fed_early, Floats distance) {
  const Floats both = mean + fed_mean;
  const Floats both_early = mean * early + fed_mean * fed_early;
  return {both, both * distance, both_early, both_early * distance};
}

template <class Equations, class Terms>
HWY_INLINE std::array<Course, 2> courses(const auto& n, const Terms& term) {
  const Floats to_e = term(Term::kReversalE) - n.moving;
  const Floats to_i = term(Term::kReversalI) - n.moving;
  if constexpr (kHasAlpha<Equations>) {
    return {with_fed(n.alpha_excitation * term(Term::kStepEffectE), term(Term::kEarlyE),
                     n.excitation * term(Term::kStepFedEffectE), term(Term::kFedEarlyE), to_e),
            with_fed(n.alpha_inhibition * term(Term::kStepEffectI), term(Term::kEarlyI),
                     n.inhibition * term(Term::kStepFedEffectI), term(Term::kFedEarlyI), to_i)};
  } else {
    return {decaying(n.excitation * term(Term::kStepEffectE), term(Term::kEarlyE), to_e),
            decaying(n.inhibition * term(Term::kStepEffectI), term(Term::kEarlyI), to_i)};
  }
}

// The first two terms of the Magnus series. Returning a Drift would have the compiler copy it in scraps.
template <class Equations, class Terms>
HWY_INLINE void find_drift(const auto& n, const Terms& term, Drift& drift) {
  const Floats v = n.moving;
  const Floats current = std::is_same_v<Equations, Adaptive>
                             ? n.current - (n.adaptation + splat(0.5F) * adapted(n, v, term))
                             : n.current;
  const auto [e, i] = courses<Equations>(n, term);
  const Floats x = e.mean + i.mean + term(Term::kStepLeak);
  const Floats euler = e.pull + i.pull + (current * term(Term::kStepGain) - v * term(Term::kStepLeak));
  const Floats lead = e.lead + i.lead;
  const Floats early = e.early + i.early;
  // (1 - exp(-x)) / x within 1e-4, for x up to 1.
  const Floats relaxed = (splat(0.15995F) - splat(0.029F) * x) * (x * x) + (splat(1) - splat(0.49892F) * x);
  const Floats change = (euler * (early + splat(1)) - x * lead) * relaxed;
  const Floats swing = hn::Abs(e.lead) + hn::Abs(i.lead);
  drift.conductance = x;
  drift.relaxed = relaxed;
  drift.change = change;
  drift.mean = v + lead * relaxed + change * middle(x);
  drift.swing = swing + swing;
}

// A refractory neuron always counts as calm.
template <class Terms>
HWY_INLINE Mask settle_calm(auto& n, Floats next, Mask calm, const Terms& term) {
  const Mask held = is_held(n.v);
  n.excitation *= term(Term::kStepDecayE);
  n.inhibition *= term(Term::kStepDecayI);
  n.v = hn::IfThenElse(held, counted_down(n.v, term(Term::kReset)), next);
  n.v_remainder.keep_where(hn::Not(held));
  return hn::Or(held, calm);
}

// Both return which neurons are calm, and leave nonsense in the others.
template <class Synapses, class Terms>
HWY_INLINE Mask step_calm(ConductanceBased<Synapses> /*cell*/, auto& n, const Drift& d, const Terms& term) {
  if constexpr (std::is_same_v<Synapses, Alpha>) {
    n.alpha_excitation = n.alpha_excitation * term(Term::kStepDecayE) + n.excitation * term(Term::kStepFeedE);
    n.alpha_inhibition = n.alpha_inhibition * term(Term::kStepDecayI) + n.inhibition * term(Term::kStepFeedI);
  }
  const Floats next = n.v_remainder.add(n.moving, d.change);
  const Mask below = hn::Max(n.moving, next) + d.swing < term(Term::kThreshold);
  return settle_calm(n, next, hn::And(below, d.conductance <= term(Term::kMostCalm)), term);
}

template <class Terms>
HWY_INLINE void find_growth(const Terms& term, Drift& d) {
  const Floats octaves = term(Term::kSharpness) * splat(std::numbers::log2e_v<float>);
  const Floats widths = d.change * term(Term::kSharpness);
  d.growth = power_of_two((d.mean - term(Term::kOnset)) * octaves) *
             ((widths * widths * splat(1.0F / 22) + splat(1)) * (d.relaxed * term(Term::kStepLeak)));
}

// The exponential current's own feedback makes a growth of g into -log(1 - g).
template <class Terms>
HWY_INLINE Mask step_calm(Adaptive /*cell*/, auto& n, const Drift& d, const Terms& term) {
  const Floats v = n.moving;
  const Floats growth = d.growth;
  const Floats upswing =
      growth * term(Term::kWidth) * ((growth * splat(0.4F) + middle(d.conductance)) * growth + splat(1));
  n.adaptation = n.adaptation_remainder.add(
      n.adaptation, adapted(n, hn::IfThenElse(is_held(n.v), v, d.mean + upswing * splat(0.5F)), term));

  const Floats next = n.v_remainder.add(n.v_remainder.add(v, d.change), upswing);
  // One sample of the exponential does not do for a path over many widths, unless all of it is far below.
  const Mask short_path = (hn::Abs(d.change) + d.swing) * term(Term::kSharpness) <= splat(3);
  const Mask below =
      hn::Max(v, next) + d.swing < hn::IfThenElse(short_path, term(Term::kThreshold), term(Term::kFarBelow));
  const Mask moderate = hn::And(growth <= splat(0.35F), d.conductance <= term(Term::kMostCalm));
  return settle_calm(n, next, hn::And(below, moderate), term);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
