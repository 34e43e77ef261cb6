#pragma once

#include "control/balancing/lead_planner.h"
#include "control/balancing/rebalancer.h"
#include "control/repair/homecomings.h"

namespace myelin {

// Decides who computes what, so that the run is on time again as soon as may be. No result depends on it.
class Controller {
 public:
  Controller(const RunContext& context, FailureDetector& detector) : context_(context), detector_(detector) {}

  // For the input log's leader to call often. It gives the most pressing change, and mostly none.
  Rebalancing review();

 private:
  const RunContext& context_;
  FailureDetector& detector_;
  LeadPlanner leads_{context_, detector_};
  Rebalancer rebalancer_{context_, detector_};
  Homecomings homecomings_{context_, detector_};
};

}  // namespace myelin
