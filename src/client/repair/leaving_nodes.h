#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/failure_domains.h"

namespace myelin {

// What would lack two good copies, or a second zone, without one node.
struct Reliance {
  std::string first;
  std::int64_t count = 0;
};

// Keeps the copies on draining and drained nodes out of a check's count, and notes what needs them.
class LeavingNodes {
 public:
  using Name = std::function<std::string()>;

  explicit LeavingNodes(const FailureDomains& domains) : domains_(domains) {}

  void add(NodeId node) { nodes_.insert(node); }
  bool contains(NodeId node) const { return nodes_.contains(node); }
  // Of the nodes that `have` something, those that count.
  std::vector<NodeId> staying(const std::vector<NodeId>& have, const Name& what);
  void rely_on(const std::vector<NodeId>& have, const Name& what);
  const std::map<NodeId, Reliance>& relied_on() const { return relied_on_; }

 private:
  const FailureDomains& domains_;
  std::set<NodeId> nodes_;
  std::map<NodeId, Reliance> relied_on_;
};

}  // namespace myelin
