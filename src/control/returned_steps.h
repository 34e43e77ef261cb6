#pragma once

#include "protocol/run_context.h"

namespace myelin {

// A step in lock-step returns before its ticks are saved, and they belong to the run. This says how long a
// stop waits for them. Every member keeps it, since any may lead by then.
class ReturnedSteps {
 public:
  ReturnedSteps(const RunContext& context, const Progress& progress)
      : context_(context), progress_(progress) {}

  // A run that is stopping promises no further ticks, or a robot could keep it going.
  void receive(const msg::KeepSteps& request, bool stopping);
  // `sealed` is how far all sensors are sealed, once what is under way is committed.
  void poll(Tick sealed);
  void begin_stop() { stop_began_ = moved_at_ = context_.now; }

  bool awaited() const;
  // Why the run fails if it ends now. Empty if it has every step that is known to have returned.
  std::string shortfall() const;

 private:
  bool lacks(Tick to) const;

  const RunContext& context_;
  const Progress& progress_;
  msg::KeepSteps kept_;
  Tick sealed_ = 0;
  Tick saved_ = 0;
  Nanos moved_at_ = 0;  // the saved mark
  Nanos stop_began_ = 0;
};

}  // namespace myelin
