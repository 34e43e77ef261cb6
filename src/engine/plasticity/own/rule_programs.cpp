#include "engine/plasticity/own/rule_programs.h"

#include <numbers>

namespace myelin::engine {

bool RuleProgram::reads(RuleInput::Kind kind, Side side) const {
  return std::ranges::any_of(
      inputs_, [&](const RuleInput& input) { return input.kind == kind && input.side == side; });
}

RuleLayout::RuleLayout(const Projection& projection)
    : sides(equations::sides_of(*projection.plasticity.value().own, projection.plasticity.value().parameters,
                                projection.min_delay == projection.max_delay)) {
  for (std::uint32_t variable = 0; variable < sides.size(); ++variable) {
    columns.push_back(width(sides[variable]));
    by_side[static_cast<std::size_t>(sides[variable])].push_back(variable);
  }
}

// In the graph, every input is a variable past the rule's own.
class RulePrograms::Compiler {
 public:
  using Value = equations::Value;
  using Op = equations::Op;
  using enum RuleInput::Kind;

  Compiler(const Plasticity& plasticity, const RuleLayout& layout, bool learns, double step)
      : rule_(equations::with_learning(*plasticity.own, learns)),
        layout_(layout),
        step_{equations::Graph(rule_.nodes), step},
        slopes_(equations::slopes_of(rule_, step_.graph)) {
    for (const double value : plasticity.parameters) parameters_.push_back({{value}});
  }

  void compile(Tick longest, RulePrograms& into) {
    solution_ = &into.solution_.emplace(step_, slopes_, parameters_, longest);
    std::vector<equations::Assignment> initials;
    for (std::uint32_t variable = 0; variable < rule_.variables.size(); ++variable) {
      if (const auto initial = rule_.variables[variable].initial) initials.push_back({variable, *initial});
    }
    for (const Side side : {Side::kSynapse, Side::kSource, Side::kTarget}) {
      SidePrograms& programs = into.programs_[static_cast<std::size_t>(side)];
      programs.initial = program(side, initials, side);
      programs.idle = program(side, {}, std::nullopt);
      // A source's spikes come after `idle`, since there may be several.
      if (side != Side::kTarget)
        programs.on_pre = program(side, rule_.on_pre, Side::kSource, side == Side::kSynapse);
      if (side != Side::kSource)
        programs.on_post =
            program(side, rule_.on_post, side == Side::kTarget ? std::nullopt : std::optional(Side::kTarget));
      programs.follows_targets = std::ranges::any_of(rule_.on_post, [&](const equations::Assignment& each) {
        return layout_.sides[each.variable] == side &&
               each.value != step_.graph.leaf(Op::kVariable, each.variable).id;
      });
      std::set<std::uint32_t> changing;
      for (const RuleProgram* each : {&programs.idle, &programs.on_pre, &programs.on_post})
        changing.insert(each->columns().begin(), each->columns().end());
      changing.erase(RuleProgram::kSent);
      programs.changing.assign(changing.begin(), changing.end());
    }
    into.integral_rates_ = integral_rates_;
  }

 private:
  Value input(const RuleInput& wanted) {
    auto found = std::ranges::find(inputs_, wanted);
    if (found == inputs_.end()) found = inputs_.insert(found, wanted);
    return step_.graph.leaf(Op::kVariable, equations::kMostVariables + (found - inputs_.begin()));
  }

  Value stored(std::uint32_t variable) {
    if (variable == equations::kAlone) return step_.graph.number(1);
    return input({kValue, layout_.sides[variable], layout_.columns[variable]});
  }

  Value factor(std::uint32_t row, std::uint32_t column) {
    if (row == equations::kAlone || !solution_->factors_of(row).contains(column))
      return step_.graph.number(1);
    return input({kFactor, layout_.sides[row], 0, solution_->factors_of(row).at(column).data()});
  }

