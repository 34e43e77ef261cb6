// Chooses the members and holders of a run whose input log is founded anew.
#pragma once

#include "protocol/entries.h"
#include "protocol/refounding_messages.h"

namespace myelin {

// One of the run's nodes, as the command found it.
struct Seat {
  bool retired = true;
  const msg::Holdings* holdings = nullptr;  // null if it is silent

  bool silent() const { return !retired && holdings == nullptr; }
  bool draining() const { return holdings != nullptr && holdings->draining; }
  bool has_state(ModuleId module, Tick saved) const;
};

// Three on different machines, or fewer if there are not so many. Of those that answer, old members come
// first, so that they cannot go on with the old log, and then those in other zones. Old ones that are silent,
// draining or retired come last.
std::vector<NodeId> choose_members(const Setup& setup, std::span<const Seat> seats,
                                   const std::vector<NodeId>& old);

// The same members, but those that are draining or retired give their seats to nodes that answer, and one
// that shares a zone gives it to a node from a zone with none.
std::vector<NodeId> spread_members(const Setup& setup, std::span<const Seat> seats,
                                   std::vector<NodeId> members);

// Moves the modules that have a retired holder or two on one machine, or whose state lies on other nodes.
entry::Place follow_states(const Setup& setup, std::span<const Seat> seats, const Placement& placement,
                           Tick saved);

}  // namespace myelin
