// A bundle as seen by its targets of one lag: which of its rows are due, and what waits in its queues. All of
// that follows from the history of spikes, so none of it is part of the state.
#pragma once

#include <optional>

#include "engine/history.h"
#include "engine/synapse_kernels.h"

namespace myelin::engine {

class Route {
 public:
  Route(const Bundle& bundle, const History& history, Tick lag, std::size_t index);

  const Bundle& bundle() const { return *bundle_; }
  // Among the module's routes.
  std::size_t index() const { return index_; }

  // For each tick in turn. Says whether any synapse can be due.
  bool advance_to(Tick tick);
  // Forgets every spike. Advancing through the ticks of one spread of delays then catches up.
  void reset();

  Tick tick() const { return tick_; }
  std::span<const std::uint32_t> due() const { return due_; }

  // After advance_to(), threads can look the due rows up together, and not each for itself: this once, and
  // then locate() for every part of those rows.
  std::size_t rows_to_locate() const { return rows_in_word_ == 0 ? due_.size() : 0; }
  void share_locating();
  void locate(NeuronRange part);
  // What the table says of the due rows, if that was shared or is kept from tick to tick.
  std::optional<LocatedSubrows> kept_subrows(std::uint32_t strip) const;

 private:
  void advance_sizes(std::size_t finished);

  const Bundle* bundle_;
  const History* history_;
  Tick lag_;
  std::size_t index_;
  Tick tick_ = 0;
  Tick busy_until_ = -1;
  std::vector<std::uint32_t> due_;       // rows, those of the oldest spikes first
  std::vector<std::uint32_t> arrivals_;  // how many spikes came in each tick, as a ring
  // With many delays and few strips, a word of the table serves a spike for several ticks. Keeping it saves a
  // cache miss in all but the first.
  std::uint32_t rows_in_word_;  // or 0 if none is kept
  std::vector<std::uint64_t> sizes_;
  LocatedRows shared_;
};

// One thread's work on a route. `shift` is from the bundle's unit to that of the sums.
class RouteWork {
 public:
  void reset(const Bundle& bundle);
  // Adds the weights that are due in a strip, and returns their number.
  std::uint64_t sum(const Route& route, std::uint32_t strip, int shift, const StripSums& to);
  // The same for the queues, but drops what is due.
  void skip(const Route& route, std::uint32_t strip, int shift);

 private:
  Subrows due_subrows(const Route& route, std::uint32_t strip, int shift);
  std::vector<Event>& advance_queues(const Subrows& subrows);

  Tick tick_ = -1;
  LocatedRows located_;
  std::vector<std::vector<Event>> queues_;  // by strip and tick
};

}  // namespace myelin::engine
