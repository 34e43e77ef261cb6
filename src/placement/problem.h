// What is to be placed, and where.
#pragma once

#include <array>

#include "placement/placement.h"

namespace myelin {

// A first and a second holder.
using Pair = std::array<NodeId, 2>;

// Whatever it refers to must outlive it.
struct Problem {
  const Model& model;
  const Wiring& wiring;
  const std::vector<NodeSpec>& nodes;
  const std::vector<double>& work;
  unsigned copies = 2;
  Fill fill = Fill::kFitted;
};

}  // namespace myelin
