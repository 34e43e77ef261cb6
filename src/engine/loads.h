// Estimates of work, and how it is cut into pieces. They change no result.
#pragma once

#include <algorithm>

#include "model/model.h"

namespace myelin::engine {

// A time, in units of one synaptic event.
using Cost = std::uint64_t;

// About what it costs to hand work to another thread, ten times over.
inline constexpr Cost kWorthAPiece = 65'536;

// Of their noise, their sums and their step.
constexpr Cost cost_of_cells(std::uint32_t slots) { return 2 * Cost{slots}; }

// Of clearing one more thread's sums for some slots, and fetching them from its cache.
constexpr Cost cost_of_own_sums(std::uint32_t slots) { return slots / 2; }

// Of sums that are made in one cache, read in another and then cleared.
constexpr Cost cost_of_sharing(std::uint32_t slots) { return slots; }

// Of producing synapses only to drop them.
constexpr Cost cost_of_repeating(Cost whole) { return whole / 2; }

// Some like items, which can be done in any parts.
struct Load {
  std::uint32_t items = 0;
  Cost cost = 0;  // of all, and not 0 if there are any
};

// One of `count` equal pieces of loads that lie end to end and cost `total`.
struct Portion {
  Portion(Cost total, std::size_t index, std::size_t count)
      : from(total * index / count), to(total * (index + 1) / count) {}

  // Its items of the next load.
  NeuronRange take(Load load) {
    const NeuronRange items = {item_at(load, from), item_at(load, to)};
    from -= std::min(from, load.cost);
    to -= std::min(to, load.cost);
    return items;
  }

  Cost from;
  Cost to;

 private:
  static std::uint32_t item_at(Load load, Cost place) {
    return place >= load.cost ? load.items : place == 0 ? 0 : __uint128_t{place} * load.items / load.cost;
  }
};

}  // namespace myelin::engine
