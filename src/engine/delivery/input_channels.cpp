#include "engine/delivery/input_channels.h"

#include <bit>
#include <set>

#include "base/errors.h"
#include "engine/random/random.h"

namespace myelin::engine {
namespace {

// Whether the largest weight stays within its bits when it is counted in the channel's unit.
bool fits(const InputChannel& single, const InputChannel& channel) {
  return std::bit_width(single.largest) + single.exponent - channel.exponent <= kSummedWeightBits;
}

}  // namespace

InputChannels::InputChannels(const ModuleSpec& module, const SlotLayout& layout, unsigned threads)
    : layout_(layout), threads_(threads) {
  for (std::size_t index = 0; index < module.populations.size(); ++index) {
    const NeuronRange slots = layout.slots_of_population(index);
    if (is_empty(slots)) continue;
    const Step lag = lag_of(module.populations[index].cell);
    if (runs_.empty() || runs_.back().lag != lag) runs_.push_back({slots, lag});
    runs_.back().slots.last = slots.last;
  }
}

bool InputChannels::has_lag(NeuronRange slots, Step lag) const {
  if (is_empty(slots)) return false;
  // Runs adjoin, and have the two lags in turn.
  const LagRun& first =
      *std::ranges::partition_point(runs_, [&](const LagRun& run) { return run.slots.last <= slots.first; });
  return first.lag == lag || slots.last > first.slots.last;
}

bool InputChannels::hears_last_step(const History& history) const {
  return std::ranges::any_of(channels_, [&](const InputChannel& channel) {
    return std::ranges::any_of(channel.routes, [&](const Route& route) {
      return &route.history().whole() == &history && route.bundle().min_delay + channel.lag == 1;
    });
  });
}

void InputChannels::add(const Bundle& bundle, std::span<const Origin> origins) {
  for (const Step lag : {0, 1}) {
    if (!has_lag(bundle.targets, lag)) continue;
    const Weights& weights = bundle.weights;
    channels_.push_back({lag, weights.inhibitory, weights.exponent, weights.largest});
    channels_.back().receptors = bundle.receptors;
    if (!has_lag(layout_.own_among(bundle.targets), lag)) continue;
    for (const auto [history, reach] : origins) {
      MYELIN_CHECK(bundle.min_delay + lag >= reach);
      history->keep(reach, bundle.min_delay + bundle.delays() - 1 + lag);
      channels_.back().routes.emplace_back(bundle, *history, lag, threads_);
    }
  }
}

void InputChannels::plan_channels() {
  std::ranges::stable_sort(channels_, {}, [](const InputChannel& channel) {
    return std::tie(channel.lag, channel.receptors, channel.inhibitory, channel.exponent);
  });
  std::vector<InputChannel> merged;
  for (InputChannel& single : channels_) {
    InputChannel* last = merged.empty() ? nullptr : &merged.back();
    if (last == nullptr || last->lag != single.lag || last->inhibitory != single.inhibitory ||
        last->receptors != single.receptors || !fits(single, *last)) {
      merged.push_back(std::move(single));
      continue;
    }
    std::ranges::move(single.routes, std::back_inserter(last->routes));
  }
  channels_ = std::move(merged);
}

void InputChannels::split_off_volleys(unsigned threads) {
  constexpr std::uint32_t kMostTotals = 16;  // for each slot, on average
  struct Candidate {
    double density;
    std::size_t channel;
    const Route* route;
  };
  std::vector<Candidate> candidates;
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    for (const Route& route : channels_[index].routes) {
      const Bundle& bundle = route.bundle();
      // One thread takes a strip's volleys.
      if (Volleys::density(bundle) > 0 && bundle.strips >= threads && bundle.rows_per_source <= kMostTotals)
        candidates.push_back({Volleys::density(bundle), index, &route});
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::density);
  std::set<const Route*> chosen;
  double room = 1.0 * kMostTotals * layout_.own_slots().size();
  std::vector<double> largest_totals(channels_.size());
  for (const auto [density, channel, route] : candidates) {
    const Bundle& bundle = route->bundle();
    const double totals = 1.0 * bundle.rows_per_source * bundle.kept_targets().size();
    const double largest = sure_bound(density * bundle.rows_per_source) *
                           (bundle.weights.largest << channels_[channel].shift_of(bundle));
    if (totals > room || largest_totals[channel] + largest >= kCarry) continue;
    room -= totals;
    largest_totals[channel] += largest;
    chosen.insert(route);
  }
  for (InputChannel& channel : channels_) {
    // A bundle's routes must stay together.
    for (Route& route : std::exchange(channel.routes, {})) {
      const int shift = channel.shift_of(route.bundle());
      if (chosen.contains(&route)) channel.routes.push_back(route.split_off_volleys(shift));
      channel.routes.push_back(std::move(route));
    }
  }
}

}  // namespace myelin::engine
