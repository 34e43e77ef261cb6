#pragma once

#include "client/cluster/cluster_file.h"
#include "protocol/survey_messages.h"

namespace myelin {

struct Presence {
  bool up = false;
  std::int64_t pid = 0;
  std::string data;
  std::uint32_t threads = 0;
  std::optional<NodeSurvey> survey;  // its last
  Nanos round_trip = 0;              // from this machine, typically; 0 if that was not timed
  std::string error;                 // why it is not up
};

// Which nodes answer to the cluster's key, whatever run they have. Takes at most two seconds. With a survey,
// nodes that are in no run first measure themselves, which takes them under a second.
std::vector<Presence> call_roll(const ClusterFile& cluster, bool with_survey = false);

}  // namespace myelin
