// What a seed decides before its run begins.
#pragma once

#include "protocol/setup.h"
#include "sim/world/network.h"

namespace myelin::sim {

enum class Mode : std::uint8_t {
  kStorm,     // any faults that a run must survive
  kFailover,  // one fault in a healthy cluster, which must be barely noticed
  kRuin,      // every copy of something is damaged
  kDiverge,   // one copy of a module computes a wrong spike
  kNoise,     // moments of delay in a healthy cluster, which must cost no samples
  kDrift,     // activity or a machine changes, and only a lasting change may move modules
  kLate,      // the brain falls minutes behind the clock, which must cost no samples
  kSeries,    // 30 faults as in kFailover, each as soon as the last one is mended or a little later
  kBurst,     // a burst, with a slow machine or a lost one, after which the run must soon be on time
  kLostPair,  // both holders of some modules go for good, and the nodes refill the record in storms
  kWeather,   // machines lose much of their time for seconds, and few ticks may be late
};

// Then the model, the network and the clients are like those for which real time is promised.
constexpr bool is_timed(Mode mode) {
  return mode == Mode::kFailover || mode == Mode::kNoise || mode == Mode::kDrift || mode == Mode::kLate ||
         mode == Mode::kSeries || mode == Mode::kBurst || mode == Mode::kWeather;
}

// In Mode::kDrift, the steps that a tick takes at first. A node is then 40% full.
inline constexpr int kCalmSteps = 4;

// The inputs before it are a fork's parent's.
inline Tick first_own_tick(const Setup& setup) {
  return setup.options.forked_at.value_or(setup.options.first_tick);
}

struct Scenario {
  std::string name;  // for the tally, in a mode of several kinds
  std::string model_file;
  std::shared_ptr<const Setup> setup;
  Wires wires;  // without faults
  Speed speed;
  bool has_zones = false;
  bool is_cramped = false;
};

Mode usual_mode(std::uint64_t seed);
Scenario draw_scenario(std::uint64_t seed, Mode mode);
std::string describe(const Scenario& scenario);

}  // namespace myelin::sim
