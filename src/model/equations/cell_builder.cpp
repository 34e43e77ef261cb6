#include "model/equations/cell_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <numbers>
#include <utility>

#include "model/equations/functions.h"
#include "model/limits.h"
#include "model/wording.h"

namespace myelin::equations {
namespace {

bool is_noise(std::string_view name) { return name == "xi" || name.starts_with("xi_"); }

double number_in(std::string_view text) {
  double number = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc())
    throw TextError(text, fmt::format("the number {} is out of range", in_quotes(text)));
  return number;
}

// For names that Brian2 knows.
std::string_view advice_on(std::string_view name, Subject subject) {
  constexpr std::array kUnits = {"ms", "second", "Hz",      "mV", "volt", "nA",    "pA",   "amp",
                                 "nS", "uS",     "siemens", "nF", "pF",   "farad", "Mohm", "ohm"};
  if (std::ranges::count(kUnits, name) != 0) return "numbers have no units here, and time is in ms";
  if (subject == Subject::kCell)
    return name == "lastspike" || name == "not_refractory" ? "write dage/dt = 1, and age = 0 in the reset"
                                                           : "";
  if (name == kTargetName) return "post cannot be read, and only on_pre can add to it";
  if (name.starts_with("lastspike") || name == "lastupdate")
    return R"(write "last : 1" in the equations, and last = t at the spike)";
  if (name == "v" || name == "I" || name.ends_with("_pre") || name.ends_with("_post")) {
    return "a rule cannot read or set a cell's variables, such as its potential. It knows spikes and the "
           "modulator M, and sends with post += w";
  }
  return "";
}

}  // namespace

std::optional<std::string> name_fault(std::string_view name, Subject subject) {
  if (!limits::is_valid_name(name) || name.find('-') != std::string_view::npos || name.front() <= '9') {
    return fmt::format("the name {} must be 1 to {} letters, digits and _, with no digit first",
                       in_quotes(name), limits::kNameLength);
  }
  constexpr std::array kReserved = {"I", "t", "dt", "and", "or", "not", "spike_ticks"};
  if (is_noise(name) || std::ranges::count(kReserved, name) != 0 ||
      (subject == Subject::kSynapse && (name == "M" || name == kTargetName)))
    return fmt::format("the name {} has a meaning of its own; choose another", in_quotes(name));
  return std::nullopt;
}

CellBuilder::CellBuilder(std::vector<std::string> parameters, std::string_view equations, Subject subject)
    : cell_{.parameters = std::move(parameters)}, subject_(subject), statements_(parse_equations(equations)) {
  values_ = {{subject == Subject::kCell ? "I" : "M", graph_.leaf(Op::kCurrent)},
             {"t", graph_.leaf(Op::kTime)},
             {"dt", graph_.leaf(Op::kStepLength)}};
  for (std::uint32_t index = 0; const std::string& name : cell_.parameters)
    values_[name] = graph_.leaf(Op::kParameter, index++);
  if (subject == Subject::kSynapse) {
    // The weight is the first variable, whether or not the equations name it.
    const auto weight = std::ranges::find(statements_, "w", &Statement::name);
    if (weight == statements_.end()) {
      statements_.insert(statements_.begin(), {"w"});
    } else if (weight->is_differential || weight->sign.empty()) {
      std::rotate(statements_.begin(), weight, weight + 1);
    } else {
      throw TextError(weight->name, "w is the weight, which is a variable");
    }
  }
  for (const Statement& statement : statements_) declare(statement);
  // It stands still while learning is off.
  if (subject == Subject::kSynapse) cell_.variables.front().unless_refractory = true;
  for (const Statement& statement : statements_) {
    const Value value = look_up(statement.name);
    if (statement.is_differential) {
      const NodeIndex slope = build(statement.value, Randomness::kNoise).id;
      cell_.variables[value.node().index].slope = slope;
    } else if (!statement.sign.empty() && !value.uses(leaves(Op::kNoise))) {
      cell_.expressions.push_back({std::string(statement.name), value.id});
    }
  }
}

void CellBuilder::check_size(std::string_view where) const {
  if (graph_.nodes().size() >= kMostNodes)
    throw TextError(where, past_limit(kMostNodes, fmt::format("operations in a {}", noun())));
}

void CellBuilder::check_flags(const Statement& statement) const {
  if (!statement.driven.empty() && subject_ == Subject::kCell)
    throw TextError(statement.driven, fmt::format("only a synapse's equation can be {}", statement.driven));
  if (statement.driven == "clock-driven") {
    throw TextError(
        statement.driven,
        "a spike finds each variable as it is at that moment, and Brian2's clock-driven ones are a step "
        "ahead of that. Leave the remark out");
  }
  if (statement.unless_refractory.empty()) return;
  if (subject_ == Subject::kSynapse)
    throw TextError(statement.unless_refractory, "a synapse is never refractory");
  if (!statement.is_differential)
    throw TextError(statement.unless_refractory, "only a differential equation can be \"unless refractory\"");
}

