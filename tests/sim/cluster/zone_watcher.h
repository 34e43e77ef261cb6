#pragma once

#include "client/reports/zone_risks.h"
#include "sim/cluster/users.h"

namespace myelin::sim {

// Keeps asking what `myelin status` says about zones, and holds the disks to it.
class ZoneWatcher final : public User {
 public:
  explicit ZoneWatcher(Cluster& cluster) : User(cluster, "the watcher of zones") {}

  // From the leader's last status.
  struct Sight {
    Nanos answered = 0;
    Placement placement;
    std::vector<ZoneRisk> risks;
  };
  const std::optional<Sight>& seen() const { return seen_; }

 private:
  Nanos act(Client& client, Nanos now) override;
  void forget() override { surveying_ = false; }
  void look(const ClusterView& view);

  std::optional<Sight> seen_;
  bool surveying_ = false;
  bool reassured_ = false;  // that status named no zone with the only copies
};

}  // namespace myelin::sim
