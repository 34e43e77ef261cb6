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
#include "store/chunks.h"

namespace myelin {
namespace {

// The input log's saved marks, in order.
class SavedMarks {
 public:
  SavedMarks(const RunOptions& options, const ParentRecord& record)
      : inherited_(round_down(options.forked_at.value_or(0), kBlockTicks)),
        next_chunk_(record.read(kLogStream, 0, record.progress.entries)) {}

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
        auto* save = std::get_if<entry::Save>(&entry);
        // A parent in lock-step saved within blocks, and a fork may not have the digests of those ticks.
        if (save != nullptr && (save->to >= inherited_ || save->to % kBlockTicks == 0))
          ahead_.push_back({.to = save->to, .digests = std::move(save->digests)});
      }
    }
    return !ahead_.empty();
  }

  const Tick inherited_;
  const ParentRecord::NextChunk next_chunk_;
  std::deque<entry::Save> ahead_;
};

// Does with a part's blocks what a holder would have done.
class RestoredCopy {
 public:
  RestoredCopy(const Setup& run, ModuleId part, Tick saved, NodeDisk& disk)
      : run_(run), part_(part), saved_(saved), disk_(disk) {}

  void take(Stepper& stepper) {
    Block& block = *stepper.block;
    block.lateness_us.assign(kBlockTicks, kUntimed);
    tail_.extend(std::move(stepper.block));
    if (stepper.checkpoint) tail_.add(std::exchange(stepper.checkpoint, nullptr));
    if (stepper.page) store_page(*std::exchange(stepper.page, nullptr), stepper.engine().learnt().bytes());
  }

  void confirm(const entry::Save& save) {
    if (!tail_.matches({save.to, save.digests.at(part_)})) {
      throw RunError(fmt::format("module {} differs from its saved digests in ticks {} to {}",
                                 run_.model.part_name(part_), confirmed_, save.to - 1));
    }
    confirmed_ = save.to;
    for (; archived_ + kChunkTicks <= confirmed_; archived_ += kChunkTicks) {
      archive::PutChunk chunk{part_, archived_};
      for (const BlockPtr& block : tail_.blocks(archived_, confirmed_)) chunk.items.push_back(block->record);
      if (!archive_stands_in(chunk)) store_in_portions(std::move(chunk));
    }
    const std::vector<Tick>& snapshots = run_.options.snapshots;
    for (; snapshot_ < snapshots.size() && snapshots[snapshot_] <= confirmed_; ++snapshot_) {
      if (auto kept = snapshot_to_keep(run_.options, tail_, snapshot_))
        store(archive::PutSnapshot{snapshot_, std::move(*kept)});
    }
    tail_.prune(confirmed_ - kLongestReach, archived_);
  }

  // The tail comes last, since a node that has it counts on the rest.
  void finish() {
    if (confirmed_ < saved_)
      throw RunError("the nodes that answer have less of the input log than the run saved");
    for (std::uint32_t piece = 0; piece < list_pieces(run_, part_); ++piece) {
      const Bytes rows = encode(cut_piece(run_.model, run_.model.part(part_).module, piece));
      store(archive::PutPage{{FileId::Kind::kList, part_, piece}, list_file(rows, run_.id, part_, piece)});
    }
    if (saved_ == run_.options.first_tick) return;
    Snapshot tail{tail_.checkpoints().front()};
    for (Tick tick = tail_.start(); tick < tail_.reach(); tick += kBlockTicks)
      tail.blocks.push_back(tail_.block_at(tick));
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
  Tail tail_ = Tail::at_first_tick(part_, run_.options.first_tick);
  Tick confirmed_ = tail_.start();
  Tick archived_ = tail_.start();
  std::uint32_t snapshot_ = 0;  // the next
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
