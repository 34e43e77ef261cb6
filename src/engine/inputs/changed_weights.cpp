#include "engine/inputs/changed_weights.h"

#include <algorithm>
#include <utility>

namespace myelin::engine {

void for_each_set_weight(const ProjectionChange& change, std::span<const Synapse> synapses,
                         const std::function<void(std::size_t, float)>& visit) {
  if (change.synapses.empty()) {
    for (std::size_t index = 0; !change.weights.empty() && index < synapses.size(); ++index)
      visit(index, change.weights.front());
    return;
  }
  const std::vector<std::uint64_t>& keys = change.synapses;
  std::vector<std::tuple<NeuronId, std::uint16_t, std::size_t>> order;  // target, delay and index
  for (std::size_t next = 0; next < synapses.size();) {
    const NeuronId source = synapses[next].source;
    order.clear();
    for (; next < synapses.size() && synapses[next].source == source; ++next)
      order.emplace_back(synapses[next].target, synapses[next].delay, next);
    auto key = std::ranges::lower_bound(keys, synapse_key(source, 0));
    if (key == keys.end() || *key > synapse_key(source, limits::kNeurons - 1, kMostTwins - 1)) continue;
    std::ranges::sort(order);
    for (std::size_t place = 0, twin = 0; place < order.size(); ++place) {
      const auto [target, delay, index] = order[place];
      twin = place > 0 && get<0>(order[place - 1]) == target ? twin + 1 : 0;
      if (twin >= kMostTwins) continue;
      const std::uint64_t its = synapse_key(source, target, twin);
      while (key != keys.end() && *key < its) ++key;
      if (key != keys.end() && *key == its) visit(index, change.weights[key - keys.begin()]);
    }
  }
}

double scaled(double value, double factor) {
  // Adding 0 takes the sign from a zero.
  return std::clamp(value * factor, limits::kAmplitude.least, limits::kAmplitude.most) + 0.0;
}

void ChangedWeights::apply(const ProjectionChange& change,
                           const std::function<std::vector<Synapse>()>& list) {
  const auto scale_listed = [](std::vector<Synapse>& synapses, double factor) {
    for (Synapse& synapse : synapses) synapse.weight = static_cast<float>(scaled(synapse.weight, factor));
  };
  if (change.scale) gain = scaled(gain, *change.scale);
  if (!change.weights.empty() && !listed) scale_listed(listed.emplace(list()), std::exchange(gain, 0));
  if (!listed) return;
  std::vector<Synapse>& synapses = *listed;
  if (change.scale) scale_listed(synapses, *change.scale);
  for_each_set_weight(change, synapses,
                      [&](std::size_t index, float weight) { synapses[index].weight = weight; });
}

}  // namespace myelin::engine
