// Turns the spikes that are due into synaptic input, one band of targets at a time.
//
// No input waits in a ring of per-neuron buffers. What is remembered is spikes, and a row is delivered in the
// tick when it is due. So the sums are scratch space, the size of a strip, and stay in cache.
#pragma once

#include "engine/cells.h"
#include "engine/route.h"

namespace myelin::engine {

// How many ticks after input is taken in it is added to a cell's state. Cells that respond in the next tick
// add it at the start of that one, which is the same arithmetic and lets their module run a tick further.
constexpr Tick lag_of(Cell cell) { return responds_next_tick(cell) ? 1 : 0; }

// Slots whose cells have the same lag.
struct LagRun {
  NeuronRange slots;
  Tick lag;
};

// Routes whose weights are summed together, as whole numbers of one unit.
struct InputChannel {
  Tick lag = 0;
  bool inhibitory = false;
  int exponent = 0;
  std::uint32_t largest = 0;       // weight of its first bundle
  std::uint32_t window_bands = 1;  // the widest strip of any route
  std::vector<Route> routes;
  std::vector<Route*> busy;  // in this tick

  // From a bundle's unit to this one.
  int shift_of(const Bundle& bundle) const { return bundle.weights.exponent - exponent; }
};

// Sums for an aligned run of bands. All zero between uses.
struct Window {
  Buffer<std::uint32_t> sums;
  NeuronRange touched;
  std::vector<std::uint32_t> carries;
};

class Delivery {
 public:
  // What one thread needs to deliver to its bands.
  struct Workspace {
    NeuronRange bands;
    Window shared;               // for the channels whose window is one band
    std::vector<Window> others;  // by channel
    std::vector<RouteWork> routes;
  };

  Delivery(const ModuleSpec& module, const SlotLayout& layout);

  // `history` gets the spikes of one part `reach` ticks after they are fired.
  struct Origin {
    History* history;
    Tick reach;
  };
  // With each part that holds some of its sources. A bundle that misses the own slots still shapes the
  // channels.
  void add(const Bundle& bundle, std::span<const Origin> origins);
  // After the last bundle.
  void plan_channels();
  const std::vector<InputChannel>& channels() const { return channels_; }
  Workspace workspace(NeuronRange bands) const;

  // Finds the rows that are due.
  void begin_tick(Tick tick);
  // Every task needs what the tables say of all due rows. If those are many, the tasks look them up together.
  void locate_together(std::size_t tasks, Parallel& parallel);
  // Whether any workspace can deliver to any band: no strip spans bands, and nothing is queued.
  bool bands_stand_alone() const { return bands_stand_alone_; }
  // Otherwise for each of the workspace's bands in order. Returns the number of synaptic events.
  std::uint64_t deliver(std::uint32_t band, Workspace& workspace, CellState& state) const;

  // Puts the routes as they were at the start of `tick`, once the histories are.
  void restore(Tick tick, Workspace& workspace);

 private:
  bool has_lag(NeuronRange slots, Tick lag) const;
  NeuronRange slots_of(const Workspace& workspace) const;
  std::uint64_t sum_routes(const InputChannel& channel, std::uint32_t band, NeuronRange owned,
                           Workspace& workspace, Window& window, Upcoming& upcoming) const;
  void fold(const InputChannel& channel, std::uint32_t band, Window& window, CellState& state) const;
  std::uint32_t origin_of(const InputChannel& channel, std::uint32_t band) const;

  const SlotLayout& layout_;
  std::vector<LagRun> runs_;
  std::vector<InputChannel> channels_;
  std::size_t routes_ = 0;
  bool bands_stand_alone_ = true;
};

}  // namespace myelin::engine
