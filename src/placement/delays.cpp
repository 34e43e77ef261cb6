#include "placement/delays.h"

namespace myelin {
namespace {

// A module waits for the slowest of its frames, so a node's tail counts beside its median. Fitted to
// benchmarks/placement; see journal/choosing-machines.md.
constexpr double kTailWeight = 0.5;

}  // namespace

std::optional<Conditions> usual_conditions(const std::vector<NodeSpec>& nodes) {
  std::vector<Conditions> measured;
  for (const NodeSpec& node : nodes) {
    if (node.conditions.measured()) measured.push_back(node.conditions);
  }
  if (measured.empty()) return std::nullopt;
  Conditions usual;
  for (const auto figure : Conditions::kFigures) {
    std::ranges::sort(measured, {}, figure);
    usual.*figure = measured[measured.size() / 2].*figure;
  }
  return usual;
}

std::vector<double> extra_delays(const std::vector<NodeSpec>& nodes) {
  const Conditions usual = usual_conditions(nodes).value_or(Conditions{});
  std::vector<double> extra;
  extra.reserve(nodes.size());
  for (const NodeSpec& node : nodes) {
    const Conditions& own = node.conditions.measured() ? node.conditions : usual;
    const double round_trip = own.round_trip_ms + kTailWeight * (own.tail_ms - own.round_trip_ms);
    // A round trip has four ends, and only one end of a hop wakes.
    extra.push_back((round_trip - usual.round_trip_ms) / 4 + (own.wake_ms - usual.wake_ms) / 2);
  }
  return extra;
}

}  // namespace myelin
