#include "engine/delivery/band_input.h"

#include <bit>

namespace myelin::engine {

void BandInput::add(const Bundle& bundle, std::span<const InputChannels::Origin> origins) {
  for (const Step lag : {0, 1}) {
    if (!lags_.has_lag(overlap(own_, bundle.targets), lag)) continue;
    Inflow& inflow = inflows_.emplace_back(&bundle, lag);
    for (const auto [history, reach] : origins) {
      MYELIN_CHECK(bundle.min_delay + lag >= reach);
      history->keep(reach, bundle.min_delay + bundle.delays() - 1 + lag);
      history->cut_at(bundle.sources);
      inflow.histories.push_back(history);
    }
  }
}

BandInput::Channel& BandInput::channel_for(const Inflow& inflow) {
  const Bundle& bundle = *inflow.bundle;
  const NeuronRange slots = bundle.slots_of_strip(strip_of(bundle));
  const auto suits = [&](const Channel& channel) {
    const Bundle& first = *channel.first->bundle;
    const int shift = bundle.weights.exponent - first.weights.exponent;
    return channel.slots.first == slots.first && channel.slots.last == slots.last &&
           channel.first->lag == inflow.lag && !first.gain && !bundle.gain &&
           first.weights.inhibitory == bundle.weights.inhibitory && first.receptors == bundle.receptors &&
           std::bit_width(bundle.weights.largest) + shift <= kSummedWeightBits;
  };
  if (const auto found = std::ranges::find_if(channels_, suits); found != channels_.end()) return *found;
  return channels_.emplace_back(&inflow, slots,
                                lags_.has_lag(overlap(own_, {slots.first, slots.first + 1}), inflow.lag));
}

WaitingSynapses& BandInput::waiting_for(const Inflow& inflow) {
  const Bundle& bundle = *inflow.bundle;
  Channel& channel = channel_for(inflow);
  // A tile that lasts long keeps all later ones in their ring, where every step looks at them.
  constexpr std::uint32_t kFewDelays = 96;
  const auto lifetime = static_cast<int>(std::bit_width(bundle.rows_per_source / kFewDelays) + 1) / 2;
  for (WaitingSynapses* waiting : channel.waiting) {
    if (waiting->bundle->weights == bundle.weights && waiting->lifetime == lifetime) return *waiting;
  }
  const int shift = bundle.weights.exponent - channel.first->bundle->weights.exponent;
  return *channel.waiting.emplace_back(&waiting_.emplace_back(&bundle, strip_of(bundle), shift, lifetime));
}

bool BandInput::comes_last(const Channel& channel) const {
  if (overlap(channel.slots, own_).size() != channel.slots.size() ||
      lags_.has_lag(channel.slots, 1 - channel.first->lag))
    return false;
  NeuronRange reached;
  for (std::size_t index = layout_.population_at(channel.slots.first); reached.last < channel.slots.last;
       ++index) {
    if (layout_.module().populations[index].own) return false;
    reached = hull(reached, layout_.slots_of_population(index));
  }
  return std::none_of(&channel + 1, channels_.data() + channels_.size(), [&](const Channel& later) {
    return later.first->bundle->weights.inhibitory == channel.first->bundle->weights.inhibitory &&
           !is_empty(overlap(later.slots, reached));
  });
}

void BandInput::plan_channels() {
  taps_.clear();
  feeds_.clear();
  channels_.clear();
  waiting_.clear();
  std::ranges::stable_sort(inflows_, {},
                           [](const Inflow& inflow) { return inflow.bundle->weights.exponent; });
  for (Inflow& inflow : inflows_) {
    const Bundle& bundle = *inflow.bundle;
    inflow.is_scaled = bundle.gain.has_value();
    WaitingSynapses& waiting = waiting_for(inflow);
    if (inflow.histories.empty()) continue;
    if (bundle.is_queued()) {
      waiting.words.span(bundle.delays() + steps_);
    } else {
      waiting.subrows.span(bundle.delays() + steps_);
    }
    Quad counter = bundle.key.round_key(0);
    counter[2] ^= bundle.strips_before() + strip_of(bundle);
    const BandedStrip strip{bundle.sources,
                            bundle.subrows.words_from(strip_of(bundle) * bundle.rows_per_source),
                            bundle.rows_per_source,
                            bundle.waits,
                            bundle.usual_subrow,
                            bundle.slots_of_strip(strip_of(bundle)).size(),
                            counter,
                            bundle.delay_draw,
                            &waiting};
    for (const History* history : inflow.histories) {
      const Tap tap{history, bundle.min_delay + inflow.lag};
      const std::uint32_t index = std::ranges::find(taps_, tap) - taps_.begin();
      if (index == taps_.size()) taps_.push_back(tap);
      feeds_.push_back({index, history->cuts_of(bundle.sources), strip});
    }
  }
  std::ranges::stable_sort(feeds_, {}, [](const Feed& feed) { return feed.strip.waiting; });
  for (Channel& channel : channels_) channel.comes_last = comes_last(channel);
}

// Each of these would otherwise be a miss that waits for the one before.
void BandInput::prefetch_index(Step step) const {
  Burst burst;
  burst.add(feeds_.data(), feeds_.size());
  burst.add(channels_.data(), channels_.size());
  for (const WaitingSynapses& waiting : waiting_) burst.add(&waiting, 1);
  burst.fetch();
  for (const Channel& channel : channels_) {
    burst.add(channel.first, 1);
    __builtin_prefetch(static_cast<const void*>(channel.waiting.data()));
  }
  for (const WaitingSynapses& waiting : waiting_) {
    burst.add(&waiting.bundle->targets, 1);
    burst.add(&waiting.bundle->gain, 1);
    burst.add(&waiting.bundle->weights, 1);
    waiting.words.prefetch_index(step, burst);
    waiting.subrows.prefetch_index(burst);
  }
  burst.fetch();
}

void BandInput::admit(Step first, std::uint32_t steps, Step ago) {
  constexpr std::size_t kSpikesWorthPrefetching = 128;
  if (leaves_cache_) prefetch_index(first);
  thread_local std::vector<Arrival> room;
  if (room.size() < feeds_.size() * steps) room.resize(feeds_.size() * steps);
  thread_local std::vector<CutSpikes> tapped;
  tapped.clear();
  for (const auto [history, age] : taps_) {
    for (Step due = first; due < first + steps; ++due) tapped.push_back(history->cut_spikes_at(due - age));
  }
  // With no branch on what they find, the searches overlap.
  std::size_t found = 0;
  for (const auto& [tap, cuts, strip] : feeds_) {
    if (ago >= strip.rows_per_source * strip.waits) continue;
    for (std::uint32_t step = 0; step < steps; ++step) {
      room[found] = {&strip, tapped[tap * steps + step].among(strip.sources, cuts), first + step};
      found += room[found].spikes.empty() ? 0 : 1;
    }
  }
  const std::span arrivals(room.data(), found);
  // The tables are in main memory, so all their entries are fetched together first.
  Burst burst;
  std::size_t all_spikes = 0;
  for (const auto& [strip, spikes, due] : arrivals) {
    const std::size_t bytes =  // that are read
        ((strip->waits > 1 ? 8 : round_up(strip->rows_per_source, kLanes)) + 1) * strip->table.entry_bytes;
    all_spikes += spikes.size();
    for (const NeuronId neuron : spikes) burst.add(strip->entries_of(neuron), bytes);
  }
  for (const WaitingSynapses& waiting : waiting_) {
    if (leaves_cache_) waiting.subrows.prefetch_sizes(first, steps, burst);
  }
  burst.fetch();
  for (const WaitingSynapses& waiting : waiting_) {
    if (all_spikes < kSpikesWorthPrefetching) break;
    waiting.words.prefetch_for_pushes(first);
  }
  for (auto begin = arrivals.begin(); begin != arrivals.end();) {
    const auto end = std::find_if(begin, arrivals.end(), [&](const Arrival& arrival) {
      return arrival.strip->waiting != begin->strip->waiting;
    });
    put_in_buckets({std::exchange(begin, end), end}, first);
  }
}

void BandInput::fold(const Channel& channel, const PartialSums& sums, float unit, SumSpace& space,
                     CellState& state) const {
  const Bundle& bundle = *channel.first->bundle;
  const auto carries = bundle.gain ? SumSpace::Carries::kCounted : SumSpace::Carries::kOneByOne;
  const std::array parts = {&sums};
  for (const LagRun& run : lags_.lag_runs()) {
    const NeuronRange reached = overlap(overlap(channel.slots, own_), run.slots);
    if (run.lag != channel.first->lag || is_empty(reached)) continue;
    state.for_each_inlet(bundle.receptors, bundle.weights.inhibitory, reached,
                         [&](NeuronRange some, std::span<const Inlet> inlets) {
                           space.fold(parts, some, unit, inlets, carries);
                         });
  }
}

std::uint64_t BandInput::sum(const Channel& channel, Step step, const StripSums& to) {
  std::uint64_t events = 0;
  for (WaitingSynapses* waiting : channel.waiting)
    events += waiting->has(step) ? sum_buckets(*waiting, step, to) : 0;
  return events;
}

BandSums& BandInput::sums_for(BandSums& scratch) {
  if (events_ahead_) return sums_ahead_;
  scratch.begin(own_);
  return scratch;
}

void BandInput::sum_ahead() {
  if (events_ahead_) return;
  sums_ahead_.begin(own_);
  Upcoming nothing(nullptr, 0, 0, 0);
  std::uint64_t events = 0;
  for (const Channel& channel : channels_) {
    if (!channel.comes_last) continue;
    const bool inhibitory = channel.first->bundle->weights.inhibitory;
    const std::uint64_t summed = sum(channel, next_step_,
                                     {sums_ahead_.sums_of(channel.slots, inhibitory), channel.slots.first,
                                      sums_ahead_.carries(inhibitory), nothing, channel.slots});
    events += channel.counted ? summed : 0;
  }
  events_ahead_ = events;
}

std::uint64_t BandInput::deliver(Step step, SumSpace& space, Upcoming& upcoming, CellState& state,
                                 BandSums* left) {
  const bool has_begun = events_ahead_.has_value();
  MYELIN_CHECK(!has_begun || (step == next_step_ && left == &sums_ahead_));
  std::uint64_t events = std::exchange(events_ahead_, {}).value_or(0);
  next_step_ = step + 1;
  for (const Channel& channel : channels_) {
    const auto is_due = [&](const WaitingSynapses* waiting) { return waiting->has(step); };
    const bool is_left = left != nullptr && channel.comes_last;
    if (!(is_left && has_begun) && std::ranges::none_of(channel.waiting, is_due)) continue;
    const NeuronRange slots = channel.slots;
    const Bundle& bundle = *channel.first->bundle;
    const bool inhibitory = bundle.weights.inhibitory;
    auto unit = std::bit_cast<float>((bundle.weights.exponent + 127) << 23);
    if (bundle.gain) unit = static_cast<float>(unit * bundle.gain->at(step - channel.first->lag));
    const std::uint32_t origin = round_down(slots.first, kLanes);
    std::uint64_t summed = 0;
    if (is_left) {
      const StripSums to{left->sums_of(slots, inhibitory), slots.first, left->carries(inhibitory), upcoming,
                         slots};
      summed = sum(channel, step, to);
      if (!to.carries.empty()) {
        // As another thread's, which are only read.
        const PartialSums sums{.origin = origin,
                               .sums = to.sums - (slots.first - origin),
                               .touched = slots,
                               .carries = to.carries};
        fold(channel, sums, unit, space, state);
        std::fill_n(to.sums, slots.size(), 0);
      } else if (summed > 0 || has_begun) {
        left->leave(slots, inhibitory, unit);
      }
    } else {
      // Always the same size, and so the same memory.
      PartialSums& sums = space.open(0, {origin, origin + kWidestBand});
      summed = sum(channel, step,
                   {sums.sums + (slots.first - origin), slots.first, sums.carries, upcoming, slots});
      if (summed > 0) sums.touched = slots;
      summed > 0 ? fold(channel, sums, unit, space, state) : space.drop(sums);
    }
    events += channel.counted ? summed : 0;
  }
  return events;
}

void BandInput::restore(Step step) {
  plan_channels();
  next_step_ = step;
  events_ahead_.reset();
  Step longest = 0;
  for (const Inflow& inflow : inflows_) longest = std::max<Step>(longest, inflow.bundle->delays());
  for (Step past = std::max<Step>(step - longest + 1, 0); past < step; ++past) {
    admit(past, 1, step - past);
    for (WaitingSynapses& waiting : waiting_) {
      waiting.words.drop(past);
      waiting.subrows.drop_before(step);
    }
  }
}

bool BandInput::is_stale() const {
  return std::ranges::any_of(
      inflows_, [](const Inflow& inflow) { return inflow.is_scaled != inflow.bundle->gain.has_value(); });
}

}  // namespace myelin::engine
