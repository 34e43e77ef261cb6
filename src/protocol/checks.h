// What a decoded value must satisfy before a node acts on it: every index names something in the run, and
// sums of its ticks and times cannot overflow. Whether it is true is another matter. All throw DecodeError.
#pragma once

#include "protocol/messages.h"
#include "protocol/run_context.h"
#include "protocol/timings.h"

namespace myelin {

void check_message(const Blueprint& run, const Message& message);
// A message that the tick path takes: Frames from a node, or Subscribe.
void check_feeds(const Blueprint& run, const Message& message, bool from_client);
// Of ticks [from, to).
void check_timing(const Blueprint& run, const Timing& timing, Tick from, Tick to);
void check_entry(const Setup& setup, const Entry& entry);
void check_progress(const Setup& setup, const Progress& progress);
void check_placement(const Setup& setup, const Placement& placement);
void check_members(const Setup& setup, const std::vector<NodeId>& members);
// The coded spikes and state inside these two are checked when they are used.
void check_logged(const Setup& setup, const BlockPtr& block);
void check_logged(const Setup& setup, const CheckpointPtr& checkpoint);

}  // namespace myelin
