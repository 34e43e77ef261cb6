#include "trial/miniature.h"

#include <algorithm>
#include <cmath>

#include "model/equations/synapse_system.h"
#include "model/members.h"
#include "model/parts.h"

namespace myelin::trial {
namespace {

// A segment keeps enough neurons to count its spikes, unless each has very many inputs.
constexpr double kEnoughNeurons = 64;
constexpr double kFewestNeurons = 4;
constexpr double kEnoughSynapses = 65'536;
// Sources whose neurons stand for numbers that are this close may share a projection.
constexpr double kAlike = 1.25;

class Shrinker {
 public:
  Shrinker(const Model& model, const Segments& segments, const std::vector<double>& scales)
      : model_(model), segments_(segments), scales_(scales) {
    std::vector<double> inputs(segments.size());
    for (const Projection& projection : model.projections) {
      const double each = projection.synapses() / projection.to.size();
      segments.for_each(projection.to.module, projection.to.ranges,
                        [&](SegmentId id, NeuronRange) { inputs[id] += each; });
    }
    for (ModuleId module = 0; module < model.modules.size(); ++module) {
      for (NeuronId next = 0; const SegmentId id : segments.of(module)) {
        const double size = segments[id].size();
        const double least = std::clamp(kEnoughSynapses / (inputs[id] + 1), kFewestNeurons, kEnoughNeurons);
        const auto kept = static_cast<NeuronId>(std::min(size, std::max(least, size * scales[module])));
        small_.neurons.push_back({next, next + kept});
        next += kept;
      }
    }
  }

  Miniature shrink(const std::vector<double>& factors) && {
    small_.model.seed = model_.seed;
    for (ModuleId module = 0; module < model_.modules.size(); ++module) add_module(module);
    for (std::size_t index = 0; index < model_.projections.size(); ++index) {
      const double factor = factors.empty() ? 1 : factors[index];
      if (factor > 0) add_projection(model_.projections[index], factor);
    }
    for (Stimulus stimulus : model_.stimuli) {
      stimulus.to = cover(stimulus.to);
      small_.model.stimuli.push_back(std::move(stimulus));
    }
    return std::move(small_);
  }

 private:
  NeuronId stand_in(SegmentId id, NeuronId neuron) const {
    const NeuronRange small = small_.neurons[id];
    return small.first + std::uint64_t{neuron - segments_[id].first} * small.size() / segments_[id].size();
  }

  // Each stand-in takes after the first neuron that it stands for.
  bool is_kept(SegmentId id, NeuronId neuron) const {
    return neuron == segments_[id].first || stand_in(id, neuron) != stand_in(id, neuron - 1);
  }

  // The stand-ins that take after its members, and at least one.
  Group sample(const Group& group) const {
    Group small{group.module, {}, true};
    segments_.for_each(group.module, group.ranges, [&](SegmentId id, NeuronRange part) {
      const NeuronId first = stand_in(id, part.first) + (is_kept(id, part.first) ? 0 : 1);
      const NeuronId last = stand_in(id, part.last - 1) + 1;
      if (first < last) small.ranges.push_back({first, last});
    });
    if (!small.ranges.empty()) return small;
    const NeuronId first = cover(group.spanned()).ranges.front().first;
    return {group.module, {{first, first + 1}}};
  }

  // All the stand-ins of the segments that it touches, unless those are not cut for it.
  Group cover(const Group& group) const {
    if (group.is_finely_scattered()) return sample(group);
    Group small{group.module, {}, group.scattered};
    for (const NeuronRange& range : group.ranges) {
      small.ranges.push_back({small_.neurons[segments_.at(group.module, range.first)].first,
                              small_.neurons[segments_.at(group.module, range.last - 1)].last});
    }
    return small;
  }

  template <class Value>
  void thin_out(std::vector<Value>& values, ModuleId module, NeuronRange neurons) const {
    if (values.empty()) return;
    std::vector<Value> kept;
    segments_.for_each(module, {&neurons, 1}, [&](SegmentId id, NeuronRange part) {
      for (NeuronId neuron = part.first; neuron < part.last; ++neuron) {
        if (is_kept(id, neuron)) kept.push_back(std::move(values[neuron - neurons.first]));
      }
    });
    values = std::move(kept);
  }

  void add_module(ModuleId module) {
    for (Population& population : small_.model.modules.emplace_back(model_.modules[module]).populations) {
      thin_out(population.spike_ticks, module, population.neurons);
      for (auto& [name, values] : population.listed) thin_out(values, module, population.neurons);
      population.neurons = cover({module, {population.neurons}}).ranges.front();
    }
  }

