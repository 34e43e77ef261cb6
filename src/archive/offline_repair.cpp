#include "archive/offline_repair.h"

#include <spdlog/spdlog.h>

#include "archive/admission.h"
#include "archive/disk_scan.h"
#include "archive/inspection.h"
#include "archive/redundancy.h"
#include "archive/repair_units.h"
#include "store/layout.h"

namespace myelin::archive {
namespace {

void carry_out(RunId run, const Order& order, const Inventory& found, Files& files,
               const std::vector<OfflineDisk>& disks) {
  for (const auto& [source, unit] : order.transfers) {
    const auto from =
        std::ranges::find(disks, source, [](const OfflineDisk& disk) { return disk.machine.name; });
    if (const auto file = if_readable([&, &wanted = unit] { return pack(*from->files, run, wanted); }))
      install(files, run, unit, *file);
  }
  if (order.tidy != 0) tidy(files, run, found);
  if (order.admission.inventory != 0) admit(files, run, found, order.admission);
}

}  // namespace

bool repair_offline(RunId run, const std::vector<OfflineDisk>& disks, bool read_chunks) {
  std::vector<Disk> found;
  for (const auto& [machine, files] : disks) {
    if (is_current_run_damaged(*files)) files->remove(layout::kCurrent);
    found.push_back(
        {.machine = machine, .open = true, .inventory = {.damaged = find_damaged(*files, run, read_chunks)}});
  }
  for (;;) {
    bool changed = false;
    for (std::size_t index = 0; index < disks.size(); ++index) {
      Inventory now = complete_and_scan(*disks[index].files, run, found[index].inventory.damaged);
      changed |= encode_inventory(now) != encode_inventory(found[index].inventory);
      found[index].inventory = std::move(now);
    }
    const Assessment assessment = assess(run, found);
    if (!changed || assessment.orders.empty()) return assessment.copies > 0;
    for (std::size_t index = 0; index < disks.size(); ++index) {
      const auto order = assessment.orders.find(disks[index].machine.name);
      if (order == assessment.orders.end()) continue;
      try {
        carry_out(run, order->second, found[index].inventory, *disks[index].files, disks);
      } catch (const RunError& error) {
        spdlog::error("the data of {} cannot be repaired: {}", order->first, error.what());
        found[index].writable = false;
      }
    }
  }
}

}  // namespace myelin::archive
