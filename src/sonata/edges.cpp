#include <set>

#include "model/limits.h"
#include "sonata/network.h"

namespace myelin::sonata {
namespace {

constexpr double kStandardDelay = 1;  // NEST's, in ms

// Of each edge's source, or each one's target.
std::vector<Place> places_of_ends(const Hdf5Object& population, const Attributes& edges,
                                  const std::string& end, const Network& network) {
  const Hdf5Object dataset = population.at(end);
  const std::optional<std::string> name = dataset.text_attribute("node_population");
  if (!name) dataset.fail("has no attribute \"node_population\"");
  if (!network.nodes.contains(*name))
    dataset.fail(fmt::format("names the nodes {}, which the circuit lacks", in_quotes(*name)));
  const Nodes& nodes = network.nodes.at(*name);
  std::vector<Place> places;
  places.reserve(edges.size());
  for (const std::uint32_t id : edges.ids(end)) {
    const std::optional<std::uint32_t> row = nodes.row_of(id);
    if (!row) dataset.fail(fmt::format("has the node {}, which {} lacks", id, in_quotes(*name)));
    places.push_back(nodes.places[*row]);
  }
  return places;
}

bool is_static(const Value& model_template) {
  return !model_template.given() || model_template.is_among({"static_synapse", "nest:static_synapse",
                                                             "static_synapse_hpc", "pynn:StaticSynapse"});
}

// An HDF5 file may have it as text.
bool is_true(const Value& flag) {
  const std::string* text = std::get_if<std::string>(&flag);
  return (text != nullptr ? Value::from_text(*text) : flag).number_or(0) != 0;
}

// That is how a column of numbers leaves an edge out.
bool is_nan(const Value& value) {
  return std::holds_alternative<double>(value) && std::isnan(value.number_or(0));
}

// Turns the edges of one population into synapses.
class EdgeReader {
 public:
  EdgeReader(const Config& config, const Setting& files, const Hdf5Object& population, Network& network)
      : network_(network),
        name_("edges " + in_quotes(population.name())),
        edges_(population, "edge", files),
        sources_(places_of_ends(population, edges_, "source_node_id", network)),
        targets_(places_of_ends(population, edges_, "target_node_id", network)),
        parameters_(edges_.parameters(models_folder(config, files, population.name(), "synaptic_models_dir"),
                                      [&](std::size_t row) { return is_static(templates_[row]); })) {}

  void read() {
    for (std::size_t row = 0; row < edges_.size(); ++row) {
      if (sources_[row].cells == Place::kRefused || targets_[row].cells == Place::kRefused) continue;
      std::string fault = unknown_model(row);
      if (fault.empty()) fault = add(row);
      if (!fault.empty()) network_.refusals.add(fmt::format("{}: {}", name_, fault));
    }
    network_.changes.add(name_ + ": a delay is rounded to the nearest step", rounded_);
    network_.changes.add(name_ + ": the weight_function wmax is taken to change nothing", with_function_);
    for (const auto& [parameter, count] : disputed_) {
      network_.changes.add(
          fmt::format(
              "{}: the {} is that of the type's JSON file, as in NEST, while BMTK takes that of its row",
              name_, parameter),
          count);
    }
    for (const auto& [parameter, count] : overridden_) {
      network_.changes.add(
          fmt::format("{}: the {} is the edge's own dynamics_params/{}, which differs from its {}", name_,
                      parameter, parameter, parameter == "weight" ? "syn_weight" : parameter),
          count);
    }
    network_.changes.add_unused(name_, edges_.unused());
  }

 private:
  // This and add() say what the model cannot express, if anything.
  std::string unknown_model(std::size_t row) const {
    if (const Value model = templates_[row]; !is_static(model)) return "the model_template " + model.shown();
    if (is_true(junctions_[row])) return "a gap junction";
    // Any other is Python code beside the network.
    if (const Value function = functions_[row]; function.given() && !function.is_among({"wmax"}))
      return "the weight_function " + function.shown();
    for (const auto& [name, column] : parameters_) {
      if (name != "weight" && name != "delay" && name != "receptor_type" && column[row].given())
        return "the parameter " + in_quotes(name);
    }
    return {};
  }

