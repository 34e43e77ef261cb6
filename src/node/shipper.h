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
    std::optional<msg::Shipment> shipment;  // goes once `large` has
    CheckpointPtr large;                    // its state goes in pieces
    std::size_t offset = 0;
  };

  bool congested(NodeId to);
  void prepare(NodeId to, Asker& asker, const Tail& tail, Tick confirmed);
  bool send_pieces(NodeId to, Asker& asker);
  void send(NodeId to, Asker& asker, msg::Shipment shipment, Tick rank);

  RunContext& context_;
  std::map<NodeId, Asker> askers_;
  Lifeline lifeline_;
};

}  // namespace myelin
