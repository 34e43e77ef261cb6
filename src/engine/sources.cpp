#include "engine/sources.h"

#include <algorithm>
#include <cmath>

#include "engine/noise_kernels.h"
#include "engine/parameters.h"
#include "engine/slot_layout.h"

namespace myelin::engine {

Sources::Sources(const Model& model, const Part& part) {
  const ModuleId module = part.module;
  const std::vector<Population>& populations = model.modules[module].populations;
  for (std::uint32_t index = 0; index < populations.size(); ++index) {
    const Population& population = populations[index];
    const NeuronRange own = overlap(population.neurons, part.neurons);
    if (!is_source(population.cell) || is_empty(own)) continue;
    for (NeuronId first = population.neurons.first; first < own.last; first += kLargestPiece) {
      const NeuronRange neurons = overlap(own, {first, first + kLargestPiece});
      if (!is_empty(neurons)) pieces_.push_back({static_cast<std::uint32_t>(sources_.size()), neurons});
    }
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
}

Sources::Source Sources::poisson_source(const Model& model, ModuleId module, std::uint32_t population) {
  const NeuronRange neurons = model.modules[module].populations[population].neurons;
  Source source{neurons, NoiseKey(model, Purpose::kPoissonSource, module, population),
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

NeuronId* Sources::fire_poisson(const Source& source, NeuronRange neurons, Tick tick, NeuronId* fired) {
  const auto is_off = [&](NeuronId neuron) {
    const Window& window = source.windows[neuron - source.neurons.first];
    return tick < window.start || tick >= window.stop;
  };
  const bool shared = source.windows.size() == 1;
  if (shared && is_off(source.neurons.first)) return fired;
  const NeuronId origin = source.neurons.first;
  NeuronId* end = fire_at_random(source.limits.data(), {neurons.first - origin, neurons.last - origin},
                                 source.key.at(tick), tick, origin, fired);
  return shared ? end : std::remove_if(fired, end, is_off);
}

std::span<const NeuronId> Sources::fire(const Piece& piece, Tick tick, Buffer<NeuronId>& room) const {
  const Source& source = sources_[piece.source];
  if (!source.windows.empty()) return {room.data(), fire_poisson(source, piece.neurons, tick, room.data())};
  const auto from = [&](NeuronId neuron) {
    return std::ranges::lower_bound(source.spikes, std::pair(tick, neuron));
  };
  return {room.data(), std::transform(from(piece.neurons.first), from(piece.neurons.last), room.data(),
                                      [](const auto& spike) { return spike.second; })};
}

}  // namespace myelin::engine
