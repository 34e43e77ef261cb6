#include "protocol/turns.h"

#include <map>
#include <queue>

namespace myelin {
namespace {

// A loop's slack is what its reaches leave once each hop has taken this long, as one between busy machines
// does. Any link may come to be cut, since copies move.
constexpr double kHopMs = 2.5;
// With less, copies that are out of turn would slow the loop down. With more, a link can wait for all but a
// tick of its reach.
constexpr double kTightSlackMs = 3;
constexpr double kAmpleSlackMs = 4;
// On a slower network no link has ticks to spare.
constexpr double kSlowestWayMs = 2;

double slack_of(Tick reach) { return std::max(static_cast<double>(reach) - kHopMs, 0.5); }

// The least slack on the way from `start` to each module, where that is not ample.
std::map<ModuleId, double> ways_from(const Wiring& wiring, ModuleId start) {
  std::map<ModuleId, double> ways{{start, 0}};
  std::priority_queue<std::pair<double, ModuleId>, std::vector<std::pair<double, ModuleId>>, std::greater<>>
      open;
  for (open.emplace(0, start); !open.empty();) {
    const auto [slack, module] = open.top();
    open.pop();
    if (slack > ways[module]) continue;
    for (const LinkId id : wiring.modules[module].outgoing) {
      const Link& link = wiring.links[id];
      const double further = slack + slack_of(link.reach);
      if (further >= kAmpleSlackMs) continue;
      const auto [way, is_new] = ways.try_emplace(link.target, further);
      if (is_new || further < way->second) open.emplace(way->second = further, link.target);
    }
  }
  return ways;
}

}  // namespace

std::vector<Tick> batches_in_turns(const Wiring& wiring, const Plan& plan, bool paced) {
  std::vector<Tick> batches(wiring.links.size());
  // With no deadline and no network, modules gain more by running far ahead of each other.
  const bool unhurried = !paced && plan.one_way_ms == 0;
  if (unhurried || plan.one_way_ms > kSlowestWayMs || plan.relayed || plan.one_sided) return batches;
  const double heavy = heavy_cores(plan.work);
  for (ModuleId target = 0; target < wiring.modules.size(); ++target) {
    std::optional<std::map<ModuleId, double>> ways_back;
    for (const LinkId id : wiring.modules[target].incoming) {
      const Link& link = wiring.links[id];
      if (link.reach < kTimetableTicks ||
          (!plan.work.empty() && std::max(plan.work[link.source], plan.work[target]) >= heavy))
        continue;
      double slack =
          slack_of(link.reach) + (link.reach_back == 0 ? kAmpleSlackMs : slack_of(link.reach_back));
      if (slack >= kTightSlackMs && slack_of(link.reach) < kAmpleSlackMs) {
        if (!ways_back) ways_back = ways_from(wiring, target);
        if (const auto way = ways_back->find(link.source); way != ways_back->end())
          slack = slack_of(link.reach) + way->second;
      }
      if (link.reach == kTimetableTicks) {
        batches[id] = slack < kTightSlackMs ? 0 : kTimetableTicks;
      } else if (slack >= kAmpleSlackMs) {
        batches[id] = std::min(link.reach - 1, kLongestBatch);
      } else if (const Tick usual = cadence_of(link, plan.one_way_ms, plan.departures).batch; usual > 1) {
        batches[id] = usual;
      }
    }
  }
  return batches;
}

}  // namespace myelin
