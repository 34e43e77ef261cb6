#include "cli/export_command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>

#include "base/errors.h"
#include "cli/exporters.h"
#include "cli/number_option.h"
#include "cli/reading_options.h"
#include "model/wording.h"

namespace myelin {
namespace {

struct Exporter {
  std::string_view table;
  std::string_view format;
  std::function<void(const RunFolder&, const ExportSelection&, Output&)> write;
};

const auto kExporters = std::to_array<Exporter>({
    {"spikes", "csv", export_spikes_csv},
    {"spikes", "nest", export_spikes_nest},
    {"spikes", "sonata", export_spikes_sonata},
    {"inputs", "csv", export_inputs_csv},
    {"overruns", "csv", export_overruns_csv},
    {"probes", "csv", export_probes_csv},
    {"synapses", "csv", export_synapses_csv},
    {"actuators", "csv", export_actuators_csv},
    {"events", "csv", export_events_csv},
    {"trace", "perfetto", export_trace},
});

struct Options {
  std::string table;
  std::optional<std::string> format;  // by default the table's first
  std::string output;
  ExportSelection selection;
};

std::vector<std::string_view> tables() {
  std::vector<std::string_view> names;
  for (const Exporter& exporter : kExporters) {
    if (names.empty() || names.back() != exporter.table) names.push_back(exporter.table);
  }
  return names;
}

const Exporter& find_exporter(const Options& options) {
  std::vector<std::string_view> formats;
  for (const Exporter& exporter : kExporters) {
    if (exporter.table != options.table) continue;
    if (!options.format || exporter.format == *options.format) return exporter;
    formats.push_back(exporter.format);
  }
  if (formats.empty()) throw InputError(unknown_name("table", options.table, tables()));
  throw InputError(options.table + ": " + unknown_name("format", options.format.value_or(""), formats));
}

void export_table(const RunFolder& run, const Options& options) {
  const Exporter& exporter = find_exporter(options);
  check_selection(options.selection, run.setup()->model);
  if (options.selection.at && options.table != "synapses")
    throw InputError("--at is for synapses; other tables take --from and --to");
  if (!options.output.empty() && run.owns(options.output)) {
    throw InputError(options.output + " is one of the run's own files");
  }
  try {
    Output out(options.output);
    exporter.write(run, options.selection, out);
    out.finish();
  } catch (const ReaderLeft&) {
    return;
  }
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_reading_command(app, "export", "Write out a part of a run, during it or afterwards",
                                          [options](const RunFolder& run) { export_table(run, *options); });
  command.add_option("TABLE", options->table, fmt::format("{}", fmt::join(tables(), ", ")))->required();
  add_selection_options(command, options->selection);
  add_number(command, "--at", options->selection.at, Tick{0}, kMaxTick,
             "Of synapses: the weights before this tick (default: after the last saved)")
      ->type_name("TICK");
  command.add_option("--format", options->format,
                     "csv, or for spikes also nest or sonata; a trace is for Perfetto");
  command.add_option("--output", options->output, "A file to write in place of standard output")
      ->type_name("FILE");
}

}  // namespace myelin
