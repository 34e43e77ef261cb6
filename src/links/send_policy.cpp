#include "links/send_policy.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace myelin {

const SendPolicy& send_policy_for(const Blueprint& run) {
  // A run gained from being generous with 0.36 ms of computing to a message, and lost with 0.24.
  constexpr double kWorkMsForEachMessage = 0.3;
  std::map<std::pair<NodeId, NodeId>, double> rates;
  for (LinkId link = 0; link < run.wiring.links.size(); ++link) {
    const Feed& feed = run.feeds[link];
    const NodeId from = run.plan.homes[feed.source][0];
    const NodeId to = run.plan.homes[feed.target][0];
    if (from != to) rates[{from, to}] = std::max(rates[{from, to}], 1.0 / static_cast<double>(feed.batch));
  }
  double messages = 0;
  for (const auto& [nodes, rate] : rates) messages += rate;
  const double work = std::accumulate(run.plan.work.begin(), run.plan.work.end(), 0.0);
  return work >= kWorkMsForEachMessage * messages ? kGenerous : kSparing;
}

}  // namespace myelin
