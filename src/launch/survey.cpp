#include "launch/survey.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace myelin {
namespace {

constexpr int kFittingRounds = 40;
// So that a measured node can be told from one that was not.
constexpr float kLeastRoundTripMs = 0.001;

float milliseconds(Nanos time) {
  return static_cast<float>(std::clamp<Nanos>(time, 0, kSecond)) / kMillisecond;
}

float median(std::vector<float> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

struct Trip {
  NodeId peer;
  const RoundTrips* times;
};

// By node: the round trips that it is an end of.
std::vector<std::vector<Trip>> trips_of(const std::vector<Presence>& roll,
                                        const std::vector<NodeSpec>& nodes) {
  std::map<std::string_view, NodeId> ids;
  for (const NodeSpec& node : nodes) ids.emplace(node.name, &node - nodes.data());
  std::vector<std::vector<Trip>> trips(nodes.size());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (!roll[node].survey) continue;
    for (const RoundTrips& times : roll[node].survey->peers) {
      const auto peer = ids.find(times.peer);
      if (peer == ids.end()) continue;
      trips[node].push_back({peer->second, &times});
      trips[peer->second].push_back({node, &times});
    }
  }
  // Frames mostly stay within a zone, and what matters of them is the time between machines.
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const auto unusual = [&](const Trip& trip) {
      return nodes[trip.peer].zone != nodes[node].zone || nodes[trip.peer].machine == nodes[node].machine;
    };
    if (!std::ranges::all_of(trips[node], unusual)) std::erase_if(trips[node], unusual);
  }
  return trips;
}

// By node: a round trip, such that a pair's is about the mean of its ends'. 0 for a node without any.
std::vector<float> fit_round_trips(const std::vector<std::vector<Trip>>& trips, Nanos RoundTrips::* which) {
  std::vector<float> fitted(trips.size());
  for (int round = 0; round < kFittingRounds; ++round) {
    const std::vector<float> before = fitted;
    for (NodeId node = 0; node < trips.size(); ++node) {
      if (trips[node].empty()) continue;
      std::vector<float> left;
      for (const Trip& trip : trips[node])
        left.push_back(2 * milliseconds(trip.times->*which) - before[trip.peer]);
      // The median ignores a bad pair, but gets stuck far from the fit, so the mean goes first.
      const float best = round < kFittingRounds / 2
                             ? std::reduce(left.begin(), left.end()) / static_cast<float>(left.size())
                             : median(left);
      // Both ends move, so each goes half of the way.
      fitted[node] = std::max(kLeastRoundTripMs, std::midpoint(before[node], best));
    }
  }
  return fitted;
}

float take_speeds(const std::vector<Presence>& roll, std::vector<NodeSpec>& nodes) {
  const auto measured = [](const Presence& presence) {
    return presence.survey && presence.survey->probe.speed > 0 && std::isfinite(presence.survey->probe.speed);
  };
  std::vector<float> speeds;
  for (const Presence& presence : roll) {
    if (measured(presence)) speeds.push_back(presence.survey->probe.speed);
  }
  if (speeds.empty()) return 0;
  const float usual = median(speeds);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (!measured(roll[node])) continue;
    const SpeedProbe& probe = roll[node].survey->probe;
    // One short probe can be 30% off, so only half of a difference is believed.
    nodes[node].speed = std::clamp(std::sqrt(probe.speed / usual), kLeastSpeed, kMostSpeed);
    nodes[node].conditions.wake_ms = milliseconds(probe.wake);
    nodes[node].conditions.stolen = probe.stolen > 0 ? std::min(probe.stolen, 1.F) : 0;
  }
  return usual;
}

}  // namespace

float take_survey(const std::vector<Presence>& roll, std::vector<NodeSpec>& nodes) {
  const std::vector<std::vector<Trip>> trips = trips_of(roll, nodes);
  const std::vector<float> typical = fit_round_trips(trips, &RoundTrips::typical);
  const std::vector<float> tail = fit_round_trips(trips, &RoundTrips::tail);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].threads == 0) nodes[node].threads = std::min(roll[node].threads, kMaxThreads);
    if (roll[node].survey) {
      nodes[node].memory = static_cast<double>(std::max<std::int64_t>(0, roll[node].survey->memory));
      nodes[node].free_disk = static_cast<double>(std::max<std::int64_t>(0, roll[node].survey->free_disk));
      nodes[node].conditions.lost_before = std::fmin(std::fmax(roll[node].survey->lost_before, 0.F), 1.F);
    }
    Conditions& conditions = nodes[node].conditions;
    conditions.from_command_ms = milliseconds(roll[node].round_trip);
    // A node that hears no other has still been timed from here.
    conditions.round_trip_ms = trips[node].empty() ? conditions.from_command_ms : typical[node];
    conditions.tail_ms = std::max(tail[node], conditions.round_trip_ms);
  }
  return take_speeds(roll, nodes);
}

}  // namespace myelin
