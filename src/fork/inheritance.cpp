#include "fork/inheritance.h"

#include <fmt/format.h>

#include <future>
#include <utility>

#include "base/errors.h"
#include "client/reports/fork_facts.h"
#include "fork/inherited_log.h"

namespace myelin {
namespace {

constexpr std::size_t kWritesAtOnce = 16;

// A block before the checkpoint serves only as part of the record. See store/inherited_blocks.h.
Block from_record(ModuleId module, Tick from, Bytes item, std::size_t feeds) {
  Block block{
      .module = module, .from = from, .digest = decode_record_block(item).digest, .record = std::move(item)};
  block.intake.resize(feeds);
  block.spikes.resize(kBlockTicks);
  block.link_spikes.resize(kBlockTicks);
  block.synaptic_events.resize(kBlockTicks);
  return block;
}

BlockPtr untimed(Block block) {
  block.lateness_us.assign(kBlockTicks, kUntimed);
  block.clock = 0;
  block.finished = 0;
  block.holdups = {};
  return std::make_shared<Block>(std::move(block));
}

// Finds where the parent's log has no more to say of the ticks before `at`, so that damage after it is no
// harm.
class PastEnd {
 public:
  PastEnd(const Progress& parent, Tick at) : totals_(parent.totals), at_(at), sealed_(parent.sealed.size()) {}

  void take(const Entry& entry) {
    if (const auto* save = std::get_if<entry::Save>(&entry)) saved_ = save->from;
    if (const auto* seal = std::get_if<entry::Seal>(&entry)) {
      for (const std::uint32_t sensor : seal->sensors(sealed_.size())) sealed_[sensor] = seal->to;
      late_ += std::ssize(seal->late);
    }
  }

  bool passed() const {
    // Older runs have no count of stragglers, and their markers came up to this much later.
    constexpr Tick kMargin = 2 * msg::kMaxTicksAhead;
    const auto has_markers = [&](Tick sealed) {
      return late_ == totals_.inputs_late ||
             (totals_.stragglers == 0 && msg::oldest_usual_marker(sealed - kMargin, saved_) >= at_);
    };
    return saved_ >= at_ &&
           std::ranges::all_of(sealed_, [&](Tick sealed) { return sealed >= at_ && has_markers(sealed); });
  }

 private:
  Totals totals_;
  Tick at_;
  std::vector<Tick> sealed_;
  Tick saved_ = 0;  // before the last Save
  std::int64_t late_ = 0;
};

Tick start_of(const Snapshot& snapshot) { return round_down(snapshot.checkpoint->tick, kChunkTicks); }

class PastWriter {
 public:
  PastWriter(const Setup& fork, const NodeDisks& disks, const ParentRecord& parent,
             const std::vector<Snapshot>& snapshots)
      : fork_(fork),
        disks_(disks),
        parent_(parent),
        snapshots_(snapshots),
        log_(fork, snapshots,
             [this](archive::ForkRequest request) { store(fork_.plan.members, std::move(request)); }) {}

  // It comes first, since its digests say which chunks are the parent's.
  void take_log() {
    for (const Snapshot& snapshot : snapshots_)
      digests_.emplace_back(std::max<Tick>(start_of(snapshot) - kept_, 0) / kChunkTicks);
    PastEnd end(parent_.progress, fork_.options.forked_at.value());
    parent_.for_each_entry([&](Entry entry) {
      if (const auto* save = std::get_if<entry::Save>(&entry)) note_digests(*save);
      end.take(entry);
      log_.take(std::move(entry));
      return !end.passed();
    });
  }

  void share(const ParentDisks& kin) { shared_ = share_chunks(fork_, disks_, kin, kept_, digests_); }

  // Chunk by chunk, since a parent with `--keep` may have to recompute them, for all modules together.
  void take_modules(std::span<const Snapshot> snapshots) {
    Tick from = kept_;
    Tick last = from - kChunkTicks;
    for (const Snapshot& snapshot : snapshots) {
      from = std::min(from, std::max(start_of(snapshot) - kChunkTicks, fork_.options.first_tick));
      last = std::max(last, start_of(snapshot));
    }
    std::vector<std::pair<ParentRecord::NextChunk, Digest>> streams(snapshots.size());
    for (Tick chunk = from; chunk <= last; chunk += kChunkTicks) {
      for (std::size_t index = 0; const Snapshot& snapshot : snapshots)
        prepare(snapshot, chunk, streams[index++].first);
      for (std::size_t index = 0; const Snapshot& snapshot : snapshots) {
        auto& [next_chunk, previous] = streams[index++];
        if (chunk == start_of(snapshot)) take_tail(snapshot, next_chunk(), previous);
        if (chunk >= start_of(snapshot) || !next_chunk) continue;
        archive::PutChunk whole{snapshot.checkpoint->module, chunk, next_chunk()};
        previous = decode_record_block(whole.items.back()).digest;
        check_digest(whole.stream, chunk, previous);
        const Homes homes = lacking(whole.stream, chunk);
        if (chunk >= kept_ && !homes.empty())
          fork_.options.archive_replicated ? store_in_archive(std::move(whole))
                                           : store(homes, std::move(whole));
      }
    }
  }

