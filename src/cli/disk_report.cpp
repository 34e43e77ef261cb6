#include "cli/disk_report.h"

#include <fmt/core.h>

#include "launch/this_machine.h"
#include "placement/disks.h"

namespace myelin {
namespace {

struct PlannedDisks {
  explicit PlannedDisks(const Checked& checked) {
    const auto uses = planned_disk_uses(checked.model, checked.splitting.costs, checked.plan, checked.nodes);
    for (const DiskUse& use : uses) bytes_in_a_second += use.growth * kTicksInASecond;
    first = first_to_fill(checked.nodes, uses);
  }

  double bytes_in_a_second = 0;  // of all copies
  std::optional<DiskForecast> first;
};

}  // namespace

void print_disks(const Checked& checked, std::ostream& out) {
  constexpr double kSecondsInADay = 86'400;
  const PlannedDisks disks(checked);
  out << fmt::format("\nDisks: all copies of the record take {} a second, or {} a day\n",
                     describe_bytes(disks.bytes_in_a_second),
                     describe_bytes(disks.bytes_in_a_second * kSecondsInADay));
  // Local nodes have no folder yet, and those that are down have not said.
  if (!disks.first) {
    constexpr double kSomeDisk = 100e9;
    out << fmt::format("  together they fill {} in {}\n", describe_bytes(kSomeDisk),
                       describe_ticks(kSomeDisk / disks.bytes_in_a_second * kTicksInASecond));
    return;
  }
  out << fmt::format("  {}\n",
                     describe(*disks.first, "the disk of " + checked.nodes[disks.first->node].name));
  if (disks.first->ticks() / kTicksInASecond < kSecondsInADay)
    out << fmt::format("  for a longer run, {}\n", advice_on_room(false));
}

nlohmann::ordered_json disks_json(const Checked& checked) {
  const PlannedDisks disks(checked);
  nlohmann::ordered_json json{{"bytes_per_s", std::round(disks.bytes_in_a_second)}, {"first_full", nullptr}};
  if (disks.first) {
    json["first_full"] = {{"node", checked.nodes[disks.first->node].name},
                          {"in_ticks", std::floor(disks.first->ticks())}};
  }
  return json;
}

void warn_of_full_disks(const Setup& setup, const Costs& costs) {
  const RunOptions& options = setup.options;
  const auto warn = [&](const DiskForecast& forecast, const std::string& disk) {
    if (forecast.ticks() >= static_cast<double>(options.end - options.first_tick)) return;
    fmt::print(stderr, "{}. That is before the run's end: {}\n", describe(forecast, disk),
               advice_on_room(!options.archive.empty()));
  };
  const auto forecast = [&](unsigned copies_elsewhere) {
    return first_to_fill(setup.nodes,
                         planned_disk_uses(setup.model, costs, setup.plan, setup.nodes, copies_elsewhere));
  };
  std::optional<DiskForecast> first = forecast(options.archive_copies());
  // Once the kept ticks are there, only the input log grows.
  if (first && options.keep > 0 && first->ticks() > static_cast<double>(options.keep + kChunkTicks))
    first = forecast(2);
  if (first) warn(*first, "the disk of " + setup.nodes[first->node].name);
  if (options.archive.empty()) return;
  DiskForecast archive{.free = free_space_at(options.archive)};
  const Wiring wiring(setup.model);
  for (ModuleId part = 0; part < setup.model.part_count(); ++part)
    archive.growth += record_growth(setup.model, wiring, costs, part);
  if (archive.free > 0) warn(archive, "the archive");
}

}  // namespace myelin
