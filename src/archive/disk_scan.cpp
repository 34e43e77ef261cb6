#include "archive/disk_scan.h"

#include <set>

#include "archive/repair_units.h"
#include "base/codec.h"
#include "base/errors.h"
#include "consensus/kept_log.h"
#include "control/founding/generation_files.h"
#include "control/founding/lineage.h"
#include "control/input_log/ledger.h"
#include "control/stored_run.h"
#include "protocol/list_file.h"
#include "store/ancestors.h"
#include "store/chunks.h"
#include "store/file_numbers.h"
#include "store/layout.h"
#include "store/snapshots.h"

namespace myelin::archive {
namespace {

// A power cut at a run's end may leave its last entries without a commit mark on every member's disk.
bool leads_to(const consensus::LogState& log, const Setup& setup, const Outcome& outcome) {
  if (log.end() < outcome.progress.entries) return false;
  Ledger ledger(setup);
  if (log.snapshot_next() > 0) ledger.restore(*log.snapshot());
  for (LogIndex index = log.snapshot_next(); index < outcome.progress.entries; ++index)
    ledger.apply(decode_entry(log.at(index)));
  return encode(ledger.progress()) == encode(outcome.progress) &&
         encode(ledger.placement()) == encode(outcome.placement);
}

std::vector<RepairUnit> pages_of(const RunOptions& options, const Checkpoint& checkpoint) {
  std::vector<RepairUnit> units;
  for (std::size_t page = 0; page < checkpoint.pages.size(); ++page) {
    const FileId id = page_of(options, checkpoint, page);
    const bool kept = id.kind == FileId::Kind::kKeptPage;
    units.push_back({.kind = kept ? RepairUnit::Kind::kKeptPage : RepairUnit::Kind::kPage,
                     .stream = id.module,
                     .position = id.number,
                     .digest = id.digest});
  }
  return units;
}

void insert(std::vector<RepairUnit>& in_order, const RepairUnit& unit) {
  const auto place = std::ranges::lower_bound(in_order, unit);
  if (place == in_order.end() || *place != unit) in_order.insert(place, unit);
}

enum class Depth : std::uint8_t { kNames, kLogs, kAllPages };

class DiskScan {
 public:
  DiskScan(Files& files, RunId run, const std::vector<RepairUnit>& suspects, Depth depth = Depth::kLogs)
      : files_(files), run_(run), depth_(depth) {
    for (const RepairUnit& unit : std::set(suspects.begin(), suspects.end())) {
      attempt_on(unit, [&] {
        if (files.exists(path_of(run, unit)) && !has_intact(files, run, unit)) insert(found_.damaged, unit);
      });
    }
    for (const auto& [stream, starts] : list_chunks(files, run)) {
      for (const std::int64_t start : starts) add_chunk(stream, start);
    }
    list_by_module(RepairUnit::Kind::kList, layout::lists(run), &Holding::lists);
    list_by_module(RepairUnit::Kind::kSnapshot, layout::snapshots(run), &Holding::snapshots);
    list_by_module(RepairUnit::Kind::kPage, layout::pages(run, false), &Holding::pages);
    list_by_module(RepairUnit::Kind::kKeptPage, layout::pages(run, true), &Holding::kept_pages);
    found_.module_log_bytes = files.size_of_folder(layout::module_log(run));
    found_.bytes += found_.module_log_bytes + files.size_of_folder(layout::input_log(run)) +
                    files.size(layout::setup(run)) + files.size(layout::outcome(run));
    const std::int64_t free = files.free_bytes();
    found_.full = free >= 0 && free <= found_.module_log_bytes;
    if (depth != Depth::kNames) read_logs(read_run_on_disk(files, run));
  }

  Findings findings() && { return {inventory(), std::move(module_log_), std::move(input_log_)}; }

  // The node has let go of their files.
  void pass_over(const Archived& archived) {
    std::erase_if(leftovers_, [&](const auto& chunk) {
      return archived.holds({RepairUnit::Kind::kChunk, chunk.first, chunk.second});
    });
    for (auto& entry : holdings_) {
      std::erase_if(entry.second.unwritten_snapshots, [&](std::uint32_t number) {
        return archived.holds({RepairUnit::Kind::kSnapshot, entry.first, number});
      });
    }
  }

