#include "model/plasticity.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/equations/synapse_system.h"

namespace myelin {

const std::vector<RuleParameter>& parameters_of(Plasticity::Rule rule) {
  using P = Plasticity;
  constexpr limits::Bounds kShare{0, 1};
  constexpr limits::Bounds kSignedShare{-1, 1};
  constexpr limits::Bounds kTimeOrNone{0, limits::kSlowTime.most};
  static const RuleParameter w_max{"w_max", &P::w_max, std::nullopt, limits::kAmplitude};
  static const RuleParameter w_min{"w_min", &P::w_min, 0, limits::kAmplitude};
  static const RuleParameter tau_plus{"tau_plus", &P::tau_plus, 20, limits::kPairingTime};
  static const RuleParameter tau_minus{"tau_minus", &P::tau_minus, 20, limits::kPairingTime};
  static const std::array<std::vector<RuleParameter>, kPlasticityRules.size() + 1> parameters = {{
      {w_max,
       w_min,
       tau_plus,
       tau_minus,
       {"A_plus", &P::a_plus, 0.01, kSignedShare},
       {"A_minus", &P::a_minus, 0.01, kSignedShare},
       {"mu_plus", &P::mu_plus, 0, kShare},
       {"mu_minus", &P::mu_minus, 0, kShare},
       {"pre_offset", &P::pre_offset, 0, kSignedShare}},
      {w_max,
       w_min,
       tau_plus,
       tau_minus,
       {"A_plus", &P::a_plus, 1, limits::kAmplitude},
       {"A_minus", &P::a_minus, 1.5, limits::kAmplitude},
       {"tau_c", &P::tau_c, 1000, limits::kSlowTime},
       {"tau_n", &P::tau_n, 200, limits::kSlowTime},
       {"b", &P::b, 0, limits::kAmplitude}},
      {w_max,
       w_min,
       {"A_plus", &P::a_plus, 0.002, kShare},
       {"A_minus", &P::a_minus, 0.001, kShare},
       {"onset", &P::onset, 70, limits::kKernelTime},
       {"peak", &P::peak, 100, limits::kKernelTime}},
      {{"U", &P::u, 0.5, kShare, true},
       {"tau_rec", &P::tau_rec, 100, limits::kSlowTime, true},
       {"tau_facil", &P::tau_facil, 0, kTimeOrNone, true},
       {"tau_psc", &P::tau_psc, 0, kTimeOrNone}},
      {{"tau", &P::tau_n, 200, limits::kSlowTime}},  // a key of an own rule's modulator
  }};
  return parameters.at(static_cast<std::size_t>(rule));
}

std::string_view name_of(const Plasticity& plasticity) {
  return plasticity.own ? std::string_view(plasticity.own->name)
                        : kPlasticityRules.at(static_cast<std::size_t>(plasticity.rule));
}

std::optional<std::string> parameter_conflict(const Plasticity& plasticity) {
  const Plasticity& p = plasticity;
  if (p.own) {
    if (equations::reads_modulator(*p.own) != p.modulator.has_value()) {
      return p.modulator
                 ? fmt::format(R"(the rule "{}" does not read M, so it takes no modulator)", p.own->name)
                 : fmt::format(R"(the rule "{0}" reads M, so it needs a modulator, as in plasticity = )"
                               R"({{ rule = "{0}", modulator = {{ sensor = "reward" }} }})",
                               p.own->name);
    }
    const std::optional<std::uint32_t> row = equations::divides_by_zero(*p.own, p.parameters);
    if (!row) return std::nullopt;
    return fmt::format("with these parameters, the equation of {} divides by 0", p.own->variables[*row].name);
  }
  if (!p.changes_weights()) {
    if (p.tau_rec != p.tau_psc || p.drawn.contains("tau_rec")) return std::nullopt;
    return fmt::format("tau_rec must differ from tau_psc, the synapse's time constant ({})", p.tau_psc);
  }
  if (std::max(std::abs(p.w_max), std::abs(p.w_min)) < limits::kLeastWeightBound)
    return fmt::format("w_max must be at least {:g} away from 0", limits::kLeastWeightBound);
  if (p.w_min * p.w_max < 0 || std::abs(p.w_min) >= std::abs(p.w_max)) {
    return fmt::format(
        "w_min ({}) must lie from 0 to short of w_max ({}): a weight keeps its sign, and w_max is the bound "
        "further from 0",
        p.w_min, p.w_max);
  }
  if (p.rule != Plasticity::Rule::kTeacher) return std::nullopt;
  if (p.onset != std::round(p.onset)) return fmt::format("onset must be whole ticks, not {}", p.onset);
  if (p.peak < p.onset + 1)
    return fmt::format("peak ({}) must be at least 1 after onset ({})", p.peak, p.onset);
  return std::nullopt;
}

limits::Bounds weight_bounds(const Plasticity& plasticity) {
  if (!plasticity.changes_weights() || plasticity.own) return limits::kAmplitude;
  return {std::min(plasticity.w_min, plasticity.w_max), std::max(plasticity.w_min, plasticity.w_max)};
}

}  // namespace myelin
