#include "store/module_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "store/kept_tails.h"
#include "store/patience.h"

namespace myelin {
namespace {

// Modules end a block at nearly the same time, so a short wait lets one sync serve them all.
constexpr Nanos kGatherTime = 3 * kMillisecond;
constexpr Nanos kTimeForErrorsToPass = 20 * kSecond;

}  // namespace

// What was read may exist only in the page cache, so nothing counts until it is written again. The old
// segments, listed as holding nothing, go once that has been synced. One that could not be read stays: it
// may be readable again later, and may be the last copy.
ModuleLog::ModuleLog(RunContext& context, RecoveredLog recovered)
    : context_(context),
      next_segment_(recovered.next_segment),
      salvage_(std::move(recovered.salvage)),
      spill_files_(std::move(recovered.spill_files)),
      give_up_at_(context.host.now() + kTimeForErrorsToPass) {
  for (auto& [module, recovered_tail] : recovered.tails) put(module, std::move(recovered_tail));
  for (auto& [module, earlier] : recovered.to_mend) put(module, std::move(earlier));
  for (const SegmentNumber segment : recovered.segments) segments_[segment] = {};
  // Without a tail nothing else would cause that write. A segment may have only the torn start of a record.
  if (!recovered.segments.empty() || !recovered.fragments.empty()) written_starts_ = -1;
  for (const auto& [path, error] : recovered.unread) unread_.push_back(path);
  for (const std::string& problem : recovered.problems) spdlog::warn("{}", problem);
}

std::vector<ModuleId> ModuleLog::modules() const {
  std::vector<ModuleId> modules;
  modules.reserve(logged_.size());
  for (const auto& [module, logged] : logged_) {
    if (!logged.in_reserve) modules.push_back(module);
  }
  return modules;
}

void ModuleLog::put(ModuleId module, Tail tail) {
  logged_.insert_or_assign(module, Logged{std::move(tail), ++identities_});
}

void ModuleLog::splice(ModuleId module) {
  const auto salvage = salvage_.find(module);
  if (salvage == salvage_.end()) return;
  Tail& own = tail(module);
  for (auto next = salvage->second.find(own.end());
       next != salvage->second.end() && next->first == own.end() && own.continues_with(*next->second); ++next)
    own.extend(next->second);
}

std::vector<BlockPtr> ModuleLog::salvaged_blocks(ModuleId module, Tick from,
                                                 const SavedDigest& vouched) const {
  const auto salvage = salvage_.find(module);
  if (salvage == salvage_.end()) return {};
  return trusted_blocks(salvage->second, from, vouched.tick, {&vouched, 1});
}

// Without a leader, the saved mark and the placement may be those of the node's own log, however old.
bool ModuleLog::knows_what_is_saved() const { return context_.led() && context_.progress.clock != 0; }

bool ModuleLog::is_level(const Tail& tail) const {
  const Tick saved = context_.progress.saved;
  return tail.reach() >= saved && tail.base() <= latest_base(context_.run->options.first_tick, saved);
}

bool ModuleLog::is_level() const {
  return knows_what_is_saved() && std::ranges::all_of(logged_, [&](const auto& entry) {
           return entry.second.in_reserve || is_level(entry.second.tail);
         });
}

void ModuleLog::try_unread() {
  if (unread_.empty() || readable_again_ || is_level() || !context_.reached(try_unread_at_)) return;
  try_unread_at_ = kNever;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, paths = unread_](Files& files) {
        return std::ranges::any_of(paths, [&](const std::string& path) {
          return if_readable([&] {
            read_segment(files, path, run, [](const SegmentRecord&) {});
            return true;
          });
        });
      },
      [this](bool readable, const std::string& /*error*/) {
        readable_again_ = readable;
        try_unread_at_ = context_.host.now() + kRetryTime;
      });
}

void ModuleLog::release_salvage() {
  if (!knows_what_is_saved()) return;
  const auto superfluous = [&](const auto& salvage) {
    const auto logged = logged_.find(salvage.first);
    if (logged == logged_.end() || logged->second.in_reserve)
      return context_.placement.find(salvage.first, context_.self) == nullptr;
    return is_level(logged->second.tail);
  };
  if (std::erase_if(salvage_, superfluous) > 0) written_starts_ = -1;
}

