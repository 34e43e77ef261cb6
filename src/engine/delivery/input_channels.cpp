#include "engine/delivery/input_channels.h"

#include <bit>

#include "base/errors.h"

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

}  // namespace myelin::engine
