// Which bundles' weights are summed together, and in which order the sums are added. The bits depend on both.
#pragma once

#include "engine/delivery/route.h"

namespace myelin::engine {

// How many steps after input is taken in it is added to a cell's state. Cells that respond in the next step
// add it at the start of that one, which is the same arithmetic and lets their module run a tick further.
constexpr Step lag_of(Cell cell) { return responds_next_tick(cell) ? 1 : 0; }

// Slots whose cells have the same lag.
struct LagRun {
  NeuronRange slots;
  Step lag;
};

// Routes whose weights are summed together, as whole numbers of one unit.
struct InputChannel {
  Step lag = 0;
  bool inhibitory = false;
  int exponent = 0;
  std::uint32_t largest = 0;  // weight of its first bundle
  std::vector<Route> routes;
  Receptors receptors;

  // From a bundle's unit to this one.
  int shift_of(const Bundle& bundle) const { return bundle.weights.exponent - exponent; }
};

class InputChannels {
 public:
  // `threads` is the most that will share a step.
  InputChannels(const ModuleSpec& module, const SlotLayout& layout, unsigned threads = 1);

  // `history` gets the spikes of one part `reach` steps after they are fired.
  struct Origin {
    History* history;
    Step reach;
  };
  // With each part that holds some of its sources. A bundle that misses the own slots still shapes the
  // channels.
  void add(const Bundle& bundle, std::span<const Origin> origins);
  // After the last bundle.
  void plan_channels();
  // Then this, if `threads` will usually share a step. The densest bundles get a route for their volleys.
  void split_off_volleys(unsigned threads);

  std::vector<InputChannel>& channels() { return channels_; }
  const std::vector<InputChannel>& channels() const { return channels_; }
  const std::vector<LagRun>& lag_runs() const { return runs_; }
  // Whether a spike in that history can act in the step after it was fired.
  bool hears_last_step(const History& history) const;
  bool has_lag(NeuronRange slots, Step lag) const;

 private:
  const SlotLayout& layout_;
  unsigned threads_;
  std::vector<LagRun> runs_;
  std::vector<InputChannel> channels_;
};

}  // namespace myelin::engine