void CellBuilder::declare(const Statement& statement) {
  const std::string_view name = statement.name;
  if (const auto fault = name_fault(name, subject_)) throw TextError(name, *fault);
  check_flags(statement);
  if (std::ranges::count(cell_.parameters, name) != 0) {
    if (statement.sign.empty()) return;  // Brian2 declares parameters so
    throw TextError(name, fmt::format("{} has an equation, and is in params too", in_quotes(name)));
  }
  if (values_.contains(name) || definitions_.contains(name))
    throw TextError(name, fmt::format("{} is defined twice", in_quotes(name)));
  if (statement.is_differential || statement.sign.empty()) {
    if (cell_.variables.size() == kMostVariables)
      throw TextError(name, past_limit(kMostVariables, fmt::format("variables in a {}", noun())));
    values_[name] = graph_.leaf(Op::kVariable, cell_.variables.size());
    cell_.variables.push_back(
        {.name = std::string(name), .unless_refractory = !statement.unless_refractory.empty()});
  } else {
    if (definitions_.size() == kMostNames)
      throw TextError(name, past_limit(kMostNames, fmt::format("named expressions in a {}", noun())));
    definitions_[name] = &statement;
  }
}

Value CellBuilder::build(const Expression& expression, Randomness allowed) {
  std::vector<Value> stack;
  for (const Token& token : expression.postfix) {
    const std::size_t kept = stack.size() - token.arguments;
    Value value;
    if (token.kind == Token::Kind::kNumber) {
      value = graph_.number(number_in(token.text));
    } else if (token.kind == Token::Kind::kName) {
      value = look_up(token.text);
    } else {
      const bool is_draw = token.text == "rand" || token.text == "randn";
      value = is_draw ? draw(token) : call(token.text, std::span(stack).subspan(kept));
    }
    if (subject_ == Subject::kSynapse && value.uses(leaves(Op::kNoise)))
      throw TextError(token.text,
                      "a synapse has no white noise; on_pre and on_post may call rand() and randn()");
    if (allowed != Randomness::kNoise && value.uses(leaves(Op::kNoise)))
      throw TextError(token.text, "white noise belongs in a differential equation");
    if (allowed != Randomness::kDraws && value.uses(leaves(Op::kUniform))) {
      throw TextError(token.text,
                      fmt::format("{}() belongs in {}", token.text,
                                  subject_ == Subject::kCell ? "a threshold or a reset; equations take xi"
                                                             : "on_pre, on_post or an initial value"));
    }
    if (token.text == "xi" && !lies_in(values_.find("xi")->first, expression.text)) {
      throw TextError(
          token.text,
          "xi is in two equations; write xi_1 and xi_2 for independent noise, or xi_1 in both for the same");
    }
    check_size(token.text);
    stack.resize(kept);
    stack.push_back(value);
  }
  return stack.back();
}

Value CellBuilder::look_up(std::string_view name) {
  if (const auto found = values_.find(name); found != values_.end()) return found->second;
  if (const auto found = definitions_.find(name); found != definitions_.end())
    return define(*found->second, name);
  if (is_noise(name)) return values_[name] = graph_.leaf(Op::kNoise, std::exchange(draws_, draws_ + 2));
  if (name == "pi") return graph_.number(std::numbers::pi);
  if (name == "inf") return operation(Op::kExp, graph_.number(1000));  // since a graph's numbers are finite
  if (const std::string_view advice = advice_on(name, subject_); !advice.empty())
    throw TextError(name, fmt::format("unknown name {}; {}", in_quotes(name), advice));
  std::vector<std::string_view> known(cell_.parameters.begin(), cell_.parameters.end());
  for (const Statement& statement : statements_) known.push_back(statement.name);
  throw TextError(name, unknown_name("name", name, known));
}

Value CellBuilder::define(const Statement& statement, std::string_view use) {
  if (const auto first = std::ranges::find(being_defined_, use); first != being_defined_.end()) {
    throw TextError(use, fmt::format("these definitions form a cycle: {} -> {}",
                                     fmt::join(first, being_defined_.end(), " -> "), use));
  }
  being_defined_.push_back(use);
  const Value value = build(statement.value, Randomness::kNoise);
  being_defined_.pop_back();
  return values_[statement.name] = value;
}

Value CellBuilder::draw(const Token& token) {
  if (token.arguments != 0) throw TextError(token.text, fmt::format("{} takes no arguments", token.text));
  if (token.text == "rand") return graph_.leaf(Op::kUniform, draws_++);
  return standard_normal(graph_, std::exchange(draws_, draws_ + 2));
}

void CellBuilder::set_threshold(std::string_view text) {
  const Expression expression = parse_expression(text);
  const Value value = build(expression, Randomness::kDraws);
  if (!is_condition(value.node().op))
    throw TextError(expression.text, "a threshold must be a condition, such as v >= -50");
  cell_.threshold = value.id;
}

