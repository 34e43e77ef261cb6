#include "engine/inputs/sources.h"

#include <ranges>

#include <algorithm>
#include <bit>
#include <cmath>

#include "engine/cells/slot_layout.h"
#include "engine/random/noise_kernels.h"
#include "model/limits.h"

namespace myelin::engine {

Sources::Sources(const Model& model, const Part& part)
    : steps_(model.modules[part.module].steps), sources_(model.modules[part.module].populations.size()) {
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    const Population& population = model.modules[part.module].populations[index];
    const NeuronRange own = overlap(population.neurons, part.neurons);
    if (!is_source(population.cell) || is_empty(own)) continue;
    for (NeuronId first = population.neurons.first; first < own.last; first += kLargestPiece) {
      const NeuronRange neurons = overlap(own, {first, first + kLargestPiece});
      if (!is_empty(neurons)) pieces_.push_back({index, neurons});
    }
    Source& source = sources_[index] = {population.neurons, own};
    if (population.cell == Cell::kArraySource) {
      source.spikes = spikes_of(population);
      continue;
    }
    source.key = NoiseKey(model, Purpose::kPoissonSource, part.module, index);
    source.limits = Buffer<std::int32_t>(population.neurons.size());
    tune(index, Parameters(model, part.module, index, own));
  }
}

Sources::Spikes Sources::spikes_of(const Population& population) {
  std::size_t count = 0;
  for (const std::vector<Step>& steps : population.spike_ticks) count += steps.size();
  Spikes spikes;
  spikes.reserve(count);  // growing would hold them twice for a moment
  for (NeuronId neuron = population.neurons.first; const std::vector<Step>& steps : population.spike_ticks) {
    for (const Step step : steps) spikes.emplace_back(step, neuron);
    ++neuron;
  }
  std::ranges::sort(spikes);
  return spikes;
}

void Sources::tune(std::uint32_t population, const Parameters& parameters, const ParameterChange& change) {
  Source& source = sources_[population];
  const Parameters::Values& rates = parameters["rate"];
  const Parameters::Values& start = parameters["start"];
  const Parameters::Values& duration = parameters["duration"];
  const auto resize = [](auto& values, std::size_t size) {
    values.resize(1);
    values.resize(size, values.front());
  };
  if (source.rates.drawn.size() != rates.drawn.size()) resize(source.rates.drawn, rates.drawn.size());
  const std::size_t windows = std::max(start.drawn.size(), duration.drawn.size());
  if (source.windows.size() != windows) resize(source.windows, windows);
  for (const NeuronRange some :
       change.cells.empty() ? std::vector{NeuronRange{0, source.own.size()}} : change.cells) {
    const auto among = [&](std::size_t size) {
      return size == 1 ? std::views::iota(0U, 1U) : std::views::iota(some.first, some.last);
    };
    for (const NeuronId index : among(rates.drawn.size())) source.rates.drawn[index] = rates[index];
    for (const NeuronId index : among(windows))
      source.windows[index] = {steps_covering(start[index], steps_),
                               steps_covering(start[index] + duration[index], steps_)};
    follow_rates(population, some);
  }
}

std::span<float> Sources::added_rates(std::uint32_t population) {
  Source& source = sources_[population];
  source.added_rates.resize(source.own.size());
  return source.added_rates;
}

void Sources::follow_rates(std::uint32_t population, NeuronRange some) {
  Source& source = sources_[population];
  std::int32_t* own_limits = &source.limits[source.own.first - source.neurons.first];
  const double steps_in_second = 1000.0 * steps_;
  for (NeuronId index = some.first; index < some.last; ++index) {
    const double sum = source.rates[index] + (source.added_rates.empty() ? 0 : source.added_rates[index]);
    const double chances =
        std::clamp(sum, limits::kSourceRate.least, limits::kSourceRate.most) / steps_in_second * 0x1p31;
    // Rounds as std::round would, without a call for each of a camera's pixels.
    own_limits[index] = static_cast<std::int32_t>((static_cast<std::int64_t>(2 * chances) + 1) / 2 - 1);
  }
}

std::span<std::uint64_t> Sources::events(std::uint32_t population) {
  Source& source = sources_[population];
  source.events.resize(source.own.size() / 64 + 1);
  return source.events;
}

void Sources::forget_events() {
  for (Source& source : sources_) std::ranges::fill(source.events, 0);
}

NeuronId* Sources::fire_poisson(const Source& source, NeuronRange neurons, Step step, NeuronId* fired) const {
  const auto is_off = [&](NeuronId neuron) {
    const Window& window = source.windows[neuron - source.own.first];
    return step < window.start || step >= window.stop;
  };
  const bool shared = source.windows.size() == 1;
  if (shared && is_off(source.own.first)) return fired;
  const NeuronId origin = source.neurons.first;
  const auto [key, counter] = source.key.at(step, steps_);
  NeuronId* end = fire_at_random(source.limits.data(), {neurons.first - origin, neurons.last - origin}, key,
                                 counter, origin, fired);
  return shared ? end : std::remove_if(fired, end, is_off);
}

NeuronId* Sources::fire_array(const Source& source, NeuronRange neurons, Step step, NeuronId* fired) {
  auto listed = std::ranges::lower_bound(source.spikes, std::pair(step, neurons.first));
  const auto listed_end = std::ranges::lower_bound(source.spikes, std::pair(step, neurons.last));
  const NeuronId origin = source.own.first;
  for (NeuronId word = (neurons.first - origin) / 64;
       word < source.events.size() && origin + word * 64 < neurons.last; ++word) {
    for (std::uint64_t bits = source.events[word]; bits != 0; bits &= bits - 1) {
      const NeuronId neuron = origin + word * 64 + std::countr_zero(bits);
      if (neuron < neurons.first || neuron >= neurons.last) continue;
      for (; listed != listed_end && listed->second <= neuron; ++listed) {
        if (listed->second < neuron) *fired++ = listed->second;
      }
      *fired++ = neuron;
    }
  }
  return std::transform(listed, listed_end, fired, [](const auto& spike) { return spike.second; });
}

std::span<const NeuronId> Sources::fire(const Piece& piece, Step step, Buffer<NeuronId>& room) const {
  const Source& source = sources_[piece.population];
  return {room.data(), source.windows.empty() ? fire_array(source, piece.neurons, step, room.data())
                                              : fire_poisson(source, piece.neurons, step, room.data())};
}

}  // namespace myelin::engine
