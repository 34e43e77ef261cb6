// What is to be placed, and where.
#pragma once

#include <array>

#include "placement/placement.h"

namespace myelin {

// A first and a second holder.
using Pair = std::array<NodeId, 2>;

inline constexpr double kWakeMs = 0.25;     // of a node's own thread, and then of its compute threads
inline constexpr double kMessageMs = 0.05;  // to send one, or to receive one

// Whatever it refers to must outlive it.
struct Problem {
  const Model& model;
  const Wiring& wiring;
  const std::vector<NodeSpec>& nodes;
  const std::vector<double>& work;
  unsigned copies = 2;
  PlanOptions options;
};

}  // namespace myelin
