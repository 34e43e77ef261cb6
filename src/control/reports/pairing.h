// Makes one msg::Pair of the reports of two mirror nodes.
#pragma once

#include "protocol/run_context.h"

namespace myelin {

// The node that alone shares all of that report's modules, or kNoNode.
NodeId mirror_of(const RunContext& context, const msg::Report& report);

// Nothing if anything is amiss, such as two digests that differ: the leader must then see both as they are.
std::optional<msg::Pair> pair_up(const RunContext& context, const msg::Report& one, const msg::Report& other);

// Brings a node's last report up to date with its sign in a quiet pair. Its measurements stay as they were.
void follow_sign(const msg::Sign& sign, const std::vector<ModuleId>& modules, Tick saved,
                 msg::Report& report);

}  // namespace myelin
