// How the input log's members follow the nodes' health and their zones.
#pragma once

#include "control/failure_detector.h"

namespace myelin {

struct MemberChange {
  NodeId out;
  NodeId in;
};

// Replaces a failed member, or else one that shares its zone with another while a zone has none.
std::optional<MemberChange> repair_members(const RunContext& context, const FailureDetector& detector);

}  // namespace myelin
