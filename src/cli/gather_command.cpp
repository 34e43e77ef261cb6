#include "cli/gather_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/reading_options.h"
#include "launch/gathered_run.h"
#include "launch/interrupts.h"

namespace myelin {

void add_gather_command(CLI::App& app) {
  const auto out = std::make_shared<std::filesystem::path>();
  const auto perform = [out](const RunFolder& run) {
    catch_interrupts();
    const Gathered gathered = gather(run, *out, printing_meter("copying"));
    for (const std::string& line : gathered.problems) fmt::print(stderr, "{}\n", line);
    fmt::print(stderr, "{} has one copy of {} saved ticks and the input log ({} bytes)\n", out->string(),
               gathered.ticks, gathered.bytes);
  };
  add_reading_command(app, "gather", "Copy a run that is over into a folder that needs no cluster", perform)
      .add_option("--out", *out, "The folder to make, which must be new or empty")
      ->type_name("DIR")
      ->required();
}

}  // namespace myelin
