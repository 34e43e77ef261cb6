#pragma once

#include <optional>

#include "consensus/log_state.h"
#include "protocol/replica_state.h"
#include "protocol/state.h"

namespace myelin {

ReplicaState::Position position_of(const consensus::Position& position);

// `known` is the most that the node knows. `committed` is what the log's committed entries add up to; without
// it, the others are not looked at. Throws DecodeError.
ReplicaState describe_replica(const Setup& setup, const consensus::LogState& log, const Progress* committed,
                              const Progress& known);

// As describe_replica(), for a member that is asked again and again. Its uncommitted entries may take longer
// to decode than a client waits before it asks anew, so they are decoded once.
class ReplicaDescriber {
 public:
  ReplicaState describe(const Setup& setup, const consensus::LogState& log, const Progress& committed,
                        const Progress& known);

 private:
  std::optional<ReplicaState> last_;
  LogIndex committed_ = 0;  // entries, at that time
};

}  // namespace myelin
