#include "protocol/disk_use.h"

#include <fmt/core.h>

#include <map>

namespace myelin {
namespace {

struct Unit {
  double size;
  const char* name;
};

// In the largest of the units of which there are two.
std::string in_units(double amount, std::initializer_list<Unit> units) {
  Unit best = *units.begin();
  for (const Unit& unit : units) {
    if (amount >= 2 * unit.size) best = unit;
  }
  return fmt::format("{:.{}f} {}", amount / best.size, amount < 10 * best.size ? 1 : 0, best.name);
}

}  // namespace

std::optional<DiskForecast> first_to_fill(std::span<const NodeSpec> nodes, std::span<const DiskUse> uses) {
  std::map<std::string, double> on_host;
  for (NodeId node = 0; node < uses.size(); ++node) on_host[nodes[node].host] += uses[node].growth;
  std::optional<DiskForecast> first;
  for (NodeId node = 0; node < uses.size(); ++node) {
    if (uses[node].free < 0 || !(uses[node].growth > 0)) continue;
    const DiskForecast own{node, uses[node].free, on_host[nodes[node].host]};
    if (!first || own.ticks() < first->ticks()) first = own;
  }
  return first;
}

std::string describe_bytes(double bytes) {
  return in_units(bytes, {{1e3, "kB"}, {1e6, "MB"}, {1e9, "GB"}, {1e12, "TB"}});
}

std::string describe_ticks(double ticks) {
  return in_units(
      ticks / kTicksInASecond,
      {{1, "seconds"}, {60, "minutes"}, {3600, "hours"}, {86'400, "days"}, {31'557'600, "years"}});
}

std::string describe(const DiskForecast& forecast, std::string_view disk) {
  return fmt::format("{} is full in {} of ticks: it has {} free, and takes {} a second", disk,
                     describe_ticks(forecast.ticks()), describe_bytes(forecast.free),
                     describe_bytes(forecast.growth * kTicksInASecond));
}

std::string advice_on_room(bool has_archive) {
  return fmt::format(
      "make room, use more machines, {}or set `record = false` for populations that you will not read",
      has_archive ? "" : "give `run --archive DIR` or `--keep MINUTES`, ");
}

}  // namespace myelin