  // True if there were any.
  bool write_leftovers() {
    if (setup_) {
      mend_lineage(files_, *setup_);
      mend_ancestors(files_, *setup_);
    }
    bool wrote = write_snapshots() || unmarked_end_.has_value();
    if (unmarked_end_) keep_commit_mark(files_, layout::input_log(run_), run_, *unmarked_end_);
    for (const auto& [stream, start] : leftovers_) {
      ChunkWriter writer(run_, stream, start);
      std::int64_t next = start;
      while (next < start + kChunkPositions) {
        const std::vector<Bytes> items = stored_->read(0, {stream, next}).items;
        if (items.empty()) break;
        for (const Bytes& item : items) writer.add(files_, item);
        next += std::ssize(items) * positions_per_item(stream);
      }
      writer.file()->discard(files_);
      wrote |= next == start + kChunkPositions;
    }
    return wrote;
  }

  Inventory inventory() const {
    Inventory inventory = found_;
    for (const auto& [stream, holding] : holdings_) inventory.holdings.emplace_back(holding).stream = stream;
    return inventory;
  }

  // Likewise, but only the snapshots.
  bool write_snapshots() {
    std::vector<ModuleId> modules;
    std::map<ModuleId, Tick> from;
    for (const auto& [module, holding] : holdings_) {
      if (holding.unwritten_snapshots.empty()) continue;
      modules.push_back(module);
      const Tick first = setup_->options.snapshots[holding.unwritten_snapshots.front()];
      from[module] = module_log_.tails.at(module).checkpoint_by(snapshot_base(setup_->options, first))->tick;
    }
    if (modules.empty()) return false;
    const auto needed = [&](const RecordKey& key) {
      return key.tick < from.at(key.module) ? Load::kLink : Load::kSpilled;
    };
    for (const auto& [module, tail] : recover_log(files_, *setup_, std::nullopt, modules, needed).tails) {
      for (const std::uint32_t number : holdings_[module].unwritten_snapshots) {
        auto snapshot = snapshot_to_keep(setup_->options, tail, number);
        if (!snapshot || snapshot->checkpoint->tick < from.at(module)) continue;
        unspill(files_, snapshot->blocks);
        write_snapshot(files_, run_, number, *snapshot);
      }
    }
    return true;
  }

 private:
  void note_unwritten_snapshots(ModuleId module, const Tail& tail, Tick confirmed) {
    const std::vector<Tick>& ticks = setup_->options.snapshots;
    for (std::uint32_t number = 0; number < ticks.size() && ticks[number] <= confirmed; ++number) {
      if (!std::ranges::binary_search(holdings_[module].snapshots, number) &&
          snapshot_to_keep(setup_->options, tail, number))
        holdings_[module].unwritten_snapshots.push_back(number);
    }
  }

  // A page does not name its run, so only its checkpoint can tell it from another run's. Gives those that the
  // disk lacks.
  std::vector<Tick> compare_pages(const Checkpoint& checkpoint) {
    std::vector<Tick> lacking;
    Holding& holding = holdings_[checkpoint.module];
    for (const RepairUnit& page : pages_of(setup_->options, checkpoint)) {
      if (holding.has_page(page) && compared_.insert(page).second) {
        const std::string path = path_of(run_, page);
        attempt_on(page, [&] {
          if (digest_of_page(std::bind_front(&Files::read_part, &files_, path)) != page.digest)
            insert(found_.damaged, page);
        });
      }
      if (const auto damaged = std::ranges::lower_bound(found_.damaged, page);
          damaged != found_.damaged.end() && *damaged == page) {
        damaged->digest = page.digest;
        std::erase(page.kind == RepairUnit::Kind::kPage ? holding.pages : holding.kept_pages, page.position);
      }
      if (!holding.has_page(page)) lacking.push_back(page.position);
    }
    return lacking;
  }

