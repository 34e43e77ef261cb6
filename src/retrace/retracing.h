// Computes chunks of some modules' record again, from the input log and their senders' record. It reads
// nothing itself: its owner hands it each stream's items as it asks for them.
#pragma once

#include <deque>
#include <set>

#include "retrace/module_group.h"
#include "retrace/retraced_tail.h"

namespace myelin {

class Retracing {
 public:
  // All of it has matched a saved digest, but for the pages. Those count only with their snapshots.
  struct Yield {
    std::vector<std::vector<BlockPtr>> chunks;
    std::vector<std::pair<std::uint32_t, Snapshot>> snapshots;
    std::vector<PageFilePtr> pages;
  };

  // `snapshots` are as in ModuleGroup::begin. Nothing is built until advance().
  Retracing(std::shared_ptr<const Blueprint> run, std::span<const ModuleId> parts, Tick tick,
            std::vector<Snapshot> snapshots, unsigned threads);

  // The streams that it reads, each with its first position.
  std::map<StreamId, std::int64_t> streams() const;
  // Those of which it needs more before it can go on.
  const std::set<StreamId>& lacking() const { return lacking_; }
  // The next items of one of those, which count up to `limit`. If that is within a block, the block comes
  // again.
  void take(StreamId stream, std::vector<Bytes> items, std::int64_t limit);

  // Computes a few blocks at most. `saved` is a saved mark. Throws RunError and DecodeError.
  Yield advance(Tick saved, Parallel& parallel);
  // The chunk that it gives next.
  Tick next_chunk() const { return next_chunk_; }
  // It has reached a mark within a block, and cannot go on from there.
  bool spent() const { return group_.tick() > 0 && group_.tick() % kBlockTicks != 0; }

 private:
  struct Inflow {
    std::deque<Bytes> items;
    std::int64_t limit = 0;
  };

  bool read_log(Tick saved, Tick to);
  bool hear(ModuleId sender, Tick saved, Tick to);
  void collect(Yield& yield);

  const std::shared_ptr<const Blueprint> run_;
  const Tick first_;
  std::vector<Snapshot> snapshots_;
  ModuleGroup group_;
  SampleFeeds samples_;
  std::map<ModuleId, RetracedTail> tails_;
  std::map<StreamId, Inflow> inflows_;
  std::set<StreamId> lacking_;
  std::deque<entry::Save> marks_;  // past the group's tick
  Tick last_mark_ = 0;             // that it has read
  Tick next_chunk_;
};

}  // namespace myelin
