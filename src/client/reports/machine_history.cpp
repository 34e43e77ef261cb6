#include "client/reports/machine_history.h"

#include <algorithm>

namespace myelin {

std::optional<Service> service_in(const MachineTimes& change, const NodeSpec& node) {
  if (change.at <= 0 || change.cores == 0) return std::nullopt;
  const auto share = [](Nanos part, double whole) {
    return std::clamp(static_cast<double>(part) / whole, 0.0, 1.0);
  };
  const auto wall = static_cast<double>(change.at);
  Service service{.stolen = share(change.stolen, wall * change.cores),
                  .busy = share(change.awake, wall * std::max(node.threads, 1U))};
  // Threads that hardly wake say little.
  const bool tells = change.awake > change.at / 100;
  service.lost =
      std::max(service.stolen, tells ? 1 - share(change.ran, static_cast<double>(change.awake)) : 0);
  return service;
}

void MachineHistory::add(const Entry& entry) {
  constexpr std::size_t kKeptReadings = 64;
  if (std::holds_alternative<entry::Prepare>(entry)) readings_.assign(readings_.size(), {});
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr) return;
  for (const NodeUsage& usage : save->usage) {
    if (usage.node >= readings_.size() || usage.machine.at == 0 || std::abs(usage.tick / 2) > kMaxTick)
      continue;
    std::deque<Reading>& readings = readings_[usage.node];
    if (!readings.empty() && readings.back().incarnation != usage.incarnation) readings.clear();
    if (!readings.empty() && readings.back().tick >= usage.tick) continue;
    readings.push_back({usage.tick, usage.incarnation, usage.machine});
    if (readings.size() > kKeptReadings) readings.pop_front();
  }
}

std::optional<Service> MachineHistory::service(NodeId node, Tick from, Tick to) const {
  if (node >= readings_.size() || readings_[node].empty()) return std::nullopt;
  const std::deque<Reading>& readings = readings_[node];
  auto first = std::ranges::upper_bound(readings, from, {}, &Reading::tick);
  if (first != readings.begin()) --first;
  const auto last = std::min(std::ranges::lower_bound(readings, to, {}, &Reading::tick), readings.end() - 1);
  return service_in(last->times - first->times, setup_.nodes[node]);
}

std::optional<std::pair<Tick, Service>> MachineHistory::newest(NodeId node) const {
  if (node >= readings_.size() || readings_[node].size() < 2) return std::nullopt;
  const Tick from = readings_[node].end()[-2].tick;
  const std::optional<Service> served = service(node, from, readings_[node].back().tick);
  return served ? std::optional(std::pair(from, *served)) : std::nullopt;
}

}  // namespace myelin
