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
  // The same for a loop that comes again and again, with much the same work for each index. A thread that is
  // through may call ahead(index) for one that it has done, to begin on the next time while the caller goes
  // on. That must not throw. It ends before the index is taken again, and before settle() returns.
  virtual void repeat(std::size_t count, const std::function<void(std::size_t)>& body,
                      const std::function<void(std::size_t)>* /*ahead*/) {
    for_each(count, body);
  }
  virtual void settle() {}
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
