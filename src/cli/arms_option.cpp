#include "cli/arms_option.h"

#include <random>

#include "base/errors.h"
#include "cli/number_option.h"
#include "model/wording.h"
#include "protocol/setup.h"

namespace myelin {
namespace {

Arms parse_arms(const std::string& text) {
  const std::vector<std::string> parts = CLI::detail::split(text, ':');
  if (parts.size() < 2 || parts.size() > 3)
    throw InputError("--arms must be LEVER:PERIOD or LEVER:PERIOD:SETTLING, not " + in_quotes(text));
  const std::vector<std::string_view> known(levers().begin(), levers().end());
  if (std::ranges::count(known, parts[0]) == 0)
    throw InputError("--arms: " + unknown_name("lever", parts[0], known));
  // Nodes count their usage from report to report.
  constexpr Tick kLeastCounted = 4 * kBlockTicks;
  Arms arms{parts[0], number_within("the period of --arms", parts[1], 2 * kLeastCounted, kMaxTick)};
  arms.settling = parts.size() == 2 ? arms.period / 4
                                    : number_within("the settling of --arms", parts[2], Tick{0},
                                                    arms.period - kLeastCounted);
  arms.seed = std::random_device()();
  return arms;
}

}  // namespace

void add_arms_option(CLI::App& command, Arms& arms) {
  command
      .add_option_function<std::string>(
          "--arms", [&arms](const std::string& text) { arms = parse_arms(text); },
          "For benchmarks: have a lever on in half of the periods of so many ticks, and compare")
      ->type_name("LEVER:PERIOD[:SETTLING]");
}

}  // namespace myelin