  void compare_all_pages() {
    for (const auto& [module, tail] : module_log_.tails) {
      for (const CheckpointPtr& checkpoint : tail.checkpoints()) compare_pages(*checkpoint);
    }
    for (auto& entry : holdings_) {
      const ModuleId module = entry.first;
      Holding& holding = entry.second;
      if (holding.kept_pages.empty() && depth_ != Depth::kAllPages) continue;
      for (const std::uint32_t number : holding.snapshots) {
        attempt([&] {
          const Bytes file = files_.read_if_there(layout::snapshot(run_, module, number));
          const auto snapshot = open_snapshot_file(file, *setup_, module, number);
          if (!snapshot) return;
          if (std::vector<Tick> lacking = compare_pages(*snapshot->checkpoint); !lacking.empty())
            holding.partial_snapshots.push_back({number, std::move(lacking)});
        });
      }
    }
  }

  template <class Number>
  void list_by_module(RepairUnit::Kind kind, const std::string& root,
                      std::vector<Number> Holding::* numbers) {
    for (const auto& [module, folder] : numbered_in(files_, root)) {
      for (const auto& [number, name] : numbered_in<Number>(files_, (root + '/').append(folder))) {
        if (count({kind, module, number})) (holdings_[module].*numbers).push_back(number);
      }
    }
  }

  void attempt_on(const RepairUnit& unit, const std::function<void()>& read) {
    if (attempt(read)) return;
    insert(found_.damaged, unit);
    insert(found_.unread, unit);
  }

  // Whether it passes for good.
  bool count(const RepairUnit& unit) {
    attempt_on(unit, [&] {
      if (files_.is_unsynced(path_of(run_, unit))) throw DiskError("cannot sync " + path_of(run_, unit));
    });
    found_.bytes += files_.size(path_of(run_, unit));
    return !std::ranges::binary_search(found_.damaged, unit);
  }

  void add_chunk(StreamId stream, std::int64_t start) {
    if (count({RepairUnit::Kind::kChunk, stream, start})) holdings_[stream].add_chunk(start);
  }

  void note_leftovers(StreamId stream, std::int64_t from, std::int64_t to) {
    for (; from + kChunkPositions <= to; from += kChunkPositions) {
      if (!holdings_[stream].has_chunk(from)) leftovers_.emplace_back(stream, from);
    }
  }

  // One file that cannot be read says nothing about the others.
  bool attempt(const std::function<void()>& read) {
    try {
      read();
      return true;
    } catch (const RunError& error) {
      found_.problems.emplace_back(error.what());
      return false;
    }
  }

  bool is_whole(const RunOptions& options, const Checkpoint& checkpoint) {
    return std::ranges::all_of(pages_of(options, checkpoint),
                               std::bind_front(&Holding::has_page, &holdings_[checkpoint.module]));
  }

  // The log outlives the pages of its older checkpoints.
  Tick whole_base(const RunOptions& options, const Tail& tail) {
    for (const CheckpointPtr& checkpoint : tail.checkpoints()) {
      if (is_whole(options, *checkpoint)) return std::max(checkpoint->tick, tail.base());
    }
    return kMaxTick;
  }

  // Of those that are early enough: the newest, which other disks may complete, and a whole one until then.
  std::vector<RepairUnit> needed_pages(const RunOptions& options, const Tail& tail, Tick saved) {
    const CheckpointPtr newest = tail.checkpoint_by(latest_base(options.first_tick, saved));
    if (!newest) return {};
    std::vector<RepairUnit> pages = pages_of(options, *newest);
    CheckpointPtr whole = newest;
    while (whole && !is_whole(options, *whole)) whole = tail.checkpoint_by(whole->tick - 1);
    if (whole && whole != newest) {
      for (const RepairUnit& page : pages_of(options, *whole)) {
        if (std::ranges::count(pages, page) == 0) pages.push_back(page);
      }
    }
    return pages;
  }

