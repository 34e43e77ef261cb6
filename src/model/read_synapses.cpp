#include "model/read_synapses.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/equations/synapse_builder.h"
#include "model/read_cells.h"
#include "model/read_module.h"
#include "model/wording.h"

namespace myelin {
namespace {

// Of a projection's `plasticity`, beside the parameters.
constexpr std::array<std::string_view, 2> kOwnRuleKeys = {"rule", "modulator"};

double read_rule_parameter(const Field& field) {
  if (field.is_table()) {
    field.fail(fmt::format(
        "a rule's parameter is one number. For a value in each synapse, write \"{0} : 1\" in its equations, "
        "and give {0} in initial",
        field.label()));
  }
  return field.number(limits::kOwnParameter);
}

void read_initial_values(const Field& initial, equations::SynapseBuilder& builder) {
  const std::vector<std::string_view> variables = names_of(builder.variables());
  initial.allow_only(variables, "variable");
  for (std::size_t index = 0; index < variables.size(); ++index) {
    const std::optional<Field> value = initial.find(variables[index]);
    if (!value) continue;
    if (index == equations::kWeight) value->fail("w begins as the weight of the projection");
    value->is_text() ? builder.set_initial(index, value->text())
                     : builder.set_initial(index, read_distribution(*value, limits::kOwnParameter));
  }
}

Plasticity read_own_rule(const Field& table, std::size_t& node_visits) try {
  Plasticity plasticity{Plasticity::Rule::kOwn};
  std::vector<std::string> names;
  for (const Field& parameter : entries_at(table, "params", equations::kMostNames)) {
    if (const auto fault = equations::name_fault(parameter.label(), equations::Subject::kSynapse))
      parameter.fail(*fault);
    if (parameter.label() == "w" || std::ranges::count(kOwnRuleKeys, parameter.label()) != 0)
      parameter.fail(fmt::format("a rule's parameter cannot be called {}", in_quotes(parameter.label())));
    plasticity.parameters.push_back(read_rule_parameter(parameter));
    names.emplace_back(parameter.label());
  }
  const std::optional<Field> text = table.find("equations");
  equations::SynapseBuilder builder(std::move(names), text ? std::string_view(text->text()) : "");
  if (const auto on_pre = table.find("on_pre")) builder.set_on_pre(on_pre->text());
  if (const auto on_post = table.find("on_post")) builder.set_on_post(on_post->text());
  if (const auto initial = table.find("initial")) read_initial_values(*initial, builder);
  auto rule = std::make_shared<equations::OwnSynapse>(builder.finish());
  if ((node_visits += builder.node_visits()) > limits::kOwnCellNodeVisits) {
    table.fail(past_limit(limits::kOwnCellNodeVisits,
                          "for the operations that reading all of a model's synapses goes through"));
  }
  rule->name = table.at("name").name();
  plasticity.own = std::move(rule);
  return plasticity;
} catch (const equations::TextError& error) {
  fail_in_text(table, "synapse", error);
}

}  // namespace

SynapseReader::SynapseReader(const std::vector<Field>& tables) {
  std::size_t node_visits = 0;
  for (const Field& table : tables) {
    if (defined_.size() == limits::kOwnCells) table.fail(past_limit(limits::kOwnCells, "[[synapse]] tables"));
    const Field name = table.at("name");
    if (std::ranges::count(kPlasticityRules, name.name()) != 0)
      name.fail(fmt::format("\"{}\" is the name of a built-in rule", name.text()));
    defined_.emplace(name.text(), read_own_rule(table, node_visits));
  }
}

std::vector<std::string_view> SynapseReader::names() const {
  std::vector<std::string_view> names;
  names.reserve(defined_.size());
  for (const auto& [name, plasticity] : defined_) names.push_back(name);
  return names;
}

Plasticity SynapseReader::read(const Field& name, const Field& given) {
  Plasticity plasticity = defined_.at(name.text());
  const equations::OwnSynapse& rule = *plasticity.own;
  if ((nodes_ += rule.nodes.size()) > limits::kOwnCellNodes) {
    name.fail(past_limit(limits::kOwnCellNodes,
                         "operations in a model, where a rule counts once for each projection"));
  }
  if (!given.is_table()) return plasticity;
  std::vector<std::string_view> keys(rule.parameters.begin(), rule.parameters.end());
  keys.insert(keys.end(), kOwnRuleKeys.begin(), kOwnRuleKeys.end());
  given.allow_only(keys, fmt::format("{} key", rule.name));
  for (std::size_t index = 0; index < rule.parameters.size(); ++index) {
    if (const auto field = given.find(rule.parameters[index]))
      plasticity.parameters[index] = read_rule_parameter(*field);
  }
  return plasticity;
}

}  // namespace myelin
