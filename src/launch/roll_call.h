#pragma once

#include "launch/cluster_file.h"

namespace myelin {

struct Presence {
  bool up = false;
  std::int64_t pid = 0;
  std::string data;
  std::uint32_t threads = 0;
  std::string error;  // why it is not up
};

// Which nodes answer to the cluster's key, whatever run they have. Takes at most two seconds.
std::vector<Presence> call_roll(const ClusterFile& cluster);

// The median time in which those nodes answer this machine, if any does. Takes at most a second longer.
std::optional<Nanos> measure_round_trip(const ClusterFile& cluster);

}  // namespace myelin
