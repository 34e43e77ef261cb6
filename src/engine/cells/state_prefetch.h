#pragma once

#include <cstddef>

namespace myelin::engine {

// For each line of a loop through the neurons' state. It looks as far ahead as suits the calling thread.
class StatePrefetch {
 public:
  // While one exists, the thread may look less far. A page would be much of a narrow band, or too
  // much for state that is in cache.
  struct Nearby {
    explicit Nearby(bool is_near) { of_thread() = is_near ? kFewLines : kPage; }
    Nearby(const Nearby&) = delete;
    ~Nearby() { of_thread() = kPage; }
  };

  [[gnu::always_inline]] void operator()(const float* place) const {
    __builtin_prefetch(reinterpret_cast<const char*>(place) + bytes_);
  }

 private:
  static constexpr std::size_t kPage = 4096;
  static constexpr std::size_t kFewLines = 384;

  static std::size_t& of_thread() {
    thread_local std::size_t bytes = kPage;
    return bytes;
  }

  std::size_t bytes_ = of_thread();
};

}  // namespace myelin::engine
