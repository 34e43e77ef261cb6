// What a node reads and writes on its disk to take part in a run.
#pragma once

#include "node/node.h"
#include "node/tenure.h"
#include "protocol/run_context.h"
#include "store/log_segments.h"

namespace myelin {

struct RunGeneration {
  RunId run = 0;
  std::uint32_t generation = 0;
};

struct Joined {
  std::shared_ptr<const Blueprint> run;  // null if there is none to take part in
  RecoveredLog log;
  bool founding = false;
  Tenure tenure;
  RunGeneration declined;  // in which this node must take no part
  std::string disk_error;  // that keeps it from taking part
};

// All throw RunError. The first is for the run that the disk names as current.
Joined join_current(Files& files, const NodeIdentity& identity);
// The setup in it, if this node may take part. It changes nothing.
Setup check_opened(Files& files, const NodeIdentity& identity, RunId run, const msg::Open& open);
// `generation` is the setup's if the sender knows that its members have its log.
Joined join_opened(Files& files, const NodeIdentity& identity, RunId run, const msg::Open& open,
                   std::uint32_t generation, bool long_away = false);

}  // namespace myelin
