#include "archive/stock.h"

#include "archive/pieces.h"
#include "base/errors.h"
#include "consensus/kept_log.h"
#include "consensus/replicated_log.h"
#include "control/generation_files.h"
#include "control/stored_run.h"
#include "protocol/list_file.h"
#include "store/chunks.h"
#include "store/file_numbers.h"
#include "store/layout.h"
#include "store/run_on_disk.h"

namespace myelin::archive {
namespace {

class Stocktaker {
 public:
  Stocktaker(Files& files, RunId run, const std::vector<Piece>& suspects, bool with_logs = true)
      : files_(files), run_(run) {
    for (const Piece& piece : suspects) {
      if (files.exists(path_of(run, piece)) && !read_intact(files, run, piece))
        found_.damaged.push_back(piece);
    }
    std::ranges::sort(found_.damaged);
    found_.damaged.erase(std::unique(found_.damaged.begin(), found_.damaged.end()), found_.damaged.end());
    for (const auto& [stream, starts] : list_chunks(files, run)) {
      for (const std::int64_t start : starts) add_chunk(stream, start);
    }
    list_by_module(Piece::Kind::kList, layout::lists(run), &Holding::lists);
    list_by_module(Piece::Kind::kSnapshot, layout::snapshots(run), &Holding::snapshots);
    found_.module_log_bytes = files.size_of_folder(layout::module_log(run));
    found_.bytes += found_.module_log_bytes + files.size_of_folder(layout::input_log(run)) +
                    files.size(layout::setup(run)) + files.size(layout::outcome(run));
    if (!with_logs) return;
    try {
      if (const RunOnDisk disk = read_run_on_disk(files, run); disk.setup) read_logs(disk);
    } catch (const DiskError& error) {
      found_.problems.emplace_back(error.what());
    } catch (const DecodeError& error) {
      found_.problems.emplace_back(error.what());
    }
  }

  // True if there were any.
  bool write_leftovers() {
    bool wrote = false;
    for (const auto& [stream, start] : leftovers_) {
      std::vector<Bytes> items;
      while (items.size() < items_per_chunk(stream)) {
        auto more = stored_->read(0, {stream, start + std::ssize(items) * positions_per_item(stream)}).items;
        if (more.empty()) break;
        std::ranges::move(more, std::back_inserter(items));
      }
      if (items.size() != items_per_chunk(stream)) continue;
      write_chunk(files_, run_, stream, start, items);
      wrote = true;
    }
    return wrote;
  }

  Inventory inventory() const {
    Inventory inventory = found_;
    for (const auto& [stream, holding] : holdings_) inventory.holdings.emplace_back(holding).stream = stream;
    return inventory;
  }

 private:
  void list_by_module(Piece::Kind kind, const std::string& root,
                      std::vector<std::uint32_t> Holding::* numbers) {
    for (const auto& [module, folder] : numbered_in(files_, root)) {
      for (const auto& [number, name] : numbered_in(files_, (root + '/').append(folder))) {
        if (count({kind, module, number})) (holdings_[module].*numbers).push_back(number);
      }
    }
  }

  // Whether it passes for good.
  bool count(const Piece& piece) {
    found_.bytes += files_.size(path_of(run_, piece));
    return !std::ranges::binary_search(found_.damaged, piece);
  }

  void add_chunk(StreamId stream, std::int64_t start) {
    if (!count({Piece::Kind::kChunk, stream, start})) return;
    std::vector<Span>& spans = holdings_[stream].chunks;
    if (spans.empty() || spans.back().to < start) spans.push_back({start});
    spans.back().to = start + kChunkPositions;
  }

  void note_leftovers(StreamId stream, std::int64_t from, std::int64_t to) {
    for (; from + kChunkPositions <= to; from += kChunkPositions) {
      if (!holdings_[stream].has_chunk(from)) leftovers_.emplace_back(stream, from);
    }
  }

