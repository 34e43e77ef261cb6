#include "platform/posix/pulse.h"

#include <condition_variable>

namespace myelin {

std::jthread start_pulse(Nanos gap, std::function<void()> beat) {
  return std::jthread([gap, beat = std::move(beat)](const std::stop_token& stop) {
    const auto stopped = [&] { return stop.stop_requested(); };
    std::mutex mutex;
    std::condition_variable_any sleeper;
    std::unique_lock lock(mutex);
    while (!sleeper.wait_for(lock, stop, std::chrono::nanoseconds(gap), stopped)) beat();
  });
}

}  // namespace myelin
