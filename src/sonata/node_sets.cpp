#include "sonata/node_sets.h"

#include <set>

namespace myelin::sonata {
namespace {

std::map<std::string, Setting> named_sets(const Config& config) {
  std::map<std::string, Setting> sets;
  const auto add = [&](const Setting& all) {
    for (const Setting& set : all.items()) sets.emplace(set.key(), set);
  };
  for (const Setting& file : {config.simulation, config.circuit}) {
    if (const auto own = file.find("node_sets")) add(*own);
    if (const auto other = file.find("node_sets_file")) add(Setting::read(other->path()));
  }
  return sets;
}

std::vector<bool> rows_that_match(const Setting& rules, const std::string& population, const Nodes& nodes) {
  std::vector<bool> matches(nodes.rows.size(), true);
  for (const Setting& rule : rules.items()) {
    if (rule.is_object()) rule.fail("must be a value or a list of values in a node set");
    std::set<Value::variant> allowed;
    for (const Setting& item : rule.items()) {
      const Value value = item.value();
      allowed.insert(value);
      // In a CSV file, the layer "4" beside "2/3" looks like a number.
      if (const auto* text = std::get_if<std::string>(&value)) allowed.insert(Value::from_text(*text));
    }
    const bool by_id = rule.key() == "node_id" || rule.key() == "node_ids";
    const bool by_population = rule.key() == "population";
    const Attributes::Column column = nodes.attributes.column(rule.key());
    for (const auto& [id, row] : nodes.rows) {
      Value value = by_population ? Value(population) : column[row];
      if (by_id) value = static_cast<double>(id);
      // A NaN is found anywhere, but equals nothing.
      const auto found = allowed.find(value);
      if (found == allowed.end() || *found != value) matches[row] = false;
    }
  }
  return matches;
}

}  // namespace

NodeSet select_nodes(const Setting& set, const Config& config, const Network& network) {
  const std::map<std::string, Setting> named = named_sets(config);
  NodeSet selected;
  const auto add = [&](const std::string& population, const std::vector<bool>& rows) {
    if (std::ranges::count(rows, true) == 0) return;
    std::vector<bool>& chosen = selected.try_emplace(population, rows).first->second;
    std::transform(rows.begin(), rows.end(), chosen.begin(), chosen.begin(), std::logical_or());
  };
  std::set<std::string> seen;
  for (std::vector<Setting> open = {set}; !open.empty();) {
    const Setting part = std::move(open.back());
    open.pop_back();
    if (part.is_list()) {
      std::ranges::move(part.items(), std::back_inserter(open));
    } else if (part.is_object()) {
      for (const auto& [population, nodes] : network.nodes)
        add(population, rows_that_match(part, population, nodes));
    } else if (const std::string name = part.text(); named.contains(name)) {
      if (seen.insert(name).second) open.push_back(named.at(name));
    } else if (network.nodes.contains(name)) {
      add(name, std::vector(network.nodes.at(name).rows.size(), true));
    } else {
      part.fail(fmt::format("names {}, which is neither a node set nor a population", in_quotes(name)));
    }
  }
  if (selected.empty()) set.fail("selects no node");
  return selected;
}

}  // namespace myelin::sonata
