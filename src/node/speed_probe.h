#pragma once

#include "base/parallel.h"

namespace myelin {

// The ticks of a small built-in model that one thread computes in a second while `threads` are all doing so.
// Takes a little over 0.1 s.
float probe_speed(unsigned threads, Parallel& parallel);

}  // namespace myelin
