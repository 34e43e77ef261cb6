#include "model/equations/synapse_system.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/errors.h"
#include "model/equations/cell_builder.h"
#include "model/limits.h"

namespace myelin::equations {
namespace {

std::vector<std::uint32_t> variables_in(const Graph& graph, NodeIndex root) {
  std::vector<std::uint32_t> variables;
  for (const NodeIndex id : graph.needed_by({&root, 1})) {
    if (graph.nodes()[id].op == Op::kVariable) variables.push_back(graph.nodes()[id].index);
  }
  return variables;
}

std::optional<Factors> constant_factors(Value sum) {
  Factors factors;
  for (const std::uint32_t variable : variables_in(*sum.graph, sum.id)) {
    const std::optional<Linear> linear = as_linear(sum, sum.graph->leaf(Op::kVariable, variable));
    if (!linear || !linear->factor.is_constant()) return std::nullopt;
    if (!linear->factor.is(0)) factors[variable] = linear->factor.id;
    sum = linear->rest;
  }
  if (!sum.is_constant()) return std::nullopt;
  if (!sum.is(0)) factors[kAlone] = sum.id;
  return factors;
}

std::optional<Slope> linear_slope(const Variable& variable, Graph& graph) {
  if (!variable.slope) return Slope{};
  const std::optional<Linear> parts = as_linear(graph.at(*variable.slope), graph.leaf(Op::kCurrent));
  if (!parts) return std::nullopt;
  std::optional<Factors> plain = constant_factors(parts->rest);
  std::optional<Factors> modulated = constant_factors(parts->factor);
  if (!plain || !modulated) return std::nullopt;
  return Slope{std::move(*plain), std::move(*modulated)};
}

// Then one integral of the level serves all synapses.
std::optional<std::string> modulation_fault(const OwnSynapse& rule, const std::vector<Slope>& slopes,
                                            std::uint32_t row) {
  for (const auto& [column, factor] : slopes[row].modulated) {
    if (column == kAlone) continue;
    const Slope& its = slopes[column];
    if (!its.modulated.empty() || its.plain.size() > its.plain.count(column)) {
      return fmt::format(
          "M may multiply only a variable that decays to 0 by itself or has no equation, not {}",
          rule.variables[column].name);
    }
  }
  for (std::uint32_t other = 0; other < slopes.size() && !slopes[row].modulated.empty(); ++other) {
    if (other != row && slopes[other].plain.contains(row))
      return fmt::format("it has M, so the equation of {} cannot read it", rule.variables[other].name);
  }
  return std::nullopt;
}

Value with_numbers(Value root, std::span<const double> parameters) {
  return rewritten(root, [&](Value part) {
    return part.node().op == Op::kParameter ? part.graph->number(parameters[part.node().index]) : part;
  });
}

bool begins_at_rest(const OwnSynapse& rule, Graph& graph, std::uint32_t row,
                    std::span<const double> parameters) {
  const std::optional<NodeIndex> slope = rule.variables[row].slope;
  if (!slope) return true;
  const Value at_first = rewritten(graph.at(*slope), [&](Value part) {
    if (part.node().op != Op::kVariable) return part;
    return graph.at(rule.variables[part.node().index].initial.value_or(part.id));
  });
  return with_numbers(at_first, parameters).is(0);
}

// Drops those that need something besides each other, constants and the `allowed` leaves.
void keep_self_contained(std::set<std::uint32_t>& kept, const OwnSynapse& rule, const Graph& graph,
                         const std::vector<std::uint32_t>& systems, const std::vector<Assignment>& own,
                         Leaves allowed) {
  std::vector<std::set<std::uint32_t>> needs(systems.size());
  const auto need = [&](std::uint32_t row, std::optional<NodeIndex> root) {
    if (!root) return;
    if ((graph.leaves_of(*root) & ~(kConstants | leaves(Op::kVariable) | allowed)) != 0) kept.erase(row);
    std::ranges::copy(variables_in(graph, *root), std::inserter(needs[row], needs[row].end()));
  };
  for (const auto [row, value] : own) need(row, value);
  for (std::uint32_t row = 0; row < systems.size(); ++row) {
    need(row, rule.variables[row].slope);
    need(row, rule.variables[row].initial);
    for (std::uint32_t other = 0; other < systems.size(); ++other) {
      if (systems[other] == systems[row]) needs[row].insert(other);
    }
  }
  for (std::size_t before = 0; std::exchange(before, kept.size()) != kept.size();)
    std::erase_if(kept, [&](std::uint32_t row) { return !std::ranges::includes(kept, needs[row]); });
}

std::vector<NodeIndex*> event_roots(OwnSynapse& rule) {
  std::vector<NodeIndex*> roots{&rule.sent};
  for (std::vector<Assignment>* list : {&rule.on_pre, &rule.on_post}) {
    for (Assignment& assignment : *list) roots.push_back(&assignment.value);
  }
  return roots;
}

}  // namespace

std::vector<Slope> slopes_of(const OwnSynapse& rule, Graph& graph) {
  std::vector<Slope> slopes;
  slopes.reserve(rule.variables.size());
  for (const Variable& variable : rule.variables) slopes.push_back(linear_slope(variable, graph).value());
  return slopes;
}

std::vector<std::uint32_t> systems_of(const std::vector<Slope>& slopes) {
  std::vector<std::uint32_t> systems(slopes.size());
  std::iota(systems.begin(), systems.end(), 0);
  for (std::uint32_t row = 0; row < slopes.size(); ++row) {
    for (const Factors* factors : {&slopes[row].plain, &slopes[row].modulated}) {
      for (const auto& [column, factor] : *factors) {
        if (column == kAlone) continue;
        const std::uint32_t first = std::min(systems[row], systems[column]);
        const std::uint32_t other = std::max(systems[row], systems[column]);
        std::ranges::replace(systems, other, first);
      }
    }
  }
  return systems;
}

std::optional<Misfit> misfit_of(const OwnSynapse& rule) {
  Graph graph(rule.nodes);
  std::vector<Slope> slopes;
  const auto misfit = [&](std::size_t row, std::string_view cause) {
    return Misfit{row, fmt::format("the equation of {} cannot be solved exactly from spike to spike: {}",
                                   rule.variables[row].name, cause)};
  };
  for (const Variable& variable : rule.variables) {
    const Leaves read = variable.slope ? graph.leaves_of(*variable.slope) : 0;
    if ((read & leaves(Op::kNoise)) != 0) return misfit(slopes.size(), "it has noise");
    if ((read & leaves(Op::kTime)) != 0) return misfit(slopes.size(), "it depends on t");
    std::optional<Slope> slope = linear_slope(variable, graph);
    if (!slope)
      return misfit(slopes.size(), "it must be linear, with factors that are parameters, or those times M");
    slopes.push_back(std::move(*slope));
  }
  const std::vector<std::uint32_t> systems = systems_of(slopes);
  for (std::uint32_t row = 0; row < slopes.size(); ++row) {
    if (const auto fault = modulation_fault(rule, slopes, row)) return misfit(row, *fault);
    if (rule.variables[row].slope &&
        std::cmp_greater(std::ranges::count(systems, systems[row]), kMostCoupled))
      return misfit(row, fmt::format("it is one of more than {} variables that are coupled", kMostCoupled));
  }
  return std::nullopt;
}

bool reads_modulator(const OwnSynapse& rule) {
  const Graph graph(rule.nodes);
  const auto reads = [&](std::optional<NodeIndex> root) {
    return root && (graph.leaves_of(*root) & leaves(Op::kCurrent)) != 0;
  };
  return reads(rule.sent) || std::ranges::any_of(rule.variables, reads, &Variable::slope) ||
         std::ranges::any_of(rule.on_pre, reads, &Assignment::value) ||
         std::ranges::any_of(rule.on_post, reads, &Assignment::value);
}

std::optional<std::uint32_t> divides_by_zero(const OwnSynapse& rule, std::span<const double> parameters) {
  Graph graph(rule.nodes);
  for (std::uint32_t row = 0; row < rule.variables.size(); ++row) {
    const std::optional<NodeIndex> slope = rule.variables[row].slope;
    if (!slope) continue;
    const NodeIndex root = with_numbers(graph.at(*slope), parameters).id;
    for (const NodeIndex id : graph.needed_by({&root, 1})) {
      const Node& node = graph.nodes()[id];
      if (node.op == Op::kDivide && graph.at(node.operands[1]).is(0)) return row;
    }
  }
  return std::nullopt;
}

std::vector<Side> sides_of(const OwnSynapse& rule, std::span<const double> parameters, bool has_one_delay) {
  Graph graph(rule.nodes);
  const std::vector<std::uint32_t> systems = systems_of(slopes_of(rule, graph));
  std::set<std::uint32_t> sources;
  std::set<std::uint32_t> targets;
  for (std::uint32_t row = kWeight + 1; row < systems.size(); ++row) {
    const auto is_left_by = [&](const std::vector<Assignment>& list) {
      return std::ranges::count(list, row, &Assignment::variable) == 0;
    };
    if (is_left_by(rule.on_post) && (has_one_delay || begins_at_rest(rule, graph, row, parameters)))
      sources.insert(row);
    if (is_left_by(rule.on_pre)) targets.insert(row);
  }
  keep_self_contained(sources, rule, graph, systems, rule.on_pre, has_one_delay ? leaves(Op::kTime) : 0);
  std::erase_if(targets, [&](std::uint32_t row) { return sources.contains(row); });
  keep_self_contained(targets, rule, graph, systems, rule.on_post, leaves(Op::kTime));
  std::vector<Side> sides(systems.size(), Side::kSynapse);
  for (const std::uint32_t row : sources) sides[row] = Side::kSource;
  for (const std::uint32_t row : targets) sides[row] = Side::kTarget;
  return sides;
}

OwnSynapse with_learning(OwnSynapse rule, bool learns) {
  Graph graph(rule.nodes);
  rewrite(graph, event_roots(rule), [&](Value part) {
    const Node& node = part.node();
    const bool asks = node.op == Op::kSelect && graph.nodes()[node.operands[0]].op == Op::kWasRefractory;
    return asks ? graph.at(node.operands[learns ? 2 : 1]) : part;
  });
  if (!learns) rule.variables[kWeight].slope.reset();
  rule.nodes = graph.nodes();
  return rule;
}

void check_decoded(const OwnSynapse& rule) {
  MYELIN_WELL_FORMED(limits::is_valid_name(rule.name) && rule.nodes.size() <= kMostNodes);
  MYELIN_WELL_FORMED(!rule.variables.empty() && rule.variables.size() <= kMostVariables &&
                     rule.parameters.size() <= kMostNames);
  check_nodes(rule.nodes, rule.parameters.size(), rule.variables.size());
  const Graph graph(rule.nodes);
  const auto check_value = [&](std::optional<NodeIndex> id, Leaves allowed) {
    allowed |= kConstants | leaves(Op::kVariable);
    MYELIN_WELL_FORMED(!id || (*id < rule.nodes.size() && (graph.leaves_of(*id) & ~allowed) == 0));
  };
  constexpr Leaves kInEvents = leaves(Op::kCurrent, Op::kTime, Op::kUniform, Op::kWasRefractory);
  for (const Node& node : rule.nodes) {
    for (const NodeIndex operand : std::span(node.operands).subspan(node.op == Op::kSelect ? 1 : 0))
      MYELIN_WELL_FORMED(rule.nodes[operand].op != Op::kWasRefractory);
  }
  const auto check_event = [&](NodeIndex id) {
    check_value(id, kInEvents);
    MYELIN_WELL_FORMED(rule.nodes[id].op != Op::kWasRefractory);
  };
  for (const std::string& parameter : rule.parameters) MYELIN_WELL_FORMED(!name_fault(parameter));
  for (std::uint32_t row = 0; const Variable& variable : rule.variables) {
    MYELIN_WELL_FORMED(!name_fault(variable.name) && variable.initial.has_value() == (row++ != kWeight));
    check_value(variable.slope, leaves(Op::kCurrent));
    check_value(variable.initial, leaves(Op::kUniform));
    if (!variable.initial) continue;
    for (const std::uint32_t read : variables_in(graph, *variable.initial))
      MYELIN_WELL_FORMED(read == kWeight);
  }
  check_event(rule.sent);
  for (const std::vector<Assignment>* list : {&rule.on_pre, &rule.on_post}) {
    std::set<std::uint32_t> assigned;
    for (const auto [variable, value] : *list) {
      MYELIN_WELL_FORMED(variable < rule.variables.size() && assigned.insert(variable).second);
      check_event(value);
    }
  }
  MYELIN_WELL_FORMED(!misfit_of(rule));
}

}  // namespace myelin::equations
