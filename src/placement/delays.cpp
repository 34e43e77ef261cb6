#include "placement/delays.h"

#include <set>

#include "base/members.h"

namespace myelin {
namespace {

// With this much of its tail, a surveyed round trip is the mean of a run's. See journal/uneven-brains.md.
constexpr double kTailWeight = 0.25;

// Time is lost in stalls of a few ms, and a frame that meets one waits for the rest of it. Past a tenth,
// frames queue too. That is fitted to shared machines: see journal/planning-for-bad-weather.md.
double stall_ms(double lost) { return std::max(1.5 * lost, 15 * lost * lost); }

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

std::vector<NodeId> answering(const std::vector<NodeSpec>& nodes) {
  std::set<std::uint32_t> machines;
  for (const NodeSpec& node : nodes) {
    if (node.conditions.measured()) machines.insert(node.machine);
  }
  std::vector<NodeId> ids;
  for (NodeId id = 0; id < nodes.size(); ++id) {
    if (machines.size() < kMembers || nodes[id].conditions.measured()) ids.push_back(id);
  }
  return ids;
}

std::vector<double> extra_delays(const std::vector<NodeSpec>& nodes) {
  const Conditions usual = usual_conditions(nodes).value_or(Conditions{});
  // One that did not answer when others did may be down.
  Conditions worst;
  for (const NodeSpec& node : nodes) {
    for (const auto figure : Conditions::kFigures)
      worst.*figure = std::max(worst.*figure, node.conditions.*figure);
  }
  std::vector<double> extra;
  extra.reserve(nodes.size());
  for (const NodeSpec& node : nodes) {
    const Conditions& own = node.conditions.measured() ? node.conditions : worst;
    const double round_trip = own.round_trip_ms + kTailWeight * (own.tail_ms - own.round_trip_ms);
    // A round trip has four ends, and only one end of a hop wakes.
    extra.push_back((round_trip - usual.round_trip_ms) / 4 + (own.wake_ms - usual.wake_ms) / 2 +
                    stall_ms(own.lost_before) - stall_ms(usual.lost_before));
  }
  return extra;
}

double first_side_gain_ms(const std::vector<NodeSpec>& nodes) {
  const std::optional<Conditions> usual = usual_conditions(nodes);
  if (!usual) return 0;
  std::vector<NodeSpec> better = nodes;
  std::erase_if(better,
                [&](const NodeSpec& node) { return node.conditions.round_trip_ms > usual->round_trip_ms; });
  return (usual->round_trip_ms - usual_conditions(better).value_or(*usual).round_trip_ms) / 2;
}

std::vector<double> sample_delays(const std::vector<NodeSpec>& nodes) {
  const double usual_ms = usual_conditions(nodes).value_or(Conditions{}).from_command_ms;
  std::vector<double> delays = extra_delays(nodes);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const double timed_ms = nodes[node].conditions.from_command_ms;
    // It is an end of the hop from the sensor, of one among the members, and of one to the modules.
    delays[node] = (timed_ms > 0 ? timed_ms : usual_ms) / 2 + 2 * delays[node];
  }
  return delays;
}

// Nodes are surveyed while they are idle, and round trips are longer under load. With a greater share, seats
// go to the poorest machines, which are idle for that reason. See journal/leaders-that-stall.md.
double computing_member_ms(const std::vector<NodeSpec>& nodes) {
  constexpr double kLongerUnderLoad = 0.4;
  return kLongerUnderLoad * usual_conditions(nodes).value_or(Conditions{}).round_trip_ms;
}

}  // namespace myelin
