#include "archive/inspection.h"

#include "archive/archived_units.h"
#include "archive/disk_scan.h"
#include "archive/messages.h"
#include "archive/repair_units.h"
#include "base/hash.h"
#include "consensus/log_copy.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin::archive {
namespace {

void add_item(HeldItems& held, const ItemSummary& item) {
  held.hashes.push_back(item.hash);
  held.bytes += item.bytes;
}

void add_item(HeldItems& held, ByteView item) { add_item(held, ItemSummary{hash(item), item.size()}); }

HeldItems items_in(const RecoveredLog& log, ModuleId module, Tick saved) {
  const Tail& tail = log.tails.at(module);
  HeldItems held{module, tail.start()};
  for (Tick tick = tail.start(); tick < tail.reach(); tick += kBlockTicks) {
    const Block& block = *tail.block_at(tick);
    if (block.is_stub() && (saved <= tick || saved > block.reach())) break;
    add_item(held, log.items.at(tail.block_at(tick)));
    // Good copies may differ in how far they have got past the saved mark.
    if (saved > tick && saved < block.to() && !block.tick_digests.empty())
      held.hashes.back() = block.digest_at(saved);
  }
  return held;
}

// Without the entries that a founding has given up since.
HeldItems items_in(const consensus::LogState& log, const std::optional<Setup>& setup) {
  const Founding kept =
      setup ? inherited(setup->foundings, generation_of(log.epoch), setup->generation) : Founding();
  HeldItems held{kLogStream, log.first(), {}, log.commit};
  for (LogIndex index = held.from; index < std::min(log.end(), kept.entries); ++index)
    add_item(held, log.at(index));
  return held;
}

void inspect_logs(Files& files, RunId run, const std::optional<std::vector<RepairUnit>>& suspects,
                  msg::Inspection& found) {
  if (is_current_run_damaged(files))
    found.problems.push_back(fmt::format("the file `{}` is damaged", layout::kCurrent));
  const auto [inventory, module_log, input_log] =
      scan_with_logs(files, run, suspects ? *suspects : find_damaged(files, run, false));
  found.inventory = encode_inventory(inventory);
  for (const auto& [module, tail] : module_log.tails)
    found.held.push_back(items_in(module_log, module, found.request.saved));
  if (input_log)
    found.held.push_back(items_in(*input_log, if_readable([&] { return read_setup(files, run); })));
}

void inspect_chunks(Files& files, RunId run, msg::Inspection& found) {
  Inventory inventory;
  for (const StreamId stream : list_streams(files, run)) {
    HeldItems held{stream, stream == kLogStream ? found.request.entry : found.request.tick};
    const std::string path = layout::chunk(run, stream, held.from);
    const RepairUnit chunk{RepairUnit::Kind::kChunk, stream, held.from};
    bool whole = false;
    bool ended = false;
    const auto add = [&](ByteView item) {
      ended |= item.empty() && stream != kLogStream;  // it only fills a run's last chunk
      if (!ended) add_item(held, item);
    };
    try {
      if (!files.exists(path)) continue;
      if (files.is_unsynced(path)) throw DiskError("cannot sync " + path);
      files.evict(path);
      whole = visit_chunk(files, run, stream, held.from, add);
    } catch (const DiskError& error) {
      inventory.unread.push_back(chunk);
      inventory.problems.emplace_back(error.what());
    }
    if (!whole) {
      inventory.damaged.push_back(chunk);
    } else {
      found.held.push_back(std::move(held));
    }
  }
  found.inventory = encode_inventory(inventory);
}

}  // namespace

const std::vector<ModuleId>& archived_modules(const msg::Inspect& request, const std::string& node) {
  static const std::vector<ModuleId> none;
  const auto found = request.archive_readers.find(node);
  return found == request.archive_readers.end() ? none : found->second;
}

msg::Inspection inspect_archive(ArchiveFolder& archive, const std::vector<ModuleId>& modules,
                                msg::Inspection found) {
  const RunId run = archive.place().run;
  const msg::Inspect& request = found.request;
  Inventory inventory = decode_inventory(found.inventory);
  if (request.of_logs()) {
    inventory.archived = list_archived(archive, modules, [&](const RepairUnit& unit) {
      return !request.brief && unit.kind == RepairUnit::Kind::kSnapshot;
    });
  } else {
    Files& files = archive.of_chunk(request.tick);
    for (const ModuleId module : modules) {
      const std::string path = layout::chunk(run, module, request.tick);
      if (!files.exists(path)) continue;
      files.evict(path);
      HeldItems held{module, request.tick};
      if (visit_chunk(files, run, module, request.tick, [&](ByteView item) { add_item(held, item); })) {
        found.archived.push_back(std::move(held));
      } else {
        inventory.archived.damaged.push_back({RepairUnit::Kind::kChunk, module, request.tick});
      }
    }
  }
  found.inventory = encode_inventory(inventory);
  return found;
}

void add_archive_trouble(msg::Inspection& found, const std::string& trouble) {
  Inventory inventory = decode_inventory(found.inventory);
  inventory.archived.trouble = trouble;
  found.inventory = encode_inventory(inventory);
}

bool is_current_run_damaged(Files& files) {
  files.evict(layout::kCurrent);
  return files.exists(layout::kCurrent) && !if_readable([&] { return read_current_run(files); });
}

msg::Inspection inspect_disk(Files& files, RunId run, const msg::Inspect& request,
                             const std::optional<std::vector<RepairUnit>>& suspects) {
  msg::Inspection found{.request = request};
  try {
    request.of_logs() ? inspect_logs(files, run, suspects, found) : inspect_chunks(files, run, found);
  } catch (const RunError& error) {
    found.problems.emplace_back(error.what());
  }
  return found;
}

}  // namespace myelin::archive
