#pragma once

#include <map>

#include "platform/host.h"
#include "protocol/sharing_messages.h"

namespace myelin {

// The commands that want this node, in the order of their tickets. It is in memory only: commands keep
// asking, and one that hangs up or falls silent loses its place.
class CommandQueue {
 public:
  // Gives whoever goes before that command. If nobody does, a command that is taking the node now holds it.
  msg::Occupant receive(Peer command, RunId run, const msg::Enqueue& request, Nanos now);
  void disconnected(Peer command) { places_.erase(command); }
  bool is_held(Nanos now) const;
  std::uint64_t last_ticket() const;
  std::vector<msg::Occupant> waiting() const;

 private:
  struct Place {
    RunId run = 0;
    msg::Enqueue request;
    Nanos until = 0;
    bool holds = false;  // even against a lower ticket that comes later
  };

  std::map<Peer, Place> places_;
};

}  // namespace myelin
