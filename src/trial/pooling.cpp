#include "trial/pooling.h"

#include <algorithm>
#include <ranges>

#include "model/cells.h"
#include "placement/memory.h"

namespace myelin::trial {
namespace {

// A module that is further from the median than this really differs.
constexpr double kNoise = 1.2;

// Its populations with the steps of their cells in a tick, and how much it stores.
using Build = std::pair<std::vector<std::pair<std::string_view, NeuronId>>, double>;

double median(const std::vector<ModuleId>& modules, const auto& value_of) {
  std::vector<double> values(modules.size());
  std::ranges::transform(modules, values.begin(), value_of);
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

}  // namespace

std::vector<std::vector<ModuleId>> modules_by_build(const Model& model, const Wiring& wiring) {
  std::map<Build, std::vector<ModuleId>> by_build;
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    Build build{{}, least_bytes(model, wiring, module)};
    for (const Population& population : model.modules[module].populations)
      build.first.emplace_back(spec_of(population).name,
                               population.neurons.size() * model.modules[module].steps);
    by_build[build].push_back(module);
  }
  const auto lists = std::views::values(by_build);
  return {lists.begin(), lists.end()};
}

void pool_like_modules(const Model& model, const Wiring& wiring, const std::vector<double>& busyness,
                       std::vector<ModuleCost>& costs) {
  const auto unit_cost = [&](ModuleId module) { return costs[module].cores / busyness[module]; };
  for (const std::vector<ModuleId>& modules : modules_by_build(model, wiring)) {
    const double usual = median(modules, unit_cost);
    const double serial = median(modules, [&](ModuleId module) { return costs[module].serial; });
    for (const ModuleId module : modules) {
      const double factor = usual / unit_cost(module);
      if (factor > kNoise || factor * kNoise < 1) continue;
      costs[module].scale(factor);
      costs[module].serial = serial;
    }
  }
}

}  // namespace myelin::trial