  void read_logs(const RunOnDisk& disk) {
    const auto& [setup, outcome, problems, recovered] = disk;
    found_.setup = setup->generation;
    const StoredRun& stored = stored_.emplace(setup, std::vector{&files_});
    describe(*setup);
    if (outcome) found_.outcome = edition(outcome->progress.entries, outcome->progress.over());

    const StoredLog log = read_stored_log(std::array{&files_}, layout::input_log(run_), run_);
    found_.problems = log.problems;
    if (log.problems.empty() && has_spoiled_end(files_, layout::input_log(run_), run_))
      found_.problems.emplace_back("the input log's last record is damaged");
    if (has_other_generation(files_, *setup)) {
      if (found_.outcome < 0) found_.entries = 0;  // they may be entries that the run no longer has
    } else if (!log.members.empty()) {
      holdings_[kLogStream].reach = log.first + std::ssize(log.entries);
      note_leftovers(kLogStream, log.first, holdings_[kLogStream].reach);
    }
    std::ranges::copy(recovered.problems, std::back_inserter(found_.problems));
    for (const auto& [module, tail] : recovered.tails) {
      Tick confirmed = 0;
      for (const SavedDigest& saved : stored.digests(module)) {
        if (tail.matches(saved)) confirmed = std::max(confirmed, saved.tick);
      }
      if (tail.base() <= confirmed) holdings_[module].reach = confirmed;
      note_leftovers(module, tail.start(), confirmed);
    }
  }

  void describe(const Setup& setup) {
    const Progress& progress = stored_->progress();
    found_.entries = progress.entries;
    found_.over = progress.over();
    found_.first_tick = setup.options.first_tick;
    found_.saved = progress.saved;
    found_.members = stored_->members();
    for (const NodeSpec& node : setup.nodes) found_.nodes.push_back(node.name);
    for (ModuleId module = 0; module < setup.model.part_count(); ++module) {
      found_.list_pieces.push_back(list_pieces(setup, module));
      found_.modules.push_back(setup.model.part_name(module));
    }
    for (ModuleId module = 0; module < stored_->placement().holders.size(); ++module)
      found_.holders.push_back(stored_->placement().staying(module));
  }

  Files& files_;
  const RunId run_;
  Inventory found_;
  std::map<StreamId, Holding> holdings_;
  std::optional<StoredRun> stored_;
  std::vector<std::pair<StreamId, std::int64_t>> leftovers_;
};

}  // namespace

Inventory take_stock(Files& files, RunId run, const std::vector<Piece>& suspects) {
  return Stocktaker(files, run, suspects).inventory();
}

Inventory measure(Files& files, RunId run) {
  return {.bytes = Stocktaker(files, run, {}, false).inventory().bytes};
}

Inventory complete_and_take_stock(Files& files, RunId run, const std::vector<Piece>& suspects) {
  {
    Stocktaker stock(files, run, suspects);
    try {
      if (!stock.write_leftovers()) return stock.inventory();
    } catch (const DiskError&) {
      return stock.inventory();  // a full disk still has what it has
    }
  }
  return take_stock(files, run, suspects);
}

std::optional<Piece> Scrub::take_next() {
  for (; !holdings_.empty(); holdings_.pop_back()) {
    auto& [stream, spans, reach, lists, snapshots] = holdings_.back();
    if (auto& numbers = lists.empty() ? snapshots : lists; !numbers.empty()) {
      Piece piece{lists.empty() ? Piece::Kind::kSnapshot : Piece::Kind::kList, stream, numbers.back()};
      numbers.pop_back();
      return piece;
    }
    if (spans.empty()) continue;
    Piece piece{Piece::Kind::kChunk, stream, spans.back().to -= kChunkPositions};
    if (spans.back().to <= spans.back().from) spans.pop_back();
    return piece;
  }
  return std::nullopt;
}

bool Scrub::check_next(Files& files) {
  const std::optional<Piece> piece = take_next();
  if (piece && !read_intact(files, run_, *piece)) damaged_.push_back(*piece);
  return piece.has_value();
}

}  // namespace myelin::archive
