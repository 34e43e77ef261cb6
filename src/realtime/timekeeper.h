#pragma once

#include "protocol/blocks.h"
#include "realtime/tick_context.h"

namespace myelin {

// Notes when one copy finished each tick of its open block, what held that tick up, and what ticks cost.
class Timekeeper {
 public:
  Timekeeper(TickContext& context, ModuleId module);

  void waits_for(FeedId feed) { waited_for_ = feed; }
  void submitted() { submitted_ = context_.now; }
  // The part of the next tick that needed no more input.
  void prepared(const JobTimes& times) { early_time_ = times.thread_time; }
  // Ticks [from, to), within one block.
  void finished(Tick from, Tick to, const JobTimes& times);
  // Gives the block that was just finished its times.
  void stamp(Block& block) const;

  // What a tick has lately taken: from start to end, and of all its threads.
  Nanos duration() const { return duration_; }
  Nanos cost() const { return cost_; }
  // The part of that cost which is left once a tick is prepared.
  Nanos late_cost() const { return static_cast<Nanos>(late_share_ * static_cast<double>(cost_)); }

 private:
  void note_cost(Tick ticks, const JobTimes& times);

  TickContext& context_;
  FeedId waited_for_ = kNoFeed;
  Nanos submitted_ = 0;
  Nanos early_time_ = 0;
  Nanos duration_ = 0;
  Nanos cost_;
  double late_share_ = 0.5;
  Nanos stalled_;  // the node's total when the last job finished
  std::vector<std::int32_t> lateness_us_;
  Holdups holdups_;
  msg::ClockReading finished_;
};

}  // namespace myelin
