#include "node/speed_probe.h"

#include <algorithm>
#include <chrono>
#include <fstream>
#include <thread>

#include "trial/yardstick.h"

namespace myelin {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kTick = std::chrono::microseconds(1000);
constexpr unsigned kMostThreads = 64;

struct Laps {
  Tick steps = 0;
  Clock::duration busy{};
  std::vector<Nanos> wakes;
};

Laps run_laps() {
  trial::Yardstick yardstick;
  Laps laps;
  const Clock::time_point end = Clock::now() + std::chrono::nanoseconds(kProbeTime);
  for (Clock::time_point now = Clock::now(); now < end;) {
    const Clock::time_point due = now + kTick / 2;
    std::this_thread::sleep_until(due);
    const Clock::time_point began = Clock::now();
    laps.wakes.push_back(std::chrono::nanoseconds(began - due).count());
    yardstick.step();  // brings it into the cache, as in a trial
    const Clock::time_point warm = Clock::now();
    do {
      yardstick.step();
      ++laps.steps;
      now = Clock::now();
    } while (now < began + kTick / 2);
    laps.busy += now - warm;
  }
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
  std::vector<Laps> by_thread(std::clamp(threads, 1U, kMostThreads));
  const CpuTimes before = read_cpu_times();
  {
    std::vector<std::jthread> runners;
    runners.reserve(by_thread.size());
    for (Laps& laps : by_thread) runners.emplace_back([&] { laps = run_laps(); });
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
