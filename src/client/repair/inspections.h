#pragma once

#include <map>
#include <utility>

#include "client/outbox.h"

namespace myelin {

// Puts one question about their disks to some nodes, again until each has answered.
class Inspections {
 public:
  void ask(std::vector<NodeId> nodes, msg::Inspect request);
  const std::vector<NodeId>& awaited() const { return awaited_; }
  // Whether one of those has said, since the last call, that it is at work.
  bool take_sign_of_work() { return std::exchange(at_work_, false); }
  // Whether that one waits for a disk that hangs.
  bool stalled(NodeId node) const { return answers_.contains(node) && answers_.at(node).at_work; }
  // Gives up on those that have not answered. The stalled ones are in it, as `at_work`.
  std::map<NodeId, msg::Inspection> take();

  void receive(NodeId node, msg::Inspection inspection);
  void poll(Outbox& out);

 private:
  msg::Inspect request_;
  std::vector<NodeId> awaited_;
  std::map<NodeId, msg::Inspection> answers_;
  Nanos next_ = 0;
  bool at_work_ = false;
};

}  // namespace myelin
