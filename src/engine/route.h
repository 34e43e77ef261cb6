// A bundle as seen by its targets of one lag: which of its rows are due, and what waits in its queues. All of
// that follows from the history of spikes, so none of it is part of the state.
//
// A tick's rows come in one *pass*, or in two if the newest spikes are not known at the first.
#pragma once

#include "engine/history.h"
#include "engine/shared_work.h"
#include "engine/synapse_kernels.h"

namespace myelin::engine {

// What a route has to do in a pass.
struct RoutePass {
  std::uint32_t rows = 0;    // to locate
  std::uint32_t items = 0;   // to sum in each strip: those rows, or the lanes of a queued bundle
  std::uint32_t weight = 0;  // that work, counted in rows
  std::size_t words = 0;     // of memory that the located rows take
  bool waits = false;        // for the newest spikes, and so needs another pass
};

class Route {
 public:
  // `threads` is the most that will share a pass.
  Route(const Bundle& bundle, const History& history, Tick lag, unsigned threads);

  const Bundle& bundle() const { return *bundle_; }
  // Of summing one row's synapses in a strip, and of locating a row.
  Cost row_cost(std::uint32_t strip) const;
  Cost locating_cost() const;

  // What begin_pass() and advance() will read.
  void prefetch() const;
  // For each tick in turn, and again if it waits.
  RoutePass begin_pass(Tick tick, unsigned threads);
  // Then this, with as many words as the pass takes,
  void borrow(std::uint64_t* memory) { memory_ = memory; }
  // then these two for every part of the rows, on any threads, with the burst fetched between them,
  void advance(NeuronRange rows, Burst& burst);
  void locate(NeuronRange rows);
  // and then this for every part of the items in every strip. It adds the weights that are due, in a unit
  // 2^shift times smaller than the bundle's, and returns their number.
  std::uint64_t sum(std::uint32_t strip, NeuronRange items, int shift, const StripSums& to);
  // Or this, which drops what is due in a strip.
  void skip(std::uint32_t strip, int shift);

  // Forgets every spike. Passes for the ticks of one spread of delays then catch up.
  void reset();

 private:
  void age();
  void admit(const std::vector<NeuronId>& spikes);
  void make_room(std::size_t rows);
  RoutePass choose_lanes(unsigned threads);
  template <class Visit>
  void for_each_age(NeuronRange rows, const Visit& visit) const;
  LocatedRows located();
  Subrows subrows(std::uint32_t strip, NeuronRange rows, int shift);
  std::vector<Event>& advance_queues(std::uint32_t strip, std::uint32_t lane, int shift);

  const Bundle* bundle_;
  const History* history_;
  Tick lag_;
  Tick tick_ = -1;
  bool admitted_ = false;                // the spikes that are new in this tick
  std::vector<std::uint32_t> arrivals_;  // how many spikes came in each tick, as a ring
  std::uint32_t now_ = 0;                // the place in that ring
  std::uint32_t under_way_ = 0;          // the sum of it
  const NeuronId* newest_ = nullptr;

  // The due rows are due_[head_, end_), those of the oldest spikes first. A row stays in its place from tick
  // to tick, so that threads can advance any parts at once.
  std::vector<std::uint32_t> due_;
  std::uint32_t head_ = 0;
  std::uint32_t first_new_ = 0;
  std::uint32_t end_ = 0;
  std::uint32_t first_of_pass_ = 0;
  std::uint32_t words_per_row_;  // of the memory that a pass borrows
  std::uint64_t* memory_ = nullptr;
  // With few strips, a word of the table serves a spike for several ticks. Keeping it saves a
  // cache miss in all but the first.
  std::uint32_t rows_in_word_;  // or 0 if none is kept
  std::vector<std::uint64_t> sizes_;
  std::vector<std::uint64_t> places_;  // if synapses are stored

  // A strip's queues come in *lanes*, which threads fill and empty side by side.
  std::vector<Tick> lane_busy_until_;
  std::uint32_t filled_lanes_ = 1;          // in this pass
  std::vector<std::vector<Event>> queues_;  // by lane, strip and tick
};

}  // namespace myelin::engine
