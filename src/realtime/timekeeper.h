#pragma once

#include "protocol/blocks.h"
#include "realtime/suspend_watch.h"
#include "realtime/tick_context.h"

namespace myelin {

// Notes when one copy finished each tick of its open block, what held that tick up, and what ticks cost.
class Timekeeper {
 public:
  struct Times {
    FeedId waited_for = kNoFeed;  // last
    Nanos ready = 0;              // when the tick could begin
    Nanos began = 0;
    std::atomic<Nanos> thread_time = 0;  // of all that worked on it
    std::uint64_t events = 0;
    bool takes_over = false;  // it is the copy's first that its log does not have
  };

  Timekeeper(TickContext& context, ModuleId module);

  // Ticks [from, to), within one block.
  void finished(Tick from, Tick to, const Times& times, const RunView& view);
  // Gives the block that was just finished its times.
  void stamp(Block& block) const;
  // For a block that another copy began.
  void take_times(const Block& begun);
  // The thread time that a tick has lately taken. From any thread.
  Nanos cost() const { return cost_.load(std::memory_order_relaxed); }
  // The synaptic events of such a tick.
  std::uint64_t events() const { return static_cast<std::uint64_t>(events_); }

 private:
  TickContext& context_;
  SuspendWatch suspends_;
  std::atomic<Nanos> cost_;
  double events_ = 0;
  Nanos last_end_;
  int tasks_ = 0;  // in that average: the plan's cost counts only until the first
  Nanos stalled_;  // the node's total by then
  MostlyNarrow lateness_us_;
  Holdups holdups_;
  msg::ClockReading finished_;
};

}  // namespace myelin
