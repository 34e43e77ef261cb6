#include "trial/stopwatch.h"

#include <algorithm>
#include <atomic>
#include <ctime>

namespace myelin::trial {

Nanos thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// Bodies stay until their loop's work is done, so their times include what they wait for each other. On a
// busy machine one may do the work of all, and their mean still holds.
void Stopwatch::for_each(std::size_t count, const std::function<void(std::size_t)>& body) {
  if (count < 2 || width() < 2) return threads_.for_each(count, body);
  std::atomic<Nanos> used = 0;
  const Nanos opened = thread_time();
  threads_.for_each(count, [&](std::size_t index) {
    const Nanos began = thread_time();
    body(index);
    used += thread_time() - began;
  });
  began_ += thread_time() - opened - used / std::min<Nanos>(static_cast<Nanos>(count), width());
}

}  // namespace myelin::trial
