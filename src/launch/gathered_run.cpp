#include "launch/gathered_run.h"

#include <fmt/format.h>

#include <deque>
#include <future>
#include <set>
#include <thread>

#include "base/errors.h"
#include "client/chunk_reader.h"
#include "client/cluster/renumbering.h"
#include "client/connection.h"
#include "client/folder/stored_disks.h"
#include "fork/snapshot_search.h"
#include "launch/interrupts.h"
#include "launch/partial_folder.h"
#include "launch/received_folder.h"
#include "model/list_pieces.h"
#include "platform/posix/descriptor_budget.h"
#include "platform/posix/posix_files.h"
#include "protocol/entries.h"
#include "protocol/list_file.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "store/node_files.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kChunksInBatch = 16;

// So many are written, and as many synced. Each keeps its files open.
std::size_t batches_at_once() {
  constexpr std::size_t kMostBatches = 8;
  return std::max<std::size_t>(1,
                               posix::descriptor_budget(kMostBatches * kChunksInBatch, 4) / kChunksInBatch);
}

// Positions [from, to) of a stream, and the node in whose folder readers look first.
struct Extent {
  StreamId stream;
  std::int64_t from;
  std::int64_t to;
  NodeId home;
};

std::vector<Extent> extents(const Setup& setup, const Outcome& outcome) {
  std::vector<Extent> all{{kLogStream, 0, outcome.progress.entries, outcome.members.at(0)}};
  for (ModuleId module = 0; const std::vector<Holder>& holders : outcome.placement.holders) {
    all.push_back({module++, kept_from(setup.options, outcome.progress.saved), outcome.progress.saved,
                   holders.at(0).node});
  }
  return all;
}

std::int64_t count_chunks(const std::vector<Extent>& all) {
  std::int64_t positions = 0;
  for (const Extent& extent : all) positions += round_up(extent.to - extent.from, kChunkPositions);
  return positions / kChunkPositions;
}

// The streams take turns, so that several nodes serve at once. A few chunks, which may be large, make smaller
// batches.
std::vector<Extent> in_batches(const std::vector<Extent>& extents) {
  const std::int64_t positions =
      std::clamp<std::int64_t>(count_chunks(extents) / batches_at_once(), 1, kChunksInBatch) *
      kChunkPositions;
  std::vector<Extent> batches;
  for (const auto& [stream, from, to, home] : extents) {
    for (std::int64_t start = from; start < to; start += positions)
      batches.push_back({stream, start, std::min(start + positions, to), home});
  }
  std::ranges::stable_sort(batches, {}, &Extent::from);
  return batches;
}

// `setup` gets the nodes that the outcome counts by, of which the run's folder may not know.
Outcome outcome_of(const RunFolder& run, Setup& setup) {
  Connection connection(run);
  connection.certain_progress();
  Outcome outcome;
  connection.with_client([&](Client& client) {
    outcome = {client.cluster().progress(), client.cluster().placement(), client.cluster().members()};
    const auto& roster = client.cluster().later_roster();
    if (!roster) return;
    roster->put_into(setup);
    const Renumbering as_in_the_run(client.cluster().specs(), roster->nodes);
    as_in_the_run.apply(outcome.progress);
    as_in_the_run.apply(outcome.placement);
    as_in_the_run.apply(outcome.members);
  });
  if (outcome.progress.over()) return outcome;
  throw InputError(run.path().string() +
                   " is not over: wait for it, end it with `myelin stop`, or finish it with `myelin resume`");
}

