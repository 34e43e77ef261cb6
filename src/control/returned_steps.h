#pragma once

#include "consensus/replicated_log.h"
#include "protocol/run_context.h"

namespace myelin {

// A step in lock-step returns before its ticks are saved, and they belong to the run. This says how long a
// stop waits for them. Every member keeps it, since any may lead by then.
class ReturnedSteps {
 public:
  ReturnedSteps(RunContext& context, const Progress& progress) : context_(context), progress_(progress) {}

  // A run that is stopping promises no further ticks, or a robot could keep it going.
  void receive(const msg::KeepSteps& request, bool stopping);
  // For the leader. The lease is committed first, since the next leader may never hear from the robot.
  void grant(Peer robot, const msg::KeepSteps& request, ReplicatedLog& log);
  void send_grants();
  // `sealed` is how far all sensors are sealed, once what is under way is committed.
  void poll(Tick sealed);
  // A crash takes the robot's word with it, so any step that was supplied before a resume may have returned.
  void note_new_clock();
  void begin_stop() { stop_began_ = moved_at_ = context_.now; }

  // For the leader, while a module is reported to fail in that tick. The brain computes ahead of the steps,
  // so the run fails only once a step needs the tick, and those before it are saved.
  bool puts_off_failure(Tick failing, ReplicatedLog& log);

  bool awaited() const;
  // Why the run fails if it ends now. Empty if it has every step that may have returned.
  std::string shortfall() const;

 private:
  Tick returned() const;
  Tick savable() const;
  void propose(const entry::Lease& lease, ReplicatedLog& log);
  bool is_logged(const msg::KeepSteps& request) const;
  bool lacks(Tick to) const;
  bool lacks_earlier_steps() const;

  RunContext& context_;
  const Progress& progress_;
  msg::KeepSteps kept_;
  std::map<Peer, msg::KeepSteps> ungranted_;
  std::tuple<std::uint64_t, std::uint64_t, entry::Lease> proposed_;  // the last, by leadership and clock
  Tick supplied_before_ = 0;                                         // the present clock began
  Tick sealed_ = 0;
  Tick saved_ = 0;
  Nanos moved_at_ = 0;  // the saved mark
  Nanos stop_began_ = 0;
  Nanos failure_due_since_ = kNever;
};

}  // namespace myelin
