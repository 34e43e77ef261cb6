// When a copy that is behind takes a checkpoint from its twin, in place of computing the ticks before it.
#pragma once

#include "store/tail.h"

namespace myelin {

// If the run lost notable time in the tail's ticks since `from`, and has stopped losing: the last tick of the
// block in which it stopped.
std::optional<Tick> end_of_burst(const Tail& tail, Tick from);

}  // namespace myelin
