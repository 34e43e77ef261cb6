#include "fork/restoration.h"

#include <fmt/core.h>

#include <deque>

#include "base/codec.h"
#include "client/cluster/key_file.h"
#include "client/folder/archive_files.h"
#include "fork/parent_record.h"
#include "fork/recomputation.h"
#include "model/list_pieces.h"
#include "platform/posix/compute_pool.h"
#include "retrace/retraced_tail.h"
#include "store/chunks.h"

namespace myelin {
namespace {

// The input log's saved marks, in order.
class SavedMarks {
 public:
  SavedMarks(const RunOptions& options, const ParentRecord& record)
      : options_(options), next_chunk_(record.read(kLogStream, 0, record.progress.entries)) {}

  // The latest one by that tick, unless an earlier call has given it.
  std::optional<entry::Save> take(Tick tick) {
    std::optional<entry::Save> latest;
    for (; read_on() && ahead_.front().to <= tick; ahead_.pop_front()) latest = std::move(ahead_.front());
    return latest;
  }

 private:
  bool read_on() {
    for (std::vector<Bytes> items; ahead_.empty() && !(items = next_chunk_()).empty();) {
      for (const Bytes& item : items) {
        Entry entry = decode_entry(item);
        if (entry::Save* save = checkable_save(options_, entry))
          ahead_.push_back({.to = save->to, .digests = std::move(save->digests)});
      }
    }
    return !ahead_.empty();
  }

  const RunOptions& options_;
  const ParentRecord::NextChunk next_chunk_;
  std::deque<entry::Save> ahead_;
};

// Gives a node all that a holder of the part would have.
class RestoredCopy {
 public:
  RestoredCopy(const Setup& run, ModuleId part, Tick saved, NodeDisk& disk)
      : run_(run), part_(part), saved_(saved), disk_(disk) {}

  void take(Stepper& stepper) {
    retraced_.take(stepper);
    if (stepper.page) store_page(*std::exchange(stepper.page, nullptr), stepper.engine().learnt().bytes());
  }

  void confirm(const entry::Save& save) {
    auto [chunks, snapshots] = retraced_.confirm({save.to, save.digests.at(part_)});
    for (const std::vector<BlockPtr>& blocks : chunks) {
      if (blocks.front()->from < kept_from(run_.options, saved_)) continue;
      archive::PutChunk chunk{part_, blocks.front()->from};
      for (const BlockPtr& block : blocks) chunk.items.push_back(block->record);
      if (!archive_stands_in(chunk)) store_in_portions(std::move(chunk));
    }
    for (auto& [number, snapshot] : snapshots) store(archive::PutSnapshot{number, std::move(snapshot)});
  }

  // The tail comes last, since a node that has it counts on the rest.
  void finish() {
    if (retraced_.confirmed() < saved_)
      throw RunError("the nodes that answer have less of the input log than the run saved");
    for (std::uint32_t piece = 0; piece < list_pieces(run_, part_); ++piece) {
      const Bytes rows = encode(cut_piece(run_.model, run_.model.part(part_).module, piece));
      store(archive::PutPage{{FileId::Kind::kList, part_, piece}, list_file(rows, run_.id, part_, piece)});
    }
    if (saved_ == run_.options.first_tick) return;
    const Tail& whole = retraced_.tail();
    Snapshot tail{whole.checkpoints().front()};
    for (Tick tick = whole.start(); tick < whole.reach(); tick += kBlockTicks)
      tail.blocks.push_back(whole.block_at(tick));
    store_in_portions(archive::PutTail{std::move(tail)});
  }

 private:
  // The past may be many times what the node's disk holds. An archive that fails is not asked again.
  bool archive_stands_in(const archive::PutChunk& chunk) {
    if (!asks_archive_) return false;
    try {
      ArchiveFolder folder = open_archive(ArchivePlace::of(run_));
      return read_chunk(folder.of_chunk(chunk.start), run_.id, part_, chunk.start, SIZE_MAX) == chunk.items;
    } catch (const DiskError&) {
      asks_archive_ = false;
      return false;
    }
  }

  // It counts only with its checkpoint, which has its hash.
  void store_page(const PageFile& page, std::size_t learnt_bytes) {
    const Sweeps sweeps(run_.options, part_, Sweeps::pages_for(run_.options, learnt_bytes));
    const bool replaced =
        sweeps.end_from(page.id.number) + sweeps.period() <= latest_base(run_.options.first_tick, saved_);
    if (replaced && page.id.kind != FileId::Kind::kKeptPage) return;
    store(archive::PutPage{page.id, whole_file(page)});
  }

  void store(archive::Restore::Content content) { disk_.call(run_.id, archive::Restore{std::move(content)}); }

  template <class Request>
  void store_in_portions(Request whole) {
    for (archive::ForkRequest& portion : archive::split_request(std::move(whole)))
      store(std::get<Request>(std::move(portion)));
  }

  const Setup& run_;
  const ModuleId part_;
  const Tick saved_;
  NodeDisk& disk_;
  RetracedTail retraced_{run_, part_, run_.options.first_tick};
  bool asks_archive_ = run_.options.archive_replicated;
};

}  // namespace

void restore_modules(const RunFolder& run, const Restoration& order, const WorkMeter& meter,
                     const std::function<bool()>& interrupted) {
  const Setup& setup = *run.setup();
  const NodeDisks disks = remote_disks(run.addresses(), read_key(run.key_file()));
  std::vector<ModuleId> parts;
  std::map<ModuleId, RestoredCopy> copies;
  for (const auto& [part, node] : order.targets) {
    parts.push_back(part);
    copies.try_emplace(part, setup, part, order.saved, *disks.at(node));
  }
  const StreamReader record(run, false, order.saved);
  StreamReader log(run, false, order.saved);
  SavedMarks marks(setup.options, record_of(log, interrupted));
  posix::ComputePool pool(order.threads);
  Recomputation recomputation(run, parts, pool);
  recomputation.begin(setup.options.first_tick, {});
  recomputation.retrace(record, order.saved, interrupted, [&](Tick reached) {
    const std::optional<entry::Save> save = marks.take(std::min(reached, order.saved));
    for (auto& [part, copy] : copies) {
      copy.take(recomputation.stepper(part));
      if (save) copy.confirm(*save);
    }
    meter(reached - setup.options.first_tick, order.saved - setup.options.first_tick);
  });
  for (auto& [part, copy] : copies) copy.finish();
}

}  // namespace myelin
