#pragma once

#include <functional>
#include <future>

namespace myelin {

// On a thread of its own. The simulation replaces this, so that no real time decides when the work is done.
std::future<void> in_background(std::function<void()> work);

}  // namespace myelin
