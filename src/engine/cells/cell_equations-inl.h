// Each cell's update, for a vector of neurons. `term(name)` gives their constants. A cell has finish(), which
// completes the step and says which fired, and may have substeps before it, which no refractory neuron takes.
#if defined(MYELIN_ENGINE_CELL_EQUATIONS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_CELL_EQUATIONS_INL_H
#undef MYELIN_ENGINE_CELL_EQUATIONS_INL_H
#else
#define MYELIN_ENGINE_CELL_EQUATIONS_INL_H
#endif

#include <numbers>

#include "engine/cells/cells.h"
#include "engine/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Adds to a variable. If it `kKeeps` what rounding leaves out, that is Kahan's summation.
template <bool kKeeps>
struct Remainder {
  HWY_INLINE Floats add(Floats variable, Floats change) { return variable + change; }
  HWY_INLINE void keep_where(Mask /*is_the_sum*/) {}
};

template <>
struct Remainder<true> {
  HWY_INLINE Floats add(Floats variable, Floats change) {
    const Floats due = change + value;
    const Floats sum = variable + due;
    value = due - (sum - variable);
    return sum;
  }
  // Elsewhere the variable has been given another value.
  HWY_INLINE void keep_where(Mask is_the_sum) { value = hn::IfThenElseZero(is_the_sum, value); }

  Floats value;
};

template <bool kKeeps>
struct Neurons {
  Floats v;
  Floats excitation;
  Floats inhibition;
  Floats adaptation;
  Floats current;
  // Between substeps.
  Floats moving;
  Mask fired;
  Floats upswing;  // upswing_at(moving), which is worked out in a loop of its own
  // Of alpha synapses, which the two inputs above feed.
  Floats alpha_excitation;
  Floats alpha_inhibition;
  [[no_unique_address]] Remainder<kKeeps> v_remainder;
  [[no_unique_address]] Remainder<kKeeps> adaptation_remainder;
};

HWY_INLINE Mask is_held(Floats v) {
  return hn::RebindMask(kFloat, hn::BitCast(kInt, v) > hn::Set(kInt, kHeld));
}

HWY_INLINE Floats counted_down(Floats countdown, Floats reset) {
  const Ints left = hn::BitCast(kInt, countdown) - hn::Set(kInt, 1);
  return hn::IfThenElse(hn::RebindMask(kFloat, left == hn::Set(kInt, kHeld)), reset,
                        hn::BitCast(kFloat, left));
}

// Under a drive of no more than the rheobase, `v` only approaches the threshold. If `next` has reached it all
// the same, that was rounding, and `v` stays where it was.
template <class Terms>
HWY_INLINE Floats short_of_threshold(auto& n, Floats v, Floats next, Floats drive, const Terms& term) {
  const Mask rounded = hn::And(drive <= term(Term::kRheobase), next >= term(Term::kThreshold));
  const Mask stays = hn::And(rounded, v < next);
  n.v_remainder.keep_where(hn::Not(stays));
  return hn::IfThenElse(stays, v, next);
}

// Takes `next` as the potential of the neurons that are not refractory, and tests it.
template <class Terms>
HWY_INLINE Mask settle(auto& n, Floats next, const Terms& term) {
  const Mask held = is_held(n.v);
  const Mask fired = hn::AndNot(held, next >= term(Term::kThreshold));
  n.v = hn::IfThenElse(held, counted_down(n.v, term(Term::kReset)),
                       hn::IfThenElse(fired, term(Term::kAfterSpike), next));
  n.v_remainder.keep_where(hn::Not(hn::Or(held, fired)));
  return fired;
}

HWY_INLINE Floats take_jump(auto& n) {
  const Floats jump = n.excitation - n.inhibition;
  n.excitation = n.inhibition = splat(0);
  return jump;
}

// What the synapses of both signs do over a current-based cell's step, or over a substep.
struct Effects {
  Floats excitation;
  Floats inhibition;
};

// See Term for why fine steps differ.
template <bool kFine>
HWY_INLINE Floats decayed(Floats value, Floats share) {
  return kFine ? value - value * share : value * share;
}

// Settles a current-based cell after a step. A fine step's small changes are summed first, so that
// the large value is rounded only once.
template <bool kFine, class Terms>
HWY_INLINE Mask leak_and_settle(auto& n, Floats synaptic, const Terms& term) {
  const Floats leak = n.v * term(Term::kLeak);
  const Floats injected = n.current * term(Term::kGain);
  const Floats next = kFine ? n.v_remainder.add(n.v, injected - leak + synaptic) : leak + injected + synaptic;
  const Mask held = is_held(n.v);
  const Mask crosses = hn::AndNot(held, next >= term(Term::kThreshold));
  // In so short a step, few vectors have a spike.
  if (kFine && HWY_LIKELY(hn::AllFalse(kFloat, crosses))) {
    n.v = hn::IfThenElse(held, counted_down(n.v, term(Term::kReset)), next);
    n.v_remainder.keep_where(hn::Not(held));
    return crosses;
  }
  const Floats drive = injected + synaptic;
  // Hardly any crossing is from rounding.
  if (HWY_LIKELY(hn::AllFalse(kFloat, hn::And(crosses, drive <= term(Term::kRheobase)))))
    return settle(n, next, term);
  return settle(n, short_of_threshold(n, n.v, next, drive, term), term);
}

