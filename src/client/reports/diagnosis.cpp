#include "client/reports/diagnosis.h"

#include <algorithm>
#include <set>

#include "client/reading/record_stream.h"

namespace myelin {
namespace {

struct Copy {
  NodeId node;
  CopyStatus status;
  bool holds(Tick tick) const {
    return status.lists_lacking == 0 && tick < status.durable &&
           (tick < status.gap_from || tick >= status.gap_to);
  }
};

// Ticks of a module, and the nodes that have them.
struct HeldRange {
  Tick from = 0;
  Tick to = 0;
  std::vector<NodeId> nodes;
};

std::vector<HeldRange> held_ranges(const std::vector<Copy>& copies, Tick first, Tick saved) {
  std::set<Tick> edges{first, saved};
  for (const Copy& copy : copies) {
    for (const Tick edge : {copy.status.durable, copy.status.gap_from, copy.status.gap_to}) {
      if (edge > first && edge < saved) edges.insert(edge);
    }
  }
  std::vector<HeldRange> ranges;
  for (auto from = edges.begin(), to = std::next(from); to != edges.end(); from = to++) {
    ranges.push_back({*from, *to});
    for (const Copy& copy : copies) {
      if (copy.holds(*from)) ranges.back().nodes.push_back(copy.node);
    }
  }
  return ranges;
}

std::vector<ThinRange> thin_ranges(const Setup& setup, ModuleId module, const std::vector<Copy>& copies,
                                   Tick saved) {
  std::vector<ThinRange> ranges;
  for (const auto& [from, to, nodes] : held_ranges(copies, setup.options.first_tick, saved)) {
    std::set<std::uint32_t> machines;
    for (const NodeId node : nodes) machines.insert(setup.nodes[node].machine);
    const auto count = static_cast<int>(machines.size());
    if (count >= 2) continue;
    if (ranges.empty() || ranges.back().to != from || ranges.back().copies != count) {
      ranges.push_back({module, from, from, count});
    }
    ranges.back().to = to;
  }
  return ranges;
}

// By module, of the nodes that are up.
std::vector<std::vector<Copy>> copies_on(const Setup& setup, std::span<const NodeHealth> nodes,
                                         bool even_in_trouble) {
  std::vector<std::vector<Copy>> copies(setup.model.part_count());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (!nodes[node].up || (!even_in_trouble && !nodes[node].trouble.empty())) continue;
    for (const CopyStatus& copy : nodes[node].copies) copies[copy.module].push_back({node, copy});
  }
  return copies;
}

}  // namespace

std::vector<ModuleHealth> diagnose(const Setup& setup, std::span<const NodeHealth> nodes, Tick saved) {
  std::vector<std::vector<Copy>> copies = copies_on(setup, nodes, false);
  std::vector<ModuleHealth> modules(copies.size());
  std::vector<std::vector<Copy>> readable = copies_on(setup, nodes, true);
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
    std::erase_if(readable[module], [&](const Copy& copy) {
      return !nodes[copy.node].trouble.empty() && !tells_of_full_disk(nodes[copy.node].trouble);
    });
    health.thin = thin_ranges(setup, module, readable[module], saved);
  }
  return modules;
}

std::vector<ZoneRisk> diagnose_zones(const Setup& setup, std::span<const NodeHealth> nodes,
                                     const Progress& progress, const std::vector<NodeId>& members) {
  ZoneRisks risks(setup, progress.over());
  for (ModuleId module = 0; const std::vector<Copy>& copies : copies_on(setup, nodes, true)) {
    for (const HeldRange& range : held_ranges(copies, setup.options.first_tick, progress.saved))
      risks.see_copies(range.nodes, [&] { return describe(module, range.from, range.to, setup.model); });
    ++module;
  }
  std::vector<NodeId> with_log = members;
  std::erase_if(with_log, [&](NodeId node) {
    return node >= nodes.size() || !nodes[node].voting || nodes[node].log_gap > 0;
  });
  risks.see_copies(with_log, [] { return "the input log"; });
  if (!progress.over()) risks.see_members(members);
  return risks.all();
}

}  // namespace myelin
