// Traces late ticks back to where their time was lost.
#pragma once

#include <array>
#include <optional>

#include "protocol/run_context.h"
#include "protocol/timings.h"
#include "protocol/turns.h"

namespace myelin {

// A module's tick had to wait for one other: its own last, or the tick of a sender. It inherits that one's
// losses, each a cause and the time that it lost. If it finished later, for its due time, than that one did,
// the difference is a new loss. If sooner, the difference wins back the smallest, so that one long stall is
// still to blame while the run catches up, and those who waited for it never are.
class OverrunTracer {
 public:
  explicit OverrunTracer(const Blueprint& run);

  // Fills in the blames, loops, losses and critical path of one block's `save`, from the modules that had a
  // notable tick in it. Blocks must come in order, but the last may come again.
  void examine(const std::vector<Timing>& timings, entry::Save& save);
  // Takes over the losses of a committed one, which another leader may have traced.
  void inherit(const entry::Save& save);

 private:
  // The greatest first.
  using TimeLosses = std::array<TimeLoss, 4>;

  struct Step {
    Tick tick = -1;
    std::int64_t lateness_us = 0;
    FeedId link = kNoFeed;  // if it waited for one
    Tick parent = -1;       // the tick that it waited for
    TimeLosses losses;
    TickTiming timing;
  };

  static void add_loss(TimeLosses& losses, const OverrunCause& cause, std::int64_t us);
  static void win_back(TimeLosses& losses, std::int64_t us);

  Step& slot(ModuleId module, Tick tick) { return steps_[module][tick % depth_]; }
  std::optional<Step> find(ModuleId module, Tick tick);
  Step trace(ModuleId module, Tick tick, const TickTiming& timing);
  std::optional<Step> last_sent(const Feed& link, Tick tick, std::int64_t began_us);
  void find_loops(ModuleId module, Tick tick, entry::Save& save);
  void log_path(ModuleId module, Tick tick, entry::Save& save);

  const Blueprint& run_;
  const std::vector<Tick> batches_in_turns_ = batches_in_turns(run_.wiring, run_.plan, run_.options.paced);
  Tick depth_ = 0;                        // the ticks that are remembered
  std::vector<std::vector<Step>> steps_;  // by module, then tick; empty until it has had a notable one
  // This member has examined these ticks. Those of them without a step were not notable.
  Tick known_from_ = 0;
  Tick known_to_ = 0;
  Step inherited_;  // stands for every module in the last saved tick
};

}  // namespace myelin
