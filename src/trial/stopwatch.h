// Times by the processor's clocks, which other programs on the machine disturb least.
#pragma once

#include "base/parallel.h"
#include "base/types.h"

namespace myelin::trial {

// Used so far by the calling thread.
Nanos thread_time();

// Lends threads to some work, and finds how long that would take if each had a core to itself.
class Stopwatch final : public Parallel {
 public:
  explicit Stopwatch(Parallel& threads) : threads_(threads), began_(thread_time()) {}

  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override;
  unsigned width() const override { return threads_.width(); }

  Nanos elapsed() const { return thread_time() - began_; }

 private:
  Parallel& threads_;
  Nanos began_;
};

}  // namespace myelin::trial
