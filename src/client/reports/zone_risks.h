// The zones whose loss would cost a run saved ticks, for `status` and `verify`.
#pragma once

#include <functional>

#include "protocol/failure_domains.h"
#include "protocol/setup.h"

namespace myelin {

struct ZoneRisk {
  std::string zone;
  std::string text;
  // The nodes allow nothing better. Otherwise the repair ends it, once the other zones answer.
  bool lasting = false;
};

// Keeps the first risk of each kind for a zone.
class ZoneRisks {
 public:
  // Only a run that is `over` is copied to machines that were added to the cluster.
  ZoneRisks(const Setup& setup, bool over);

  // It takes no copies.
  void do_without(NodeId node) { std::erase(usable_, node); }
  // `what` names the thing that these nodes have.
  void see_copies(std::span<const NodeId> nodes, const std::function<std::string()>& what);
  // Those of a run that is not over.
  void see_members(std::span<const NodeId> members);

  // The zone that has a majority of these members, or nothing.
  std::string zone_of_two(std::span<const NodeId> members) const;
  const FailureDomains& domains() const { return domains_; }
  // Whether the run could have a copy elsewhere.
  bool has_node_outside(const std::string& zone) const;
  std::vector<ZoneRisk> all() const;

 private:
  FailureDomains domains_;
  std::vector<NodeId> usable_;
  std::vector<ZoneRisk> of_copies_;
  std::optional<ZoneRisk> of_members_;
};

}  // namespace myelin
