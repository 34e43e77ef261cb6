#include "sim/archive/stored_copy.h"

#include "base/hash.h"
#include "consensus/replicated_log.h"
#include "node/rebuild.h"
#include "sim/cluster/violation.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/log_segments.h"
#include "store/node_files.h"

namespace myelin::sim {
namespace {

using Copies = std::map<std::pair<StreamId, std::int64_t>, int>;
constexpr std::int64_t kState = -1;  // a position in Copies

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

void count_items(SavedRun& run, const StoredRun& stored, const Extent& extent, Copies& copies) {
  for (std::int64_t at = extent.from; at < extent.to;) {
    const std::vector<Bytes> items = stored.read(0, {extent.stream, at}).items;
    if (items.empty()) at = round_down(at, kChunkPositions) + kChunkPositions;
    for (const Bytes& item : items) {
      require(run.items.try_emplace({extent.stream, at}, hash(item)).first->second == hash(item),
              "position {} of stream {} has changed", at, extent.stream);
      ++copies[{extent.stream, at}];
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

}  // namespace

std::string shortfall(SavedRun& run, std::vector<Disk>& disks, bool rebuild) {
  const RunId id = run.setup->id;
  Copies copies;
  for (Disk& disk : disks) {
    if (!disk.exists(layout::run_folder(id))) continue;
    auto setup = read_setup(disk, id);
    if (!setup || !read_outcome(disk, id)) return "a disk lacks the setup or the outcome";
    if (has_damage(run, disk)) return "a disk has a damaged file";
    const StoredRun stored(std::make_shared<Setup>(std::move(*setup)), {&disk});
    if (stored.progress().saved != run.progress.saved) return "a disk has an old outcome";
    for (const Extent& extent : extents_of(run)) {
      count_items(run, stored, extent, copies);
      if (extent.stream != kLogStream && has_state(run, stored, extent.stream, rebuild))
        ++copies[{extent.stream, kState}];
    }
  }
  for (const auto& [stream, from, to] : extents_of(run)) {
    if (stream != kLogStream && copies[{stream, kState}] < 2)
      return fmt::format("the state of m{} is on {} disks", stream, copies[{stream, kState}]);
    for (std::int64_t at = from; at < to; at += positions_per_item(stream)) {
      if (copies[{stream, at}] < 2)
        return fmt::format("position {} of stream {} is on {} disks", at, stream, copies[{stream, at}]);
    }
  }
  return "";
}

}  // namespace myelin::sim