// The parts of a module have the same pieces, so any node's copy for any part will do.
void join_stored_piece(const Setup& setup, const NodeDisks& disks, ModuleId module, std::uint32_t piece,
                       SynapseLists& lists) {
  std::set<std::string> trouble;
  ModuleId named = 0;
  for (ModuleId part = 0; part < setup.model.part_count(); ++part) {
    if (setup.model.part(part).module != module) continue;
    named = part;
    for (std::size_t asked = 0; asked < disks.size(); ++asked) {
      NodeDisk& disk = *disks[(setup.plan.homes[part][0] + asked) % disks.size()];
      try {
        const Bytes file = disk.call(setup.id, archive::GetPage{{FileId::Kind::kList, part, piece}}).page;
        if (is_list_file(file, setup.id, part, piece)) return join_list_file(setup, part, piece, file, lists);
      } catch (const RunError& error) {
        trouble.insert(fmt::format("\n  {}", error.what()));
      }
    }
  }
  throw RunError(fmt::format("no node that answers has the synapse lists of module {}{}",
                             setup.model.part_name(named), fmt::join(trouble, "")));
}

// A setup that has come from a node lacks them.
void fetch_lists(const RunFolder& run, Setup& setup) {
  std::set<ModuleId> modules;
  for_each_list(setup.model, [&](std::uint32_t /*key*/, ModuleId module, const auto& owner) {
    if (owner.rows_apart > 0) modules.insert(module);
  });
  if (modules.empty()) return;
  const NodeDisks disks = disks_of(run);
  SynapseLists lists;
  for (const ModuleId module : modules) {
    for (std::uint32_t piece = 0; piece < count_pieces(setup.model, module); ++piece)
      join_stored_piece(setup, disks, module, piece, lists);
  }
  for_each_list(setup.model, [&](std::uint32_t key, ModuleId /*module*/, auto& owner) {
    if (!lists.contains(key)) return;
    owner.list = std::move(lists[key]);
    owner.rows_apart = 0;
  });
}

// With the snapshots that were asked for and reached, and one at its end. Dropped ticks need the others too.
// It has no archive.
Setup with_last_snapshot(Setup setup, Tick saved) {
  const Tick last = round_down(saved, kBlockTicks);
  std::erase_if(setup.options.snapshots, [&](Tick tick) {
    return tick >= last ||
           (setup.options.keep == 0 && std::ranges::binary_search(setup.options.unasked_snapshots, tick));
  });
  setup.options.unasked_snapshots.clear();
  setup.options.archive.clear();
  setup.options.archive_replicated = false;
  if (last > setup.options.first_tick) setup.options.snapshots.push_back(last);
  return setup;
}

class Copier {
 public:
  Copier(const RunFolder& from, const RunFolder& to) : reader_(from), to_(to) {}

  void copy(const std::vector<Extent>& extents, const WorkMeter& meter) {
    const std::vector<Extent> batches = in_batches(extents);
    const std::int64_t chunks = count_chunks(extents);
    std::int64_t copied = 0;
    // Each open batch fetches its next items while the others have their turns.
    std::deque<OpenBatch> open;
    for (auto next = batches.begin(); next != batches.end() || !open.empty(); open.pop_front()) {
      for (; next != batches.end() && open.size() < most_batches_; ++next) {
        open.push_back({*next, next->from,
                        ChunkReader(reader_, {next->stream, next->from, next->to}, interrupted),
                        open_files(to_.node_data(next->home))});
      }
      OpenBatch& batch = open.front();
      if (copy_next(batch)) meter(++copied, chunks);
      batch.next < batch.extent.to ? open.push_back(std::move(batch)) : start_sync(batch);
    }
  }

