#include "placement/costs.h"

#include <algorithm>

namespace myelin {

double ModuleCost::peak() const { return std::ranges::max(by_phase); }

double Costs::total_in(std::size_t phase) const {
  double total = 0;
  for (const ModuleCost& module : modules) total += module.by_phase[phase];
  return total;
}

std::vector<double> Costs::work() const {
  double heaviest = 0;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) heaviest = std::max(heaviest, total_in(phase));
  double mean = 0;
  for (const ModuleCost& module : modules) mean += module.cores;
  std::vector<double> work;
  work.reserve(modules.size());
  for (const ModuleCost& module : modules) work.push_back(module.cores * heaviest / mean);
  return work;
}

void Costs::limit_rare_phases(double cores) {
  constexpr double kRare = 0.1;
  std::vector<std::pair<double, std::size_t>> totals;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) totals.emplace_back(total_in(phase), phase);
  std::ranges::sort(totals, std::greater());
  for (double share = 0; const auto& [total, phase] : totals) {
    share += phases[phase].share;
    if (share <= kRare) continue;
    cores = std::max(cores, total);
    break;
  }
  for (const auto& [total, phase] : totals) {
    for (ModuleCost& module : modules)
      module.by_phase[phase] *= static_cast<float>(std::min(1.0, cores / total));
  }
}

void Costs::scale(double factor) {
  for (ModuleCost& module : modules) {
    module.cores *= factor;
    for (float& cores : module.by_phase) cores *= static_cast<float>(factor);
  }
}

}  // namespace myelin
