#include "control/input_log/sample_budget.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "control/repair/memory_budget.h"
#include "protocol/large_samples.h"

namespace myelin {
namespace {

// The windows are in the tick path and in snapshots too, so samples may take fifteen. Tails have five.
constexpr double kSharesOfSpare = 20;
constexpr double kMostSmallPieces = 512;  // for the simulation
constexpr std::size_t kTightShare = 3 * kLeastSampleShare;
constexpr Tick kTicksOfAShare = 256;

}  // namespace

std::size_t SampleBudget::share() {
  const std::int64_t limit = context_.host.memory_limit();
  if (limit == 0) return SIZE_MAX / 4;
  if (std::exchange(placement_version_, context_.placement.version) != context_.placement.version) {
    const Blueprint& run = *context_.run;
    const double spare = spare_bytes(run, run.wiring, context_.placement, context_.self, limit);
    const auto most = static_cast<double>(context_.host.small_bytes(SIZE_MAX)) * kMostSmallPieces;
    share_ =
        static_cast<std::size_t>(std::min(std::max<double>(spare / kSharesOfSpare, kLeastSampleShare), most));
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

// Each thread's arena would keep the most that it ever had. But fresh memory is slow to touch.
void SampleBudget::give_back_what_is_free() {
  untrimmed_bytes_ = 0;
  context_.host.expect_large_buffers();
  context_.host.disk(DiskLane::kArchive, [](Files& /*files*/) { malloc_trim(0); }, [] {});
}

void SampleBudget::note(const entry::Seal& seal) {
  for (const auto* samples : {&seal.accepted, &seal.late}) {
    for (const PackedSample& sample : *samples)
      untrimmed_bytes_ += is_large(context_.host, sample) ? sample.values.bytes().size() : 0;
  }
  if (share() < kTightShare && untrimmed_bytes_ > kLeastSampleShare / 2) give_back_what_is_free();
  if (!context_.run->options.paced || context_.run->model.sensors[seal.sensor].takes_interventions()) return;
  for (const PackedSample& sample : seal.accepted) {
    if (!is_large(context_.host, sample)) continue;
    accepted_.erase(accepted_.begin(), accepted_.upper_bound(sample.tick - 2 * kTicksOfAShare));
    accepted_.emplace(sample.tick, sample.values.bytes().size());
  }
}

}  // namespace myelin
