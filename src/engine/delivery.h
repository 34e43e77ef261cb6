// Turns the spikes that are due into synaptic input.
//
// No input waits in a ring of per-neuron buffers. What is remembered is spikes, and a row is delivered in the
// tick when it is due. So the sums are scratch space, the size of a strip, and stay in cache.
//
// In a pass, threads locate the due rows, and then sum them window by window. A *window* holds the strips, of
// one channel that have the same bands. A band's input can be folded once the windows over it are complete.
#pragma once

#include "engine/cells.h"
#include "engine/input_channels.h"
#include "engine/partial_sums.h"

namespace myelin::engine {

class Delivery {
 public:
  // What one thread needs.
  struct Workspace {
    SumSpace space;
    std::vector<const PartialSums*> parts;  // of one band, by channel
    std::uint64_t events = 0;
  };

  Delivery(InputChannels channels, const SlotLayout& layout);

  // Finds the rows that are due, and returns the cost of delivering them. A pass `ahead` of its step leaves
  // out those that are not known yet, and keeps its sums for the step's own.
  Cost begin_pass(Tick tick, bool ahead, unsigned threads, Parallel& parallel);
  // How many of those threads will work on it.
  void share_among(unsigned threads);

  // These are for all threads at once, in this order.
  void locate(Workspace& workspace);
  bool is_located() const { return locating_.is_complete(); }
  // Works on the windows over a band that no thread has begun, and if it `helps`, on any with enough left.
  // It begins one of several bands only if that ends before band `wide_before`. Says whether there was one.
  // `upcoming` is fetched meanwhile.
  bool sum(std::uint32_t band, std::uint32_t wide_before, bool helps, Workspace& workspace,
           Upcoming& upcoming);
  bool is_summed(std::uint32_t band) const;
  // Chooses the band whose slots the thread folds next. Says whether all its sums are in this cache.
  bool collect(std::uint32_t band, Workspace& workspace) const;
  void fold(NeuronRange slots, Workspace& workspace, CellState& state) const;

  // Puts the routes as they were at the start of `tick`, once the histories are.
  void restore(Tick tick);

 private:
  struct Inflow {
    Route& route;
    const Bundle& bundle;
    std::uint32_t index;
    int shift;
    Cost locating_cost;
    Cost summing_cost = 0;  // of a row, in all strips
    std::vector<std::uint32_t> strips;
  };
  struct Strip {
    std::uint32_t inflow;
    std::uint32_t strip;
    Cost row_cost;
    NeuronRange slots;
    bool counted;  // its events: once, for the lag of its first target, or by each part for its own
  };
  struct Window {
    NeuronRange slots;
    std::uint32_t channel;
    std::uint32_t band = 0;  // of the first target
    std::uint32_t last_band = 0;
    NeuronRange targets;
    std::vector<Strip> strips;
    PartialSums* made_ahead = nullptr;
    SharedWork work;
    std::atomic<PartialSums*> partials = nullptr;

    void publish(PartialSums& partial);
  };

  void lay_windows(Inflow& inflow, std::uint32_t channel, const SlotLayout& layout);
  void begin_routes(std::span<const std::uint32_t> indices, Tick tick, unsigned threads);
  PartialSums* wider_sums(const Window& window, NeuronRange slots) const;
  auto strip_load() const;
  void sum(Window& window, bool first, Workspace& workspace, Upcoming& upcoming);

  InputChannels channels_;
  std::vector<Inflow> inflows_;
  std::vector<RoutePass> passes_;       // by inflow
  std::vector<std::uint64_t> located_;  // what the tables say of the rows of this pass
  std::vector<std::uint32_t> begun_;    // the inflows of this pass
  std::deque<Window> windows_;
  std::vector<std::vector<Window*>> windows_over_;  // each band, the widest first
  std::uint64_t step_ = 0;                          // counts them
  bool ahead_ = false;
  Cost locating_cost_ = 0;
  Cost summing_cost_ = 0;
  Cost longest_to_locate_ = 0;  // piece
  Cost longest_to_sum_ = 0;
  SharedWork locating_;
};

}  // namespace myelin::engine
