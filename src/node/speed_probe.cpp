#include "node/speed_probe.h"

#include <algorithm>
#include <chrono>
#include <numeric>

#include "engine/engine.h"
#include "model/load.h"

namespace myelin {
namespace {

constexpr auto kProbeTime = std::chrono::milliseconds(100);
constexpr unsigned kMostThreads = 64;

// About one thread's part of a cortical region. Its sources keep the work the same from the first tick on.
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

double ticks_a_second(const Model& model, const Wiring& wiring) {
  using Clock = std::chrono::steady_clock;
  Serial serial;
  const std::unique_ptr<Engine> engine = Engine::build(model, wiring, 0, {}, serial);
  TickOutput output;
  const Clock::time_point began = Clock::now();
  do {
    engine->step({}, output, serial);
  } while (Clock::now() < began + kProbeTime);
  return static_cast<double>(engine->tick()) / std::chrono::duration<double>(Clock::now() - began).count();
}

}  // namespace

float probe_speed(unsigned threads, Parallel& parallel) {
  const Model model = parse_model(kModel);
  const Wiring wiring(model);
  std::vector<double> speeds(std::clamp(threads, 1U, kMostThreads));
  parallel.for_each(speeds.size(),
                    [&](std::size_t thread) { speeds[thread] = ticks_a_second(model, wiring); });
  return static_cast<float>(std::reduce(speeds.begin(), speeds.end()) / static_cast<double>(speeds.size()));
}

}  // namespace myelin