  void read_logs(RunOnDisk disk) {
    std::ranges::move(disk.problems, std::back_inserter(found_.problems));
    module_log_ = std::move(disk.module_log);
    found_.module_log_damaged = !module_log_.problems.empty();
    std::ranges::copy(module_log_.problems, std::back_inserter(found_.problems));
    for (const auto& [path, error] : module_log_.unread) found_.unread_segments.push_back(path);
    for (const auto& [module, digest] : module_log_.fragments) holdings_[module].fragments = digest;
    setup_ = disk.setup;
    if (setup_) compare_all_pages();
    for (const auto& [module, tail] : module_log_.tails)
      holdings_[module].state = {whole_base(disk.setup->options, tail), tail.reach()};
    found_.input_log_damaged = !attempt([&] { read_input_log(); });
    // A log may be waiting for its setup to be repaired.
    if (input_log_ || found_.input_log_unread) found_.replica = {};
    if (!disk.setup) return;
    found_.setup = disk.setup->generation;
    // The repair must see that the setup lacks nodes, even if the log cannot be read for that reason.
    for (const NodeSpec& node : disk.setup->nodes) found_.nodes.push_back(node.name);
    attempt([&] { confirm(disk.setup, disk.outcome); });
  }

  void read_input_log() {
    const consensus::LogFile file(layout::input_log(run_), run_);
    found_.input_log_unread = true;
    consensus::LoadedLog log = file.load(files_);
    found_.input_log_unread = false;
    input_log_ = std::move(log.state);
    if (log.damaged) throw DecodeError(file.path() + " is damaged");
    if (log.spoiled)
      throw DecodeError(file.path() + " is damaged, or a power cut left a gap in its last write");
  }

  // Finds how much of the logs this disk alone can show to be saved.
  void confirm(const std::shared_ptr<const Setup>& setup, const std::optional<Outcome>& outcome) {
    const StoredRun& stored = stored_.emplace(setup, std::vector{&files_});
    describe(*setup);
    if (outcome) found_.outcome = edition(outcome->progress.entries, outcome->progress.over());
    if (has_other_generation(files_, *setup)) {
      if (found_.outcome < 0) found_.entries = 0;  // they may be entries that the run no longer has
    } else if (input_log_ && !input_log_->epoch.members.empty()) {
      holdings_[kLogStream].reach = std::max(input_log_->snapshot_next(), input_log_->commit);
      note_leftovers(kLogStream, input_log_->snapshot_next(), holdings_[kLogStream].reach);
      if (outcome && outcome->progress.entries > holdings_[kLogStream].reach &&
          leads_to(*input_log_, *setup, *outcome))
        unmarked_end_ = outcome->progress.entries;
    }
    for (const auto& [module, tail] : module_log_.tails) {
      Tick confirmed = 0;
      for (const SavedDigest& saved : stored.digests(module)) {
        if (tail.matches(saved)) confirmed = std::max(confirmed, saved.tick);
      }
      Holding& holding = holdings_[module];
      if (holding.state.from <= confirmed) holding.reach = confirmed;
      holding.needed_pages = needed_pages(setup->options, tail, std::max(stored.progress().saved, confirmed));
      const Tick kept = kept_from(setup->options, stored.progress().saved);
      note_leftovers(module, std::max(tail.start(), kept), confirmed);
      note_unwritten_snapshots(module, tail, confirmed);
    }
  }

  void describe(const Setup& setup) {
    const Progress& progress = stored_->progress();
    found_.replica = stored_->replica(0);
    found_.entries = progress.entries;
    found_.over = progress.over();
    found_.first_tick = setup.options.first_tick;
    found_.saved = progress.saved;
    if (setup.options.keep > 0) found_.kept_from = kept_from(setup.options, progress.saved);
    found_.members = stored_->members();
    found_.label = setup.label;
    found_.archive = ArchivePlace::of(setup);
    for (ModuleId module = 0; module < setup.model.part_count(); ++module) {
      found_.list_pieces.push_back(list_pieces(setup, module));
      found_.modules.push_back(setup.model.part_name(module));
    }
    for (ModuleId module = 0; module < stored_->placement().holders.size(); ++module)
      found_.holders.push_back(stored_->placement().staying(module));
  }

