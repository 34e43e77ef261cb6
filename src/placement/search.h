// Local search for a cheaper arrangement.
#pragma once

#include "placement/pairing.h"

namespace myelin {

struct Freedom {
  const FailureDomains& domains;
  std::vector<NodeId> in_use;
  std::vector<Pair> pins;  // by module; kNoNode where a holder may move
};

// Takes a bounded number of steps, the same ones every time.
void improve(Arrangement& arrangement, const Freedom& freedom);

}  // namespace myelin
