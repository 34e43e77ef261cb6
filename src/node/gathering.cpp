#include "node/gathering.h"

#include <algorithm>
#include <utility>

#include "control/health/time_outs.h"
#include "control/reports/pairing.h"

namespace myelin {
namespace {

// A node whose mirror has fallen silent, or reports another way, goes unpaired after this.
constexpr Nanos kKeptFor = kReportGap * 3 / 2;

}  // namespace

void Gathering::add(msg::Report report) {
  const NodeId node = report.usage.node;
  singles_[node] = {std::move(report), context_.now};
}

void Gathering::add(msg::Pair pair) {
  const NodeId first = pair.one.node;
  singles_.erase(first);
  singles_.erase(pair.other.node);
  pairs_[first] = std::move(pair);
}

bool Gathering::pair_with_mirror(Single& single) {
  const auto found = singles_.find(mirror_of(context_, single.report));
  if (found == singles_.end() || !context_.running()) return false;
  Single& mirror = found->second;
  const bool is_first = single.report.usage.node < found->first;
  std::optional<msg::Pair> pair = is_first ? pair_up(context_, single.report, mirror.report)
                                           : pair_up(context_, mirror.report, single.report);
  if (!pair) return false;
  const NodeId first = pair->one.node;
  pairs_[first] = std::move(*pair);
  return mirror.passed_on = true;
}

void Gathering::take_turns(std::vector<msg::Pair>& pairs) {
  std::vector<std::pair<Nanos*, msg::Pair*>> waiting;
  for (msg::Pair& pair : pairs) {
    if (pair.quiet && !pair.reports.empty())
      waiting.emplace_back(&last_turns_.try_emplace(pair.one.node, INT64_MIN).first->second, &pair);
  }
  std::ranges::stable_sort(waiting, {}, [](const auto& turn) { return *turn.first; });
  for (std::size_t place = 0; const auto& [last_turn, pair] : waiting) {
    if (place++ < context_.run->options.fan_out) {
      *last_turn = context_.now;
    } else {
      pair->reports.clear();
    }
  }
}

void Gathering::move_to(msg::Reports& reports) {
  std::erase_if(singles_, [&](const auto& single) {
    return single.second.passed_on && context_.now > single.second.arrived + kKeptFor;
  });
  for (auto& [node, single] : singles_) {
    if (!std::exchange(single.passed_on, true) && !pair_with_mirror(single))
      reports.reports.push_back(single.report);
  }
  for (auto& [first, pair] : std::exchange(pairs_, {})) reports.pairs.push_back(std::move(pair));
  take_turns(reports.pairs);
}

}  // namespace myelin
