#include "sim/cluster/audit.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "consensus/log_file.h"
#include "node/rebuild.h"
#include "platform/record_file.h"
#include "protocol/list_file.h"
#include "protocol/pages.h"
#include "sim/cluster/violation.h"
#include "sim/cluster/zones.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/log_segments.h"
#include "store/module_files.h"

namespace myelin::sim {
namespace {

constexpr std::int64_t kLongestKept = 4 * kChunkPositions;

}  // namespace

Audit::Audit(Cluster& cluster, Unit unit) : cluster_(cluster), copies_(cluster.degraded == kNoNode ? 2 : 1) {
  std::vector<Files*> files;
  files.reserve(cluster.nodes());
  disks_.reserve(cluster.nodes());
  for (NodeId node = 0; node < cluster.nodes(); ++node) {
    files.push_back(&disks_.emplace_back(cluster.world()[node].files().durable()));
    const std::vector<NodeSpec>& specs = cluster.setup().nodes;
    units_.push_back(unit == Unit::kZone
                         ? std::ranges::find(specs, domain_of(specs[node]), domain_of)->machine
                         : specs[node].machine);
  }
  stored_.emplace(cluster.scenario().setup, std::move(files));
}

bool Audit::holds_state(std::size_t disk, ModuleId module, bool rebuild) {
  const Tick saved = progress().saved;
  const StoredRun::Recovery recovery = stored_->recovery(disk, module);
  if (!recovery.checkpoint) return false;
  Tick reached = recovery.checkpoint->tick;
  for (const BlockPtr& block : recovery.blocks) {
    require(block->from == reached, "n{} has a gap in the log of m{} at tick {}", disk, module, reached);
    reached = block->reach();
  }
  if (reached < saved || recovery.checkpoint->tick > saved) return false;
  require(!rebuild || rebuild_module(cluster_.setup(), module, recovery) >= saved,
          "m{} cannot be rebuilt from the disk of n{}", module, disk);
  return true;
}

void Audit::check_saved(bool rebuild) {
  const Tick saved = progress().saved;
  require(saved >= cluster_.history().saved() || cluster_.degraded != kNoNode,
          "{} ticks were saved, but the synced logs show {}", cluster_.history().saved(), saved);
  if (saved == cluster_.setup().options.first_tick || saved < cluster_.history().saved()) return;
  const bool only_inherited = saved == round_down(first_own_tick(cluster_.setup()), kBlockTicks);
  const ModuleId rebuilt = cluster_.random().below(cluster_.setup().model.part_count());
  for (ModuleId module = 0; module < cluster_.setup().model.part_count(); ++module) {
    // Its holders may have yet to get their synapse lists from the fork's folder.
    if (only_inherited && list_pieces(cluster_.setup(), module) > 0) continue;
    Machines holders;
    for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
      if (holds_state(disk, module, rebuild && module == rebuilt)) holders.set(machine_of(disk));
    }
    require(holders.count() >= copies_, "{} ticks are saved, but the state of m{} is synced on {} machines",
            saved, module, holders.count());
  }
}

void Audit::check_committed(Tick to) const {
  Machines logs;
  for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
    if (stored_->replica(disk).saved_at_end >= to) logs.set(machine_of(disk));
  }
  spdlog::info("** a reader finds {} ticks saved in {} logs", to, logs.count());
  require(logs.count() >= copies_, "a reader has tick {}, whose save is synced on {} machines", to - 1,
          logs.count());
}

// A reader gets the entries that any of the disks has.
void Audit::keep_own_entries(std::size_t disk, std::int64_t from, std::vector<Bytes>& entries) {
  const RunId run = cluster_.setup().id;
  if (entries.empty() || !read_chunk(disks_[disk], run, kLogStream, from).empty()) return;
  const auto log = consensus::LogFile(layout::input_log(run), run).load(disks_[disk]).state;
  LogIndex end = from;
  while (log && end >= log->first() && end < std::min(log->end(), from + std::ssize(entries)) &&
         log->at(end) == entries[end - from])
    ++end;
  entries.resize(end - from);
}

void Audit::check_stream(StreamId stream, std::int64_t from, std::int64_t to) {
  const std::int64_t step = positions_per_item(stream);
  std::vector<std::vector<Bytes>> chunk(disks_.size());  // by disk: the items from `at` on, in reverse
  for (std::int64_t at = from; at < to; at += step) {
    Machines holders;
    for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
      std::vector<Bytes>& items = chunk[disk];
      if (items.empty() && holders.count() < copies_) {
        msg::Items answer = stored_->read(disk, {stream, at});
        items = std::move(answer.items);
        // As for a reader, nothing counts past the answer's limit. A disk with less of a block does not hold
        // it.
        if (!items.empty() && answer.limit < std::min(to, at + std::ssize(items) * step)) items.pop_back();
        if (stream == kLogStream) keep_own_entries(disk, at, items);
        std::ranges::reverse(items);
      }
      if (items.empty()) continue;
      holders.set(machine_of(disk));
      if (stream == kLogStream) {
        cluster_.history().log().see(at, items.back());
      } else {
        cluster_.history().see_block(stream, at, std::min(to, at + step), items.back(), "a disk");
      }
      items.pop_back();
    }
    require(holders.count() >= copies_, "position {} of stream {} is synced on {} machines", at, stream,
            holders.count());
  }
}