  // After the time since it was stored.
  Value evolved(std::uint32_t row) {
    const Value own = stored(row);
    Value sum = own * factor(row, row);
    for (const auto& [column, table] : solution_->factors_of(row)) {
      const Value other = stored(column);
      if (column != row) sum = sum + other * factor(row, column);
    }
    for (const auto& [column, gain] : slopes_[row].modulated) {
      const std::uint32_t integral = integral_rates_.size();
      const auto [known, is_new] = integrals_.try_emplace({row, column}, integral);
      if (is_new) {
        integral_rates_.push_back(solution_->own_rate(row) -
                                  (column == equations::kAlone ? 0 : solution_->own_rate(column)));
      }
      const Value earlier = input({kEarlierIntegral, Side::kSynapse, known->second});
      const Value later = input({kIntegral, Side::kSynapse, known->second});
      const Value kept = earlier * factor(row, row);
      const Value share = kept - later * factor(column, column);
      sum = sum + stored(column) * step_.graph.at(gain) * share;
    }
    return sum;
  }

  // The variables of the side `present` need not be brought up to date.
  Value in_inputs(Value part, std::optional<Side> present) {
    const equations::Node node = part.node();
    if (node.op == Op::kVariable)
      return layout_.sides[node.index] == present ? stored(node.index) : evolved(node.index);
    if (node.op == Op::kTime) return input({kTime});
    if (node.op == Op::kCurrent) return input({kLevel});
    if (node.op == Op::kUniform) return input({kDraw, Side::kSynapse, node.index});
    if ((node.op == Op::kSin || node.op == Op::kCos) && !part.is_constant())
      return operation(node.op, within_half_a_turn(step_.graph.at(node.operands[0])));
    return part;
  }

  // The interpreter's sine rounds its angle to a float, and an angle that follows `t` grows without end.
  static Value within_half_a_turn(Value angle) {
    constexpr double kTurn = 2 * std::numbers::pi;
    const Value turns = angle * (1 / kTurn);
    return (turns - operation(Op::kFloor, turns + 0.5)) * kTurn;
  }

  RuleProgram program(Side side, const std::vector<equations::Assignment>& assignments,
                      std::optional<Side> present, bool sends = false) {
    std::vector<equations::NodeIndex> results;
    std::vector<std::uint32_t> columns;
    const auto translated = [&](equations::NodeIndex id) {
      return rewritten(step_.graph.at(id), [&](Value part) { return in_inputs(part, present); }).id;
    };
    for (const std::uint32_t variable : layout_.variables(side)) {
      const auto assigned = std::ranges::find(assignments, variable, &equations::Assignment::variable);
      const equations::NodeIndex result = translated(
          assigned != assignments.end() ? assigned->value : step_.graph.leaf(Op::kVariable, variable).id);
      if (result == stored(variable).id) continue;
      results.push_back(result);
      columns.push_back(layout_.columns[variable]);
    }
    if (sends) {
      results.push_back(translated(rule_.sent));
      columns.push_back(RuleProgram::kSent);
    }
    // A program numbers only the inputs that it reads.
    std::vector<RuleInput> read;
    std::vector<equations::NodeIndex*> roots(results.size());
    std::ranges::transform(results, roots.begin(), [](equations::NodeIndex& id) { return &id; });
    rewrite(step_.graph, roots, [&](Value part) {
      if (part.node().op != Op::kVariable) return part;
      read.push_back(inputs_[part.node().index - equations::kMostVariables]);
      return step_.graph.leaf(Op::kVariable, read.size() - 1);
    });
    return {LaneProgram(step_, std::move(results), parameters_), std::move(read), std::move(columns)};
  }

  const equations::OwnSynapse rule_;
  const RuleLayout& layout_;
  equations::StepGraph step_;
  const std::vector<equations::Slope> slopes_;
  std::vector<Parameters::Values> parameters_;
  const ExactSolution* solution_ = nullptr;
  std::vector<RuleInput> inputs_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> integrals_;  // by the two variables
  std::vector<double> integral_rates_;
};

RulePrograms::RulePrograms(const Plasticity& plasticity, const RuleLayout& layout, bool learns, double step,
                           Tick longest) {
  Compiler(plasticity, layout, learns, step).compile(longest, *this);
}

}  // namespace myelin::engine
