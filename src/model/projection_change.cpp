#include "model/projection_change.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "model/members.h"
#include "model/read_plasticity.h"

namespace myelin {
namespace {

std::string fault_in_keys(const ProjectionChange& change, const Projection& projection) {
  if (change.weights.size() != std::max<std::size_t>(change.synapses.size(), 1))
    return "give one weight, or one for each synapse that is named";
  if (change.weights.size() > kMostWeightsAtOnce) {
    return fmt::format(
        "one call sets at most {} weights, not {}: make several, each for some of the synapses",
        kMostWeightsAtOnce, change.weights.size());
  }
  const auto is_within = [sources = projection.from.size(),
                          targets = projection.to.size()](std::uint64_t key) {
    return source_of_key(key) < sources && target_of_key(key) < targets;
  };
  if (!std::ranges::all_of(change.synapses, is_within) ||
      std::ranges::adjacent_find(change.synapses, std::greater_equal()) != change.synapses.end())
    return "synapses must be named in ascending order, each once, and within the projection's groups";
  return {};
}

limits::Bounds settable_weights(const Projection& projection) {
  if (!projection.plasticity) return limits::kAmplitude;
  // Under tsodyks they keep their sign. A client knows it, and a node that lacks the list takes only sizes.
  if (projection.learns() || projection.rows_apart > 0) return weight_bounds(*projection.plasticity);
  return has_weight_of_sign(projection, -1) ? limits::Bounds{limits::kAmplitude.least, 0}
                                            : limits::Bounds{0, limits::kAmplitude.most};
}

std::string fault_in_weights(const ProjectionChange& change, const Projection& projection) {
  if (change.scale) return "give scale or weights, not both";
  if (!projection.learns() && projection.synapses() > kMostSetSynapses) {
    return fmt::format("over {} weights that do not learn can be scaled, but not set", kMostSetSynapses);
  }
  // In single precision, a weight at a bound may lie just past it.
  const limits::Bounds bounds = settable_weights(projection);
  const limits::Bounds rounded{static_cast<float>(bounds.least), static_cast<float>(bounds.most)};
  for (const float weight : change.weights) {
    if (!rounded.hold(weight))
      return fmt::format("a weight must be from {:g} to {:g}, not {}", bounds.least, bounds.most, weight);
  }
  return fault_in_keys(change, projection);
}

}  // namespace

void append_key(NeuronId source, NeuronId target, std::vector<std::uint64_t>& keys) {
  const std::uint64_t first = synapse_key(source, target);
  keys.push_back(!keys.empty() && keys.back() - first < kMostTwins ? keys.back() + 1 : first);
  if (keys.back() - first == kMostTwins)
    throw InputError("weights cannot be set one by one where over 65536 synapses join two cells");
}

ProjectionChange with_spanned_targets(ProjectionChange change, const Model& model) {
  const Group& targets = model.projections[change.projection].to;
  if (!targets.scattered) return change;
  const Members members(targets);
  for (std::uint64_t& key : change.synapses)
    key = synapse_key(source_of_key(key), members.place_of(target_of_key(key)), key % kMostTwins);
  return change;
}

std::string fault_in(const ProjectionChange& change, const Model& model) {
  if (change.projection >= model.projections.size())
    return fmt::format("there is no projection {}: the model has {}", change.projection,
                       model.projections.size());
  const Projection& projection = model.projections[change.projection];
  if (change.learning.value_or(false) && !projection.learns())
    return fmt::format("projection {} has no rule to learn by", change.projection);
  if (change.scale && !limits::Bounds{0, limits::kAmplitude.most}.hold(*change.scale))
    return fmt::format("scale must be from 0 to {:g}, not {}", limits::kAmplitude.most, *change.scale);
  if (!change.weights.empty() || !change.synapses.empty()) return fault_in_weights(change, projection);
  return change.learning || change.scale ? "" : "there is nothing to set: give learning, scale or weights";
}

std::string describe(const ProjectionChange& change) {
  std::string text = fmt::format("set_projection {}", change.projection);
  const auto out = std::back_inserter(text);
  if (change.learning) fmt::format_to(out, " learning={}", *change.learning);
  if (change.scale) fmt::format_to(out, " scale={}", *change.scale);
  for (std::size_t index = 0; index < change.weights.size(); ++index) {
    text += index == 0 ? " weights=" : " ";
    if (!change.synapses.empty())
      fmt::format_to(out, "{}>{}:", source_of_key(change.synapses[index]),
                     target_of_key(change.synapses[index]));
    fmt::format_to(out, "{}", change.weights[index]);
  }
  return text;
}

}  // namespace myelin
