#include "control/stored_run.h"

#include <array>
#include <mutex>

#include "consensus/replicated_log.h"
#include "control/founding/describe_replica.h"
#include "control/founding/generation_files.h"
#include "control/founding/giving_up.h"
#include "control/founding/rivals.h"
#include "control/input_log/ledger.h"
#include "protocol/checks.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/log_segments.h"
#include "store/module_files.h"
#include "store/node_files.h"
#include "store/salvage.h"

namespace myelin {
namespace {

// Module logs are large. Many commands need none of them, and most others only what links their blocks,
// and where those are.
struct Outline {
  std::vector<std::string> segments;  // as they were just before it was read
  RecoveredLog log;
};

const Tail* tail_in(const RecoveredLog& log, ModuleId module) {
  const auto found = log.tails.find(module);
  return found == log.tails.end() ? nullptr : &found->second;
}

// The other disks, and this one's input log, may say the same.
std::optional<Outcome> outcome_if_readable(Files& files, RunId run) {
  try {
    return read_outcome(files, run);
  } catch (const DiskError&) {
    return std::nullopt;
  }
}

// The oldest generation whose ticks before `end` are this setup's too. If its own founding died, a reader
// knows only that one.
std::uint32_t oldest_sharing(const Setup& setup, Tick end) {
  std::uint32_t generation = setup.generation;
  for (std::size_t count = setup.foundings.size(); count > 0; --count) {
    const Founding& founding = setup.foundings[count - 1];
    // Earlier releases did not note where a generation began.
    if (founding.generation != generation || founding.saved < end || founding.saved == kMaxTick) break;
    generation = count > 1 ? setup.foundings[count - 2].generation : 0;
  }
  return generation;
}

// A run that was ended without its members has no entry that says so.
auto age(const Progress& progress) { return std::pair(progress.entries, progress.over()); }

// A stop on a single disk ends the run at that log's `commit` mark. The end moves past the entries that a
// reader adopts.
void extend_end(Outcome& stopped, LogIndex commit, const Outcome& adopted) {
  const Progress& end = stopped.progress;
  if (!end.over() || adopted.progress.over() || end.clock != adopted.progress.clock || end.entries < commit ||
      end.entries >= adopted.progress.entries)
    return;
  stopped.placement = adopted.placement;
  stopped.progress = adopted.progress;
  stopped.progress.phase = Phase::kFinished;
  stopped.progress.end = stopped.progress.saved;
}

}  // namespace

struct StoredRun::State {
  struct Disk {
    Files* files = nullptr;
    ReplicaState replica;
    std::once_flag recovered;
    RecoveredLog whole_log;
    std::mutex outlining;
    std::shared_ptr<const Outline> outline;
  };

  const RecoveredLog& whole_log(std::size_t index) {
    Disk& disk = disks.at(index);
    std::call_once(disk.recovered, [&] { disk.whole_log = recover_log(*disk.files, *setup, std::nullopt); });
    return disk.whole_log;
  }

  // Another than `stale` only if the segments have changed, as they do when the run is resumed.
  std::shared_ptr<const Outline> outline(std::size_t index, const Outline* stale) {
    Disk& disk = disks.at(index);
    const std::lock_guard lock(disk.outlining);
    if (disk.outline.get() != stale) return disk.outline;
    std::vector<std::string> segments = disk.files->list(layout::module_log(setup->id));
    if (stale == nullptr || segments != stale->segments) {
      disk.outline =
          std::make_shared<Outline>(std::move(segments), recover_log(*disk.files, *setup, kMaxTick));
    }
    return disk.outline;
  }

  // The record's items of those blocks of an outline, as far as they are still there and fit in an answer.
  void read_items(std::size_t disk, const RecoveredLog& log, const std::vector<BlockPtr>& links,
                  msg::Items& answer) {
    std::size_t bytes = 0;
    try {
      for (const BlockPtr& link : links) {
        const FileExtent& place = log.places.at(link->module).at(link->from);
        const BlockPtr block = read_block(*disks[disk].files, setup->id, place);
        if (!block || block->digest != link->digest) break;
        bytes += answer.items.emplace_back(block->record).size();
        if (bytes >= kAnswerBytesFromMemory) break;
      }
    } catch (const DiskError& error) {
      answer.error = error.what();
    }
  }

