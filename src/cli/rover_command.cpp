#include "cli/rover_command.h"

#include <CLI/CLI.hpp>

#include "launch/interrupts.h"
#include "launch/received_folder.h"
#include "rover/drive.h"

namespace myelin {

void add_rover_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("rover", "Drive the built-in rover in a run, as --rover does");
  const auto run = std::make_shared<std::filesystem::path>();
  command->add_option("RUN", *run, "The run's folder")->required();
  command->callback([run] {
    check_plain(*run / run_file::kRoverPath);
    catch_interrupts();
    drive_rover(*run, interrupted);
  });
}

}  // namespace myelin
