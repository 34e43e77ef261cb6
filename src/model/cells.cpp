#include "model/cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "model/wiring.h"
#include "model/wording.h"

namespace myelin {
namespace {

using Kind = Distribution::Kind;
using limits::kAmplitude;
using limits::kPositive;
using limits::kRefractory;
using limits::kThreshold;
using limits::kVoltage;

constexpr std::array<std::string_view, 2> kConductances = {"gsyn_exc", "gsyn_inh"};

std::vector<Parameter> joined(std::vector<Parameter> first, const std::vector<Parameter>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::vector<CellSpec> make_specs() {
  const std::vector<Parameter> delta = {{"cm", 1, kPositive},          {"tau_m", 20, kPositive},
                                        {"v_rest", -65, kVoltage},     {"v_reset", -65, kVoltage},
                                        {"v_thresh", -50, kThreshold}, {"tau_refrac", 0.1, kRefractory},
                                        {"i_offset", 0, kAmplitude}};
  const auto synapses = [](double excitatory, double inhibitory) {
    return std::vector<Parameter>{{"tau_syn_E", excitatory, kPositive}, {"tau_syn_I", inhibitory, kPositive}};
  };
  const std::vector<Parameter> reversal = {{"e_rev_E", 0, kVoltage}, {"e_rev_I", -70, kVoltage}};
  const std::vector<Parameter> adaptive = {
      {"cm", 0.281, kPositive},     {"tau_m", 9.3667, kPositive},     {"v_rest", -70.6, kVoltage},
      {"v_reset", -70.6, kVoltage}, {"v_thresh", -50.4, kThreshold},  {"v_spike", -40, kVoltage},
      {"delta_T", 2, {0, 1000}},    {"tau_refrac", 0.1, kRefractory}, {"i_offset", 0, kAmplitude},
      {"a", 4, kAmplitude},         {"b", 0.0805, kAmplitude},        {"tau_w", 144, kPositive},
      {"e_rev_E", 0, kVoltage},     {"e_rev_I", -80, kVoltage}};
  const std::vector<Parameter> izhikevich = {{"a", 0.02, kAmplitude},
                                             {"b", 0.2, kAmplitude},
                                             {"c", -65, kVoltage},
                                             {"d", 2, kAmplitude},
                                             {"i_offset", 0, kAmplitude}};
  // PyNN's default duration, 1e10 ms, stands for "for ever", but a run here can outlast it.
  const limits::Bounds time{0, static_cast<double>(limits::kTick)};
  const std::vector<Parameter> poisson = {
      {"rate", 1, limits::kSourceRate}, {"start", 0, time}, {"duration", time.most, time}};
  using M = MembraneKind;
  using S = SynapseKind;
  return {
      {"IF_curr_exp", M::kCurrent, S::kExponential, joined(delta, synapses(5, 5)), {"v"}},
      {"IF_curr_delta", M::kCurrent, S::kDelta, delta, {"v"}},
      {"IF_cond_exp",
       M::kConductance,
       S::kExponential,
       joined(joined(delta, synapses(5, 5)), reversal),
       {"v"}},
      {"EIF_cond_exp_isfa_ista", M::kAdaptive, S::kExponential, joined(adaptive, synapses(5, 5)), {"v", "w"}},
      {"Izhikevich", M::kIzhikevich, S::kDelta, izhikevich, {"v", "u"}},
      {"SpikeSourcePoisson", M::kNone, S::kNone, poisson, {}},
      {"SpikeSourceArray", M::kNone, S::kNone, {}, {}},
      {"IF_curr_alpha", M::kCurrent, S::kAlpha, joined(delta, synapses(0.5, 0.5)), {"v"}},
      {"IF_cond_alpha",
       M::kConductance,
       S::kAlpha,
       joined(joined(delta, synapses(0.3, 0.5)), reversal),
       {"v"}},
      {},
      {},
  };
}

double highest(const Distribution& distribution) {
  return distribution.kind == Kind::kUniform ? distribution.b : distribution.a;
}

// The values of two parameters where `lower` comes nearest to `upper`, or goes furthest past it. Cells that
// never fire, whose `lower` is infinite, do not count.
std::pair<double, double> worst_pair(const Population& population, const std::string& lower,
                                     const std::string& upper) {
  const auto values_of = [&](const std::string& name, double otherwise) {
    return population.listed.contains(name) ? population.listed.at(name) : std::vector{otherwise};
  };
  std::vector<double> lowers = values_of(lower, highest(population.params.at(lower)));
  std::ranges::replace(lowers, limits::kInfinity, -limits::kInfinity);
  const std::vector<double> uppers = values_of(upper, population.params.at(upper).a);
  if (lowers.size() != uppers.size()) return {std::ranges::max(lowers), std::ranges::min(uppers)};
  const std::size_t worst =
      std::ranges::max(std::views::iota(std::size_t{0}, lowers.size()), {},
                       [&](std::size_t neuron) { return lowers[neuron] - uppers[neuron]; });
  return {lowers[worst], uppers[worst]};
}

}  // namespace

const std::vector<CellSpec>& cell_specs() {
  static const std::vector<CellSpec> specs = make_specs();
  return specs;
}

const CellSpec& spec_of(Cell cell) { return cell_specs().at(static_cast<std::size_t>(cell)); }

Cell kind_of(const equations::OwnCell& cell) {
  return takes_arrivals_at_once(cell) ? Cell::kOwnAtOnce : Cell::kOwn;
}

CellSpec spec_of(const Population& population) {
  if (!population.own) return spec_of(population.cell);
  const equations::OwnCell& own = *population.own;
  CellSpec spec{
      .name = own.name, .variables = names_of(own.variables), .expressions = names_of(own.expressions)};
  for (const std::string& name : own.parameters) spec.params.push_back({name, 0, limits::kOwnParameter});
  return spec;
}

bool has_variable(const Population& population, std::string_view variable) {
  return std::ranges::count(spec_of(population).variables, variable) != 0;
}

std::vector<std::string_view> CellSpec::probed_variables() const {
  std::vector<std::string_view> all = variables;
  all.insert(all.end(), expressions.begin(), expressions.end());
  if (has_conductances()) all.insert(all.end(), kConductances.begin(), kConductances.end());
  return all;
}

bool can_probe(const Population& population, std::string_view variable) {
  return std::ranges::count(spec_of(population).probed_variables(), variable) != 0;
}

bool is_conductance(std::string_view variable) { return std::ranges::count(kConductances, variable) != 0; }

std::optional<std::string> receptor_fault(const Receptors& receptors, const ModuleSpec& module,
                                          const Group& targets) {
  for (const NeuronRange& range : targets.ranges) {
    const Population& population = population_of(module, range.first);
    const auto fault = [&](std::string_view cause) {
      return fmt::format("in population \"{}\": {}", population.name, cause);
    };
    if (!population.own && receptors.empty()) continue;
    if (!population.own)
      return fault("a built-in cell has no named receptors, and goes by the weight's sign");
    const std::vector<std::string_view> known = names_of(population.own->receptors);
    if (known.empty()) return fault(fmt::format("the cell \"{}\" has no receptors", population.own->name));
    if (receptors.empty() && known.size() > 1)
      return fault(fmt::format("receptor must say which of {} is meant", fmt::join(known, ", ")));
    for (const auto& [name, factor] : receptors) {
      if (std::ranges::count(known, name) == 0) return fault(unknown_name("receptor", name, known));
    }
  }
  return std::nullopt;
}

std::optional<std::string> distribution_fault(const Distribution& distribution, limits::Bounds bounds) {
  for (const double value : {distribution.a, highest(distribution)}) {
    if (!bounds.hold(value))
      return fmt::format("must be from {:g} to {:g}, not {}", bounds.least, bounds.most, value);
  }
  if (distribution.kind == Kind::kConstant) return std::nullopt;
  if (distribution.kind == Kind::kUniform) {
    if (distribution.a <= distribution.b) return std::nullopt;
    return fmt::format("has its lower end, {}, above its upper end, {}", distribution.a, distribution.b);
  }
  if (!limits::kDeviation.hold(distribution.b)) {
    return fmt::format("needs a standard deviation from 0 to {:g}, not {}", limits::kDeviation.most,
                       distribution.b);
  }
  if (distribution.kind == Kind::kLognormal && distribution.a == 0)
    return "cannot be lognormal with a mean of 0";
  return std::nullopt;
}

std::optional<std::string> parameter_conflict(const Population& population) {
  if (population.own || !population.params.contains("v_reset")) return std::nullopt;
  // An adaptive cell may reset above v_thresh, which is how it bursts.
  const bool adaptive = spec_of(population.cell).membrane == MembraneKind::kAdaptive;
  const std::string firing = adaptive ? "v_spike" : "v_thresh";
  if (const auto [reset, level] = worst_pair(population, "v_reset", firing); reset >= level) {
    return fmt::format("v_reset ({}) must be below {} ({})", reset, firing, level);
  }
  if (!adaptive) return std::nullopt;
  if (const auto [threshold, level] = worst_pair(population, "v_thresh", firing); threshold > level) {
    return fmt::format("v_thresh ({}) must not be above v_spike ({})", threshold, level);
  }
  return std::nullopt;
}

}  // namespace myelin