  // `items` are those of its chunk before the checkpoint, and `previous` is the digest before them.
  void take_tail(const Snapshot& snapshot, std::vector<Bytes> items, Digest previous) {
    const Checkpoint& base = *snapshot.checkpoint;
    const Homes& homes = fork_.plan.homes[base.module];
    Snapshot tail{snapshot.checkpoint};
    for (Tick from = round_down(base.tick, kChunkTicks); Bytes & item : items) {
      Block block = from_record(base.module, std::exchange(from, from + kBlockTicks), std::move(item),
                                snapshot.blocks.front()->intake.size());
      block.previous = std::exchange(previous, block.digest);
      tail.blocks.push_back(untimed(std::move(block)));
    }
    for (const BlockPtr& block : snapshot.blocks) {
      if (block->to() <= fork_.options.forked_at) tail.blocks.push_back(untimed(*block));
    }
    for (std::size_t page = 0; page < base.pages.size(); ++page)
      store(homes, archive::PutPage{page_of(fork_.options, base, page), snapshot.pages(page)});
    store(homes, archive::PutTail{std::move(tail)});
  }

  void finish(std::span<const entry::Seal> planned) {
    log_.finish(planned);
    await_writes(0);
  }

 private:
  void await_writes(std::size_t left) {
    for (; writes_.size() > left; writes_.pop_front()) writes_.front().get();
  }

  void note_digests(const entry::Save& save) {
    if (save.to <= kept_ || save.to % kChunkTicks != 0) return;
    const auto chunk = static_cast<std::size_t>((save.to - kept_) / kChunkTicks - 1);
    for (ModuleId module = 0; module < digests_.size(); ++module) {
      if (chunk < digests_[module].size()) digests_[module][chunk] = save.digests.at(module);
    }
  }

  void check_digest(ModuleId module, Tick chunk, Digest last) const {
    if (chunk < kept_ || digests_[module][(chunk - kept_) / kChunkTicks].value_or(last) == last) return;
    throw RunError(
        fmt::format("the parent's record of module {} in ticks {} to {} is not the one that its input log "
                    "has saved, so a "
                    "disk holds another history of that run. No fork was made",
                    fork_.model.part_name(module), chunk, chunk + kChunkTicks - 1));
  }

  Homes lacking(ModuleId module, Tick chunk) const {
    return shared_[module].lacking(fork_.plan.homes[module], chunk);
  }

  // Leaves `next` empty if that chunk need not be read. The tail's first digest is in the one before it.
  void prepare(const Snapshot& snapshot, Tick chunk, ParentRecord::NextChunk& next) const {
    const Checkpoint& base = *snapshot.checkpoint;
    if (chunk + kChunkTicks < start_of(snapshot) && lacking(base.module, chunk).empty()) {
      next = nullptr;
    } else if (!next) {
      next = parent_.read(base.module, chunk, base.tick);
    }
  }

  // The past may be many times what the nodes' disks hold.
  void store_in_archive(archive::PutChunk chunk) {
    await_writes(kWritesAtOnce - 1);
    writes_.push_back(
        std::async(std::launch::async, [this, request = archive::ForkRequest(std::move(chunk))] {
          archive_disk(fork_)->call(fork_.id, request);
        }));
  }

  void store(const std::vector<NodeId>& nodes, archive::ForkRequest request) {
    const auto shared =
        std::make_shared<const std::vector<archive::ForkRequest>>(archive::split_request(std::move(request)));
    for (const NodeId node : nodes) {
      await_writes(kWritesAtOnce - 1);
      writes_.push_back(std::async(disks_[node]->launch(), [this, node, shared] {
        for (const archive::ForkRequest& part : *shared) disks_[node]->call(fork_.id, part);
      }));
    }
  }

  const Setup& fork_;
  const NodeDisks& disks_;
  const ParentRecord& parent_;
  const std::vector<Snapshot>& snapshots_;
  InheritedLog log_;
  const Tick kept_ = kept_from(fork_.options, round_down(fork_.options.forked_at.value(), kBlockTicks));
  ChunkDigests digests_;              // from `kept_` on
  std::vector<SharedChunks> shared_;  // by module
  std::deque<std::future<void>> writes_;
};

}  // namespace

void inherit(const Setup& fork, const NodeDisks& disks, const ParentRecord& parent, const ParentDisks& kin,
             const std::vector<Snapshot>& snapshots, std::span<const entry::Seal> planned) {
  PastWriter writer(fork, disks, parent, snapshots);
  writer.take_log();
  writer.share(kin);
  // Each open stream holds megabytes.
  const std::size_t at_once = fork.options.keep > 0 ? snapshots.size() : 1;
  for (std::size_t first = 0; first < snapshots.size(); first += at_once)
    writer.take_modules(std::span(snapshots).subspan(first, at_once));
  writer.finish(planned);
}

std::uint64_t count_later_interventions(const Model& model, const ParentRecord& parent, Tick at) {
  if (std::ranges::none_of(model.sensors, &Sensor::takes_interventions)) return 0;
  std::uint64_t count = 0;
  const auto add = [&](const Entry& entry) {
    const auto* seal = std::get_if<entry::Seal>(&entry);
    if (seal != nullptr && model.sensors.at(seal->sensor).takes_interventions())
      count += std::ranges::count_if(seal->accepted,
                                     [&](const PackedSample& sample) { return sample.tick >= at; });
    return true;
  };
  try {
    parent.for_each_entry(add);
  } catch (const RunError&) {
    // If the fork needs that part of the log, it fails when it comes to it.
    return kUncounted;
  }
  return count;
}

}  // namespace myelin
