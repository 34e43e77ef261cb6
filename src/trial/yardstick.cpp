#include "trial/yardstick.h"

#include <algorithm>

#include "model/load.h"
#include "trial/stopwatch.h"

namespace myelin::trial {
namespace {

// It is an engine's work, since a plain hash slows only half as much. All its sources fire in every tick.
constexpr const char* kModel = R"(
  [[module]]
  name = "m"
  population = [{ name = "in", size = 64, cell = "SpikeSourcePoisson", params = { rate = 1000.0 } },
                { name = "cells", size = 8192, cell = "IF_curr_exp" }]
  [[projection]]
  from = "m.in"
  to = "m"
  connect = { fixed_outdegree = 500 }
  weight = { normal = [0.001, 0.0001] }
  delay = 1)";

}  // namespace

Yardstick::Yardstick()
    : model_(parse_model(kModel)), wiring_(model_), engine_(Engine::build(model_, wiring_, 0, {}, serial_)) {}

void Yardstick::time_once() {
  engine_->step({}, output_, serial_);  // brings it into the cache
  const Nanos began = thread_time();
  engine_->step({}, output_, serial_);
  times_.push_back(thread_time() - began);
}

double Yardstick::take() {
  std::ranges::sort(times_);
  const auto median = static_cast<double>(times_[times_.size() / 2]);
  times_.clear();
  return median;
}

}  // namespace myelin::trial
