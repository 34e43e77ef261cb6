#include "client/diagnosis.h"

#include <algorithm>
#include <set>

namespace myelin {
namespace {

struct Copy {
  std::uint32_t machine;
  CopyStatus status;
  bool holds(Tick tick) const {
    return status.lists_lacking == 0 && tick < status.durable &&
           (tick < status.gap_from || tick >= status.gap_to);
  }
};

std::vector<ThinRange> thin_ranges(ModuleId module, const std::vector<Copy>& copies, Tick first, Tick saved) {
  std::set<Tick> edges{first, saved};
  for (const Copy& copy : copies) {
    for (const Tick edge : {copy.status.durable, copy.status.gap_from, copy.status.gap_to}) {
      if (edge > first && edge < saved) edges.insert(edge);
    }
  }
  std::vector<ThinRange> ranges;
  for (auto from = edges.begin(), to = std::next(from); to != edges.end(); from = to++) {
    std::set<std::uint32_t> machines;
    for (const Copy& copy : copies) {
      if (copy.holds(*from)) machines.insert(copy.machine);
    }
    const auto count = static_cast<int>(machines.size());
    if (count >= 2) continue;
    if (ranges.empty() || ranges.back().to != *from || ranges.back().copies != count) {
      ranges.push_back({module, *from, *from, count});
    }
    ranges.back().to = *to;
  }
  return ranges;
}

}  // namespace

std::vector<ModuleHealth> diagnose(const Setup& setup, std::span<const NodeHealth> nodes, Tick saved) {
  std::vector<std::vector<Copy>> copies(setup.model.part_count());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (!nodes[node].up || !nodes[node].trouble.empty()) continue;
    for (const CopyStatus& copy : nodes[node].copies) {
      copies[copy.module].push_back({setup.nodes[node].machine, copy});
    }
  }
  std::vector<ModuleHealth> modules(copies.size());
  for (ModuleId module = 0; module < modules.size(); ++module) {
    ModuleHealth& health = modules[module];
    for (const Copy& copy : copies[module]) {
      health.computing += copy.status.live;
      if (copy.status.computed <= health.computed) continue;
      health.computed = copy.status.computed;
      health.waiting_for = copy.status.waiting_for;
    }
    std::ranges::sort(copies[module], std::greater(), [](const Copy& copy) { return copy.status.durable; });
    health.synced_twice = copies[module].size() < 2 ? saved : copies[module][1].status.durable;
    health.thin = thin_ranges(module, copies[module], setup.options.first_tick, saved);
  }
  return modules;
}

}  // namespace myelin
