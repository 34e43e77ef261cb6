#pragma once

#include "client/cluster_file.h"

namespace myelin {

struct Presence {
  bool up = false;
  std::int64_t pid = 0;
  std::string data;
  std::uint32_t threads = 0;
  float speed = 0;    // if it has been measured
  std::string error;  // why it is not up
};

// Which nodes answer to the cluster's key, whatever run they have. Takes at most two seconds, or
// one if it is to wait for the nodes to measure their speed.
std::vector<Presence> call_roll(const ClusterFile& cluster, bool with_speeds = false);

// The median time in which those nodes answer this machine, if any does. Takes at most a second longer.
std::optional<Nanos> measure_round_trip(const ClusterFile& cluster);

}  // namespace myelin
