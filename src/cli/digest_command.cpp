#include "cli/digest_command.h"

#include <fmt/format.h>

#include "cli/reading_options.h"
#include "client/reading/record_digest.h"

namespace myelin {

void add_digest_command(CLI::App& app) {
  const auto selection = std::make_shared<Selection>();
  const auto print = [selection](const RunFolder& run) {
    check_selection(*selection, run.setup()->model);
    fmt::print("{:016x}\n", record_digest(run, *selection));
  };
  add_selection_options(add_reading_command(app, "digest", "Print a hash of the saved spikes", print),
                        *selection);
}

}  // namespace myelin
