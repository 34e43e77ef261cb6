#include "sim/archive/stored_copy.h"

#include <set>

#include "base/hash.h"
#include "consensus/replicated_log.h"
#include "node/rebuild.h"
#include "sim/cluster/violation.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/log_segments.h"
#include "store/node_files.h"
#include "store/snapshots.h"

namespace myelin::sim {
namespace {

using Copies = std::map<std::pair<StreamId, std::int64_t>, std::set<NodeId>>;  // their hosts
constexpr std::int64_t kState = -1;                                            // a position in Copies

struct Extent {
  StreamId stream;
  std::int64_t from;
  std::int64_t to;
};

std::vector<Extent> extents_of(const SavedRun& run) {
  std::vector<Extent> extents{{kLogStream, 0, run.progress.entries}};
  for (ModuleId module = 0; module < run.setup->model.part_count(); ++module)
    extents.push_back({module, run.setup->options.first_tick, run.progress.saved});
  return extents;
}

void count_items(SavedRun& run, const StoredRun& stored, const Extent& extent, NodeId host, Copies& copies) {
  for (std::int64_t at = extent.from; at < extent.to;) {
    const std::vector<Bytes> items = stored.read(0, {extent.stream, at}).items;
    if (items.empty()) at = round_down(at, kChunkPositions) + kChunkPositions;
    for (const Bytes& item : items) {
      see_item(run, extent.stream, at, item);
      copies[{extent.stream, at}].insert(host);
      at += positions_per_item(extent.stream);
    }
  }
}

bool has_state(const SavedRun& run, const StoredRun& stored, ModuleId module, bool rebuild) {
  const StoredRun::Recovery recovery = stored.recovery(0, module);
  if (!recovery.checkpoint || recovery.checkpoint->tick > run.progress.saved) return false;
  if (rebuild) return rebuild_module(*run.setup, module, recovery) >= run.progress.saved;
  return recovery.checkpoint->tick + std::ssize(recovery.blocks) * kBlockTicks >= run.progress.saved;
}

bool has_damage(const SavedRun& run, Disk& disk) {
  const RunId id = run.setup->id;
  for (const auto& [stream, from, to] : extents_of(run)) {
    for (std::int64_t at = from; at < to; at += kChunkPositions) {
      if (disk.exists(layout::chunk(id, stream, at)) && read_chunk(disk, id, stream, at).empty()) return true;
    }
  }
  return !recover_log(disk, *run.setup).problems.empty() ||
         !read_stored_log(std::array<Files*, 1>{&disk}, layout::input_log(id), id).problems.empty();
}

// In its file, or in the module log that the file is yet to be made from.
bool has_snapshot(const Setup& setup, Disk& disk, ModuleId module, std::uint32_t number) {
  auto snapshot = open_snapshot_file(disk.read_if_there(layout::snapshot(setup.id, module, number)), setup,
                                     module, number);
  if (!snapshot) {
    const RecoveredLog log = recover_log(disk, setup, std::nullopt, std::array{module});
    if (log.tails.contains(module)) snapshot = snapshot_to_keep(setup.options, log.tails.at(module), number);
  }
  for (std::size_t page = 0; snapshot && page < snapshot->checkpoint->pages.size(); ++page) {
    if (read_module_file(disk, setup.id, page_of(setup.options, *snapshot->checkpoint, page)).empty())
      return false;
  }
  return snapshot.has_value();
}

}  // namespace

void see_item(SavedRun& run, StreamId stream, std::int64_t position, ByteView item) {
  require(run.items.try_emplace({stream, position}, hash(item)).first->second == hash(item),
          "position {} of stream {} has changed", position, stream);
}

std::string shortfall(SavedRun& run, std::vector<HostedDisk>& disks, bool rebuild) {
  const RunId id = run.setup->id;
  Copies copies;
  for (auto& [host, disk] : disks) {
    if (!disk.exists(layout::run_folder(id))) continue;
    auto setup = read_setup(disk, id);
    if (!setup || !read_outcome(disk, id))
      return fmt::format("a disk of host {} lacks the {}", host, setup ? "outcome" : "setup");
    if (has_damage(run, disk)) return "a disk has a damaged file";
    const StoredRun stored(std::make_shared<Setup>(std::move(*setup)), {&disk});
    if (stored.progress().saved != run.progress.saved) return "a disk has an old outcome";
    for (const Extent& extent : extents_of(run)) {
      count_items(run, stored, extent, host, copies);
      if (extent.stream != kLogStream && has_state(run, stored, extent.stream, rebuild))
        copies[{extent.stream, kState}].insert(host);
    }
  }
  for (const auto& [stream, from, to] : extents_of(run)) {
    if (stream != kLogStream && copies[{stream, kState}].size() < 2)
      return fmt::format("the state of m{} is on {} hosts", stream, copies[{stream, kState}].size());
    for (std::int64_t at = from; at < to; at += positions_per_item(stream)) {
      if (copies[{stream, at}].size() < 2)
        return fmt::format("position {} of stream {} is on {} hosts", at, stream,
                           copies[{stream, at}].size());
    }
  }
  return "";
}

std::size_t snapshot_copies(const SavedRun& run, std::vector<HostedDisk>& disks) {
  const std::vector<Tick>& ticks = run.setup->options.snapshots;
  std::size_t fewest = 2;
  for (std::uint32_t number = 0; number < ticks.size() && ticks[number] <= run.progress.saved; ++number) {
    for (ModuleId module = 0; module < run.setup->model.part_count(); ++module) {
      std::set<NodeId> hosts;
      for (auto& [host, disk] : disks) {
        if (has_snapshot(*run.setup, disk, module, number)) hosts.insert(host);
      }
      fewest = std::min(fewest, hosts.size());
    }
  }
  return fewest;
}

}  // namespace myelin::sim
