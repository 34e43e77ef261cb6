#include "model/equations/methods.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "model/wording.h"

namespace myelin::equations {
namespace {

using Values = std::vector<Value>;

// A cell's equations, as dx/dt = drift + the sum of factor * noise.
class Equations {
 public:
  Equations(const OwnCell& cell, Graph& graph) : cell_(cell), graph_(graph), zero_(graph.number(0)) {}

  std::size_t node_visits(std::size_t row);
  std::optional<std::string> misfit(std::size_t row);
  Increments integrate(double step, Value refractory, std::uint32_t numerics);

 private:
  // The factors of some leaves, and what is left.
  struct Terms {
    Values factors;
    Value rest;
  };

  std::size_t size() const { return cell_.variables.size(); }
  Value variable(std::size_t index) { return graph_.leaf(Op::kVariable, index); }
  Value slope(std::size_t row) { return graph_.at(cell_.variables[row].slope.value_or(zero_.id)); }
  Values each(const std::function<Value(std::size_t)>& of_row) const;
  Values leaves_in(Value root, Op op);
  // The variables in it that have differential equations.
  Values moving_in(Value root);
  static std::optional<Terms> terms_of(Value root, const Values& some);
  std::optional<Terms> constant_terms(std::size_t row);
  bool stands_alone(std::size_t row);
  bool all_stand_alone();
  std::optional<std::string> noise_misfit(std::size_t row);

  bool only_decays(std::size_t row);
  void find_decays();
  Value gathered(std::size_t row, Value value);

  Value unless_refractory(std::size_t row, Value value) const;
  // The floors and comparisons in it, which turn a last bit into a whole step.
  std::vector<NodeIndex> jumps_in(Value root) const;
  Value shifted(Value root, const Values& by, double time);
  Values euler(const Values& by, double time);
  Values exponential_euler();
  Values heun();
  Values exact(bool refractory, std::vector<LinearSystem>& systems);

