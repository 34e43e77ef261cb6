#pragma once

#include <deque>

#include "control/balancing/rebalancing.h"
#include "control/health/failure_detector.h"
#include "protocol/leads.h"

namespace myelin {

// With `--copies auto`, a module's second copy only stores while its machine is full. It computes again, from
// a checkpoint, once there is room.
class SecondCopies {
 public:
  SecondCopies(const RunContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  Rebalancing review();

 private:
  // Means over about a second's ticks. They count ticks and not time, of which a burst takes much.
  struct Period {
    std::vector<double> work;            // by module
    std::vector<double> load_of_thread;  // by node
    Tick ticks = 0;
    Tick late_ticks = 0;
  };

  // Says whether a period has ended.
  bool measure();
  // The least or the most of each figure in so many of the last periods.
  Period extremes(std::size_t count, bool most) const;
  bool has_been_on_time() const;
  void compute_where_there_is_room(Placement& placement) const;

  const RunContext& context_;
  const FailureDetector& detector_;
  Tick measured_until_ = -1;
  Period open_;
  std::deque<Period> periods_;  // the newest first
};

}  // namespace myelin
