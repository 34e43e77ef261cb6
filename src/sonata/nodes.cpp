#include <numeric>

#include "model/limits.h"
#include "sonata/network.h"

namespace myelin::sonata {
namespace {

using Columns = std::map<std::string, Attributes::Column>;

// A valid name like `wanted`, which is no other's.
std::string free_name(std::string wanted, const std::vector<Cells>& others, std::string Cells::* name) {
  constexpr std::size_t kRoomForNumber = 8;
  wanted.resize(std::min(wanted.size(), limits::kNameLength - kRoomForNumber));
  std::ranges::replace_if(wanted, [](char letter) { return !limits::is_valid_name({&letter, 1}); }, '_');
  if (wanted.starts_with('-')) wanted.front() = '_';  // or it is an option to a command, and a formula in CSV
  std::string free = wanted;
  for (int number = 2; std::ranges::count(others, free, name) != 0; ++number)
    free = fmt::format("{}-{}", wanted, number);
  return free;
}

void list_rows(const Hdf5Object& population, Nodes& nodes) {
  std::vector<std::uint32_t> ids(nodes.attributes.size());
  std::iota(ids.begin(), ids.end(), 0);
  if (population.find("node_id")) ids = nodes.attributes.ids("node_id");
  for (const std::uint32_t id : ids) nodes.rows.emplace_back(id, nodes.rows.size());
  std::ranges::sort(nodes.rows);
  const auto repeat = std::ranges::adjacent_find(nodes.rows, {}, [](const auto& row) { return row.first; });
  if (repeat != nodes.rows.end()) population.fail(fmt::format("has the node_id {} twice", repeat->first));
}

// Adds cells for each model that the nodes have. `kind` is the type that the circuit gives their population.
void place_nodes(const std::string& name, const Value& kind, Nodes& nodes, Network& network) {
  const Attributes::Column types = nodes.attributes.column("model_type");
  const Attributes::Column templates = nodes.attributes.column("model_template");
  const Attributes::Column processing = nodes.attributes.column("model_processing");
  const auto refuse = [&](std::string_view attribute, const Value& value) {
    network.refusals.add(fmt::format("nodes {}: the {} {}", in_quotes(name), attribute, value.shown()));
    return nullptr;
  };
  const auto model_of = [&](std::size_t row) -> const CellModel* {
    const Value type = types[row].given() ? types[row] : kind;
    if (type.is_among({"virtual"})) return &virtual_model();
    if (type.given() && !type.is_among({"point_neuron", "point_process"})) return refuse("model_type", type);
    if (kind.given() && !kind.is_among({"point_neuron", "point_process"}))
      return refuse("population's type", kind);
    if (processing[row].given()) return refuse("model_processing", processing[row]);
    const CellModel* model = find_cell_model(templates[row]);
    return model != nullptr ? model : refuse("model_template", templates[row]);
  };

  const std::string module = free_name(name, network.cells, &Cells::module);
  const std::size_t first = network.cells.size();
  nodes.places.resize(nodes.rows.size());
  for (const auto& [id, row] : nodes.rows) {
    const CellModel* model = model_of(row);
    if (model == nullptr) continue;
    std::uint32_t index = first;
    while (index < network.cells.size() && network.cells[index].model != model) ++index;
    if (index == network.cells.size()) network.cells.push_back({.module = module, .model = model});
    nodes.places[row] = {index, static_cast<NeuronId>(network.cells[index].node_ids.size())};
    network.cells[index].node_ids.push_back(id);
  }
  const std::span added = std::span(network.cells).subspan(first);
  for (Cells& cells : added) {
    const std::string model = cells.model->name.substr(cells.model->name.find(':') + 1);
    cells.name =
        free_name(added.size() == 1 ? name : fmt::format("{}_{}", name, model), network.cells, &Cells::name);
  }
}

void refuse_unknown_parameters(const Cells& cells, const std::vector<std::uint32_t>& rows,
                               const Columns& given, Findings& refusals) {
  const CellModel& model = *cells.model;
  for (const auto& [name, column] : given) {
    const auto harmless = model.harmless.find(name);
    const bool listed = harmless != model.harmless.end();
    if (listed ? std::isnan(harmless->second)
               : std::ranges::count(model.conversions, name, &Conversion::theirs) != 0)
      continue;
    const auto matters = [&](std::uint32_t row) {
      return listed ? column[row].number_or(harmless->second) != harmless->second : column[row].given();
    };
    refusals.add(
        fmt::format("nodes {}: the parameter {} of {}", in_quotes(cells.name), in_quotes(name), model.name),
        std::ranges::count_if(rows, matters));
  }
}

// `v_init(row, standard)` is the potential of a node whose parameters give none.
template <class Initial>
void convert_parameters(Cells& cells, const std::vector<std::uint32_t>& rows, const Columns& given,
                        const Attributes& attributes, const Initial& v_init, Findings& changes) {
  // PyNN writes a parameter that all nodes share as a plain attribute. BMTK gives NEST no such attribute.
  const bool takes_attributes = cells.model->name.starts_with("pynn:");
  for (const Conversion& conversion : cells.model->conversions) {
    const auto column = given.find(conversion.theirs);
    const bool is_potential = conversion.ours == "v";
    std::vector<double>& values = cells.values[conversion.ours];
    const Attributes::Column plain = attributes.column(conversion.theirs);
    if (!takes_attributes) {
      changes.add(fmt::format("nodes {}: {} is left out, since it is not among the dynamics_params",
                              in_quotes(cells.name), in_quotes(conversion.theirs)),
                  std::ranges::count_if(rows, [&](std::uint32_t row) { return plain[row].given(); }));
    }
    if (is_potential && !takes_attributes) {
      const auto is_moved = [&](std::uint32_t row) {
        return (column == given.end() || !column->second[row].given()) &&
               v_init(row, conversion.standard) != conversion.standard;
      };
      changes.add(
          fmt::format("nodes {}: a cell starts at its v_init, which BMTK ignores", in_quotes(cells.name)),
          std::ranges::count_if(rows, is_moved));
    }
    for (const std::uint32_t row : rows) {
      double standard = is_potential ? v_init(row, conversion.standard) : conversion.standard;
      if (takes_attributes) standard = plain[row].number_or(standard);
      values.push_back((column == given.end() ? standard : column->second[row].number_or(standard)) /
                       conversion.divisor);
    }
  }
  if (auto leak = cells.values.extract("g_leak")) {
    std::ranges::transform(cells.values["cm"], leak.mapped(), leak.mapped().begin(), std::divides());
    cells.values["tau_m"] = std::move(leak.mapped());
  }
}

void read_population(const Config& config, const Setting& files, const Hdf5Object& population,
                     Network& network) {
  const std::string name = population.name();
  if (population.at("node_type_id").size() > limits::kNeurons)
    population.fail(fmt::format("has more nodes than the {} that a module may have", limits::kNeurons));
  const auto [entry, is_new] = network.nodes.emplace(name, Nodes{{population, "node", files}});
  if (!is_new) population.fail("has the name of another population");
  Nodes& nodes = entry->second;
  list_rows(population, nodes);
  const std::optional<Setting> kind = own_setting(files, name, "type");
  place_nodes(name, kind ? kind->value() : Value(), nodes, network);

  const auto is_simulated = [&](std::size_t row) {
    const std::uint32_t cells = nodes.places[row].cells;
    return cells != Place::kRefused && network.cells[cells].model != &virtual_model();
  };
  const Columns given = nodes.attributes.parameters(
      models_folder(config, files, name, "point_neuron_models_dir"), is_simulated);
  const std::optional<Setting> condition = config.find("conditions", "v_init");
  const Value common = condition ? condition->number() : Value();
  const Attributes::Column own = nodes.attributes.column("v_init");
  const auto v_init = [&](std::size_t row, double standard) {
    return own[row].number_or(common.number_or(standard));
  };
  std::map<std::uint32_t, std::vector<std::uint32_t>> rows_of_cells;
  for (const auto& [id, row] : nodes.rows) {
    if (is_simulated(row)) rows_of_cells[nodes.places[row].cells].push_back(row);
  }
  for (const auto& [cells, rows] : rows_of_cells) {
    refuse_unknown_parameters(network.cells[cells], rows, given, network.refusals);
    convert_parameters(network.cells[cells], rows, given, nodes.attributes, v_init, network.changes);
  }
}

}  // namespace

std::optional<std::uint32_t> Nodes::row_of(double id) const {
  const auto found =
      std::ranges::lower_bound(rows, id, {}, [](const auto& row) -> double { return row.first; });
  return found != rows.end() && found->first == id ? std::optional(found->second) : std::nullopt;
}

std::vector<std::string> population_names(const Hdf5Object& root, const Setting& files, Findings& changes) {
  const std::optional<Setting> chosen = files.find("populations");
  if (!chosen) return root.names();
  std::vector<std::string> names;
  for (const Setting& each : chosen->items()) names.push_back(chosen->is_object() ? each.key() : each.text());
  for (const std::string& name : root.names()) {
    if (std::ranges::count(names, name) == 0)
      changes.add(
          fmt::format("{} {}: an entry for their file does not list them", root.name(), in_quotes(name)));
  }
  return names;
}

void read_nodes(const Config& config, Network& network) {
  const Setting networks = config.networks();
  for (const Setting& files : networks.enabled("nodes")) {
    const Hdf5Object root = Hdf5Object::open(files.at("nodes_file").path()).at("nodes");
    for (const std::string& name : population_names(root, files, network.changes))
      read_population(config, files, root.at(name), network);
  }
  if (network.nodes.empty()) networks.fail("has no nodes");
}

}  // namespace myelin::sonata