struct Exponential {
  template <bool kFine = false, class Terms>
  static HWY_INLINE Effects step(auto& n, const Terms& term) {
    const Effects effects = {n.excitation * term(Term::kEffectE), n.inhibition * term(Term::kEffectI)};
    n.excitation = decayed<kFine>(n.excitation, term(Term::kDecayE));
    n.inhibition = decayed<kFine>(n.inhibition, term(Term::kDecayI));
    return effects;
  }
};

struct Alpha {
  template <bool kFine = false, class Terms>
  static HWY_INLINE Effects step(auto& n, const Terms& term) {
    const Effects effects = {
        n.alpha_excitation * term(Term::kEffectE) + n.excitation * term(Term::kFedEffectE),
        n.alpha_inhibition * term(Term::kEffectI) + n.inhibition * term(Term::kFedEffectI)};
    n.alpha_excitation =
        decayed<kFine>(n.alpha_excitation, term(Term::kDecayE)) + n.excitation * term(Term::kFeedE);
    n.alpha_inhibition =
        decayed<kFine>(n.alpha_inhibition, term(Term::kDecayI)) + n.inhibition * term(Term::kFeedI);
    n.excitation = decayed<kFine>(n.excitation, term(Term::kDecayE));
    n.inhibition = decayed<kFine>(n.inhibition, term(Term::kDecayI));
    return effects;
  }
};

template <class Synapses, bool kFine>
struct CurrentBased {
  static constexpr bool kFiresSeldom = kFine;
  static constexpr int kSubsteps = 0;

  template <class Terms>
  static HWY_INLINE Mask finish(auto& n, const Terms& term) {
    const Effects effects = Synapses::template step<kFine>(n, term);
    return leak_and_settle<kFine>(n, effects.excitation - effects.inhibition, term);
  }
};

template <bool kFine>
struct CurrDelta {
  static constexpr bool kFiresSeldom = kFine;
  static constexpr int kSubsteps = 0;

  template <class Terms>
  static HWY_INLINE Mask finish(auto& n, const Terms& term) {
    const Floats jump = take_jump(n);
    return leak_and_settle<kFine>(n, jump, term);
  }
};

struct Izhikevich {
  static constexpr int kSubsteps = 0;

  template <class Terms>
  static HWY_INLINE Mask finish(auto& n, const Terms& term) {
    const Floats slope =
        (splat(0.04F) * n.v + splat(5)) * n.v + splat(140) - n.adaptation + n.current * splat(1000);
    const Floats v = n.v_remainder.add(n.v, slope * term(Term::kGain)) + take_jump(n);
    const Floats u = n.adaptation_remainder.add(
        n.adaptation, term(Term::kRate) * (term(Term::kCoupling) * n.v - n.adaptation));
    const Mask fired = v >= splat(30);
    n.v = hn::IfThenElse(fired, term(Term::kReset), v);
    n.v_remainder.keep_where(hn::Not(fired));
    n.adaptation = hn::IfThenElse(fired, u + term(Term::kJump), u);
    return fired;
  }
};

// Over one substep the membrane is a current source and a conductance, both taken at their means.
struct Membrane {
  Floats source;  // nA at v_rest
  Floats conductance;

  HWY_INLINE Floats current_at(Floats v) const { return source - conductance * v; }
};

template <class Synapses, class Terms>
HWY_INLINE Membrane next_substep(auto& n, const Terms& term) {
  const auto [excitation, inhibition] = Synapses::step(n, term);
  return {excitation * term(Term::kReversalE) + inhibition * term(Term::kReversalI) + n.current,
          excitation + inhibition + term(Term::kLeak)};
}

// About (1 - exp(-x)) / x: the part of an Euler step that relaxation really makes. Never overshoots.
HWY_INLINE Floats relaxed(Floats x, Floats bend = splat(1.0F / 6)) {
  const Floats series = hn::Min((x * bend + splat(0.5F)) * x + splat(1), splat(1e9F));
  return series / (x * series + splat(1));
}

template <class Synapses>
struct ConductanceBased {
  static constexpr int kSubsteps = std::is_same_v<Synapses, Alpha> ? kAlphaSubsteps : kConductanceSubsteps;

