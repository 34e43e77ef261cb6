#include "trial/yardstick.h"

#include <algorithm>
#include <ctime>

#include "model/load.h"

namespace myelin::trial {
namespace {

// About one thread's part of a cortical region. Its sources keep the work the same in every tick.
constexpr const char* kModel = R"(
  [[module]]
  name = "probe"
  population = [{ name = "in", size = 32000, cell = "SpikeSourcePoisson", params = { rate = 4.0 } },
                { name = "cells", size = 32000, cell = "IF_curr_exp" }]
  [[projection]]
  from = "probe.in"
  to = "probe"
  connect = { fixed_outdegree = 1000 }
  weight = { normal = [0.02, 0.002] }
  delay = { uniform = [1, 3] }
  [[stimulus]]
  to = "probe"
  poisson = { rate = 4000.0, weight = 0.02 })";

constexpr Tick kLongestDelay = 3;

}  // namespace

Nanos thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

Yardstick::Yardstick()
    : model_(parse_model(kModel)), wiring_(model_), engine_(Engine::build(model_, wiring_, 0, {}, serial_)) {
  while (engine_->tick() <= kLongestDelay) step();
}

void Yardstick::time_once() {
  step();  // brings it into the cache
  const Nanos began = thread_time();
  step();
  times_.push_back(thread_time() - began);
}

double Yardstick::take_speed() {
  std::ranges::sort(times_);
  const auto median = static_cast<double>(std::max<Nanos>(1, times_[times_.size() / 2]));
  times_.clear();
  return kSecond / median;
}

}  // namespace myelin::trial