  void read_tail(std::size_t disk, const RecoveredLog& log, const msg::Read& request, msg::Items& answer) {
    const auto [module, from, known, adopted, purpose] = request;
    if (const Tail* tail = tail_in(log, module)) {
      const Tick stop = std::min(answer.limit, confirmed(*tail, module, known));
      read_items(disk, log, tail->blocks(from, stop), answer);
      if (!answer.items.empty()) answer.limit = limit_of_items(setup->options, answer.limit, stop);
    }
    if (answer.items.empty() && log.salvage.contains(module)) {
      std::vector<SavedDigest> saved = digests.at(module);
      saved.push_back(known);
      read_items(disk, log, trusted_blocks(log.salvage.at(module), from, answer.limit, saved), answer);
    }
    if (!log.unread.empty()) answer.error = log.unread.begin()->second;
  }

  // A disk may get a later generation's setup and keep its old log, whose last entries were given up.
  LogIndex entries_kept() const {
    std::uint32_t generation = 0;
    for (const Disk& disk : disks) {
      if (disk.replica.has_log()) generation = std::max(generation, disk.replica.generation);
    }
    return inherited(setup->foundings, generation, setup->generation).entries;
  }

  // A disk may have a copy that was never compared.
  Tick confirmed(const Tail& tail, ModuleId module, const SavedDigest& vouched = {}) const {
    Tick tick = tail.matches(vouched) ? vouched.tick : 0;
    for (const SavedDigest& saved : digests[module]) {
      if (tail.matches(saved)) tick = std::max(tick, saved.tick);
    }
    return tick;
  }

