#include "control/repair/second_copies.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

constexpr Tick kPeriodTicks = 1024;
// A burst shows in two periods at most. Coming back costs a checkpoint, or all of a module's pages.
constexpr std::size_t kPeriodsToStore = 3;
constexpr std::size_t kPeriodsToReturn = 8;
constexpr Tick kMostLateTicks = 2 * kBlockTicks;  // in a period, as one stall of a machine leaves them
constexpr double kLoadWithRoom = 0.8 * kFullLoad;

}  // namespace

bool SecondCopies::measure() {
  const Tick ticks = context_.progress.saved - std::exchange(measured_until_, context_.progress.saved);
  // After a gap, another member has led meanwhile.
  if (ticks <= 0 || ticks > kPeriodTicks) return false;
  const CapacityGauge& now = detector_.capacity();
  open_.work.resize(now.work().size());
  open_.load_of_thread.resize(context_.run->nodes.size());
  const double weight = static_cast<double>(ticks) / static_cast<double>(open_.ticks += ticks);
  for (ModuleId module = 0; double& mean : open_.work) mean += weight * (now.work()[module++] - mean);
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    double& mean = open_.load_of_thread[node];
    mean += weight *
            (now[node].slowness / (1 - now[node].lost.instant()) / context_.run->nodes[node].threads - mean);
  }
  if (context_.progress.lateness_us > 0) open_.late_ticks += ticks;
  if (open_.ticks < kPeriodTicks) return false;
  periods_.push_front(std::exchange(open_, {}));
  if (periods_.size() > kPeriodsToReturn) periods_.pop_back();
  return true;
}

SecondCopies::Period SecondCopies::extremes(std::size_t count, bool most) const {
  Period extreme = periods_.front();
  for (std::size_t index = 1; index < count; ++index) {
    for (const auto figures : {&Period::work, &Period::load_of_thread}) {
      std::ranges::transform(extreme.*figures, periods_[index].*figures, (extreme.*figures).begin(),
                             [&](double one, double other) { return most == (one < other) ? other : one; });
    }
  }
  return extreme;
}

// A copy that returns takes its twin's wire and its node's threads, which a late run needs to catch up.
bool SecondCopies::has_been_on_time() const {
  return periods_.size() == kPeriodsToReturn && context_.progress.lateness_us <= 0 &&
         std::ranges::all_of(periods_,
                             [](const Period& period) { return period.late_ticks <= kMostLateTicks; });
}

void SecondCopies::compute_where_there_is_room(Placement& placement) const {
  const Period most = extremes(kPeriodsToReturn, true);
  std::vector<double> work(most.load_of_thread.size());
  for (ModuleId module = 0; module < most.work.size(); ++module) {
    for (const Holder& holder : placement.holders[module])
      work[holder.node] += holder.computes ? most.work[module] : 0;
  }
  for (ModuleId module = 0; module < most.work.size(); ++module) {
    for (Holder& holder : placement.holders[module]) {
      const double with_it = work[holder.node] + most.work[module];
      if (!holder.stores_only || with_it * most.load_of_thread[holder.node] > kLoadWithRoom) continue;
      work[holder.node] = with_it;
      holder = {holder.node, true};
    }
  }
}

Rebalancing SecondCopies::review() {
  const Blueprint& run = *context_.run;
  if (!run.options.auto_copies || !run.options.paced || !context_.running() || !measure()) return {};
  Placement next = context_.placement;
  if (has_been_on_time()) compute_where_there_is_room(next);
  if (periods_.size() >= kPeriodsToStore) {
    const Period least = extremes(kPeriodsToStore, false);
    store_where_full(run, least.work, least.load_of_thread, next);
  }
  Rebalancing change;
  for (ModuleId module = 0; module < next.holders.size(); ++module) {
    for (const std::size_t slot : {0, 1}) {
      const Holder& holder = next.holders[module][slot];
      if (holder == context_.placement.holders[module][slot]) continue;
      // The run would wait for a twin that has yet to catch up.
      const NodeId twin = next.holders[module][1 - slot].node;
      const CopyStatus* status = detector_.status(module, twin);
      if (holder.stores_only && !(detector_.sound(twin) && status != nullptr && status->live)) continue;
      change.place.moves.push_back({module, next.holders[module]});
      change.reasons.push_back(fmt::format(
          "the copy of module {} on {} {}", run.model.part_name(module), run.nodes[holder.node].name,
          holder.computes ? "computes again" : "only stores: that node is full"));
    }
  }
  return change;
}

}  // namespace myelin