  Files& files_;
  const RunId run_;
  const Depth depth_;
  std::shared_ptr<const Setup> setup_;
  std::set<RepairUnit> compared_;  // pages
  Inventory found_;
  std::map<StreamId, Holding> holdings_;
  RecoveredLog module_log_;
  std::optional<consensus::LogState> input_log_;
  std::optional<StoredRun> stored_;
  std::optional<LogIndex> unmarked_end_;  // of the input log
  std::vector<std::pair<StreamId, std::int64_t>> leftovers_;
};

Inventory write_and_scan(Files& files, RunId run, const std::vector<RepairUnit>& suspects,
                         const Archived& archived, bool (DiskScan::*write)()) {
  {
    DiskScan scan(files, run, suspects);
    scan.pass_over(archived);
    try {
      if (!(scan.*write)()) return scan.inventory();
    } catch (const RunError&) {
      return scan.inventory();  // a full disk still has what it has
    }
  }
  return DiskScan(files, run, suspects).inventory();
}

}  // namespace

Inventory scan_disk(Files& files, RunId run, const std::vector<RepairUnit>& suspects,
                    const Archived& archived) {
  return write_and_scan(files, run, suspects, archived, &DiskScan::write_snapshots);
}

Findings scan_with_logs(Files& files, RunId run, const std::vector<RepairUnit>& suspects) {
  return DiskScan(files, run, suspects, Depth::kAllPages).findings();
}

Inventory measure(Files& files, RunId run) {
  return {.bytes = DiskScan(files, run, {}, Depth::kNames).inventory().bytes};
}

Inventory complete_and_scan(Files& files, RunId run, const std::vector<RepairUnit>& suspects,
                            const Archived& archived) {
  if_readable([&] {
    bring_back_unreadable_log(files, layout::input_log(run), run);
    return true;
  });
  return write_and_scan(files, run, suspects, archived, &DiskScan::write_leftovers);
}

std::optional<RepairUnit> Scrub::take_next() {
  for (; !holdings_.empty(); holdings_.pop_back()) {
    Holding& holding = holdings_.back();
    const StreamId stream = holding.stream;
    const auto take = [&](RepairUnit::Kind kind, auto& numbers) {
      RepairUnit unit{kind, stream, numbers.back()};
      numbers.pop_back();
      return unit;
    };
    if (!holding.lists.empty()) return take(RepairUnit::Kind::kList, holding.lists);
    if (!holding.snapshots.empty()) return take(RepairUnit::Kind::kSnapshot, holding.snapshots);
    if (!holding.pages.empty()) return take(RepairUnit::Kind::kPage, holding.pages);
    if (!holding.kept_pages.empty()) return take(RepairUnit::Kind::kKeptPage, holding.kept_pages);
    std::vector<Span>& spans = holding.chunks;
    if (spans.empty()) continue;
    RepairUnit unit{RepairUnit::Kind::kChunk, stream, spans.back().to -= kChunkPositions};
    if (spans.back().to <= spans.back().from) spans.pop_back();
    return unit;
  }
  return std::nullopt;
}

bool Scrub::check_next(Files& files) {
  const std::optional<RepairUnit> unit = take_next();
  if (unit && !if_readable([&] { return has_intact(files, run_, *unit); })) damaged_.push_back(*unit);
  return unit.has_value();
}

Scrub begin_scrub(Files& files, RunId run, bool with_chunks) {
  Inventory listed = DiskScan(files, run, {}, Depth::kNames).inventory();
  for (Holding& holding : listed.holdings) {
    if (!with_chunks) holding.chunks.clear();
  }
  return {run, std::move(listed)};
}

std::vector<RepairUnit> find_damaged(Files& files, RunId run, bool with_chunks) {
  Scrub scrub = begin_scrub(files, run, with_chunks);
  while (scrub.check_next(files)) {
  }
  return scrub.take_damaged();
}

}  // namespace myelin::archive
