#include "trial/abridging.h"

#include <algorithm>
#include <cmath>

#include "engine/wiring/shuffle.h"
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
  constexpr double kShuffledWork = 3;
  constexpr double kStoredWork = 8;
  constexpr double kLearningWork = 24;        // with the ticks that go before the timed ones
  constexpr double kProjectionWork = 10'000;  // whatever its size
  double work = kProjectionWork * static_cast<double>(wired.projections.size());
  for (const std::uint32_t index : wired.projections) {
    const Projection& projection = model.projections[index];
    if (projection.convolution) continue;
    const double each = projection.is_redrawn()              ? 1
                        : engine::Shuffle::suits(projection) ? kShuffledWork
                                                             : kStoredWork;
    work += projection.synapses() * (projection.learns()     ? kLearningWork
                                     : projection.plasticity ? kStoredWork
                                                             : each);
  }
  return work;
}

bool as_busy(const Busyness& one, const Busyness& other) {
  const auto near = [](double a, double b) { return a <= kAsBusy * b && b <= kAsBusy * a; };
  return near(one.mean, other.mean) && near(one.most, other.most);
}

// Of a module with more work than `whole`. The largest decide the pace, so they keep more than the others.
double share_of(double work, double whole) { return work <= whole ? 1 : std::sqrt(whole / work); }

// The most work that a module can have and be kept whole, if all are to add up to `total`.
double most_kept_whole(const std::vector<double>& works, double total) {
  for (double whole = total;; whole *= 0.9) {
    double sum = 0;
    for (const double work : works) sum += work * share_of(work, whole);
    if (sum <= total) return whole;
  }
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
  const double whole = most_kept_whole(timed_work, most_work);
  for (ModuleId module = 0; module < modules.size(); ++module) {
    Abridgement& own = modules[module];
    // One thread builds it.
    const double share = std::min(share_of(own.work, whole), most_work / 8 / std::max(own.work, 1.0));
    own.share = std::min(1.0, std::max(share, kFewestKept / model.modules[module].size()));
    own.work *= own.share;
  }
  return modules;
}

}  // namespace myelin::trial
