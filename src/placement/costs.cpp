#include "placement/costs.h"

#include <algorithm>
#include <cmath>

namespace myelin {

unsigned ModuleCost::threads_for(double ms) const {
  constexpr unsigned kMost = 1024;
  for (unsigned threads = 1; threads <= kMost; ++threads) {
    if (tick_ms(threads) <= ms) return threads;
  }
  return 0;
}

ModuleCost ModuleCost::part(double share, double memory_share) const {
  ModuleCost cost = *this;
  cost.scale(share);
  cost.bytes *= memory_share;
  cost.tail_bytes *= memory_share;
  cost.staged = 1;
  return cost;
}

double ModuleCost::peak() const { return std::ranges::max(by_phase); }

void ModuleCost::scale(double factor) {
  cores *= factor;
  for (float& in_phase : by_phase) in_phase *= static_cast<float>(factor);
}

double Costs::total() const {
  double cores = 0;
  for (const ModuleCost& module : modules) cores += module.cores;
  return cores;
}

double Costs::total_in(std::size_t phase) const {
  double cores = 0;
  for (const ModuleCost& module : modules) cores += module.by_phase[phase];
  return cores;
}

std::size_t Costs::heaviest_phase() const {
  std::size_t heaviest = 0;
  for (std::size_t phase = 1; phase < phases.size(); ++phase) {
    if (total_in(phase) > total_in(heaviest)) heaviest = phase;
  }
  return heaviest;
}

std::vector<double> Costs::work() const {
  const double heaviest = total_in(heaviest_phase());
  const double mean = total();
  std::vector<double> work;
  work.reserve(modules.size());
  for (const ModuleCost& module : modules) work.push_back(module.cores * heaviest / mean);
  return work;
}

double Costs::mean_of(const std::vector<double>& by_phase) const {
  double mean = 0;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) mean += phases[phase].share * by_phase[phase];
  return mean;
}

Costs Costs::during(std::size_t phase) const {
  Costs steady{.phases = {{}}, .bulk_ms = bulk_ms};
  for (const ModuleCost& module : modules)
    steady.modules.emplace_back(module).by_phase = {module.by_phase[phase]};
  return steady;
}

void Costs::limit_rare_phases(double cores) {
  constexpr double kRare = 0.1;
  std::vector<std::pair<double, std::size_t>> totals;
  totals.reserve(phases.size());
  for (std::size_t phase = 0; phase < phases.size(); ++phase) totals.emplace_back(total_in(phase), phase);
  std::ranges::sort(totals, std::greater());
  for (double share = 0; const auto& [heavy, phase] : totals) {
    share += phases[phase].share;
    if (share <= kRare) continue;
    cores = std::max(cores, heavy);
    break;
  }
  const double mean = total();
  cores = std::max(cores, mean);
  for (const auto& [heavy, phase] : totals) {
    if (heavy <= cores) break;
    for (ModuleCost& module : modules) {
      float& own = module.by_phase[phase];
      own = static_cast<float>(std::lerp(module.cores, double{own}, (cores - mean) / (heavy - mean)));
    }
  }
}

void Costs::scale(double factor) {
  for (ModuleCost& module : modules) module.scale(factor);
}

}  // namespace myelin
