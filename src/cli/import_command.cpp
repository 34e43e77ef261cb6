#include "cli/import_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "sonata/import.h"

namespace myelin {

void add_import_command(CLI::App& app) {
  struct ImportOptions {
    std::filesystem::path config;
    std::filesystem::path out;
    std::optional<double> step;
  };
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command = *app.add_subcommand("import", "Turn a SONATA network of point neurons into a model");
  command.add_option("CONFIG", options->config, "The JSON file of the simulation or the circuit")
      ->type_name("")
      ->required();
  command.add_option("--out", options->out, "The folder for the model, which must be new or empty")
      ->type_name("DIR")
      ->required();
  command.add_option("--step", options->step, "The model's step, in place of the simulation's dt")
      ->type_name("MS");
  command.callback([options] {
    const sonata::Imported imported = sonata::import_network(options->config, options->out, options->step);
    for (const std::string& line : imported.changes) fmt::print(stderr, "{}\n", line);
    fmt::print(stderr, "{} has {} neurons and {} synapses, at a step of {} ms\n",
               imported.model_file.string(), imported.neurons, imported.synapses, imported.step);
    if (imported.duration)
      fmt::print(stderr, "the simulation's length is --ticks {}\n", std::ceil(*imported.duration));
  });
}

}  // namespace myelin
