#include "trial/phases.h"

#include <algorithm>
#include <cmath>

namespace myelin::trial {
namespace {

constexpr std::size_t kMostPhases = 64;
// Stretches are alike if no more than this share of their work is in other modules, or is more.
constexpr double kAlikePhases = 0.1;

double difference(const std::vector<float>& one, const std::vector<float>& other) {
  double apart = 0;
  double both = 0;
  for (std::size_t module = 0; module < one.size(); ++module) {
    apart += std::abs(one[module] - other[module]);
    both += std::max(one[module], other[module]);
  }
  return apart / both;
}

}  // namespace

void find_phases(const std::vector<Stretch>& stretches, const std::vector<std::vector<float>>& cores,
                 Costs& costs) {
  // Each new phase is founded by the stretch that is furthest from all founders so far.
  std::vector<std::size_t> phase_of(stretches.size());
  std::vector<double> distance(stretches.size(), 2);
  while (costs.phases.size() < kMostPhases && std::ranges::max(distance) > kAlikePhases) {
    const std::size_t founder = std::ranges::max_element(distance) - distance.begin();
    for (std::size_t index = 0; index < stretches.size(); ++index) {
      const double to_founder = difference(cores[index], cores[founder]);
      if (to_founder >= distance[index]) continue;
      distance[index] = to_founder;
      phase_of[index] = costs.phases.size();
    }
    costs.phases.push_back({stretches[founder].first, 0});
  }
  for (ModuleCost& module : costs.modules) module.by_phase.resize(costs.phases.size());
  for (std::size_t index = 0; index < stretches.size(); ++index) {
    costs.phases[phase_of[index]].share += stretches[index].share;
    for (std::size_t module = 0; module < costs.modules.size(); ++module) {
      float& most = costs.modules[module].by_phase[phase_of[index]];
      most = std::max(most, cores[index][module]);
    }
  }
}

}  // namespace myelin::trial