  // A kept target keeps all its synapses, from the stand-ins of their sources.
  SynapseList shrink_list(const Projection& projection, const Group& from) const {
    const Members sources(projection.from);
    const Members stand_ins(from);
    const NeuronId sources_kept = from.size();
    const NeuronId all_sources = projection.from.size();
    constexpr NeuronId kDropped = UINT32_MAX;
    std::vector<NeuronId> targets;
    NeuronId next = 0;
    segments_.for_each(projection.to.module, projection.to.ranges, [&](SegmentId id, NeuronRange part) {
      for (NeuronId neuron = part.first; neuron < part.last; ++neuron)
        targets.push_back(is_kept(id, neuron) ? next++ : kDropped);
    });
    std::vector<std::vector<ListedRow>> rows(1);
    for (const NeuronId index : projection.list.sources) {
      const NeuronId neuron = sources.neuron_at(index);
      const NeuronId source =
          projection.from.is_finely_scattered()
              ? std::uint64_t{index} * sources_kept / all_sources
              : stand_ins.index_of(stand_in(segments_.at(projection.from.module, neuron), neuron));
      for (const std::uint64_t& packed : projection.list.of(index)) {
        const ListedSynapse synapse = unpacked(packed);
        if (targets[synapse.target] == kDropped) continue;
        rows[0].emplace_back(source, targets[synapse.target], synapse.weight, projection.list.delay(packed));
      }
    }
    return sort_by_source(std::move(rows));
  }

  // Adjoining stand-ins, and how many of a projection's sources they stand for.
  struct Sources {
    NeuronRange neurons;
    double original = 0;
    double each() const { return original / neurons.size(); }
  };

  std::vector<Sources> sources_of(const Group& from) const {
    if (from.is_finely_scattered()) return {{cover(from.spanned()).ranges.front(), 1.0 * from.size()}};
    std::vector<Sources> runs;
    segments_.for_each(from.module, from.ranges, [&](SegmentId id, NeuronRange part) {
      const Sources next{small_.neurons[id], static_cast<double>(part.size())};
      if (runs.empty() || next.each() > kAlike * runs.back().each() ||
          runs.back().each() > kAlike * next.each())
        return runs.push_back(next);
      runs.back().neurons.last = next.neurons.last;
      runs.back().original += next.original;
    });
    return runs;
  }

  static void set_inputs(Projection& projection, double inputs, bool exact) {
    const double sources = projection.from.size();
    if (projection.rule == Rule::kProbability && inputs <= sources) {
      projection.probability = inputs / sources;
    } else if (exact) {
      projection.rule = Rule::kFixedIndegree;
      projection.count = std::llround(inputs);
    } else {
      projection.rule = Rule::kFixedTotal;
      projection.count = std::llround(inputs * projection.to.size());
    }
  }

  // What a modulator teaches depends on inputs and channels that a miniature lacks. So one stand-in takes its
  // place, and the weights all but stay, though the rule does its work.
  void quieten(Plasticity& plasticity, const Group& targets) const {
    constexpr double kNextToNothing = 1e-12;
    const Modulator* spikes = plasticity.modulating_spikes();
    Group from = cover(spikes != nullptr ? spikes->from : targets);
    from.ranges = {{from.ranges.front().first, from.ranges.front().first + 1}};
    plasticity.modulator = Modulator{from, spikes != nullptr ? spikes->delay : std::uint16_t{1}};
    plasticity.a_plus *= kNextToNothing;
    plasticity.a_minus *= kNextToNothing;
    if (plasticity.own)
      plasticity.own = std::make_shared<equations::OwnSynapse>(with_learning(*plasticity.own, false));
  }

  void add_projection(const Projection& projection, double factor) {
    std::vector<Projection>& added = small_.model.projections.edit();
    Projection small = projection;
    if (small.plasticity && small.plasticity->modulator) quieten(*small.plasticity, projection.to);
    if (factor == 1 && scales_[projection.from.module] == 1 && scales_[projection.to.module] == 1)
      return added.push_back(std::move(small));
    small.to = cover(projection.to);
    if (projection.rule == Rule::kList) {
      small.from = cover(projection.from);
      small.list = shrink_list(projection, small.from);
      return added.push_back(std::move(small));
    }
    if (!projection.convolution) return add_drawn(projection, small, factor * projection.synapses());
    // Stand-ins lie on no grid, so they draw as many inputs of each sign.
    const std::vector<float> kernel = std::exchange(small.convolution, {}).value().kernel;
    const auto all = static_cast<double>(kernel.size() - std::ranges::count(kernel, 0.0F));
    for (const double sign : {1, -1}) {
      double count = 0;
      double sum = 0;
      for (const float weight : kernel) {
        count += sign * weight > 0 ? 1 : 0;
        sum += sign * weight > 0 ? weight : 0;
      }
      if (count == 0) continue;
      small.weight.a = sum / count;
      add_drawn(projection, small, projection.synapses() * count / all);
    }
  }

  void add_drawn(const Projection& projection, const Projection& small, double synapses) {
    const std::vector<Sources> runs = sources_of(projection.from);
    const bool exact = synapses == projection.synapses() && runs.size() == 1 &&
                       (projection.rule == Rule::kFixedIndegree || projection.rule == Rule::kOneToOne ||
                        projection.rule == Rule::kAllToAll);
    const double share = synapses / projection.to.size() / projection.from.size();
    const Group from = cover(projection.from);
    for (const Sources& run : runs) {
      Projection& part = small_.model.projections.emplace_back(small);
      part.from.ranges = clipped(from, run.neurons).ranges;
      set_inputs(part, share * run.original, exact);
    }
  }

  const Model& model_;
  const Segments& segments_;
  const std::vector<double>& scales_;
  Miniature small_;
};

}  // namespace

Miniature shrink(const Model& model, const Segments& segments, const std::vector<double>& scales,
                 const std::vector<double>& factors) {
  return Shrinker(model, segments, scales).shrink(factors);
}

}  // namespace myelin::trial
