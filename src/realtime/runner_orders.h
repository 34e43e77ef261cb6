// All that passes between a copy, on the node's thread, and its runner, on the tick path.
#pragma once

#include <atomic>
#include <functional>

#include "protocol/feeds.h"
#include "protocol/pages.h"

namespace myelin {

// A copy makes a new one whenever its tail is replaced, and the runner then starts over.
struct RunnerOutput {
  // Set by the runner.
  std::atomic<Tick> tick = -1;  // the next to compute
  std::atomic<FeedId> waiting_for = kNoFeed;
  std::atomic<Nanos> tick_cost = 0;            // of all its threads, of late
  std::atomic<std::uint64_t> tick_events = 0;  // in the same ticks
  std::atomic<bool> follows = false;
  std::atomic<bool> built = false;

  // Used on the node's thread only.
  void report_failure(const std::string& failure, Tick in_tick) {
    failing = in_tick;
    if (heeded) fail(failure);
  }
  Tick failing = kMaxTick;  // as in msg::Report
  bool heeded = true;       // until the copy starts over or ends
  std::function<void(const BlockPtr&, const CheckpointPtr&, const PageFilePtr&)> take_block;
  CheckpointPtr midway;  // that it was asked for
  std::function<void()> absorbed_page;
  std::function<void(const std::string&)> fail;
};

struct RunnerOrders {
  std::shared_ptr<RunnerOutput> output;
  // The next of a checkpoint's, for a runner that has started over. It gets the checkpoint after the last.
  std::vector<std::pair<FileId, Bytes>> pages;
  // To go on from, unless the runner has got there meanwhile; and the blocks before it that receivers may
  // still need.
  CheckpointPtr checkpoint;
  std::vector<BlockPtr> recent;
  // To be recomputed. They follow the checkpoint, or else those of earlier orders.
  std::vector<BlockPtr> logged;
  // The tail's end, from which frames are needed. -1 if no frames could carry the tail forward.
  Tick logged_end = -1;
  Tick room_until = 0;
  Tick pages_room_until = kMaxTick;  // this holds back logged ticks too
  bool wants_checkpoint = false;     // within two blocks
  bool wants_midway = false;         // a checkpoint at once, within the open block
  bool moves_in = false;             // another node still computes it, so it catches up in spare time
};

}  // namespace myelin
