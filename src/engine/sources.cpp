#include "engine/sources.h"

#include <algorithm>
#include <cmath>

#include "engine/noise_kernels.h"
#include "engine/parameters.h"
#include "engine/slot_layout.h"

namespace myelin::engine {

Sources::Sources(const Model& model, const Part& part) : own_(part.neurons) {
  const ModuleId module = part.module;
  const std::vector<Population>& populations = model.modules[module].populations;
  std::size_t neurons = 0;
  for (std::uint32_t index = 0; index < populations.size(); ++index) {
    const Population& population = populations[index];
    if (!is_source(population.cell) || is_empty(overlap(population.neurons, own_))) continue;
    neurons += population.neurons.size();
    if (population.cell == Cell::kPoissonSource) {
      sources_.push_back(poisson_source(model, module, index));
      continue;
    }
    Source& source = sources_.emplace_back();
    NeuronId neuron = population.neurons.first;
    for (const std::vector<Tick>& ticks : population.spike_ticks) {
      for (const Tick tick : ticks) source.spikes.emplace_back(tick, neuron);
      ++neuron;
    }
    std::ranges::sort(source.spikes);
  }
  fired_ = Buffer<NeuronId>(neurons);
}

Sources::Source Sources::poisson_source(const Model& model, ModuleId module, std::uint32_t population) {
  const NeuronRange neurons = model.modules[module].populations[population].neurons;
  Source source{neurons, Key(model.seed, Purpose::kPoissonSource, module, population),
                Buffer<std::int32_t>(neurons.size())};
  const Parameters parameters(model, module, population);
  const Parameters::Values& rate = parameters["rate"];
  for (NeuronId index = 0; index < neurons.size(); ++index) {
    source.limits[index] = static_cast<std::int32_t>(std::round(rate[index] / 1000 * 0x1p31) - 1);
  }
  const Parameters::Values& start = parameters["start"];
  const Parameters::Values& duration = parameters["duration"];
  for (std::size_t index = 0; index < std::max(start.drawn.size(), duration.drawn.size()); ++index) {
    source.windows.push_back({static_cast<Tick>(std::ceil(start[index])),
                              static_cast<Tick>(std::ceil(start[index] + duration[index]))});
  }
  return source;
}

NeuronId* Sources::fire_poisson(const Source& source, Tick tick, NeuronId* fired) {
  const auto is_off = [&](NeuronId neuron) {
    const Window& window = source.windows[neuron - source.neurons.first];
    return tick < window.start || tick >= window.stop;
  };
  const bool shared = source.windows.size() == 1;
  if (shared && is_off(source.neurons.first)) return fired;
  NeuronId* end = fire_at_random(source.limits.data(), source.neurons.size(), source.key, tick,
                                 source.neurons.first, fired);
  return shared ? end : std::remove_if(fired, end, is_off);
}

std::span<const NeuronId> Sources::fire(Tick tick) {
  NeuronId* end = fired_.data();
  for (const Source& source : sources_) {
    if (!source.windows.empty()) end = fire_poisson(source, tick, end);
    for (const auto& spike :
         std::ranges::equal_range(source.spikes, tick, {}, &std::pair<Tick, NeuronId>::first)) {
      *end++ = spike.second;
    }
  }
  return {std::lower_bound(fired_.data(), end, own_.first), std::lower_bound(fired_.data(), end, own_.last)};
}

}  // namespace myelin::engine
