#include "model/equations/synapse_builder.h"

#include <algorithm>
#include <utility>

#include "model/equations/synapse_system.h"

namespace myelin::equations {

void SynapseBuilder::set_initial(std::size_t variable, const Distribution& distribution) {
  const auto [kind, a, b] = distribution;
  Value value = graph_.number(a);
  if (kind == Distribution::Kind::kUniform) {
    value = value + graph_.leaf(Op::kUniform, draws_++) * (b - a);
  } else if (kind == Distribution::Kind::kNormal) {
    value = value + standard_normal(graph_, std::exchange(draws_, draws_ + 2)) * b;
  } else if (kind == Distribution::Kind::kLognormal) {
    const double ratio = std::min(std::abs(b / a), 1e100);
    const Value spread = operation(Op::kSqrt, operation(Op::kLog, graph_.number(1 + ratio * ratio)));
    const Value normal = standard_normal(graph_, std::exchange(draws_, draws_ + 2));
    value = value * operation(Op::kExp, spread * (normal + spread * -0.5));
  }
  cell_.variables[variable].initial = value.id;
}

void SynapseBuilder::set_on_pre(std::string_view text) {
  for (const Statement& statement : parse_assignments(text)) {
    if (statement.name != kTargetName) {
      assign(statement, true, rule_.on_pre);
      continue;
    }
    if (statement.sign != "+=" && statement.sign != "-=")
      throw TextError(statement.sign, "post takes only += and -=");
    const Value value = after(build(statement.value, Randomness::kDraws), rule_.on_pre, statement.name);
    const Value before = sent_.value_or(graph_.number(0));
    sent_ = statement.sign == "+=" ? before + value : before - value;
  }
}

void SynapseBuilder::set_on_post(std::string_view text) { rule_.on_post = assignments_in(text, true); }

OwnSynapse SynapseBuilder::finish() {
  rule_.sent = sent_ ? sent_->id : after(graph_.leaf(Op::kVariable, kWeight), rule_.on_pre, {}).id;
  // Those with a number or a distribution come first, as in a cell.
  std::vector<Assignment> initials;
  for (const bool reads : {false, true}) {
    for (std::uint32_t row = kWeight + 1; row < cell_.variables.size(); ++row) {
      std::optional<NodeIndex>& initial = cell_.variables[row].initial;
      const Value value = initial ? graph_.at(*initial) : graph_.number(0);
      if (value.uses(leaves(Op::kVariable)) != reads) continue;
      initial = after(value, initials, {}).id;
      initials.push_back({row, *initial});
    }
  }
  rule_.nodes = graph_.nodes();
  rule_.parameters = cell_.parameters;
  rule_.variables = cell_.variables;
  node_visits_ += rule_.nodes.size() * rule_.variables.size();
  if (const std::optional<Misfit> misfit = misfit_of(rule_)) throw error_in(*misfit);
  return rule_;
}

}  // namespace myelin::equations
