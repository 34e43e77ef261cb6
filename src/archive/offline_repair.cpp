#include "archive/offline_repair.h"

#include <spdlog/spdlog.h>

#include <exception>
#include <numeric>
#include <random>

#include "archive/admission.h"
#include "archive/archived_units.h"
#include "archive/disk_scan.h"
#include "archive/inspection.h"
#include "archive/redundancy.h"
#include "archive/repair_units.h"
#include "store/file_numbers.h"
#include "store/layout.h"

namespace myelin::archive {
namespace {

// False if the source does not give it.
bool copy_unit(Files& from, Files& to, RunId run, const RepairUnit& unit) {
  const auto payload = if_readable([&] { return pack(from, run, unit, kMostPartRoom); });
  if (!payload) return false;
  if (payload->extents.empty()) {
    install(to, run, unit, payload->head);
    return true;
  }
  TemporaryFile file(neighbour_of(run, unit));
  while (file.size() < payload->size()) {
    const Bytes part = if_readable([&] { return payload->read(from, file.size(), kMostPartRoom); });
    if (part.empty()) break;
    file.append(to, part);
  }
  const bool whole = file.size() == payload->size();
  if (whole) install(to, run, unit, file, payload->digest);
  file.discard(to);
  return whole;
}

void carry_out(RunId run, const Order& order, const Inventory& found, Files& files,
               const std::vector<OfflineDisk>& disks, ArchiveFolder* archive) {
  for (const RepairUnit& chunk : order.recalls) copy_unit(files_of(*archive, chunk), files, run, chunk);
  bool all_came = true;  // what did not might have mended the damage
  for (const Transfer& transfer : order.transfers) {
    const auto from =
        std::ranges::find(disks, transfer.source, [](const OfflineDisk& disk) { return disk.machine.name; });
    for (std::uint32_t index = 0; index < transfer.count; ++index)
      all_came &= copy_unit(*from->files, files, run, transfer.unit_at(index));
  }
  if (order.tidy != 0 && all_came) tidy(files, run, found);
  if (order.admission.inventory != 0) admit(files, run, found, order.admission);
}

// After it has replaced damaged files there with the disks' good ones.
Archived look_up(ArchiveFolder& archive, const std::vector<OfflineDisk>& disks, bool read_chunks) {
  const RunId run = archive.place().run;
  std::set<ModuleId> modules;
  for (const std::unique_ptr<Files>& history : archive.histories()) {
    for (const std::string& root : {layout::record(run), layout::snapshots(run)}) {
      for (const auto& [module, folder] : numbered_in(*history, root)) modules.insert(module);
    }
  }
  const auto list = [&](const IsSuspect& suspect) {
    return list_archived(archive, {modules.begin(), modules.end()}, suspect);
  };
  Archived found =
      list([&](const RepairUnit& unit) { return read_chunks || unit.kind != RepairUnit::Kind::kChunk; });
  for (const RepairUnit& unit : found.damaged) {
    for (const OfflineDisk& disk : disks) {
      if (if_readable(
              [&] { return secure_in_archive(*disk.files, archive, unit, std::random_device()(), [] {}); }))
        break;
    }
  }
  if (found.damaged.empty()) return found;
  return list([&](const RepairUnit& unit) { return std::ranges::count(found.damaged, unit) > 0; });
}

bool repair(RunId run, const std::vector<OfflineDisk>& disks, std::vector<Disk> found,
            const std::vector<std::string>& silent, ArchiveFolder* archive, const Archived& archived) {
  for (;;) {
    bool changed = false;
    for (std::size_t index = 0; index < disks.size(); ++index) {
      Inventory now = complete_and_scan(*disks[index].files, run, found[index].inventory.damaged, archived);
      now.archived = archived;
      changed |= encode_inventory(now) != encode_inventory(found[index].inventory);
      found[index].inventory = std::move(now);
    }
    Assessment assessment = assess(run, found, silent);
    // A disk that is left out may have what mends the damage.
    if (!silent.empty()) {
      for (auto& [name, order] : assessment.orders)
        order = {.transfers = std::move(order.transfers), .recalls = std::move(order.recalls)};
    }
    if (!changed || assessment.orders.empty()) return assessment.copies > 0;
    for (std::size_t index = 0; index < disks.size(); ++index) {
      const auto order = assessment.orders.find(disks[index].machine.name);
      if (order == assessment.orders.end()) continue;
      try {
        carry_out(run, order->second, found[index].inventory, *disks[index].files, disks, archive);
      } catch (const RunError& error) {
        spdlog::error("the data of {} cannot be repaired: {}", order->first, error.what());
        found[index].writable = false;
      }
    }
  }
}

}  // namespace

bool repair_offline(RunId run, const std::vector<OfflineDisk>& disks, bool read_chunks,
                    ArchiveFolder* archive) {
  std::vector<OfflineDisk> listed;
  std::vector<Disk> found;
  std::vector<std::string> silent;
  std::exception_ptr failure;
  for (const auto& [machine, files] : disks) {
    try {
      if (is_current_run_damaged(*files)) files->remove(layout::kCurrent);
      Inventory inventory{.damaged = find_damaged(*files, run, read_chunks)};
      found.push_back({.machine = machine, .open = true, .inventory = std::move(inventory)});
      listed.push_back({machine, files});
    } catch (const DiskError&) {
      failure = std::current_exception();
      silent.push_back(machine.name);
    }
  }
  const Archived archived =
      archive == nullptr ? Archived() : if_readable([&] { return look_up(*archive, listed, read_chunks); });
  const bool has_everything =
      !listed.empty() && repair(run, listed, std::move(found), silent, archive, archived);
  if (failure) std::rethrow_exception(failure);
  return has_everything;
}

}  // namespace myelin::archive
