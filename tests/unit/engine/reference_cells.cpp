#include <bit>
#include <cmath>
#include <utility>

#include "unit/engine/reference.h"

namespace myelin::engine {
namespace {

using enum Term;

struct OwnTerms {
  const CellGroup& group;
  std::uint32_t slot;
  float operator[](Term term) const { return *group.terms[term].at(slot); }
  bool has_alpha() const { return group.cell == Cell::kIfCurrAlpha || group.cell == Cell::kIfCondAlpha; }
  int refractory_ticks() const {
    const auto bits = std::bit_cast<std::int32_t>((*this)[kAfterSpike]);
    return bits > kHeld ? bits - kHeld : 0;
  }
};

float short_of_threshold(float v, float next, float drive, const OwnTerms& t) {
  return drive <= t[kRheobase] && next >= t[kThreshold] && v < next ? v : next;
}

bool settle(Neuron& n, float next, const OwnTerms& t) {
  if (n.refractory > 0) {
    --n.refractory;
    return false;
  }
  const bool fired = next >= t[kThreshold];
  n.v = fired ? t[kReset] : next;
  if (fired) n.refractory = t.refractory_ticks();
  return fired;
}

bool leak_and_settle(Neuron& n, const OwnTerms& t, float current, float synaptic) {
  const float injected = current * t[kGain];
  const float due = injected - n.v * t[kLeak] + synaptic + n.remainder;
  const float next = t.group.keeps_remainders ? n.v + due : n.v * t[kLeak] + injected + synaptic;
  n.remainder = n.refractory == 0 && next < t[kThreshold] ? due - (next - n.v) : 0;
  return settle(n, short_of_threshold(n.v, next, injected + synaptic, t), t);
}

float take_jump(Neuron& n) { return std::exchange(n.excitation, 0) - std::exchange(n.inhibition, 0); }

// What the excitatory and the inhibitory synapses do over a step.
std::pair<float, float> step_synapses(Neuron& n, const OwnTerms& t) {
  std::pair effects(n.excitation * t[kEffectE], n.inhibition * t[kEffectI]);
  if (t.has_alpha()) {
    effects = {n.alpha_excitation * t[kEffectE] + n.excitation * t[kFedEffectE],
               n.alpha_inhibition * t[kEffectI] + n.inhibition * t[kFedEffectI]};
    n.alpha_excitation = n.alpha_excitation * t[kDecayE] + n.excitation * t[kFeedE];
    n.alpha_inhibition = n.alpha_inhibition * t[kDecayI] + n.inhibition * t[kFeedI];
  }
  n.excitation *= t[kDecayE];
  n.inhibition *= t[kDecayI];
  return effects;
}

bool current_based(Neuron& n, const OwnTerms& t, float current) {
  const auto [excitation, inhibition] = step_synapses(n, t);
  return leak_and_settle(n, t, current, excitation - inhibition);
}

bool izhikevich(Neuron& n, const OwnTerms& t, float current) {
  const float v = n.v;
  n.v = v + ((0.04F * v + 5) * v + 140 - n.adaptation + current * 1000) + take_jump(n);
  n.adaptation += t[kRate] * (t[kCoupling] * v - n.adaptation);
  if (!(n.v >= 30)) return false;
  n.v = t[kReset];
  n.adaptation += t[kJump];
  return true;
}

// The current at rest and the conductance, over one substep.
std::pair<float, float> membrane(Neuron& n, const OwnTerms& t, float current) {
  const auto [excitation, inhibition] = step_synapses(n, t);
  return {excitation * t[kReversalE] + inhibition * t[kReversalI] + current,
          excitation + inhibition + t[kLeak]};
}

float relaxed(float x, float bend = 1.0F / 6) {
  const float series = std::min((x * bend + 0.5F) * x + 1, 1e9F);
  return series / (x * series + 1);
}

struct Drift {
  float conductance, relaxed, change, lead, swing;
};

struct Course {
  float mean, early, lead;
};

Course course(const Neuron& n, const OwnTerms& t, bool inhibitory) {
  const auto own = [&](Term excitatory, Term other) { return t[inhibitory ? other : excitatory]; };
  const float input = inhibitory ? n.inhibition : n.excitation;
  const float distance = own(kReversalE, kReversalI) - n.v;
  if (!t.has_alpha()) {
    const float mean = input * own(kStepEffectE, kStepEffectI);
    return {mean, mean * own(kEarlyE, kEarlyI), mean * distance * own(kEarlyE, kEarlyI)};
  }
  const float mean = (inhibitory ? n.alpha_inhibition : n.alpha_excitation) * own(kStepEffectE, kStepEffectI);
  const float fed = input * own(kStepFedEffectE, kStepFedEffectI);
  const float early = mean * own(kEarlyE, kEarlyI) + fed * own(kFedEarlyE, kFedEarlyI);
  return {mean + fed, early, early * distance};
}

Drift drift(const Neuron& n, const OwnTerms& t, float current) {
  const Course e = course(n, t, false);
  const Course i = course(n, t, true);
  const float x = e.mean + i.mean + t[kStepLeak];
  const float euler = e.mean * (t[kReversalE] - n.v) + i.mean * (t[kReversalI] - n.v) +
                      (current * t[kStepGain] - n.v * t[kStepLeak]);
  const float lead = e.lead + i.lead;
  const float share = (0.15995F - 0.029F * x) * (x * x) + (1 - 0.49892F * x);
  return {x, share, (euler * (e.early + i.early + 1) - x * lead) * share, lead,
          2 * (std::abs(e.lead) + std::abs(i.lead))};
}

// Takes the whole tick in one step, if the neuron stays below `ceiling`.
bool step_calm(Neuron& n, const OwnTerms& t, const Drift& d, float next, float ceiling) {
  if (n.refractory > 0) {
    --n.refractory;
  } else if (d.conductance <= t[kMostCalm] && std::max(n.v, next) + d.swing < ceiling) {
    n.v = next;
  } else {
    return false;
  }
  if (t.has_alpha()) {
    n.alpha_excitation = n.alpha_excitation * t[kStepDecayE] + n.excitation * t[kStepFeedE];
    n.alpha_inhibition = n.alpha_inhibition * t[kStepDecayI] + n.inhibition * t[kStepFeedI];
  }
  n.excitation *= t[kStepDecayE];
  n.inhibition *= t[kStepDecayI];
  return true;
}

bool step_calm_adaptive(Neuron& n, const OwnTerms& t, float current) {
  const auto adapted = [&](float v) { return t[kStepRate] * (t[kCoupling] * v - n.adaptation); };
  const Drift d = drift(n, t, current - (n.adaptation + 0.5F * adapted(n.v)));
  const float middle = d.conductance * (1.0F / 12) + 0.5F;
  const float mean = n.v + d.lead * d.relaxed + d.change * middle;
  const float widths = d.change * t[kSharpness];
  const float growth = power_of_two((mean - t[kOnset]) * (t[kSharpness] * 1.44269504F)) *
                       ((widths * widths * (1.0F / 22) + 1) * (d.relaxed * t[kStepLeak]));
  const float upswing = growth * t[Term::kWidth] * ((growth * 0.4F + middle) * growth + 1);
  const float change = adapted(n.refractory > 0 ? n.v : mean + upswing * 0.5F);
  const float ceiling = (std::abs(d.change) + d.swing) * t[kSharpness] <= 3 ? t[kThreshold] : t[kFarBelow];
  if (!step_calm(n, t, d, n.v + d.change + upswing, growth <= 0.35F ? ceiling : -INFINITY)) return false;
  n.adaptation += change;
  return true;
}

bool conductance_based(Neuron& n, const OwnTerms& t, float current) {
  if (const Drift d = drift(n, t, current); step_calm(n, t, d, n.v + d.change, t[kThreshold])) return false;
  float v = n.v;
  for (int substep = 0; substep < (t.has_alpha() ? kAlphaSubsteps : kConductanceSubsteps); ++substep) {
    const auto [source, conductance] = membrane(n, t, current);
    const float capped = std::min(v, t[kThreshold]);
    const float step = (source - conductance * capped) * t[kGain] + (v - capped);
    const float next = capped + (v > capped && step > 0 ? step : step * relaxed(conductance * t[kGain]));
    v = short_of_threshold(v, next, source - conductance * t[kThreshold], t);
  }
  return settle(n, v, t);
}

bool adaptive(Neuron& n, const OwnTerms& t, float current) {
  if (step_calm_adaptive(n, t, current)) return false;
  bool fired = false;
  for (int substep = 0; substep < kAdaptiveSubsteps; ++substep) {
    const auto [source, conductance] = membrane(n, t, current);
    const auto rise_and_growth = [&](float v, float gain) {
      const float upswing = t[kUpswing] * power_of_two((v - t[kOnset]) * t[kSharpness] * 1.44269504F);
      const float step = (source - conductance * v + upswing - n.adaptation) * gain;
      const float x = (conductance - upswing * t[kSharpness]) * gain;
      return std::pair(step * relaxed(std::max(x, -1.0F), x < 0 ? 0.375F : 1.0F / 6), step > 0 ? -x : 0);
    };
    const float before = n.v;
    n.adaptation += t[kRate] * (t[kCoupling] * n.v - n.adaptation);
    if (n.refractory > 0) continue;
    const auto [rise, growth] = rise_and_growth(n.v, t[kGain]);
    const float risen =
        short_of_threshold(n.v, n.v + rise, source - conductance * t[kThreshold] - n.adaptation, t);
    n.v = growth >= 1 ? t[kThreshold] : std::min(risen, t[kThreshold]);
    if (fired || n.v < t[kThreshold]) continue;
    fired = true;
    n.adaptation += t[kJump];
    const float speed = std::max({rise / std::max(t[kThreshold] - before, 1e-6F), growth, 1.0F});
    const float left = t.refractory_ticks() > 0 ? 0 : (1 - 1 / speed) * t[kGain];
    n.v = std::min(t[kReset] + rise_and_growth(t[kReset], left).first, t[kThreshold]);
    if (t.refractory_ticks() > 0) n.refractory = t.refractory_ticks() + 1;
  }
  if (n.refractory > 0) --n.refractory;
  return fired;
}

}  // namespace

float power_of_two(float x) {
  x = std::clamp(x, -80.0F, 80.0F);
  const float whole = std::nearbyint(x);
  float power = 0.00966637F;
  for (const float term : {0.05592198F, 0.24022349F, 0.69312105F, 1.0F}) power = power * (x - whole) + term;
  return std::ldexp(power, static_cast<int>(whole));
}

bool advance_neuron(Neuron& neuron, const CellGroup& group, std::uint32_t slot, float current) {
  const OwnTerms t{group, slot};
  if (group.cell == Cell::kIfCurrExp || group.cell == Cell::kIfCurrAlpha)
    return current_based(neuron, t, current);
  if (group.cell == Cell::kIfCondExp || group.cell == Cell::kIfCondAlpha)
    return conductance_based(neuron, t, current);
  if (group.cell == Cell::kEifCondExp) return adaptive(neuron, t, current);
  if (group.cell == Cell::kIzhikevich) return izhikevich(neuron, t, current);
  return leak_and_settle(neuron, t, current, take_jump(neuron));
}

}  // namespace myelin::engine
