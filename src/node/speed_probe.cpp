#include "node/speed_probe.h"

#include <algorithm>
#include <chrono>
#include <fstream>
#include <thread>

#include "engine/engine.h"
#include "model/load.h"

namespace myelin {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kTick = std::chrono::microseconds(1000);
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

struct Laps {
  Tick steps = 0;
  Clock::duration busy{};
  std::vector<Nanos> wakes;
};

Laps run_laps(const Model& model, const Wiring& wiring) {
  Serial serial;
  const std::unique_ptr<Engine> engine = Engine::build(model, wiring, 0, {}, serial);
  TickOutput output;
  Laps laps;
  const Clock::time_point end = Clock::now() + std::chrono::nanoseconds(kProbeTime);
  for (Clock::time_point now = Clock::now(); now < end;) {
    const Clock::time_point due = now + kTick / 2;
    std::this_thread::sleep_until(due);
    const Clock::time_point began = Clock::now();
    laps.wakes.push_back(std::chrono::nanoseconds(began - due).count());
    for (now = began; now < began + kTick / 2; now = Clock::now()) engine->step({}, output, serial);
    laps.busy += now - began;
  }
  laps.steps = engine->tick();
  return laps;
}

struct CpuTimes {
  double all = 0;
  double stolen = 0;
};

// The first line of /proc/stat has them, and the stolen time is the eighth.
CpuTimes read_cpu_times() {
  std::ifstream stat("/proc/stat");
  std::string name;
  stat >> name;
  CpuTimes times;
  for (int field = 0; field < 8 && stat >> times.stolen; ++field) times.all += times.stolen;
  return times;
}

}  // namespace

SpeedProbe probe_speed(unsigned threads) {
  const Model model = parse_model(kModel);
  const Wiring wiring(model);
  std::vector<Laps> by_thread(std::clamp(threads, 1U, kMostThreads));
  const CpuTimes before = read_cpu_times();
  {
    std::vector<std::jthread> runners;
    runners.reserve(by_thread.size());
    for (Laps& laps : by_thread) runners.emplace_back([&] { laps = run_laps(model, wiring); });
  }
  const CpuTimes after = read_cpu_times();
  Laps all;
  for (const Laps& laps : by_thread) {
    all.steps += laps.steps;
    all.busy += laps.busy;
    all.wakes.insert(all.wakes.end(), laps.wakes.begin(), laps.wakes.end());
  }
  std::ranges::sort(all.wakes);
  return {
      .speed = static_cast<float>(all.steps) / std::chrono::duration<float>(all.busy).count(),
      .wake = all.wakes.empty() ? kProbeTime : all.wakes[all.wakes.size() * 9 / 10],
      .stolen = static_cast<float>((after.stolen - before.stolen) / std::max(1.0, after.all - before.all))};
}

}  // namespace myelin
