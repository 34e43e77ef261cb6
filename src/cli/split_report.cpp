#include "cli/split_report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

namespace myelin {
namespace {

std::string obstacle(const Verdict& verdict, const ModuleSpec& module) {
  switch (verdict.limit) {
    case Verdict::Limit::kLoop:
      return fmt::format("a hop of the loop between its parts has {:.3g} ms and needs {:.2f}",
                         verdict.hop_ticks, verdict.hop_ms);
    case Verdict::Limit::kMachines:
      return "it has no more machines";
    case Verdict::Limit::kNone:
    case Verdict::Limit::kCuts:
      break;
  }
  return fmt::format(
      "no cut divides its work, which lies {}in an actuator's neurons or in one strip of targets",
      module.steps > 1 ? "among neurons that delays under 1 ms join, " : "");
}

std::vector<std::string> cures(const Verdict& verdict, const ModuleSpec& module, double round_trip_ms) {
  std::vector<std::string> found;
  if (verdict.limit == Verdict::Limit::kLoop) {
    const double lacking_ms = verdict.hop_ms - verdict.hop_ticks;
    found.push_back(fmt::format("{:.0f} ms more in its shortest inner delays", std::ceil(lacking_ms)));
    if (const double enough_ms = std::floor(10 * (round_trip_ms - 2 * lacking_ms)) / 10; enough_ms > 0)
      found.push_back(fmt::format("a round trip of {:.1f} ms", enough_ms));
  }
  if (verdict.limit == Verdict::Limit::kMachines)
    found.emplace_back(module.nodes.empty() ? "more machines" : "no pins");
  if (verdict.threads_enough > 0)
    found.push_back(fmt::format("machines of {} threads", verdict.threads_enough));
  if (found.empty()) found.emplace_back("faster machines");
  return found;
}

}  // namespace

std::string describe(const Verdict& verdict, const Model& model, double round_trip_ms) {
  const ModuleSpec& module = model.modules[verdict.module];
  std::string text = fmt::format("{} takes {:.2f} ms a tick whole", module.name, verdict.whole_ms);
  if (verdict.parts > 1) text += fmt::format(", and {:.2f} in {} parts", verdict.tick_ms, verdict.parts);
  if (verdict.limit == Verdict::Limit::kNone) return text;
  return fmt::format("{}: {}. It would keep time with {}", text, obstacle(verdict, module),
                     fmt::join(cures(verdict, module, round_trip_ms), ", or "));
}

}  // namespace myelin
