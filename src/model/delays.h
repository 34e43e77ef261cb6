// Which delays a projection may have. They are in the target's steps, of which a tick has `n`.
#pragma once

#include "model/model.h"

namespace myelin {

// Such as "a multiple of the step, 0.1 ms, from 0.1 to 255".
std::string steps_wanted(std::uint32_t n, Step least, Step most);

// The delays that synapses from one group to another may have.
struct DelayBounds {
  std::uint32_t n = 1;
  bool between_modules = false;

  Step least() const { return between_modules ? n : 1; }
  Step most() const { return kMaxDelay * n; }
  // Completes "delay must be ...".
  std::string wanted() const;
};
DelayBounds delay_bounds(const std::vector<ModuleSpec>& modules, const Group& from, const Group& to);

// Halves go up, as in NEST.
Step nearest_step(double steps);

}  // namespace myelin
