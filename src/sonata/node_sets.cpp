#include "sonata/node_sets.h"

#include <set>

namespace myelin::sonata {
namespace {

// The sets of all files count, and a simulation's come before its circuit's, as in libsonata.
std::multimap<std::string, Setting> named_sets(const Config& config, Findings& changes) {
  std::multimap<std::string, Setting> sets;
  const auto add = [&](const Setting& all) {
    for (const Setting& set : all.items()) sets.emplace(set.key(), set);
  };
  std::vector<Setting> files = config.files;
  std::ranges::stable_partition(files,
                                [&](const Setting& file) { return file.file() != config.networks().file(); });
  for (std::set<std::filesystem::path> seen; const Setting& file : files) {
    if (const auto own = file.find("node_sets")) add(*own);
    const std::optional<Setting> other = file.find("node_sets_file");
    if (other && other->names_missing_file()) {
      changes.add(fmt::format("the node_sets_file {} is missing", in_quotes(other->text())));
    } else if (other && seen.insert(canonical(other->path())).second) {
      add(other->read_named());
    }
  }
  return sets;
}

[[noreturn]] void refuse_name(const Setting& name, const Config& config) {
  for (const Setting& file : config.files) {
    // A missing one is the likelier cause, and this names it.
    if (const auto sets = file.find("node_sets_file")) sets->read_named();
  }
  name.fail(fmt::format("names {}, which is neither a node set nor a population", in_quotes(name.text())));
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
    const bool by_population = rule.key() == "population" || rule.key() == "populations";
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

NodeSet select_nodes(const Setting& set, const Config& config, Network& network) {
  const std::multimap<std::string, Setting> named = named_sets(config, network.changes);
  NodeSet selected;
  const auto rows_of = [&](const std::string& population) -> std::vector<bool>& {
    return selected.try_emplace(population, network.nodes.at(population).rows.size()).first->second;
  };
  bool found = false;
  const auto add = [&](const std::string& population, const std::vector<bool>& rows) {
    if (std::ranges::count(rows, true) == 0) return;
    found = true;
    std::vector<bool>& chosen = rows_of(population);
    std::transform(rows.begin(), rows.end(), chosen.begin(), chosen.begin(), std::logical_or());
  };
  const auto add_id = [&](double id) {
    for (const auto& [population, nodes] : network.nodes) {
      if (const auto row = nodes.row_of(id)) rows_of(population)[*row] = found = true;
    }
  };
  std::set<std::string> seen;
  for (std::vector<Setting> open = {set}; !open.empty();) {
    const Setting part = std::move(open.back());
    open.pop_back();
    found = false;
    if (part.is_list()) {
      std::ranges::move(part.items(), std::back_inserter(open));
    } else if (part.is_object()) {
      for (const auto& [population, nodes] : network.nodes)
        add(population, rows_that_match(part, population, nodes));
      if (!found) network.changes.add(fmt::format("the rules of {} select no node", in_quotes(part.key())));
    } else if (const double id = part.value().number_or(NAN); !std::isnan(id)) {
      add_id(id);
      if (!found) network.changes.add(fmt::format("{} has an id that no node has", in_quotes(part.key())));
    } else if (const std::string name = part.text(); named.contains(name)) {
      if (!seen.insert(name).second) continue;
      open.push_back(named.lower_bound(name)->second);
      if (named.count(name) > 1)
        network.changes.add(fmt::format("of the node sets named {}, that in {} is taken", in_quotes(name),
                                        in_quotes(open.back().file().filename().string())));
    } else if (network.nodes.contains(name)) {
      add(name, std::vector(network.nodes.at(name).rows.size(), true));
    } else if (name == "all") {
      for (const auto& [population, nodes] : network.nodes)
        add(population, std::vector(nodes.rows.size(), true));
    } else {
      refuse_name(part, config);
    }
  }
  if (selected.empty()) set.fail("selects no node");
  return selected;
}

}  // namespace myelin::sonata
