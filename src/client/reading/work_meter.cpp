#include "client/reading/work_meter.h"

#include <fmt/format.h>

#include <atomic>
#include <cstdio>
#include <memory>

namespace myelin {

WorkMeter printing_meter(std::string job, std::chrono::nanoseconds period) {
  using Clock = std::chrono::steady_clock;
  const auto printed = std::make_shared<std::atomic<Clock::time_point>>(Clock::now());
  return [job = std::move(job), period, printed](std::int64_t done, std::int64_t total) {
    Clock::time_point last = *printed;
    const Clock::time_point now = Clock::now();
    if (done < total && now - last >= period && printed->compare_exchange_strong(last, now))
      std::fputs(fmt::format("{}: {}%\n", job, 100 * done / total).c_str(), stderr);
  };
}

}  // namespace myelin