bool ModuleLog::worth_recovering() const { return lost_spilled_ || (readable_again_ && !is_level()); }

void ModuleLog::keep_within(std::size_t bytes) {
  constexpr std::size_t kMostAtOnce = 4 << 20;
  constexpr std::size_t kMostUnwritten = 8 << 20;
  std::size_t resident = 0;
  for (const auto& [module, logged] : logged_) resident += logged.tail.resident_bytes();
  backed_up_ = false;
  if (resident <= bytes) return;
  const std::size_t goal = std::max(bytes, resident - std::min(resident, kMostAtOnce));
  std::size_t unwritten = 0;
  for (auto& [module, logged] : logged_) {
    Tail& own = logged.tail;
    resident -= own.resident_bytes();
    auto next = logged.spillable.lower_bound(own.start());
    while (next != logged.spillable.end() && resident + own.resident_bytes() > goal) {
      // One that a job is using would stay in memory, and no longer be counted.
      if (own.block_at(next->first).use_count() > 1) {
        ++next;
        continue;
      }
      own.exchange(spill(*own.block_at(next->first), std::move(next->second)));
      next = logged.spillable.erase(next);
    }
    resident += own.resident_bytes();
    for (Tick tick = std::max(logged.durable, own.start()); tick < own.end(); tick += kBlockTicks)
      unwritten += is_spilled(own.block_at(tick)) ? 0 : own.block_at(tick)->bytes();
  }
  if (resident <= goal && goal > bytes) context_.wake_at(context_.now + 1);
  backed_up_ = resident > bytes && unwritten > kMostUnwritten;
}

void ModuleLog::note_places(const std::vector<LogRecord>& records, const std::vector<FileExtent>& places) {
  const std::size_t least = context_.host.small_bytes(kLeastSpilledBytes);
  for (std::size_t index = 0; index < records.size(); ++index) {
    const auto* written = std::get_if<BlockPtr>(&records[index]);
    if (written == nullptr || (*written)->is_stub() || !logged_.contains((*written)->module)) continue;
    const BlockPtr& block = *written;
    Logged& logged = logged_.at(block->module);
    Tail& own = logged.tail;
    if (block->from < own.start() || block->from >= own.end() || own.block_at(block->from) != block) continue;
    if (!is_spilled(block) && block->bytes() < least) continue;
    const auto& [path, offset, size] = places[index];
    if (spill_files_.empty() || spill_files_.back()->path != *path)
      spill_files_.push_back(std::make_shared<SpillFile>(context_.run->id, *path));
    SpilledBlock place{spill_files_.back(), offset, size};
    if (is_spilled(block)) {
      own.exchange(spill(*block, std::move(place)));
    } else {
      logged.spillable[block->from] = std::move(place);
    }
  }
}

bool ModuleLog::holds_spilled(SegmentNumber segment) const {
  return !spill_files_.empty() &&
         std::ranges::count(spill_files_, segment_path(context_.run->id, segment), &SpillFile::path) > 0;
}

void ModuleLog::release_spill_files() {
  if (spill_files_.empty()) return;
  for (auto& [module, logged] : logged_)
    logged.spillable.erase(logged.spillable.begin(), logged.spillable.lower_bound(logged.tail.start()));
  for (const auto& file : spill_files_) {
    if (!file->failed || std::exchange(lost_spilled_, true)) continue;
    spdlog::error("{} has lost blocks that were not in memory, so the module log is read again", file->path);
    context_.wake_at(context_.now + 1);
  }
  if (std::erase_if(spill_files_, [](const auto& file) { return file.use_count() == 1; }) > 0)
    written_starts_ = -1;
}

bool ModuleLog::is_large() const {
  constexpr std::size_t kLargeBytes = 16 << 20;
  std::size_t bytes = 0;
  for (const auto& [module, logged] : logged_) bytes += logged.tail.bytes();
  return bytes > kLargeBytes;
}

