#include "launch/survey.h"

#include <algorithm>
#include <cmath>

namespace myelin {

void take_survey(const std::vector<Presence>& roll, std::vector<NodeSpec>& nodes) {
  const auto measured = [](const Presence& presence) {
    return presence.speed > 0 && std::isfinite(presence.speed);
  };
  std::vector<float> speeds;
  for (const Presence& presence : roll) {
    if (measured(presence)) speeds.push_back(presence.speed);
  }
  std::ranges::sort(speeds);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].threads == 0) nodes[node].threads = std::min(roll[node].threads, kMaxThreads);
    if (!measured(roll[node])) continue;
    // One short probe can be 30% off, so only half of a difference is believed.
    const float relative = std::sqrt(roll[node].speed / speeds[speeds.size() / 2]);
    nodes[node].speed = std::clamp(relative, kLeastSpeed, kMostSpeed);
  }
}

}  // namespace myelin
