#include "cli/reading_options.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/errors.h"
#include "cli/number_option.h"
#include "client/reports/figures.h"

namespace myelin {

CLI::App& add_reading_command(CLI::App& app, const std::string& name, const std::string& description,
                              std::function<void(const RunFolder&)> action) {
  CLI::App& command = *app.add_subcommand(name, description);
  const auto path = std::make_shared<std::string>();
  command.add_option("RUN", *path, "The run's folder")->required();
  const auto gone = std::make_shared<std::vector<std::string>>();
  add_without_option(command, *gone);
  command.callback(
      [path, gone, action = std::move(action)] { action(RunFolder::open(*path).without(*gone)); });
  return command;
}

void add_without_option(CLI::App& command, std::vector<std::string>& names) {
  command.add_option("--without", names, "A node that is gone for good, with all that only it has")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

void add_selection_options(CLI::App& command, Selection& selection) {
  command.add_option("--module", selection.modules, "Only this module; may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  add_number(command, "--from", selection.from, Tick{0}, kNoEnd, "The first tick")->type_name("TICK");
  add_number(command, "--to", selection.to, Tick{0}, kNoEnd, "The tick to stop before")->type_name("TICK");
  command.add_flag("--follow", selection.follow, "Go on until the run ends");
}

void check_selection(const Selection& selection, const Model& model) {
  select_modules(model, selection.modules);
  if (selection.to < selection.from) {
    throw InputError(fmt::format("--to {} is before --from {}", selection.to, selection.from));
  }
}

void print_json(const nlohmann::ordered_json& json) { fmt::print("{}\n", json_text(json, 2)); }

}  // namespace myelin
