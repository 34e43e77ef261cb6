#pragma once

#include <functional>
#include <thread>

#include "base/types.h"

namespace myelin {

// Calls `beat` after each `gap`, on a thread of its own, for as long as the result lives.
std::jthread start_pulse(Nanos gap, std::function<void()> beat);

}  // namespace myelin
