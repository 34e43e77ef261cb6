// The synapses from one group to another.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "model/convolution.h"
#include "model/plasticity.h"
#include "model/synapse_list.h"

namespace myelin {

enum class Rule : std::uint8_t {
  kOneToOne,
  kAllToAll,
  kFixedOutdegree,
  kFixedIndegree,
  kFixedTotal,
  kProbability,
  kList,
  kGaussian,
  kConvolution,
};

// In the target's steps. A delay is drawn again while it lies outside the ends, and is then rounded.
struct NormalDelay {
  double mean = 0;
  double sd = 0;
  double min = 0;
  double max = 0;
  MYELIN_FIELDS(mean, sd, min, max)
};

// The receptors of own cells that an input feeds, each with a factor for its weight. If there are none, an
// own cell has just one, and a built-in cell chooses by the weight's sign.
using Receptors = std::map<std::string, double>;

struct Projection {
  Group from;
  Group to;
  Rule rule = Rule::kOneToOne;
  std::uint64_t count = 0;  // of the three fixed rules, kGaussian's outdegree, and kConvolution's synapses
  double probability = 0;
  Distribution weight;  // unused by kList and kConvolution
  // In the target's steps, with both ends included. For kList, the least and the greatest listed.
  std::uint16_t min_delay = 1;
  std::uint16_t max_delay = 1;
  SynapseList list;
  std::optional<std::uint64_t> seed;  // of its draws, in place of the model's seed and its own index
  std::uint32_t rows_apart = 0;  // of a list that is kept apart from the model, whose `list` is then empty
  std::optional<std::uint64_t> weight_seed;  // in place of `seed`, for the draws that choose no pair
  double sigma = 0;                          // of kGaussian
  std::optional<Plasticity> plasticity;
  std::optional<NormalDelay> normal_delay;  // without it, drawn delays are uniform
  Receptors receptors;
  std::optional<Convolution> convolution;
  // So that a static model has the bytes, and so the hash, that it had in runs already stored.
  static constexpr std::size_t kFixedFields = 13;
  const Modulator* modulating_spikes() const {
    return plasticity ? plasticity->modulating_spikes() : nullptr;
  }
  bool learns() const { return plasticity && plasticity->changes_weights(); }
  // Whether targets are redrawn at each spike, from the same random words as the weights.
  bool is_redrawn() const { return draws_targets() && !to.scattered; }
  bool draws_targets() const { return rule == Rule::kFixedOutdegree || rule == Rule::kFixedTotal; }
  // For kProbability, the expected number.
  double synapses() const {
    const double sources = from.size();
    const double targets = to.size();
    switch (rule) {
      case Rule::kOneToOne:
        return sources;
      case Rule::kAllToAll:
        return sources * targets;
      case Rule::kFixedOutdegree:
      case Rule::kGaussian:
        return sources * static_cast<double>(count);
      case Rule::kFixedIndegree:
        return targets * static_cast<double>(count);
      case Rule::kFixedTotal:
      case Rule::kConvolution:
        return static_cast<double>(count);
      case Rule::kProbability:
        return sources * targets * probability;
      case Rule::kList:
        break;
    }
    return static_cast<double>(list.size() + rows_apart);
  }
  MYELIN_FIELDS(from, to, rule, count, probability, weight, min_delay, max_delay, list, seed, rows_apart,
                weight_seed, sigma, plasticity, normal_delay, receptors, convolution)
};

}  // namespace myelin