  template <class Terms>
  static HWY_INLINE void substep(auto& n, const Terms& term) {
    const Membrane membrane = next_substep<Synapses>(n, term);
    // As in NEST, above the threshold `v` moves as it would at the threshold.
    const Floats capped = hn::Min(n.moving, term(Term::kThreshold));
    const Floats step = membrane.current_at(capped) * term(Term::kGain) + (n.moving - capped);
    const Mask stays_above = hn::And(n.moving > capped, step > splat(0));
    const Floats next = n.v_remainder.add(
        capped, hn::IfThenElse(stays_above, step, step * relaxed(membrane.conductance * term(Term::kGain))));
    n.moving = short_of_threshold(n, n.moving, next, membrane.current_at(term(Term::kThreshold)), term);
  }

  template <class Terms>
  static HWY_INLINE Mask finish(auto& n, const Terms& term) {
    return settle(n, n.moving, term);
  }
};

struct Rise {
  Floats size;
  Floats growth;  // of the exponential current, net of the conductance: from 1 on, `v` runs away in the step
};

// The exponential current.
template <class Terms>
HWY_INLINE Floats upswing_at(Floats v, const Terms& term) {
  return term(Term::kUpswing) * power_of_two((v - term(Term::kOnset)) * term(Term::kSharpness) *
                                             splat(std::numbers::log2e_v<float>));
}

// What `v` does in a part of a substep. `gain` is that time over the capacitance.
template <class Terms>
HWY_INLINE Rise adaptive_rise(Floats v, Floats upswing, Floats adaptation, const Membrane& membrane,
                              Floats gain, const Terms& term) {
  const Floats sharpness = term(Term::kSharpness);
  const Floats step = (membrane.current_at(v) + upswing - adaptation) * gain;
  const Floats x = (membrane.conductance - upswing * sharpness) * gain;
  // Growth feeds on itself, and comes to about -log(1 + x) / x of the Euler step.
  const Floats bend = hn::IfThenElse(x < splat(0), splat(0.375F), splat(1.0F / 6));
  return {step * relaxed(hn::Max(x, splat(-1)), bend), hn::IfThenElseZero(step > splat(0), hn::Neg(x))};
}

struct Adaptive {
  static constexpr int kSubsteps = kAdaptiveSubsteps;

  template <class Terms>
  static HWY_INLINE void substep(auto& n, const Terms& term) {
    const Floats peak = term(Term::kThreshold);
    const Floats reset = term(Term::kReset);
    const Mask refractory = is_held(term(Term::kAfterSpike));
    const Membrane membrane = next_substep<Exponential>(n, term);
    const Floats v = n.moving;
    // Going first makes up for taking `v` from the start of the substep.
    n.adaptation = n.adaptation_remainder.add(n.adaptation,
                                              term(Term::kRate) * (term(Term::kCoupling) * v - n.adaptation));
    const Rise rise = adaptive_rise(v, n.upswing, n.adaptation, membrane, term(Term::kGain), term);
    const Floats risen = short_of_threshold(n, v, n.v_remainder.add(v, rise.size),
                                            membrane.current_at(peak) - n.adaptation, term);
    // A second spike waits at the peak for the next step.
    const Floats next = hn::IfThenElse(rise.growth >= splat(1), peak, hn::Min(risen, peak));
    const Mask fires = hn::AndNot(n.fired, next >= peak);
    n.fired = hn::Or(n.fired, fires);
    n.moving = hn::IfThenElse(fires, hn::Min(reset, peak),
                              hn::IfThenElse(hn::And(n.fired, refractory), reset, next));
    n.v_remainder.keep_where(n.moving == risen);
    n.adaptation = hn::IfThenElse(fires, n.adaptation + term(Term::kJump), n.adaptation);
    // The first test is the same for most populations throughout, and spares them the second's wrong guesses.
    if (hn::AllTrue(kFloat, refractory) || hn::AllFalse(kFloat, fires)) return;

    // A cell that is not refractory goes on from its reset for what is left of the substep.
    const Floats speed = hn::Max(hn::Max(rise.size / hn::Max(peak - v, splat(1e-6F)), rise.growth), splat(1));
    const Floats left = hn::IfThenZeroElse(refractory, splat(1) - splat(1) / speed) * term(Term::kGain);
    const Floats resumed =
        reset + adaptive_rise(reset, upswing_at(reset, term), n.adaptation, membrane, left, term).size;
    n.moving = hn::IfThenElse(fires, hn::Min(resumed, peak), n.moving);
  }

  template <class Terms>
  static HWY_INLINE Mask finish(auto& n, const Terms& term) {
    const Mask becomes_held = hn::And(n.fired, is_held(term(Term::kAfterSpike)));
    n.v = hn::IfThenElse(becomes_held, term(Term::kAfterSpike), n.moving);
    return n.fired;
  }
};

template <class Equations>
inline constexpr bool kHasAlpha = false;
template <bool kFine>
inline constexpr bool kHasAlpha<CurrentBased<Alpha, kFine>> = true;
template <>
inline constexpr bool kHasAlpha<ConductanceBased<Alpha>> = true;

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