  // Gives a line for each that is not to be had.
  std::vector<std::string> copy_snapshots(const RunFolder& from) {
    // They remember who is silent, so that each is waited for once, unless a snapshot depends on it.
    NodeDisks disks = disks_of(from);
    int retries = 3;
    const ParentRecord record = record_of(reader_, interrupted);
    std::vector<std::string> left_out;
    const Setup& setup = *to_.setup();
    for (std::uint32_t number = 0; number < setup.options.snapshots.size(); ++number) {
      const Tick tick = setup.options.snapshots[number];
      std::string trouble;
      auto found = find_snapshots(*from.setup(), disks, record, tick, {}, &trouble);
      for (; !found && !trouble.empty() && retries > 0 && !interrupted(); --retries) {
        std::this_thread::sleep_for(std::chrono::seconds(1));
        trouble.clear();
        disks = disks_of(from);
        found = find_snapshots(*from.setup(), disks, record, tick, {}, &trouble);
      }
      if (interrupted()) throw RunError("interrupted; nothing was kept");
      if (!found) {
        left_out.push_back(fmt::format("the snapshot at tick {} is left out, and forks recompute it: {}",
                                       tick, trouble.empty() ? "no node has it" : trouble));
        continue;
      }
      for (const Snapshot& snapshot : *found) {
        const NodeId home = setup.plan.homes[snapshot.checkpoint->module][0];
        const auto files = open_files(to_.node_data(home));
        for (std::size_t page = 0; page < snapshot.checkpoint->pages.size(); ++page) {
          write_module_file(*files, setup.id, page_of(setup.options, *snapshot.checkpoint, page),
                            snapshot.pages(page));
        }
        write_snapshot(*files, setup.id, number, snapshot);
      }
    }
    return left_out;
  }

  void await_syncs(std::size_t left) {
    for (; syncs_.size() > left; syncs_.pop_front()) syncs_.front().get();
  }
  std::uint64_t bytes() const { return bytes_; }

 private:
  struct OpenBatch {
    Extent extent;
    std::int64_t next;
    ChunkReader chunks;
    std::unique_ptr<Files> files;
  };

  // True at the end of a chunk.
  bool copy_next(OpenBatch& batch) {
    const StreamId stream = batch.extent.stream;
    const std::int64_t step = positions_per_item(stream);
    const std::int64_t start = round_down(batch.next, kChunkPositions);
    const std::size_t first = (batch.next - start) / step;
    std::vector<Bytes> items = batch.chunks.next(kAnswerBytesOverNetwork);
    for (const Bytes& item : items) bytes_ += item.size();
    // Readers stop at the run's end, so they never see the empty items that fill its last chunk.
    if (batch.next + std::ssize(items) * step >= batch.extent.to)
      items.resize(items_per_chunk(stream) - first);
    const RunId run = to_.setup()->id;
    append_to_chunk(*batch.files, layout::chunk(run, stream, start), run, stream, start, first, items);
    batch.next += std::ssize(items) * step;
    return batch.next == start + kChunkPositions;
  }

  // Files that are synced once all are written share the file system's commits.
  void start_sync(OpenBatch& batch) {
    await_syncs(most_batches_ - 1);
    const auto sync = [run = to_.setup()->id, extent = batch.extent](std::unique_ptr<Files> files) {
      for (std::int64_t start = extent.from; start < extent.to; start += kChunkPositions)
        files->sync(layout::chunk(run, extent.stream, start));
    };
    syncs_.push_back(std::async(std::launch::async, sync, std::move(batch.files)));
  }

  StreamReader reader_;
  const RunFolder& to_;
  const std::size_t most_batches_ = batches_at_once();
  std::uint64_t bytes_ = 0;
  std::deque<std::future<void>> syncs_;
};

// By name, so that a key which a user keeps in the folder is not passed on.
void copy_descriptive_files(const RunFolder& from, const fs::path& to) {
  for (const char* name : run_file::kDescriptive) {
    if (const auto bytes = read_to_pass_on(from, name)) open_files(to)->replace(name, *bytes);
  }
}

// Whether a chunk has so many positions. A run's last is filled up with empty items.
bool reaches(const std::vector<Bytes>& items, StreamId stream, std::int64_t positions) {
  const std::size_t last = (positions - 1) / positions_per_item(stream);
  if (last >= items.size()) return false;
  // A change of members is empty too. A resume adds more than one entry.
  const bool ends_in_a_change = stream == kLogStream && (last == 0 || !items[last - 1].empty());
  return !items[last].empty() || ends_in_a_change;
}

