#pragma once

#include <cstddef>

#include "base/knob.h"

namespace myelin::engine {

// For each line of a loop through the neurons' state. It looks as far ahead as suits the calling thread.
class StatePrefetch {
 public:
  // While one exists, the thread looks less far. A page past a narrow band is much of the next one, which
  // another core would have to fetch back in every step.
  struct Nearby {
    Nearby() {
      static const std::size_t few = knob("K_AHEAD", 0);
      of_thread() = few;
    }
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
