#pragma once

#include <map>

#include "client/outbox.h"

namespace myelin {

// Puts one question about their disks to some nodes, again until each has answered.
class Inspections {
 public:
  void ask(std::vector<NodeId> nodes, msg::Inspect request);
  const std::vector<NodeId>& awaited() const { return awaited_; }
  // Gives up on those that have not answered.
  std::map<NodeId, msg::Inspection> take();

  void receive(NodeId node, msg::Inspection inspection);
  void poll(Outbox& out);

 private:
  msg::Inspect request_;
  std::vector<NodeId> awaited_;
  std::map<NodeId, msg::Inspection> answers_;
  Nanos next_ = 0;
};

}  // namespace myelin
