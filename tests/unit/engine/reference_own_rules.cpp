#include "unit/engine/reference_own_rules.h"

#include <algorithm>
#include <cmath>

namespace myelin {
namespace {

using RuleVariables = std::array<double, 8>;  // the weight first

struct Occasion {
  double time;
  double level;
  bool learns;
  void set_weight(RuleVariables& x, double weight) const { x[0] = learns ? weight : x[0]; }
};

struct PlainRule {
  std::string_view table;
  RuleVariables (*initial)(double weight);
  RuleVariables (*slopes)(const RuleVariables& x, double level);
  double (*on_pre)(RuleVariables& x, const Occasion& now);  // returns what it sends
  void (*on_post)(RuleVariables& x, const Occasion& now);
};

// All but its weight is kept with the neurons.
constexpr PlainRule kPlainTriplet{
    R"(equations = '''dr1/dt = -r1/16.8; dr2/dt = -r2/101; do1/dt = -o1/33.7; do2/dt = -o2/125'''
on_pre = 'w = clip(w - o1*(A2 + A3*r2), 0, 1); r1 += 1; r2 += 1'
on_post = 'w = clip(w + r1*(0.004 + A3*o2), 0, 1); o1 += 1; o2 += 1'
params = {A2 = 0.007, A3 = 0.0005})",
    [](double weight) { return RuleVariables{weight}; },
    [](const RuleVariables& x, double /*level*/) {
      return RuleVariables{0, -x[1] / 16.8, -x[2] / 101, -x[3] / 33.7, -x[4] / 125};
    },
    [](RuleVariables& x, const Occasion& now) {
      now.set_weight(x, std::clamp(x[0] - x[3] * (0.007 + 0.0005 * x[2]), 0.0, 1.0));
      x[1] += 1;
      x[2] += 1;
      return x[0];
    },
    [](RuleVariables& x, const Occasion& now) {
      now.set_weight(x, std::clamp(x[0] + x[1] * (0.004 + 0.0005 * x[4]), 0.0, 1.0));
      x[3] += 1;
      x[4] += 1;
    }};

// Coupled resources, a use that does not begin at rest, a weight that drifts home, and stored times.
constexpr PlainRule kPlainMixed{
    R"(equations = '''
dy/dt = -y/12
dz/dt = y/12 - z/80
du/dt = (0.2 - u)/150
dw/dt = (home - w)/900
home : 1
last_in : 1
last_out : 1'''
on_pre = '''
u += 0.2*(1 - u)
post += 3*w*u*(1 - y - z)
y += u*(1 - y - z)
w *= 1 - 0.05*exp(-abs(t - last_out)/20)
last_in = t'''
on_post = 'w += 0.03*exp(-abs(t - last_in)/20)*(1.5 - w) - 0.001*z; last_out = t'
initial = {u = 0.5, home = 'w', last_in = -1000, last_out = 'last_in'})",
    [](double weight) { return RuleVariables{weight, 0, 0, 0.5, weight, -1000, -1000}; },
    [](const RuleVariables& x, double /*level*/) {
      return RuleVariables{(x[4] - x[0]) / 900, -x[1] / 12, x[1] / 12 - x[2] / 80, (0.2 - x[3]) / 150};
    },
    [](RuleVariables& x, const Occasion& now) {
      x[3] += 0.2 * (1 - x[3]);
      const double released = x[3] * (1 - x[1] - x[2]);
      const double sent = 3 * x[0] * released;
      x[1] += released;
      now.set_weight(x, x[0] * (1 - 0.05 * std::exp(-std::abs(now.time - x[6]) / 20)));
      x[5] = now.time;
      return sent;
    },
    [](RuleVariables& x, const Occasion& now) {
      now.set_weight(x,
                     x[0] + 0.03 * std::exp(-std::abs(now.time - x[5]) / 20) * (1.5 - x[0]) - 0.001 * x[2]);
      x[6] = now.time;
    }};

// The level acts all the time and at spikes, and a fast variable follows it.
constexpr PlainRule kPlainThreeFactor{
    R"(equations = '''
dx/dt = -x/20 : 1 (event-driven)
dy/dt = -y/20 : 1 (event-driven)
dc/dt = -c/200 : 1 (event-driven)
dusual/dt = (M - usual)/15
dw/dt = c*(M - 0.01)'''
on_pre = 'w = clip(w, 0, 1); c -= 0.002*y; x += 1'
on_post = 'c += 0.003*x; y += 1; w = clip(w + 0.05*x*(M - usual), 0, 1)')",
    [](double weight) { return RuleVariables{weight}; },
    [](const RuleVariables& x, double level) {
      return RuleVariables{x[3] * (level - 0.01), -x[1] / 20, -x[2] / 20, -x[3] / 200, (level - x[4]) / 15};
    },
    [](RuleVariables& x, const Occasion& now) {
      now.set_weight(x, std::clamp(x[0], 0.0, 1.0));
      x[3] -= 0.002 * x[2];
      x[1] += 1;
      return x[0];
    },
    [](RuleVariables& x, const Occasion& now) {
      x[3] += 0.003 * x[1];
      x[2] += 1;
      now.set_weight(x, std::clamp(x[0] + 0.05 * x[1] * (now.level - x[4]), 0.0, 1.0));
    }};

const std::map<std::string, PlainRule> kPlainRules = {
    {"triplet", kPlainTriplet}, {"mixed", kPlainMixed}, {"three-factor", kPlainThreeFactor}};

// By the classical Runge-Kutta method. The level falls by `fall` in half of the step.
void take_plain_step(const PlainRule& rule, RuleVariables& x, double step, double level, double fall) {
  const auto moved = [&](const RuleVariables& slopes, double time) {
    RuleVariables later = x;
    for (std::size_t index = 0; index < x.size(); ++index) later[index] += slopes[index] * time;
    return later;
  };
  const RuleVariables a = rule.slopes(x, level);
  const RuleVariables b = rule.slopes(moved(a, step / 2), level * fall);
  const RuleVariables c = rule.slopes(moved(b, step / 2), level * fall);
  const RuleVariables d = rule.slopes(moved(c, step), level * fall * fall);
  for (std::size_t index = 0; index < x.size(); ++index)
    x[index] += (a[index] + 2 * b[index] + 2 * c[index] + d[index]) * step / 6;
}

}  // namespace

std::string synapse_table_for(const std::string& keys) {
  for (const auto& [name, rule] : kPlainRules) {
    if (keys.starts_with("rule = '" + name + "'"))
      return "[[synapse]]\nname = '" + name + "'\n" + std::string(rule.table) + "\n";
  }
  return "";
}

SynapseFate own_fate_of(const Plasticity& rule, double weight, const SynapseEvents& events, Tick first,
                        Tick last) {
  const PlainRule& plain = kPlainRules.at(rule.own->name);
  const Modulator* const spikes = rule.modulating_spikes();
  const double fall = spikes != nullptr ? std::exp(-events.step / 2 / rule.tau_n) : 1;
  RuleVariables x = plain.initial(weight);
  Occasion now{0, 0, true};
  SynapseFate fate;
  for (Tick tick = first; tick < last; ++tick) {
    now.time = static_cast<double>(tick) * events.step;
    for (auto [next, end] = events.edits.equal_range(tick); next != end; ++next) {
      x[0] = next->second.weight.value_or(x[0]) * next->second.scale.value_or(1);
      now.learns = next->second.learning.value_or(now.learns);
    }
    if (events.levels.contains(tick)) now.level = events.levels.at(tick);
    if (spikes != nullptr)
      now.level += static_cast<double>(events.modulator.count(tick - spikes->delay)) / rule.tau_n;
    for (std::size_t left = events.pre.count(tick - events.delay); left > 0; --left)
      fate.sent[tick] += plain.on_pre(x, now);
    if (events.post.contains(tick)) plain.on_post(x, now);
    const double before = x[0];
    take_plain_step(plain, x, events.step, now.level, fall);
    if (!now.learns) x[0] = before;
    now.level *= fall * fall;
  }
  fate.weight = x[0];
  return fate;
}

}  // namespace myelin
