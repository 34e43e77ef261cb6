// How the input log's members follow the nodes' health and their zones.
#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

struct MemberChange {
  NodeId out;
  NodeId in;
};

// Replaces a failed member, or else one that shares its zone with another while a zone has none.
std::optional<MemberChange> repair_members(const RunContext& context, const FailureDetector& detector);
// Replaces the one member outside the zone of the two others as soon as it is in doubt, since the run waits.
std::optional<MemberChange> replace_lone_member(const RunContext& context, const FailureDetector& detector,
                                                const std::vector<NodeId>& members);
// Replaces a follower that is on a bad machine or never catches up, if a node that is likely to do better
// keeps the zones as safe.
std::optional<MemberChange> unseat(const RunContext& context, const FailureDetector& detector, NodeId out);

}  // namespace myelin
