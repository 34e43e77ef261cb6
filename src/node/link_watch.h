#pragma once

#include <map>

#include "protocol/run_context.h"

namespace myelin {

// The nodes to which a connection has failed, until they answer again. The leader cannot see this by itself:
// both ends of a broken link may be reporting to it.
class LinkWatch {
 public:
  explicit LinkWatch(RunContext& context) : context_(context) {}

  void disconnected(NodeId node) { probe_at_.try_emplace(node, context_.now); }
  void receive(NodeId from, const msg::LinkProbe& probe);
  // Tries those that are due again.
  void probe();
  std::vector<NodeId> unreached() const;

 private:
  RunContext& context_;
  std::map<NodeId, Nanos> probe_at_;
};

}  // namespace myelin
