#pragma once

#include "control/input_log/ledger.h"
#include "realtime/scheduler.h"

namespace myelin {

// The node thread's way to the tick path. What one poll has to say goes over in one turn.
class TickPort {
 public:
  explicit TickPort(const RunContext& context);
  ~TickPort();
  TickPort(const TickPort&) = delete;
  TickPort& operator=(const TickPort&) = delete;

  void post(std::function<void(Scheduler&)> task) { tasks_.push_back(std::move(task)); }
  // Frames or Subscribe that came over a connection. Throws DecodeError.
  void forward(Peer from, Message message);
  // Passes on what the input log has sealed.
  void follow(const Ledger& ledger);
  // Passes on the tasks, after the context's present state.
  void flush();

  // The first tick that may not begin yet.
  Tick paced_limit();
  TickFigures figures() const { return scheduler_->figures(); }

 private:
  RunView present_view();

  const RunContext& context_;
  const std::shared_ptr<TickHost> host_;
  std::shared_ptr<const Placement> placement_;
  RunView view_;  // as the tick path has it
  std::shared_ptr<Scheduler> scheduler_;
  std::vector<std::function<void(Scheduler&)>> tasks_;
  std::int64_t ledger_revision_ = 0;
  std::vector<Tick> sealed_;  // by sensor: as far as the tick path has it
};

}  // namespace myelin