std::vector<NodeIndex> CellBuilder::visit(NodeIndex root, std::string_view where) {
  std::vector<NodeIndex> nodes = graph_.needed_by({&root, 1});
  if ((node_visits_ += nodes.size()) > kMostNodeVisits) {
    throw TextError(where, past_limit(kMostNodeVisits,
                                      "for the operations of each assignment and initial value, summed"));
  }
  return nodes;
}

Value CellBuilder::after(Value value, const std::vector<Assignment>& assignments, std::string_view where) {
  visit(value.id, where);
  rewrite_after(graph_, {&value.id}, assignments);
  check_size(where);
  return value;
}

void CellBuilder::assign(const Statement& statement, bool heeds_refractoriness,
                         std::vector<Assignment>& assignments) {
  const bool is_known = values_.contains(statement.name) || definitions_.contains(statement.name);
  if (!is_known && subject_ == Subject::kSynapse && statement.name != kTargetName) {
    throw TextError(statement.name,
                    fmt::format("{}. A rule sets only its own variables, and sends with post += w. "
                                "A line such as \"x : 1\" in the equations declares one",
                                unknown_name("variable", statement.name, names_of(variables()))));
  }
  const Value target = look_up(statement.name);
  if (std::ranges::count(cell_.variables, statement.name, &Variable::name) == 0) {
    throw TextError(statement.name,
                    fmt::format("only variables can be assigned, and {} is none. A variable has a "
                                "differential equation, or a line such as \"x : 1\"",
                                in_quotes(statement.name)));
  }
  Value value = build(statement.value, Randomness::kDraws);
  if (statement.sign != "=") value = call(statement.sign.substr(0, 1), std::array{target, value});
  if (heeds_refractoriness && cell_.variables[target.node().index].unless_refractory)
    value = if_else(graph_.leaf(Op::kWasRefractory), target, value);
  value = after(value, assignments, statement.name);
  std::erase_if(assignments,
                [&](const Assignment& earlier) { return earlier.variable == target.node().index; });
  assignments.push_back({target.node().index, value.id});
}

std::vector<Assignment> CellBuilder::assignments_in(std::string_view text, bool heeds_refractoriness) {
  std::vector<Assignment> assignments;
  for (const Statement& statement : parse_assignments(text))
    assign(statement, heeds_refractoriness, assignments);
  return assignments;
}

bool CellBuilder::is_written_as_condition(const Expression& expression) const {
  const Token& last = expression.postfix.back();
  const auto named = definitions_.find(last.text);
  if (last.kind == Token::Kind::kName && named != definitions_.end())
    return is_written_as_condition(named->second->value);
  constexpr std::array kConditions = {"<", "<=", ">", ">=", "==", "!=", "not", "and", "or"};
  return std::ranges::count(kConditions, last.text) != 0;
}

void CellBuilder::set_refractory(std::string_view text) {
  const Expression expression = parse_expression(text);
  Value value = build(expression, Randomness::kNone);
  // A step tells a time from a condition by its last operation, and int(x > 0) has none of its own.
  if (is_condition(value.node().op) && !is_written_as_condition(expression))
    value = operation(Op::kMultiply, value, graph_.number(1));
  cell_.refractory = value.id;
}

void CellBuilder::set_initial(std::size_t variable, std::string_view text) {
  const bool is_cell = subject_ == Subject::kCell;
  const Value value = build(parse_expression(text), is_cell ? Randomness::kNone : Randomness::kDraws);
  if (value.uses(leaves(Op::kCurrent, Op::kTime)))
    throw TextError(text, fmt::format("an initial value cannot depend on {} or t", is_cell ? "I" : "M"));
  cell_.variables[variable].initial = value.id;
  const NodeIndex own = graph_.leaf(Op::kVariable, variable).id;
  for (const Variable& earlier : std::span(cell_.variables).first(variable + 1)) {
    if (earlier.initial && std::ranges::binary_search(visit(*earlier.initial, text), own)) {
      throw TextError(
          text,
          fmt::format(
              "the initial value of {} needs this one, but they are worked out in the order of the equations",
              earlier.name));
    }
  }
}

OwnCell CellBuilder::finish(std::optional<Method> method) {
  cell_.nodes = graph_.nodes();
  node_visits_ += visits_to_fit(cell_);
  Misfit last;
  for (const Method tried :
       method ? std::vector{*method} : std::vector{Method::kExact, Method::kEuler, Method::kHeun}) {
    cell_.method = tried;
    const std::optional<Misfit> misfit = misfit_of(cell_);
    if (!misfit) return cell_;
    last = *misfit;
  }
  throw error_in(last);
}

TextError CellBuilder::error_in(const Misfit& misfit) const {
  return {std::ranges::find(statements_, cell_.variables[misfit.variable].name, &Statement::name)->value.text,
          misfit.cause};
}

}  // namespace myelin::equations
