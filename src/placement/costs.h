// What a model costs, as a trial measured it. Cores are threads of the usual node.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace myelin {

// Stretches of a run in which each module is about equally busy.
struct LoadPhase {
  Tick first = 0;    // where one of them begins
  double share = 1;  // of all ticks
  MYELIN_FIELDS(first, share)
};

struct ModuleCost {
  double cores = 0;             // that one copy takes in real time, on average
  std::vector<float> by_phase;  // and at most in each phase
  double serial = 0;            // the largest share of that work which only one thread can do
  double bytes = 0;             // of a computing copy
  double staged = 0;      // the share of its work that is in pieces, which all end before the tick goes on
  double tail_bytes = 0;  // the part of `bytes` that a copy takes even if it only stores
  MYELIN_FIELDS(cores, by_phase, serial, bytes, staged, tail_bytes)

  double peak() const;
  // One part of it. Its windows are cut, and it is in loops where its ticks cannot overlap.
  ModuleCost part(double share, double memory_share) const;
  // Of its time.
  void scale(double factor);
  // Of its time on one thread, with that many to itself. Seven are from 4.7 to 6 times as fast: see
  // journal/stages-of-a-large-module.md.
  double share_on(double threads) const {
    const double waiting = (0.1 + 0.2 * staged) * (std::sqrt(std::max(threads, 1.0)) - 1);
    return std::max(serial, (1 + waiting) / threads);
  }
  // Its longest tick on them.
  double tick_ms(double threads) const { return peak() * share_on(threads); }
  // The fewest with which that is at most `ms`, or 0 if no number will do.
  unsigned threads_for(double ms) const;
};

// In a second, on average.
struct MeanActivity {
  std::vector<std::vector<float>> spikes;  // by module, then population
  std::vector<float> events;               // by projection
  std::vector<float> link_spikes;          // by link
  MYELIN_FIELDS(spikes, events, link_spikes)
};

struct Costs {
  std::vector<LoadPhase> phases;
  std::vector<ModuleCost> modules;
  MeanActivity activity;
  float speed = 0;  // the yardstick's steps in a second, on the thread that these costs are for
  MYELIN_FIELDS(phases, modules, activity, speed)
  // By link between parts, once those are chosen: the ms for which a tick's spikes fill a machine's network,
  // for each receiver. Empty if that is negligible.
  std::vector<float> bulk_ms;

  // The cores of all modules together.
  double total() const;
  double total_in(std::size_t phase) const;
  std::size_t heaviest_phase() const;
  // By module: its mean, raised so that all add up to the heaviest phase.
  std::vector<double> work() const;
  // Of a figure by phase, over the run.
  double mean_of(const std::vector<double>& by_phase) const;
  // With that phase as the only one. The modules keep their mean `cores`.
  Costs during(std::size_t phase) const;

  // Moves toward the mean each phase whose total is over `cores`, unless the run is at least that heavy for
  // much of the time.
  void limit_rare_phases(double cores);
  // For nodes that take that many times as long.
  void scale(double factor);
};

}  // namespace myelin
