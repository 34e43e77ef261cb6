#include "trial/sampling.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/codec.h"

namespace myelin::trial {
namespace {

constexpr double kFewestOfAKind = 16;

struct Input {
  std::size_t projection = 0;
  double strength = 0;
};

// Each has a chance that goes with its strength, and the strongest are sure to stay as they are.
void sample(const std::vector<Input>& inputs, double share, std::vector<double>& factors) {
  const double kept = std::max(kFewestOfAKind, share * static_cast<double>(inputs.size()));
  if (kept >= static_cast<double>(inputs.size())) return;
  double quota = 0;
  for (const Input& input : inputs) quota += input.strength / kept;
  std::vector<Input> chosen;
  double weak = 0;
  for (const Input& input : inputs) {
    if (input.strength >= quota) continue;
    factors[input.projection] = 0;
    if (weak >= quota * static_cast<double>(chosen.size()) - input.strength) chosen.push_back(input);
    weak += input.strength;
  }
  for (const Input& input : chosen)
    factors[input.projection] = weak / static_cast<double>(chosen.size()) / input.strength;
}

}  // namespace

std::vector<double> sample_projections(const Model& model, std::size_t most) {
  if (model.projections.size() <= most) return {};
  std::map<Bytes, std::vector<Input>> kinds;
  for (std::size_t index = 0; const Projection& projection : model.projections) {
    const Input input{index++, std::abs(projection.weight.mean()) * projection.synapses()};
    if (projection.from.module != projection.to.module && projection.rule != Rule::kList &&
        !projection.convolution && !projection.plasticity && input.strength > 0)
      kinds[encode(std::tuple(projection.to, projection.receptors, projection.weight.mean() > 0))].push_back(
          input);
  }
  std::vector<double> factors(model.projections.size(), 1);
  for (const auto& [kind, inputs] : kinds)
    sample(inputs, static_cast<double>(most) / static_cast<double>(factors.size()), factors);
  return factors;
}

}  // namespace myelin::trial
