#include "placement/costs.h"

#include <algorithm>

namespace myelin {

double ModuleCost::peak() const { return std::ranges::max(by_phase); }

void Costs::scale(double factor) {
  for (ModuleCost& module : modules) {
    module.cores *= factor;
    for (float& cores : module.by_phase) cores *= static_cast<float>(factor);
  }
}

}  // namespace myelin