void ModuleLog::find_furthest() {
  furthest_ = kMaxTick;
  if (context_.run->options.paced || !is_large()) return;
  for (const auto& [module, logged] : logged_) {
    if (!logged.in_reserve)
      furthest_ = std::min(furthest_, std::max(logged.tail.end(), context_.progress.saved) + kChunkTicks / 2);
  }
}

void ModuleLog::poll() {
  find_furthest();
  release_spill_files();
  release_salvage();
  try_unread();
  if (writing_ || !context_.reached(retry_at_)) return;
  std::size_t awaited = 0;
  std::size_t behind = 0;
  for (const auto& [module, logged] : logged_) {
    if (is_spare(module)) continue;
    ++awaited;
    behind += logged.behind() ? 1 : 0;
  }
  if (behind == 0 && error_.empty() && starts() == written_starts_) {
    waiting_since_ = kNever;
    return write_spare_tails();
  }
  waiting_since_ = std::min(waiting_since_, context_.now);
  const RunOptions& options = context_.run->options;
  const auto has_step = [&](const auto& entry) {
    return entry.second.in_reserve || entry.second.tail.reach() >= context_.progress.savable();
  };
  const bool all =
      options.lockstep ? std::ranges::all_of(logged_, has_step) : behind == awaited && options.paced;
  if (all || context_.reached(waiting_since_ + kGatherTime)) write();
}

// Two others compute the module, and usually save its blocks before this disk could.
bool ModuleLog::is_spare(ModuleId module) const {
  const Placement& placement = context_.placement;
  if (logged_.at(module).in_reserve) return context_.run->options.paced;
  const Holder* own = placement.find(module, context_.self);
  return own != nullptr && !own->computes && context_.run->options.paced && context_.running() &&
         context_.progress.draining.empty() &&
         std::ranges::all_of(placement.extras(module), &Holder::is_guest) &&
         std::ranges::count(placement.holders[module], true, &Holder::computes) > 1;
}

// Their blocks come from several nodes, and a sync for each would take half a core.
void ModuleLog::write_spare_tails() {
  constexpr Nanos kTimeToSave = 24 * kMillisecond;
  constexpr Nanos kTimeForNextBlock = 48 * kMillisecond;
  Nanos wait = kNever;
  for (const auto& [module, logged] : logged_) {
    const bool may_save = !logged.in_reserve && logged.written >= context_.progress.saved;
    if (logged.behind()) wait = std::min(wait, may_save ? kTimeToSave : kTimeForNextBlock);
  }
  spare_since_ = wait == kNever ? kNever : std::min(spare_since_, context_.now);
  if (wait != kNever && context_.reached(spare_since_ + wait)) write();
}

// Changes when a tail is pruned or dropped. Segments may then go, even if nothing more is ever written.
Tick ModuleLog::starts() const {
  Tick sum = 0;
  for (const auto& [module, logged] : logged_) sum += logged.tail.start() + 1;
  return sum;
}

std::vector<LogRecord> ModuleLog::take_unwritten(Segment& segment) {
  std::vector<LogRecord> records;
  for (auto& [module, logged] : logged_) {
    if (logged.tail.blank()) continue;
    const auto note = [&, id = module](Tick tick) {
      segment.newest[id] = std::max(segment.newest[id], tick);
    };
    logged.written = std::max(logged.written, logged.tail.start());
    for (; logged.written < logged.tail.end(); logged.written += kBlockTicks) {
      records.emplace_back(logged.tail.block_at(logged.written));
      note(logged.written);
    }
    if (std::max(logged.written, logged.written_stub) < logged.tail.reach()) {
      records.emplace_back(logged.tail.block_at(logged.written));
      note(logged.written);
      logged.written_stub = logged.tail.reach();
    }
    // After the blocks: a checkpoint that outlived them in a crash would pass for the start of a newer tail.
    for (const CheckpointPtr& checkpoint : logged.tail.checkpoints()) {
      if (checkpoint->tick <= logged.written_checkpoint) continue;
      records.emplace_back(checkpoint);
      note(logged.written_checkpoint = checkpoint->tick);
    }
  }
  return records;
}

