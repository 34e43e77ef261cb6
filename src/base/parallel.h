#pragma once

#include <cstddef>
#include <functional>

namespace myelin {

// Lends the calling thread whichever compute threads are idle.
class Parallel {
 public:
  virtual ~Parallel() = default;
  // Calls body(0) ... body(count - 1), in any order and on any threads, and returns when all are done.
  // While the same threads are idle, an index goes to the same thread, which keeps its data in cache.
  virtual void for_each(std::size_t count, const std::function<void(std::size_t)>& body) = 0;
  // How many threads the caller can count on for this job, itself included. Some may be late or slow.
  virtual unsigned width() const = 0;
};

class Serial final : public Parallel {
 public:
  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override {
    for (std::size_t index = 0; index < count; ++index) body(index);
  }
  unsigned width() const override { return 1; }
};

}  // namespace myelin