  const OwnCell& cell_;
  Graph& graph_;
  Value zero_;
  double step_ = 1;
  Value refractory_;
  std::uint32_t numerics_ = 0;
  std::set<std::size_t> decays_;    // the rows that gathered() acts on
  std::size_t standing_alone_ = 0;  // the first so many rows are known to
};

Values Equations::each(const std::function<Value(std::size_t)>& of_row) const {
  Values values(size());
  for (std::size_t row = 0; row < size(); ++row) values[row] = of_row(row);
  return values;
}

Values Equations::leaves_in(Value root, Op op) {
  Values found;
  for (const NodeIndex id : graph_.needed_by({&root.id, 1})) {
    if (graph_.nodes()[id].op == op) found.push_back(graph_.at(id));
  }
  return found;
}

Values Equations::moving_in(Value root) {
  Values found = leaves_in(root, Op::kVariable);
  std::erase_if(found, [&](Value leaf) { return !cell_.variables[leaf.node().index].slope; });
  return found;
}

std::optional<Equations::Terms> Equations::terms_of(Value root, const Values& some) {
  Terms terms{{}, root};
  for (const Value leaf : some) {
    const std::optional<Linear> linear = as_linear(terms.rest, leaf);
    if (!linear) return std::nullopt;
    terms.factors.push_back(linear->factor);
    terms.rest = linear->rest;
  }
  return terms;
}

std::optional<Equations::Terms> Equations::constant_terms(std::size_t row) {
  const std::optional<Terms> terms = terms_of(slope(row), moving_in(slope(row)));
  return terms && std::ranges::all_of(terms->factors, &Value::is_constant) ? terms : std::nullopt;
}

bool Equations::stands_alone(std::size_t row) {
  return std::ranges::all_of(moving_in(slope(row)), [&](Value leaf) { return leaf.node().index == row; }) &&
         as_linear(slope(row), variable(row));
}

// Exponential Euler is then exact, even if the factors change from step to step.
bool Equations::all_stand_alone() {
  while (standing_alone_ < size() && stands_alone(standing_alone_)) ++standing_alone_;
  return standing_alone_ == size();
}

std::optional<std::string> Equations::noise_misfit(std::size_t row) {
  const std::optional<Terms> terms = terms_of(slope(row), leaves_in(slope(row), Op::kNoise));
  if (!terms ||
      std::ranges::any_of(terms->factors, [](Value factor) { return factor.uses(leaves(Op::kNoise)); }))
    return "it is not linear in its noise";
  if (cell_.method == Method::kHeun) return std::nullopt;
  if (std::ranges::any_of(terms->factors, [&](Value factor) { return !moving_in(factor).empty(); }))
    return "the size of its noise depends on a variable; use heun";
  if (cell_.method != Method::kEuler) return "it has noise; use euler";
  return std::nullopt;
}

std::size_t Equations::node_visits(std::size_t row) {
  const Value root = slope(row);
  return graph_.needed_by({&root.id, 1}).size() *
         (leaves_in(root, Op::kVariable).size() + leaves_in(root, Op::kNoise).size());
}

std::optional<std::string> Equations::misfit(std::size_t row) {
  if (slope(row).uses(leaves(Op::kNoise))) return noise_misfit(row);
  if (cell_.method == Method::kExponentialEuler && !as_linear(slope(row), variable(row)))
    return fmt::format("it is not linear in {}; use euler, rk2 or rk4", cell_.variables[row].name);
  if (cell_.method != Method::kExact) return std::nullopt;
  if (slope(row).uses(leaves(Op::kTime))) return "it depends on t; use another method";
  if (!constant_terms(row) && !all_stand_alone())
    return "it is not linear with constant coefficients; use another method";
  return std::nullopt;
}

bool Equations::only_decays(std::size_t row) {
  if (cell_.variables[row].unless_refractory || slope(row).uses(~(kConstants | leaves(Op::kVariable))) ||
      moving_in(slope(row)).size() > 2)
    return false;
  const std::optional<Terms> terms = constant_terms(row);
  return terms && terms->rest.is(0);
}

// Exponential and alpha-shaped synapses: variables that decay alone, or are fed by one that does.
void Equations::find_decays() {
  const auto is_fed_by_decay = [&](std::size_t row) {
    return std::ranges::all_of(moving_in(slope(row)), [&](Value leaf) {
      const std::size_t other = leaf.node().index;
      return other == row || (only_decays(other) && stands_alone(other));
    });
  };
  for (std::size_t row = 0; row < size(); ++row) {
    if (only_decays(row) && is_fed_by_decay(row)) decays_.insert(row);
  }
}

// Each of Runge and Kutta's stages of such a variable is two products, whose factors are worked out once.
Value Equations::gathered(std::size_t row, Value value) {
  if (!decays_.contains(row)) return value;
  const Values variables = moving_in(value);
  const std::optional<Terms> terms = terms_of(value, variables);
  if (!terms) return value;
  Value sum = terms->rest;
  for (std::size_t index = 0; index < variables.size(); ++index)
    sum = sum + variables[index] * terms->factors[index];
  return sum;
}

Value Equations::unless_refractory(std::size_t row, Value value) const {
  return cell_.variables[row].unless_refractory ? if_else(refractory_, zero_, value) : value;
}

std::vector<NodeIndex> Equations::jumps_in(Value root) const {
  std::vector<NodeIndex> jumps = graph_.needed_by({&root.id, 1});
  std::erase_if(jumps, [&](NodeIndex id) {
    const Op op = graph_.nodes()[id].op;
    return op != Op::kFloor && !is_condition(op);
  });
  return jumps;
}

// The expression at other values of the variables and of the time, with this step's draws for its noise.
Value Equations::shifted(Value root, const Values& by, double time) {
  const auto shift = [&](Value part) {
    const Node& node = part.node();
    if (const std::size_t row = node.index; node.op == Op::kVariable) return gathered(row, part + by[row]);
    if (node.op == Op::kTime) return part + time;
    return node.op == Op::kNoise ? standard_normal(graph_, node.index) * (1 / std::sqrt(step_)) : part;
  };
  std::vector<NodeIndex> jumps = numerics_ >= 4 ? jumps_in(root) : std::vector<NodeIndex>();
  std::vector<NodeIndex*> roots(jumps.size());
  std::iota(roots.begin(), roots.end(), jumps.data());
  std::set<NodeIndex> under_a_jump;
  rewrite(graph_, roots, [&](Value part) {
    under_a_jump.insert(part.id);
    return shift(part);
  });
  return rewritten(root, [&](Value part) {
    const Node node = part.node();  // NOLINT(performance-unnecessary-copy-initialization): the graph grows
    if (node.op != Op::kDivide) return shift(part);
    if (part.is_constant() || !graph_.at(node.operands[1]).is_constant() || under_a_jump.contains(part.id))
      return part;
    // Dividing takes many times as long.
    const Value dividend = graph_.at(node.operands[0]);
    return dividend.uses(~(kConstants | leaves(Op::kTime)))
               ? dividend * (graph_.number(1) / graph_.at(node.operands[1]))
               : part;
  });
}

Values Equations::euler(const Values& by, double time) {
  return each([&](std::size_t row) { return unless_refractory(row, shifted(slope(row), by, time) * step_); });
}

Values Equations::exponential_euler() {
  const Values none(size(), zero_);
  const Values plain = euler(none, 0);
  return each([&](std::size_t row) {
    const Value rate = shifted(as_linear(slope(row), variable(row)).value().factor, none, 0);
    return plain[row] * operation(Op::kExprel, rate * step_);
  });
}

// Stratonovich's reading of the noise. The drift takes an Euler step, as in Brian2.
Values Equations::heun() {
  const Values none(size(), zero_);
  Values drifts;
  const Values noises = each([&](std::size_t row) {
    const Values sources = leaves_in(slope(row), Op::kNoise);
    const Terms terms = terms_of(slope(row), sources).value();
    drifts.push_back(terms.rest);
    Value sum = zero_;
    for (std::size_t index = 0; index < sources.size(); ++index)
      sum = sum + terms.factors[index] * sources[index];
    return sum * step_;
  });
  const Values first =
      each([&](std::size_t row) { return unless_refractory(row, shifted(noises[row], none, 0)); });
  return each([&](std::size_t row) {
    return unless_refractory(
        row, shifted(drifts[row], none, 0) * step_ + (first[row] + shifted(noises[row], first, step_)) * 0.5);
  });
}

Values Equations::exact(bool refractory, std::vector<LinearSystem>& systems) {
  const std::size_t n = size();
  const std::size_t first = systems.size() * 2 * n * n;
  LinearSystem& matrix = systems.emplace_back(n * n, zero_.id);
  std::vector<std::uint64_t> reads(n);  // the variables that act on each, directly or not
  static_assert(kMostVariables <= 64);
  const Values drives = each([&](std::size_t row) {
    if (refractory && cell_.variables[row].unless_refractory) return zero_;
    const Terms terms = constant_terms(row).value();
    for (std::size_t index = 0; const Value leaf : moving_in(slope(row))) {
      matrix[row * n + leaf.node().index] = terms.factors[index++].id;
      reads[row] |= std::uint64_t{1} << leaf.node().index;
    }
    return terms.rest;
  });
  const auto acts = [&](std::size_t column, std::size_t row) { return (reads[row] >> column & 1U) != 0; };
  for (std::size_t between = 0; between < n; ++between) {
    for (std::size_t row = 0; row < n; ++row) reads[row] |= acts(between, row) ? reads[between] : 0;
  }
  const Value current = graph_.leaf(Op::kCurrent);
  return each([&](std::size_t row) {
    Value sum = zero_;
    for (std::size_t column = 0; column < n; ++column) {
      if (column == row || acts(column, row))
        sum = sum + drives[column] * graph_.leaf(Op::kPropagator, first + (n + row) * n + column);
    }
    // This gathers the constants, so that they are worked out only once.
    if (const auto linear = as_linear(sum, current)) sum = linear->rest + current * linear->factor;
    for (std::size_t column = 0; column < n; ++column) {
      if (acts(column, row))
        sum = sum + variable(column) * graph_.leaf(Op::kPropagator, first + row * n + column);
    }
    return sum;
  });
}

Increments Equations::integrate(double step, Value refractory, std::uint32_t numerics) {
  numerics_ = numerics;
  step_ = step;
  refractory_ = refractory;
  if (cell_.method == Method::kExponentialEuler) return {exponential_euler()};
  if (cell_.method == Method::kHeun) return {heun()};
  if (cell_.method == Method::kExact) {
    if (all_stand_alone()) return {exponential_euler()};
    Increments increments;
    const Values free = exact(false, increments.systems);
    Values held;
    const auto is_held = [&](Value leaf) { return cell_.variables[leaf.node().index].unless_refractory; };
    increments.values = each([&](std::size_t row) {
      if (is_held(variable(row)) || std::ranges::none_of(moving_in(free[row]), is_held))
        return unless_refractory(row, free[row]);
      if (held.empty()) held = exact(true, increments.systems);
      return if_else(refractory, held[row], free[row]);
    });
    return increments;
  }
  const auto at_middle = [&](const Values& by) {
    return euler(each([&](std::size_t row) { return by[row] * 0.5; }), step / 2);
  };
  const Values k1 = euler(Values(size(), zero_), 0);
  if (cell_.method == Method::kEuler) return {k1};
  if (numerics >= 4) find_decays();
  const Values k2 = at_middle(k1);
  if (cell_.method == Method::kRk2) return {each([&](std::size_t row) { return gathered(row, k2[row]); })};
  const Values k3 = at_middle(k2);
  const Values k4 = euler(k3, step);
  return {each([&](std::size_t row) {
    return gathered(row, (k1[row] + k4[row] + (k2[row] + k3[row]) * 2) * (1.0 / 6));
  })};
}

}  // namespace

std::optional<Misfit> misfit_of(const OwnCell& cell) {
  Graph graph(cell.nodes);
  Equations equations(cell, graph);
  for (std::size_t row = 0, visits = 0; row < cell.variables.size(); ++row) {
    if ((visits += equations.node_visits(row)) > kMostNodeVisits)
      return Misfit{
          row, past_limit(kMostNodeVisits, "for each equation's operations times its variables, summed")};
  }
  for (std::size_t row = 0; row < cell.variables.size(); ++row) {
    if (const auto cause = equations.misfit(row)) {
      return Misfit{row, fmt::format("the method {} does not fit d{}/dt: {}",
                                     kMethods[static_cast<std::size_t>(cell.method)],
                                     cell.variables[row].name, *cause)};
    }
  }
  return std::nullopt;
}

std::size_t visits_to_fit(const OwnCell& cell) {
  Graph graph(cell.nodes);
  Equations equations(cell, graph);
  std::size_t visits = 0;
  for (std::size_t row = 0; row < cell.variables.size(); ++row) visits += equations.node_visits(row);
  return visits;
}

Increments integrate(const OwnCell& cell, Graph& graph, double step, Value refractory,
                     std::uint32_t numerics) {
  return Equations(cell, graph).integrate(step, refractory, numerics);
}

}  // namespace myelin::equations