  // What an edge has of its own comes before what its type has.
  Value parameter_or(const std::string& name, const Attributes::Column& attribute, std::size_t row) {
    const auto column = parameters_.find(name);
    if (column == parameters_.end() || !column->second[row].given()) return attribute[row];
    if (is_nan(attribute[row])) return column->second[row];
    const bool is_own = column->second.is_own(row);
    if (!is_own && attribute.is_own(row)) return attribute[row];
    if (name != "receptor_type" && attribute[row].given() && attribute[row] != column->second[row])
      ++(is_own ? overridden_ : disputed_)[name];
    return column->second[row];
  }

  std::string add(std::size_t row) {
    const CellModel& model = *network_.cells[targets_[row].cells].model;
    if (&model == &virtual_model()) return "a virtual node as the target";
    const Value receptor = parameter_or("receptor_type", receptors_, row);
    if (receptor.number_or(0) != 0 && !receptor.is_among({"excitatory", "inhibitory"}))
      return "the receptor_type " + receptor.shown();
    double weight = parameter_or("weight", weights_, row).number_or(NAN) * counts_[row].number_or(1) /
                    model.weight_divisor;
    if (!limits::kAmplitude.hold(weight)) return "a syn_weight that is missing, or no number in range";
    if (receptor.is_among({"inhibitory"})) weight = -std::abs(weight);

    const double ms = parameter_or("delay", delays_, row).number_or(kStandardDelay);
    const double steps = std::round(ms * network_.steps);
    if (!limits::Bounds{1, 1.0 * kMaxDelay * network_.steps}.hold(steps))
      return fmt::format("a delay that is not from one step of {} ms to {} ms", in_ms(1, network_.steps),
                         kMaxDelay);
    if (!whole_steps(ms, network_.steps)) ++rounded_;
    if (functions_[row].given()) ++with_function_;
    network_.edges[{sources_[row].cells, targets_[row].cells}].push_back(
        {sources_[row].neuron, targets_[row].neuron, static_cast<float>(weight),
         static_cast<std::uint32_t>(steps)});
    return {};
  }

  Network& network_;
  std::string name_;
  Attributes edges_;
  std::vector<Place> sources_;
  std::vector<Place> targets_;
  Attributes::Column templates_ = edges_.column("model_template");
  Attributes::Column junctions_ = edges_.column("is_gap_junction");
  Attributes::Column functions_ = edges_.column("weight_function");
  Attributes::Column receptors_ = edges_.column("receptor_type");
  Attributes::Column weights_ = edges_.column("syn_weight");
  Attributes::Column counts_ = edges_.column("nsyns");
  Attributes::Column delays_ = edges_.column("delay");
  std::map<std::string, Attributes::Column> parameters_;
  std::size_t rounded_ = 0;
  std::size_t with_function_ = 0;
  std::map<std::string, std::size_t> disputed_;    // by parameter: edges whose type has two values for it
  std::map<std::string, std::size_t> overridden_;  // likewise, where the second is the edge's own
};

// Between modules a delay is at least a tick.
void join_close_modules(Network& network) {
  for (const auto& [ends, edges] : network.edges) {
    if (std::ranges::min(edges, {}, &Edge::delay).delay >= network.steps) continue;
    const std::string source = network.cells[ends.first].module;
    for (Cells& cells : network.cells) {
      if (cells.module == source) cells.module = network.cells[ends.second].module;
    }
  }
}

}  // namespace

void read_edges(const Config& config, Network& network) {
  std::vector<std::pair<Setting, Hdf5Object>> populations;
  std::set<std::pair<std::filesystem::path, std::string>> seen;
  std::size_t count = 0;
  if (!config.networks().enabled("gap_juncs").empty()) network.refusals.add("the gap junctions of gap_juncs");
  for (const Setting& files : config.networks().enabled("edges")) {
    const std::filesystem::path file = files.at("edges_file").path();
    const Hdf5Object root = Hdf5Object::open(file).at("edges");
    for (const std::string& name : population_names(root, files, network.changes)) {
      if (const auto kind = own_setting(files, name, "type"); kind && kind->text() != "chemical") {
        network.refusals.add(
            fmt::format("edges {}: the population's type {}", in_quotes(name), kind->value().shown()));
        continue;
      }
      const Hdf5Object& population = populations.emplace_back(files, root.at(name)).second;
      if (!seen.emplace(canonical(file), name).second) population.fail("is listed twice in the circuit");
      count += population.at("edge_type_id").size();
      if (count > limits::kListedSynapses)
        population.fail(fmt::format("takes the network past the limit of {} edges", limits::kListedSynapses));
    }
  }
  for (const auto& [files, population] : populations) EdgeReader(config, files, population, network).read();
  join_close_modules(network);
}

}  // namespace myelin::sonata
