#include "sonata/import.h"

#include <fmt/ranges.h>

#include "base/errors.h"
#include "base/printable.h"
#include "model/limits.h"
#include "sonata/call_guard.h"
#include "sonata/model_writer.h"

namespace myelin::sonata {
namespace {

constexpr double kStandardStep = 0.1;  // NEST's and PyNN's, in ms

void choose_steps(const Config& simulation, std::optional<double> step, Network& network) {
  if (const auto given = simulation.find("run", "dt"); given && !step) step = given->number();
  const double ms = step.value_or(kStandardStep);
  for (network.steps = 1; network.steps < limits::kSteps && whole_steps(ms, network.steps) != 1;)
    ++network.steps;
  if (whole_steps(ms, network.steps) == 1) return;
  network.refusals.add(fmt::format("a step of {} ms: give --step with 1/n ms, for a whole n from 1 to {}", ms,
                                   limits::kSteps));
}

void note_other_settings(const Config& simulation, Network& network) {
  if (const auto start = simulation.find("run", "tstart"); start && start->number() != 0)
    network.refusals.add("a tstart other than 0");
  for (const auto& setting : {simulation.find("node_set"), simulation.find("connection_overrides"),
                              simulation.find("conditions", "modifications")}) {
    if (setting && !setting->items().empty()) network.refusals.add("the simulation's " + setting->key());
  }
  for (const Setting& report : simulation.enabled("reports"))
    network.changes.add(
        fmt::format("report {} is left out: add a [[probe]] in its place", in_quotes(report.key())));
}

// Without its `nodes`, so that all HDF5 files are closed.
Network read_network(const Config& config, std::optional<double> step) {
  const CrashAsRefusal guard("the network cannot be read: one of its HDF5 files is probably damaged");
  Network network;
  choose_steps(config, step, network);
  note_other_settings(config, network);
  read_nodes(config, network);
  read_edges(config, network);
  read_inputs(config, network);
  for (const auto& [name, nodes] : network.nodes)
    network.changes.add_unused("nodes " + in_quotes(name), nodes.attributes.unused());
  network.nodes.clear();
  return network;
}

// After all else has been read. These do not go among the findings, whose number has a limit.
void tell_of_files(const Config& config, std::vector<std::string>& lines) {
  for (const Setting& file : config.files) {
    if (const auto unused = file.unused_keys()) lines.push_back(*unused);
  }
  for (const std::filesystem::path& other : config.files.front().other_folders())
    lines.push_back(
        fmt::format("files are read from {}, outside the configuration's folder", printable(other.string())));
}

}  // namespace

Imported import_network(const std::filesystem::path& config_file, const std::filesystem::path& folder,
                        std::optional<double> step) {
  if (std::error_code error; exists(folder, error) && !(is_directory(folder) && is_empty(folder, error)))
    throw InputError(fmt::format("{} must be a new or empty folder", folder.string()));
  const Config config = read_config(config_file);
  const Network network = read_network(config, step);
  if (const std::vector<std::string> lines = network.refusals.lines(); !lines.empty())
    throw InputError(
        fmt::format("{} has what cannot be imported:\n  {}", config_file.string(), fmt::join(lines, "\n  ")));

  Imported imported{.step = in_ms(1, network.steps), .changes = network.changes.lines()};
  const std::optional<Setting> duration = config.find("run", "duration");
  if (const auto stop = duration ? duration : config.find("run", "tstop")) imported.duration = stop->number();
  tell_of_files(config, imported.changes);
  for (const Cells& cells : network.cells) imported.neurons += cells.node_ids.size();
  for (const auto& [ends, edges] : network.edges) imported.synapses += edges.size();
  imported.model_file = write_model(network, folder);
  return imported;
}

}  // namespace myelin::sonata