void Audit::check_record(Tick saved) {
  for (ModuleId module = 0; module < cluster_.setup().model.part_count(); ++module) {
    check_stream(module, cluster_.setup().options.first_tick, saved);
  }
}

void Audit::check_archive() {
  check_record(std::min(progress().saved, cluster_.history().saved()));
  check_stream(kLogStream, 0, progress().entries);
}

// The newest saved one of each module with pages that the node holds.
std::vector<CheckpointPtr> Audit::paged_checkpoints(NodeId node) const {
  const Setup& setup = cluster_.setup();
  std::vector<CheckpointPtr> checkpoints;
  for (const auto& [module, tail] : recover_log(cluster_.world()[node].files(), setup).tails) {
    const CheckpointPtr newest = tail.checkpoint_by(latest_base(setup.options.first_tick, progress().saved));
    if (newest && !newest->pages.empty() && stored_->placement().find(module, node) != nullptr)
      checkpoints.push_back(newest);
  }
  return checkpoints;
}

bool Audit::awaits_pages() const {
  if (progress().saved - cluster_.setup().options.first_tick <= kLongestKept) return false;
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    for (const CheckpointPtr& checkpoint : paged_checkpoints(node)) {
      if (has_pages(cluster_.world()[node].files(), cluster_.setup(), *checkpoint)) continue;
      spdlog::info("** n{} lacks pages of m{} at tick {}", node, checkpoint->module, checkpoint->tick);
      return true;
    }
  }
  return false;
}

// A file takes what is written while the saved mark crosses one chunk. A module that waits for no other may
// be far past that mark then, whatever the clock says, and its ticks keep the file for so much longer.
void Audit::check_pruned(NodeId node, const std::string& path) const {
  constexpr Tick kMostAhead = 8 * kChunkTicks;
  const RunId run = cluster_.setup().id;
  Disk& disk = cluster_.world()[node].files();
  const Tick began = cluster_.mark_at(disk.oldest(path, file_header(FileKind::kModuleLog, 0).size())).saved;
  if (progress().saved - began <= kLongestKept) return;
  const Tick chunk_end = round_up(began + 1, kChunkTicks);
  Tick ahead = 0;
  read_segment(disk, path, run, [&](const SegmentRecord& record) {
    const RecordKey key = key_of(decode<LogRecord>(record.bytes));
    if (stored_->placement().find(key.module, node) != nullptr ||
        cluster_.was_just_released(key.module, node))
      ahead = std::max(ahead, key.tick - chunk_end);
  });
  // A file that is closed too late has such ticks too. In a paced run they count only as far as the clocks
  // were stepped, or if the mark trailed the copies by a chunk or more when the file had to be closed.
  if (cluster_.setup().options.paced) {
    const Tick stepped = round_down(cluster_.stepped(cluster_.nodes()), kSecond) / kTickLength;
    const Tick trailed = cluster_.mark_reaching(chunk_end).computed - chunk_end;
    ahead = std::min(ahead, std::max(stepped, trailed < kChunkTicks ? 0 : trailed));
  }
  // The limit allows for a checkpoint in every chunk. Those in pages are up to a sweep's period apart.
  Tick older = 0;
  for (const CheckpointPtr& checkpoint : paged_checkpoints(node)) {
    const Sweeps sweeps(cluster_.setup().options, checkpoint->module, checkpoint->pages.size());
    const Tick age = std::min(progress().saved - checkpoint->tick, sweeps.period() + kLongestReach);
    older = std::max(older, age - kChunkTicks);
  }
  require(progress().saved - began <= kLongestKept + older + std::min(ahead, kMostAhead),
          "n{} keeps a module log that it began {} ticks ago, and that was up to {} ticks ahead", node,
          progress().saved - began, ahead);
}

void Audit::check_pruned() const {
  const std::size_t header = file_header(FileKind::kModuleLog, 0).size();
  const RunId run = cluster_.setup().id;
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    Disk& disk = cluster_.world()[node].files();
    for (const std::string& name : disk.list(layout::module_log(run)))
      check_pruned(node, layout::module_log(run) + '/' + name);
    if (std::ranges::count(stored_->members(), node) == 0) continue;
    const std::int64_t entries =
        progress().entries - cluster_.mark_at(disk.oldest(layout::input_log(run), header)).entries;
    require(entries <= kLongestKept, "n{} keeps an input log that it began {} entries ago", node, entries);
  }
}

}  // namespace myelin::sim
