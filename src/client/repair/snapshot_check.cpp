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

struct SnapshotCopies {
  std::vector<NodeId> in_a_file;
  std::vector<NodeId> whole;  // in that or in the module log
  std::vector<NodeId> with_pages;
};

SnapshotCopies copies_of_snapshot(const Setup& setup, bool over, const Inventories& inventories,
                                  ModuleId module, std::uint32_t number) {
  const Tick tick = setup.options.snapshots[number];
  SnapshotCopies copies;
  for (const auto& [node, inventory] : inventories) {
    const archive::Holding& holding = inventory.holding(module);
    const bool filed = holding.has_whole_snapshot(number);
    const bool logged =
        over ? std::ranges::binary_search(holding.unwritten_snapshots, number)
             : holding.state.from <= snapshot_base(setup.options, tick) && holding.state.to >= tick;
    if (filed) copies.in_a_file.push_back(node);
    if (filed || logged) copies.whole.push_back(node);
    if (!holding.kept_pages.empty()) copies.with_pages.push_back(node);
  }
  return copies;
}

}  // namespace

SnapshotCheck check_snapshots(const Setup& setup, const Progress& progress, const Inventories& inventories,
                              ZoneRisks& risks, LeavingNodes& leaving) {
  SnapshotCheck check;
  std::vector<const archive::Inventory*> with_archive;
  for (const auto& [node, inventory] : inventories) {
    if (!inventory.archived.holdings.empty()) with_archive.push_back(&inventory);
  }
  const std::vector<Tick>& ticks = setup.options.snapshots;
  for (std::uint32_t number = 0; number < ticks.size() && ticks[number] <= progress.saved; ++number) {
    const Tick tick = ticks[number];
    for (ModuleId module = 0; module < setup.model.part_count() && tick > setup.options.first_tick;
         ++module) {
      // Only a replicated archive has any.
      if (archive::is_archived(with_archive, {archive::RepairUnit::Kind::kSnapshot, module, number}))
        continue;
      const auto name = [&] { return describe_snapshot(setup, module, number); };
      SnapshotCopies copies = copies_of_snapshot(setup, progress.over(), inventories, module, number);
      const std::vector<NodeId> staying = leaving.staying(copies.whole, name);
      const bool scattered = copies.whole.empty() && can_be_put_together(inventories, module, number);
      if (scattered) leaving.rely_on(copies.with_pages, name);
      if (!is_asked_snapshot(setup.options, tick)) continue;
      risks.see_copies(staying, name);
      std::erase_if(copies.in_a_file, [&](NodeId node) { return leaving.contains(node); });
      if (risks.domains().on_two_machines(copies.in_a_file)) continue;
      if (risks.domains().on_two_machines(staying)) {
        if (progress.over()) check.unwritten = name() + " is not yet in a file of its own on two machines";
      } else if (!copies.whole.empty()) {
        const std::vector<NodeId>& left = staying.empty() ? copies.whole : staying;
        std::vector<std::string> names(left.size());
        std::ranges::transform(left, names.begin(), [&](NodeId node) { return setup.nodes[node].name; });
        check.short_of_copies.push_back(
            fmt::format("{}: the only whole copy is on {}", name(), fmt::join(names, ", ")));
      } else if (scattered) {
        check.short_of_copies.push_back(name() + ": no machine has all of its pages");
      } else if (check.lost.empty() || check.lost.back() != tick) {
        check.lost.push_back(tick);
      }
    }
  }
  return check;
}

}  // namespace myelin
