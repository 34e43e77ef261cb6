#include "control/reports/tally.h"

#include <algorithm>

#include "protocol/timings.h"

namespace myelin {
namespace {

// A copy that has recomputed the tick untimed says nothing against one that has timed it.
const BlockSummary* first_to_finish(std::span<const BlockSummary* const> copies, std::size_t index) {
  return std::ranges::min(copies, {}, [&](const BlockSummary* copy) {
    return copy->lateness_us[index] == kUntimed ? INT64_MAX : copy->lateness_us[index];
  });
}

Timing first_timing(ModuleId module, std::span<const BlockSummary* const> copies) {
  Timing timing{module, copies.front()->from, std::vector<TickTiming>(copies.front()->lateness_us.size())};
  const BlockSummary* before = nullptr;
  for (std::size_t index = 0; TickTiming & tick : timing.ticks) {
    const BlockSummary* first = first_to_finish(copies, index);
    tick.lateness_us = first->lateness_us[index];
    // Where a copy was overtaken, the time was lost by whatever held that one up.
    const Holdups& holdups = before == nullptr || before->holdups.empty() ? first->holdups : before->holdups;
    if (!holdups.empty()) {
      tick = {tick.lateness_us, holdups.node, holdups.waited_for[index], holdups.compute_us[index],
              holdups.stalled_us[index]};
    }
    before = first;
    ++index;
  }
  return timing;
}

}  // namespace

const BlockSummary* find_block(const msg::CopyReport& copy, Tick from, Tick to) {
  return copy.status.durable >= to ? find_computed(copy, from, to) : nullptr;
}

const BlockSummary* find_computed(const msg::CopyReport& copy, Tick from, Tick to) {
  const auto found = std::ranges::lower_bound(copy.blocks, from, {}, &BlockSummary::from);
  const bool has = found != copy.blocks.end() && found->from == from && found->to == to;
  return has && copy.status.base <= from ? &*found : nullptr;
}

void add_module(const RunOptions& options, ModuleId module, std::span<const BlockSummary* const> copies,
                BlockTally& tally) {
  const BlockSummary& any = *copies.front();
  tally.digests.push_back(any.digest);
  tally.activity += any.activity;
  const Nanos finished = std::ranges::min(copies, {}, &BlockSummary::finished)->finished;
  tally.finished = std::max(tally.finished, finished);
  const auto is_copy = [&](const BlockSummary* copy) { return copy->finished == finished; };
  if (finished != 0 && std::ranges::all_of(copies, is_copy)) tally.computed_once += any.to - any.from;

  tally.lateness_us.resize(any.lateness_us.size(), kUntimed);
  std::int64_t latest_us = kUntimed;
  for (std::size_t index = 0; index < any.lateness_us.size(); ++index) {
    const std::int64_t lateness_us = first_to_finish(copies, index)->lateness_us[index];
    tally.lateness_us[index] = std::max(tally.lateness_us[index], lateness_us);
    latest_us = std::max(latest_us, lateness_us);
  }
  const auto sampled = static_cast<std::size_t>(sampled_tick(any.from, any.to) - any.from);
  const std::int64_t finish_us =
      options.paced ? first_to_finish(copies, sampled)->lateness_us[sampled] : finished / kMicrosecond;
  if (options.paced ? finish_us != kUntimed : finished != 0)
    tally.finishes.push_back(static_cast<std::uint32_t>(finish_us));
  if (latest_us > notable_lateness_us(options)) pack_timing(first_timing(module, copies), tally.timings);
}

void add_tally(const BlockTally& more, BlockTally& tally) {
  tally.activity += more.activity;
  tally.finished = std::max(tally.finished, more.finished);
  tally.computed_once += more.computed_once;
  tally.lateness_us.resize(more.lateness_us.size(), kUntimed);
  std::ranges::transform(tally.lateness_us, more.lateness_us, tally.lateness_us.begin(), std::ranges::max);
  append(tally.timings, more.timings);
  tally.finishes.insert(tally.finishes.end(), more.finishes.begin(), more.finishes.end());
}

Arrivals arrivals_of(std::vector<std::int64_t> before_us) {
  if (before_us.empty()) return {-1, -1, -1};
  std::ranges::sort(before_us);
  return {before_us[before_us.size() / 2], before_us[before_us.size() / 10], before_us.front()};
}

Arrivals sampled_finishes(const BlockTally& tally) {
  const auto after_first = [&](std::uint32_t us) {
    return static_cast<std::int32_t>(us - tally.finishes.front());
  };
  const auto last = std::ranges::max_element(tally.finishes, {}, after_first);
  std::vector<std::int64_t> before_us;
  before_us.reserve(tally.finishes.size());
  for (const std::uint32_t us : tally.finishes) before_us.push_back(*last - us);
  return arrivals_of(std::move(before_us));
}

}  // namespace myelin
