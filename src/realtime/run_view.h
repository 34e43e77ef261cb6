#pragma once

#include "protocol/run_context.h"

namespace myelin {

// What the tick path knows of the run. The node's thread owns all of it, and sends a copy when it changes.
struct RunView {
  RunView() = default;
  // `placed` is a copy of the context's placement.
  RunView(const RunContext& context, std::shared_ptr<const Placement> placed);
  bool operator==(const RunView&) const = default;

  bool over() const { return phase == Phase::kFinished || phase == Phase::kFailed; }
  bool running() const { return phase == Phase::kRunning && has_clock; }
  // On this machine's clock.
  Nanos start_of(Tick tick) const { return origin + tick * kTickLength - clock_offset; }

  // As in Progress.
  Phase phase = Phase::kPreparing;
  std::uint64_t clock = 0;
  Nanos origin = 0;
  Tick hold = 0;
  Tick end = 0;
  Tick saved = 0;
  Tick stepped = 0;           // the end of a step or of the run, if that is saved in a stub
  bool resumed_late = false;  // the ticks before `hold` were overdue when the last clock ended
  Overdue overdue;

  bool has_clock = false;
  Nanos clock_offset = 0;  // from this machine's clock to the run's
  std::shared_ptr<const Placement> placement;
  std::vector<NodeId> members;
};

inline RunView::RunView(const RunContext& context, std::shared_ptr<const Placement> placed)
    : phase(context.progress.phase),
      clock(context.progress.clock),
      origin(context.progress.origin),
      hold(context.progress.hold),
      end(context.progress.end),
      saved(context.progress.saved),
      stepped(saves_stubs(context.run->options) ? saving_end(context.run->options, context.progress) : 0),
      // Once the saved mark has come close, the ticks before it show the lateness.
      resumed_late(context.logged_saved < hold &&
                   (context.logged_saved + kHealthySavingLag < hold || context.progress.lateness_us > 0)),
      overdue(context.progress.overdue),
      has_clock(context.has_clock()),
      clock_offset(context.clock.time(0)),
      placement(std::move(placed)),
      members(context.members) {}

}  // namespace myelin
