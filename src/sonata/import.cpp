#include "sonata/import.h"

#include <fmt/ranges.h>

#include "base/errors.h"
#include "model/limits.h"
#include "sonata/model_writer.h"

namespace myelin::sonata {
namespace {

constexpr double kStandardStep = 0.1;  // NEST's and PyNN's, in ms

void choose_steps(const Setting& simulation, std::optional<double> step, Network& network) {
  if (const auto given = simulation.find("run", "dt"); given && !step) step = given->number();
  const double ms = step.value_or(kStandardStep);
  for (network.steps = 1; network.steps < limits::kSteps && whole_steps(ms, network.steps) != 1;)
    ++network.steps;
  if (whole_steps(ms, network.steps) == 1) return;
  network.refusals.add(fmt::format("a step of {} ms: give --step with 1/n ms, for a whole n from 1 to {}", ms,
                                   limits::kSteps));
}

void note_other_settings(const Setting& simulation, Network& network) {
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

}  // namespace

Imported import_network(const std::filesystem::path& config_file, const std::filesystem::path& folder,
                        std::optional<double> step) {
  if (std::error_code error; exists(folder, error) && !(is_directory(folder) && is_empty(folder, error)))
    throw InputError(fmt::format("{} must be a new or empty folder", folder.string()));
  const Config config = read_config(config_file);
  Network network;
  choose_steps(config.simulation, step, network);
  note_other_settings(config.simulation, network);
  read_nodes(config, network);
  read_edges(config, network);
  read_inputs(config, network);
  if (const std::vector<std::string> lines = network.refusals.lines(); !lines.empty())
    throw InputError(
        fmt::format("{} has what cannot be imported:\n  {}", config_file.string(), fmt::join(lines, "\n  ")));

  Imported imported{.step = in_ms(1, network.steps), .changes = network.changes.lines()};
  if (const auto stop = config.simulation.find("run", "tstop")) imported.duration = stop->number();
  for (const Cells& cells : network.cells) imported.neurons += cells.node_ids.size();
  for (const auto& [ends, edges] : network.edges) imported.synapses += edges.size();
  imported.model_file = write_model(network, folder);
  return imported;
}

}  // namespace myelin::sonata