// Any number of changes of members may follow it.
bool has_last_save(const std::vector<Bytes>& entries, Tick saved) {
  return std::ranges::any_of(entries, [&](const Bytes& bytes) {
    const Entry entry = decode_entry(bytes);
    const auto* save = std::get_if<entry::Save>(&entry);
    return save != nullptr && save->to == saved;
  });
}

}  // namespace

void check_new_folder(const fs::path& out) {
  if (out.empty()) throw InputError("--out needs a folder");
  if (const auto run = RunFolder::reserving(out))
    throw InputError(fmt::format("{} is among the run's own files in {}", out.string(), run->string()));
  std::error_code unreadable;
  // A command that was killed before it wrote anything has left its lock.
  const auto is_lock = [](const fs::directory_entry& entry) { return entry.path().filename() == kLockFile; };
  if (fs::exists(out, unreadable) &&
      !(fs::is_directory(out) && std::ranges::all_of(fs::directory_iterator(out, unreadable), is_lock) &&
        !unreadable)) {
    throw InputError(out.string() + " is in the way: a run needs a new or an empty folder");
  }
}

Gathered gather(const RunFolder& run, const fs::path& out, const WorkMeter& meter) {
  check_new_folder(out);
  if (run.owns(out)) throw InputError(out.string() + " is among the run's own files");
  Setup setup = *run.setup();
  const Outcome outcome = outcome_of(run, setup);
  fetch_lists(run, setup);
  PartialFolder partial(out);
  RunManifest manifest{
      .options = {{kGatheredOption, "yes"}, {kEndOption, std::to_string(outcome.progress.saved)}}};
  const auto& options = run.manifest().options;
  if (const auto started = options.find(kStartedOption); started != options.end())
    manifest.options.insert(*started);
  const RunFolder copy =
      RunFolder::create(partial.path(), with_last_snapshot(setup, outcome.progress.saved), manifest);
  fs::remove(copy.key_file());  // no node will ever serve this folder

  Copier copier(run, copy);
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    write_outcome(*open_files(copy.node_data(node)), setup.id, outcome);
  }
  copier.copy(extents(setup, outcome), meter);
  std::vector<std::string> left_out = copier.copy_snapshots(run);
  copier.await_syncs(0);
  copy_descriptive_files(run, partial.path());

  partial.publish();
  return {outcome.progress.saved - setup.options.first_tick, copier.bytes(), std::move(left_out)};
}

Gathered check_gathered(const RunFolder& folder, const WorkMeter& meter) {
  const Setup& setup = *folder.setup();
  Gathered check;
  const std::optional<Outcome> outcome = gathered_outcome(folder, check.problems);
  if (!outcome) return check;
  try {
    const StoredDisks as_readers_open_it(folder);
  } catch (const RunError& error) {
    check.problems.push_back(fmt::format("the run cannot be read: {}", error.what()));
    return check;
  }
  for (NodeId node = 0; node < setup.nodes.size(); ++node)
    note_damaged_snapshots(*open_files(folder.node_data(node)), setup, check.problems);
  check.ticks = outcome->progress.saved - setup.options.first_tick;
  const std::vector<Extent> all = extents(setup, *outcome);
  const std::int64_t chunks = count_chunks(all);
  std::int64_t checked = 0;
  for (const auto& [stream, from, to, home] : all) {
    const auto files = open_files(folder.node_data(home));
    for (std::int64_t start = from; start < to; start += kChunkPositions) {
      meter(checked++, chunks);
      const std::vector<Bytes> items = read_chunk(*files, setup.id, stream, start, SIZE_MAX);
      for (const Bytes& item : items) check.bytes += item.size();
      const std::int64_t stop = std::min(start + kChunkPositions, to);
      if (reaches(items, stream, stop - start)) continue;
      if (stream == kLogStream && has_last_save(items, outcome->progress.saved)) continue;
      check.problems.push_back(describe(stream, start, stop, setup.model) +
                               (items.empty()
                                    ? ": the only copy is missing or damaged"
                                    : ": the only copy is of an earlier gathering, and ends too soon"));
    }
  }
  return check;
}

}  // namespace myelin
