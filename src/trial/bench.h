// Times one module at its full size, alone. Its inputs, its own spikes among them, are drawn at given rates.
#pragma once

#include "model/wiring.h"
#include "trial/firing.h"
#include "trial/yardstick.h"

namespace myelin::trial {

struct Timings {
  std::vector<double> cores;  // in real time, for each of the stretches
  double serial = 1;          // as in ModuleCost, for the last
  double staged = 1;          // likewise
  double bytes = 0;
  double scale = 1;  // the share of its neurons with which it was timed
};

struct BenchSetting {
  const Model& model;
  const Wiring& wiring;
  const Segments& segments;
  Parallel& parallel;    // builds the module
  Yardstick& yardstick;  // is timed beside the ticks
  double most_bytes;     // a larger module is timed in miniature
  double most_ticks;     // and so is one that needs more ticks than this
  Nanos most_time;       // for the ticks that are not timed
  double share = 1;      // the most that is kept, of the module's neurons and of its sources
};

// `stimuli` are those of the module. The busiest stretch comes last.
Timings time_module(const BenchSetting& setting, ModuleId module, const std::vector<const Stimulus*>& stimuli,
                    const std::vector<const Stretch*>& stretches);

// The arguments of such a call.
struct BenchJob {
  BenchSetting setting;
  ModuleId module;
  std::vector<const Stimulus*> stimuli;
  std::vector<const Stretch*> stretches;
};

// Each on one of the team's threads, and all in memory together. No two may share a yardstick.
std::vector<Timings> time_side_by_side(const std::vector<BenchJob>& jobs, Parallel& team);

// A spike's work grows with the time since the last at its synapses, and at first none has had a last. So a
// module that learns is timed only after this many ticks.
Tick learning_lead_in(const Model& model, const ModuleWiring& wiring, const Segments& segments,
                      const Stretch& stretch);

}  // namespace myelin::trial
