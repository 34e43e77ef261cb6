// A bundle as seen by its targets of one lag: which of its rows are due, and what waits in its queues. All of
// that follows from the history of spikes, so none of it is part of the state.
#pragma once

#include "engine/delivery/history.h"
#include "engine/delivery/sliding_sums.h"
#include "engine/delivery/sum_ring.h"
#include "engine/delivery/volleys.h"
#include "engine/loads.h"

namespace myelin::engine {

// What a route has to do in one step.
struct DueRows {
  std::uint32_t rows = 0;    // to locate
  std::uint32_t items = 0;   // to sum in each strip: those rows, or the lanes of its queues
  std::uint32_t weight = 0;  // that work, counted in rows
  std::uint32_t now = 0;     // the place in the ring of delays
  std::uint32_t filled_lanes = 0;
  // A bit for each delay at which a volley is due. The rows are then the silent sources', and one item.
  std::uint32_t volleys = 0;
  // The rows, and what the table says of them.
  std::uint32_t* numbers = nullptr;
  std::uint64_t* sizes = nullptr;
  std::uint64_t* places = nullptr;
};

inline Load load_of(std::uint32_t items, std::uint32_t rows, Cost row_cost) {
  constexpr Cost kRouteCost = 256;  // of beginning on a route
  return items == 0 ? Load{} : Load{items, kRouteCost + rows * row_cost};
}

class Route {
 public:
  // `threads` is the most that will share a step.
  Route(const Bundle& bundle, const History& history, Step lag, unsigned threads);

  const Bundle& bundle() const { return *bundle_; }
  // From a spike to the last step that must be begun for its sake.
  Step lifetime() const { return lag_ + bundle_->min_delay + std::ssize(arrivals_); }
  const History& history() const { return *history_; }
  // Whether a spike is one row for all of its delays, whose input then waits: as events, or in rings of sums.
  bool has_queues() const { return waits_ > 1; }
  // Of summing one row's synapses in a strip, and of locating a row.
  Cost row_cost(std::uint32_t strip) const;
  Cost locating_cost() const;

  // Before the first step. Returns a route that takes the volleys in this one's place.
  Route split_off_volleys(int shift);
  const Volleys& volleys() const { return *volleys_; }
  // Before the first step. Only the sums of these slots will be read.
  void narrow_to(NeuronRange slots);

  // What begin_step() and advance() will read.
  void prefetch() const;
  // For each step in turn.
  DueRows begin_step(Step step, unsigned threads);
  // Then this, with so many words for each row. If `numbers` has room for the rows too, they can still be
  // summed while the route goes on to the next step.
  std::uint32_t words_for_a_row(bool with_numbers) const;
  void borrow(DueRows& due, std::uint64_t* words, std::uint32_t* numbers);
  // Then these two for every part of the rows, on any threads, with the burst fetched between them,
  void advance(const DueRows& due, NeuronRange rows, Burst& burst);
  void locate(const DueRows& due, NeuronRange rows);
  // and then this for every part of the items in every strip. It adds the weights that are due, in a unit
  // 2^shift times smaller than the bundle's, and returns their number. Those of a converging bundle count
  // when their source's first delay is due.
  std::uint64_t sum(const DueRows& due, std::uint32_t strip, NeuronRange items, int shift,
                    const StripSums& to);
  // What that would sum, if there are no queues.
  Subrows subrows(const DueRows& due, std::uint32_t strip, NeuronRange rows, int shift) const;
  // Or this, which drops what is due in a strip.
  void skip(const DueRows& due, std::uint32_t strip, int shift);

  // Forgets every spike. The steps of one spread of delays then catch up.
  void reset();

 private:
  void age();
  void admit(const std::vector<NeuronId>& spikes);
  std::span<const NeuronId> own_share(std::span<const NeuronId> spikes);
  void make_room(std::size_t rows);
  DueRows choose_lanes(Step step, unsigned threads);
  template <class Visit>
  void for_each_age(NeuronRange rows, const Visit& visit) const;
  LocatedRows located(const DueRows& due);
  std::size_t advance_queues(const DueRows& due, std::uint32_t strip, std::uint32_t lane, int shift);
  std::uint64_t empty_queue(std::size_t queue);
  std::uint64_t advance_sliding(const DueRows& due, std::uint32_t strip, std::uint32_t lane, int shift);
  SumRing& advance_ring(const DueRows& due, std::uint32_t lane, int shift);

  const Bundle* bundle_;
  const History* history_;
  Step lag_;
  bool sums_ahead_;  // in rings, which locate their rows themselves
  bool locates_;     // nor has a convolution any to locate
  std::uint32_t waits_;
  std::vector<std::uint32_t> arrivals_;  // how many spikes came in each step, as a ring
  std::uint32_t now_ = 0;                // the place in that ring
  std::uint32_t under_way_ = 0;          // the sum of it
  const NeuronId* newest_ = nullptr;

  bool is_split_ = false;             // into two routes, which are begun in the same steps
  bool has_had_volley_ = false;       // The first is left as it is, since it may be the only one.
  std::unique_ptr<Volleys> volleys_;  // in the route that takes them
  std::uint32_t due_volleys_ = 0;

  // The due rows are due_[head_, end_), those of the oldest spikes first. A row stays in its place from step
  // to step, so that threads can advance any parts at once.
  std::vector<std::uint32_t> due_;
  std::uint32_t head_ = 0;
  std::uint32_t first_new_ = 0;
  std::uint32_t end_ = 0;
  std::uint32_t words_per_row_;  // of sizes and places
  // With few strips, a word of the table serves a spike for several steps. Keeping it saves a
  // cache miss in all but the first.
  std::uint32_t rows_in_word_;  // or 0 if none is kept
  std::vector<std::uint64_t> sizes_;
  std::vector<std::uint64_t> places_;  // if synapses are stored

  // A strip's queues come in *lanes*, which threads fill and empty side by side.
  std::vector<Step> lane_busy_until_;
  std::vector<std::vector<Event>> queues_;  // by lane, strip and step
  std::vector<SumRing> rings_;              // or these, by lane
  std::vector<SlidingSums> sliding_;        // or these, by lane and strip
  NeuronRange queued_slots_;                // if `dropped_` is not empty
  std::vector<std::uint32_t> dropped_;      // by queue: its events onto other slots
};

}  // namespace myelin::engine