std::vector<SegmentNumber> ModuleLog::obsolete() const {
  std::vector<SegmentNumber> numbers;
  for (const auto& [number, segment] : segments_) {
    const bool needed = std::ranges::any_of(segment.newest, [&](const auto& newest) {
      const auto logged = logged_.find(newest.first);
      return logged != logged_.end() && newest.second >= logged->second.tail.start();
    });
    if (number < first_own_segment_ && !salvage_.empty()) continue;
    if (!needed && number + 1 != next_segment_ && !holds_spilled(number)) numbers.push_back(number);
  }
  return numbers;
}

void ModuleLog::write() {
  // A segment with a whole chunk outlives that chunk's pruning, and a start would then load it too.
  const Tick from = round_down(context_.progress.saved, is_large() ? kChunkTicks / 4 : kChunkTicks);
  const bool is_new = needs_new_segment_ || logged_.empty() || segments_.at(next_segment_ - 1).from != from;
  if (is_new) segments_[next_segment_++] = {.from = from};
  const SegmentNumber number = next_segment_ - 1;
  const auto records = std::make_shared<const std::vector<LogRecord>>(take_unwritten(segments_.at(number)));
  const std::vector<SegmentNumber> removed = obsolete();
  std::vector<Mark> marks;
  marks.reserve(logged_.size());
  for (const auto& [module, logged] : logged_)
    marks.push_back({module, logged.identity, logged.tail.reach(), logged.written_checkpoint});

  const bool follows_own = is_new && !needs_new_segment_;
  needs_new_segment_ = false;
  written_starts_ = starts();
  waiting_since_ = spare_since_ = kNever;
  writing_ = true;
  lifeline_.on_disk(
      context_.host, DiskLane::kModuleLog,
      [run = context_.run->id, number, is_new, follows_own, records, removed](Files& files) {
        // Its sync would have shown that, had there been another.
        if (follows_own && !files.exists(segment_path(run, number - 1)))
          throw DiskError(segment_path(run, number - 1) + " has been removed");
        std::optional<std::vector<FileExtent>> places;
        try {
          places = append_to_segment(files, run, number, is_new, *records);
        } catch (const DiskError&) {
          // Nothing in it ever counted, and retries must not fill the disk.
          if (is_new) files.remove(segment_path(run, number));
          throw;
        }
        for (const SegmentNumber old : removed) files.remove(segment_path(run, old));
        return places;
      },
      [this, marks = std::move(marks), records, removed](const std::optional<std::vector<FileExtent>>& places,
                                                         const std::string& error) {
        const bool synced = places.has_value();
        writing_ = false;
        if (error_.empty() && !synced) spdlog::error("the module log failed: {}", error);
        error_ = error;
        if (!synced) {
          // The kernel may now report success for pages that it never wrote, so the file is abandoned.
          retry_at_ = context_.host.now() + kRetryTime;
          return rewrite();
        }
        for (const SegmentNumber old : removed) segments_.erase(old);
        note_places(*records, *places);
        for (const Mark& mark : marks) {
          const auto logged = logged_.find(mark.module);
          if (logged != logged_.end() && logged->second.identity == mark.identity) {
            logged->second.durable = mark.durable;
            logged->second.durable_checkpoint = mark.checkpoint;
          }
        }
      });
}

void ModuleLog::repair() {
  rewrite();
  if (!is_level()) return;
  unread_.clear();
  readable_again_ = false;
  std::set<std::string> own;
  for (const auto& [number, segment] : segments_) own.insert(segment_path(context_.run->id, number));
  lifeline_.on_disk(
      context_.host, DiskLane::kModuleLog,
      [run = context_.run->id, own = std::move(own)](Files& files) {
        set_faulty_segments_aside(files, run, [&](const std::string& path) { return own.contains(path); });
        return true;
      },
      // The next inspection shows whether it worked.
      [](bool /*done*/, const std::string& /*error*/) {});
}

void ModuleLog::rewrite() {
  for (auto& [module, logged] : logged_) {
    logged.written = logged.tail.start();
    logged.written_stub = logged.written_checkpoint = -1;
    logged.spillable.clear();
  }
  for (auto& [number, segment] : segments_) segment = {};
  needs_new_segment_ = true;
  written_starts_ = -1;  // so that there is a write even without a tail
}

}  // namespace myelin
