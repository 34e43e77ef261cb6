#include "trial/abridging.h"

#include <algorithm>
#include <numeric>

#include "trial/pooling.h"

namespace myelin::trial {
namespace {

// Each of so few takes a node about as long to build as the trial takes for all.
constexpr std::size_t kFewModules = 4;
constexpr std::size_t kTimedOfAKind = 4;
constexpr double kAsBusy = 1.5;
// With fewer, a module would fit a cache that its original does not.
constexpr double kFewestKept = 20'000;

// In redrawn synapses, which take about a nanosecond each.
double building_work(const Model& model, const ModuleWiring& wired) {
  constexpr double kStoredWork = 8;
  double work = 0;
  for (const std::uint32_t index : wired.projections) {
    const Projection& projection = model.projections[index];
    work += projection.synapses() * (projection.is_redrawn() && !projection.plasticity ? 1 : kStoredWork);
  }
  return work;
}

bool as_busy(const Busyness& one, const Busyness& other) {
  const auto near = [](double a, double b) { return a <= kAsBusy * b && b <= kAsBusy * a; };
  return near(one.mean, other.mean) && near(one.most, other.most);
}

// The most that each may have, so that all add up to `total`.
double fair_share(std::vector<double> wanted, double total) {
  std::ranges::sort(wanted);
  for (auto left = static_cast<double>(wanted.size()); const double one : wanted) {
    if (one * left > total) return total / left;
    total -= one;
    --left;
  }
  return wanted.back();
}

}  // namespace

std::vector<Abridgement> abridge(const Model& model, const Wiring& wiring,
                                 const std::vector<Busyness>& busyness, double most_work) {
  std::vector<Abridgement> modules;
  double all = 0;
  for (ModuleId module = 0; module < model.modules.size(); ++module)
    all += modules.emplace_back(module, 1, building_work(model, wiring.modules[module])).work;
  if (modules.size() <= kFewModules || 4 * all <= most_work) return {};

  std::vector<double> timed_work;
  for (const std::vector<ModuleId>& kind : modules_by_build(model, wiring)) {
    std::vector<ModuleId> timed;
    for (const ModuleId module : kind) {
      Abridgement& own = modules[module];
      std::vector<ModuleId> alike = timed;
      std::erase_if(alike, [&](ModuleId other) {
        return !as_busy(busyness[module], busyness[other]) ||
               std::abs(modules[other].work - own.work) > own.work / 4;
      });
      if (alike.size() >= kTimedOfAKind) {
        own.like = alike[module % alike.size()];
      } else {
        timed.push_back(module);
        timed_work.push_back(own.work);
      }
    }
  }
  const double most = std::min(fair_share(timed_work, most_work), most_work / 8);
  for (ModuleId module = 0; module < modules.size(); ++module) {
    Abridgement& own = modules[module];
    if (own.work > most)
      own.share = std::min(1.0, std::max(most / own.work, kFewestKept / model.modules[module].size()));
    own.work *= own.share;
  }
  return modules;
}

}  // namespace myelin::trial
