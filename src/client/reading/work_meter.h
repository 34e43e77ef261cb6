#pragma once

#include <chrono>
#include <functional>
#include <string>

namespace myelin {

// Is told how much of a long job is done, from any thread.
using WorkMeter = std::function<void(std::int64_t done, std::int64_t total)>;

// Prints a line such as "copying: 40%" at most once in each period, and so none for a short job.
WorkMeter printing_meter(std::string job, std::chrono::nanoseconds period = std::chrono::seconds(2));

}  // namespace myelin
