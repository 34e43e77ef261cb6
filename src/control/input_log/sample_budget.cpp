#include "control/input_log/sample_budget.h"

#include <spdlog/spdlog.h>

#include "control/repair/memory_budget.h"
#include "protocol/large_samples.h"

namespace myelin {
namespace {

// The windows are in the tick path and in two snapshots too, and tails have a quarter.
constexpr double kSharesOfSpare = 12;
// Nodes of one host count as under one limit, so the spare memory may be much more than it seems.
constexpr double kLeastShare = 16 << 20;
constexpr double kMostSmallPieces = 512;  // for the simulation
constexpr Tick kTicksOfAShare = 256;

}  // namespace

std::size_t SampleBudget::share() {
  const std::int64_t limit = context_.host.memory_limit();
  if (limit == 0) return SIZE_MAX / 4;
  if (std::exchange(placement_version_, context_.placement.version) != context_.placement.version) {
    const Blueprint& run = *context_.run;
    const double spare = spare_bytes(run, run.wiring, context_.placement, context_.self, limit);
    const auto most = static_cast<double>(context_.host.small_bytes(SIZE_MAX)) * kMostSmallPieces;
    share_ = static_cast<std::size_t>(std::min(std::max(spare / kSharesOfSpare, kLeastShare), most));
  }
  return share_;
}

bool SampleBudget::admits(Tick tick, std::size_t bytes) {
  std::size_t taken = 0;
  for (auto next = accepted_.upper_bound(tick - kTicksOfAShare); next != accepted_.end(); ++next)
    taken += next->second;
  if (taken == 0 || taken + bytes <= share()) return true;
  if (context_.now >= warn_at_) {
    warn_at_ = context_.now + 10 * kSecond;
    spdlog::warn(
        "samples are refused as late, since this node's memory allows for only {} MB of them a second",
        share() * (kSecond / kTickLength) / kTicksOfAShare / 1'000'000);
  }
  return false;
}

void SampleBudget::note(const entry::Seal& seal) {
  if (!context_.run->options.paced || context_.run->model.sensors[seal.sensor].takes_interventions()) return;
  for (const PackedSample& sample : seal.accepted) {
    if (!is_large(context_.host, sample)) continue;
    accepted_.erase(accepted_.begin(), accepted_.upper_bound(sample.tick - 2 * kTicksOfAShare));
    accepted_.emplace(sample.tick, sample.values.bytes().size());
  }
}

}  // namespace myelin
