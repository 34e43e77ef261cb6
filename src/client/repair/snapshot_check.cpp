#include "client/repair/snapshot_check.h"

#include <fmt/format.h>

#include "store/snapshots.h"

namespace myelin {
namespace {

using Inventories = std::map<NodeId, archive::Inventory>;

bool can_be_put_together(const Inventories& inventories, ModuleId module, std::uint32_t number) {
  const auto is_anywhere = [&](Tick page) {
    return std::ranges::any_of(inventories, [&](const auto& disk) {
      return std::ranges::binary_search(disk.second.holding(module).kept_pages, page);
    });
  };
  return std::ranges::any_of(inventories, [&](const auto& disk) {
    const auto& partials = disk.second.holding(module).partial_snapshots;
    const auto partial = std::ranges::find(partials, number, &archive::PartialSnapshot::number);
    return partial != partials.end() && std::ranges::all_of(partial->lacking, is_anywhere);
  });
}

}  // namespace

SnapshotCheck check_snapshots(const Setup& setup, const Progress& progress, const Inventories& inventories,
                              ZoneRisks& risks) {
  SnapshotCheck check;
  const std::vector<Tick>& ticks = setup.options.snapshots;
  for (std::uint32_t number = 0; number < ticks.size() && ticks[number] <= progress.saved; ++number) {
    const Tick tick = ticks[number];
    if (!is_asked_snapshot(setup.options, tick)) continue;
    for (ModuleId module = 0; module < setup.model.part_count() && tick > setup.options.first_tick;
         ++module) {
      std::vector<NodeId> with_file;
      std::vector<NodeId> with_any;
      std::vector<std::string> names;
      for (const auto& [node, inventory] : inventories) {
        const archive::Holding& holding = inventory.holding(module);
        const bool whole = holding.has_whole_snapshot(number);
        const bool logged = progress.over() ? std::ranges::binary_search(holding.unwritten_snapshots, number)
                                            : holding.state.from <= snapshot_base(setup.options, tick) &&
                                                  holding.state.to >= tick;
        if (whole) with_file.push_back(node);
        if (!whole && !logged) continue;
        with_any.push_back(node);
        names.push_back(setup.nodes[node].name);
      }
      risks.see_copies(with_any, [&] { return describe_snapshot(setup, module, number); });
      if (risks.domains().on_two_machines(with_file)) continue;
      const std::string name = describe_snapshot(setup, module, number);
      if (risks.domains().on_two_machines(with_any)) {
        if (progress.over()) check.unwritten = name + " is not yet in a file of its own on two machines";
      } else if (!with_any.empty()) {
        check.short_of_copies.push_back(
            fmt::format("{}: the only whole copy is on {}", name, fmt::join(names, ", ")));
      } else if (can_be_put_together(inventories, module, number)) {
        check.short_of_copies.push_back(name + ": no machine has all of its pages");
      } else if (check.lost.empty() || check.lost.back() != tick) {
        check.lost.push_back(tick);
      }
    }
  }
  return check;
}

}  // namespace myelin
