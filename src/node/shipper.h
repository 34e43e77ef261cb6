#pragma once

#include <map>

#include "platform/lifeline.h"
#include "protocol/run_context.h"
#include "store/tail.h"

namespace myelin {

// Answers the fetches of a module's other holders, at the least cost to this node's own ticks.
class Shipper {
 public:
  explicit Shipper(RunContext& context) : context_(context) {}

  void receive(NodeId from, const msg::Fetch& fetch);
  void poll(const Tail& tail, Tick confirmed);

 private:
  struct Asker {
    msg::Fetch fetch;
    bool waiting = false;
    bool encoding = false;
  };

  void send(NodeId to, Asker& asker, msg::Shipment shipment, Tick rank);

  RunContext& context_;
  std::map<NodeId, Asker> askers_;
  Lifeline lifeline_;
};

}  // namespace myelin
