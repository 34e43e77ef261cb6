#pragma once

#include "protocol/run_context.h"

namespace myelin {

// Notes when one copy finished each tick of its open block, and what held that tick up.
class Timekeeper {
 public:
  explicit Timekeeper(const RunContext& context);

  void waits_for(FeedId feed) { waited_for_ = feed; }
  void begins() { began_ = context_.now; }
  // Ticks [from, to), within one block.
  void finished(Tick from, Tick to);
  // Gives the block that was just finished its times.
  void stamp(Block& block) const;
  // How long a tick has lately taken to compute.
  Nanos tick_cost() const { return tick_cost_; }

 private:
  const RunContext& context_;
  FeedId waited_for_ = kNoFeed;
  Nanos began_ = 0;
  Nanos tick_cost_ = 0;
  Nanos stalled_;  // the node's total when the last job finished
  std::vector<std::int32_t> lateness_us_;
  Holdups holdups_;
  msg::ClockReading finished_;
};

}  // namespace myelin