  std::shared_ptr<const Setup> setup;
  std::vector<Disk> disks;
  StoredLog input_log;
  Outcome outcome;
  std::vector<msg::LoggedNote> notes;
  std::vector<std::vector<SavedDigest>> digests;  // by module
};

StoredRun::StoredRun(std::shared_ptr<const Setup> setup, std::vector<Files*> disks, std::int64_t adopted)
    : state_(std::make_unique<State>(std::move(setup), std::vector<State::Disk>(disks.size()))) {
  const Setup& run = *state_->setup;
  StoredLog& log = state_->input_log = read_stored_log(disks, layout::input_log(run.id), run.id, adopted);
  Ledger ledger(run);
  if (log.first > 0) ledger.restore(log.snapshot);
  auto& digests = state_->digests;
  digests.resize(run.model.part_count());
  for (ModuleId module = 0; module < digests.size(); ++module) {
    for (const auto& [node, last] : ledger.compared(module)) digests[module].push_back(last);
  }
  for (const Bytes& bytes : log.entries) {
    const Entry entry = decode_entry(bytes);
    ledger.apply(entry);
    const auto* save = std::get_if<entry::Save>(&entry);
    for (ModuleId module = 0; save != nullptr && module < digests.size(); ++module)
      digests[module].push_back({save->to, save->digests[module]});
  }
  state_->notes = ledger.notes();
  state_->outcome = {ledger.progress(), ledger.placement(),
                     log.members.empty() ? run.plan.members : log.members};
  state_->outcome.progress.last_digests = ledger.last_digests();

  for (std::size_t index = 0; index < disks.size(); ++index) {
    state_->disks[index].files = disks[index];
    auto outcome = outcome_if_readable(*disks[index], run.id);
    if (const auto own = std::move(log.logs[index])) {
      if (outcome && adopted > 0) extend_end(*outcome, own->commit, state_->outcome);
      Progress known = own->end() > 0 ? ledger.progress() : initial_progress(run);
      if (outcome && age(outcome->progress) > age(known)) known = outcome->progress;
      state_->disks[index].replica = describe_replica(run, *own, &ledger.progress(), known);
      state_->disks[index].replica.spoiled = log.spoiled[index];
      state_->disks[index].replica.given_up =
          if_readable([&] { return disks[index]->list(layout::given_up(run.id)); });
      state_->disks[index].replica.undone =
          if_readable([&] { return undone_generations(*disks[index], run.id); });
      // The ledger may have gone past the commit mark.
      ClockHistory& clocks = state_->disks[index].replica.clocks = history_of(run, ledger, log.first);
      clocks.entries = std::min(own->commit, clocks.entries);
    }
    if (!outcome) continue;
    for (const auto& [module, confirmed] : outcome->confirmed) {
      MYELIN_WELL_FORMED(module < digests.size());
      digests[module].push_back(confirmed);
    }
    if (age(outcome->progress) > age(progress())) state_->outcome = std::move(*outcome);
  }
  check_progress(run, progress());
  check_placement(run, placement());
  check_members(run, members());
  for (ModuleId module = 0; const SavedDigest& last : progress().last_digests)
    digests[module++].push_back(last);
}

StoredRun::~StoredRun() = default;

const Progress& StoredRun::progress() const { return state_->outcome.progress; }
const Placement& StoredRun::placement() const { return state_->outcome.placement; }
const std::vector<NodeId>& StoredRun::members() const { return state_->outcome.members; }
const std::vector<msg::LoggedNote>& StoredRun::notes() const { return state_->notes; }
const Setup& StoredRun::setup() const { return *state_->setup; }
const ReplicaState& StoredRun::replica(std::size_t disk) const { return state_->disks.at(disk).replica; }
const std::vector<SavedDigest>& StoredRun::digests(ModuleId module) const {
  return state_->digests.at(module);
}

msg::Items StoredRun::read(std::size_t disk, const msg::Read& request, std::size_t answer_bytes) const {
  const auto [stream, from, known, adopted, purpose] = request;
  const std::int64_t limit = stream == kLogStream ? progress().entries : progress().saved;
  msg::Items answer{stream, from, {}, std::max(limit, known.tick), true};
  answer.generation = stream == kLogStream ? setup().generation : oldest_sharing(setup(), answer.limit);
  answer.recorded = progress().recorded();
  if (from < 0 || from >= answer.limit) return answer;
  if (stream != kLogStream && stream >= state_->digests.size()) return answer;
  const auto is_in_a_chunk = [&] {
    try {
      answer.items = read_chunk(*state_->disks.at(disk).files, state_->setup->id, request.stream,
                                request.from, answer_bytes);
    } catch (const DiskError& error) {
      answer.error = error.what();
    }
    return !answer.items.empty();
  };
  if (is_in_a_chunk()) return answer;

  if (stream != kLogStream) {
    constexpr int kMostOutlines = 4;
    std::shared_ptr<const Outline> tried;
    try {
      for (int count = 0; count < kMostOutlines && answer.items.empty(); ++count) {
        const std::shared_ptr<const Outline> outline = state_->outline(disk, tried.get());
        if (outline == tried) break;
        tried = outline;
        state_->read_tail(disk, outline->log, request, answer);
        // A node that runs again may have moved them there.
        if (answer.items.empty() && is_in_a_chunk()) break;
      }
    } catch (const DiskError& error) {
      answer.error = error.what();
    }
    return answer;
  }
  const StoredLog& log = state_->input_log;
  const bool compacted = from < log.first;
  const std::vector<Bytes>& entries = compacted ? log.earlier[disk].entries : log.entries;
  const LogIndex first = compacted ? log.earlier[disk].first : log.first;
  const LogIndex stop = std::min({round_down(from, kChunkPositions) + kChunkPositions,
                                  first + std::ssize(entries), state_->entries_kept()});
  if (from < first || from >= stop) return answer;
  // Last, since it reads the disk's whole log.
  if (compacted && has_other_generation(*state_->disks[disk].files, *state_->setup)) return answer;
  std::size_t bytes = 0;
  for (LogIndex index = from; index < stop && bytes < answer_bytes; ++index)
    bytes += answer.items.emplace_back(entries[index - first]).size();
  return answer;
}

StoredRun::Recovery StoredRun::recovery(std::size_t disk, ModuleId module) const {
  const Tail* tail = tail_in(state_->whole_log(disk), module);
  if (tail == nullptr) return {};
  // One that ends before the saved mark is given as far as it goes.
  if (tail->reach() >= progress().saved &&
      std::max(tail->start(), state_->confirmed(*tail, module)) < progress().saved)
    return {};
  Files& files = *state_->disks[disk].files;
  Recovery recovery{whole_checkpoint_by(files, *state_->setup, *tail, progress().saved)};
  recovery.pages = [&files, setup = state_->setup, checkpoint = recovery.checkpoint](std::size_t page) {
    return read_module_file(files, setup->id, page_of(setup->options, *checkpoint, page));
  };
  recovery.lists = std::make_shared<SynapseLists>();
  if (!recovery.checkpoint || !read_lists(files, *state_->setup, module, recovery.lists.get())) return {};
  for (Tick tick = recovery.checkpoint->tick; tick < tail->reach(); tick += kBlockTicks) {
    recovery.blocks.push_back(tail->block_at(tick));
  }
  return recovery;
}

}  // namespace myelin
