#include "trial/segments.h"

#include <algorithm>
#include <set>

#include "model/wiring.h"

namespace myelin::trial {

Segments::Segments(const Model& model) {
  std::vector<std::set<NeuronId>> cuts(model.modules.size());
  const auto cut = [&](const Group& group) {
    const Group cutting = group.is_finely_scattered() ? group.spanned() : group;
    for (const NeuronRange& range : cutting.ranges) cuts[group.module].insert({range.first, range.last});
  };
  for (const Stimulus& stimulus : model.stimuli) cut(stimulus.to);
  for (const Projection& projection : model.projections) {
    cut(projection.to);
    // Neurons that the file describes one by one need not be alike.
    const Group& from = projection.from;
    const Population& population = population_of(model.modules[from.module], from.ranges.front().first);
    if (population.cell == Cell::kArraySource || !population.listed.empty() || from.scattered) cut(from);
  }
  for (ModuleId module = 0; module < cuts.size(); ++module) {
    for (const Population& population : model.modules[module].populations)
      cuts[module].insert(population.neurons.last);
    cuts[module].erase(0);
    for (NeuronId first = 0; const NeuronId last : cuts[module]) {
      ranges_.push_back({first, last});
      first = last;
    }
    firsts_.push_back(size());
  }
}

SegmentId Segments::at(ModuleId module, NeuronId neuron) const {
  const auto first = ranges_.begin() + firsts_[module];
  const auto last = ranges_.begin() + firsts_[module + 1];
  return std::ranges::upper_bound(first, last, neuron, {}, &NeuronRange::last) - ranges_.begin();
}

}  // namespace myelin::trial
