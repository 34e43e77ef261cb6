// A client numbers the nodes that its folder's setup lacks as it comes to know them, and the run may not.
#pragma once

#include "protocol/messages.h"

namespace myelin {

class Renumbering {
 public:
  // A node that `to` lacks gets a number past its end.
  Renumbering(std::span<const NodeSpec> from, std::span<const NodeSpec> to);

  void apply(NodeId& node) const;
  void apply(std::vector<NodeId>& nodes) const;
  void apply(Progress& progress) const;
  void apply(Placement& placement) const;
  void apply(msg::Status& status) const;

 private:
  std::vector<NodeId> numbers_;
  NodeId unused_;
};

}  // namespace myelin
