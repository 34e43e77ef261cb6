#pragma once

#include "consensus/replicated_log.h"
#include "control/health/failure_detector.h"
#include "control/input_log/ledger.h"
#include "control/repair/refiller_choice.h"
#include "control/reports/branches.h"
#include "control/reports/relay_tree.h"

namespace myelin {

// What a member says to the other nodes: invitations to those that it misses and, while it leads, bulletins.
class BulletinSender {
 public:
  BulletinSender(RunContext& context, const Ledger& ledger, const ReplicatedLog& log,
                 const FailureDetector& detector);

  void heard(NodeId branch, const msg::Report& own) { branches_.heard(branch, own); }
  // The detector has taken a report of that node.
  void reported(NodeId node, NodeId branch);
  // There is news for everyone.
  void announce() { announce_at_ = INT64_MIN; }
  void add_nodes();
  void poll();

 private:
  bool needs_inviting(NodeId node) const;
  void invite_missed();
  void list_held();
  bool name_mirror(msg::Notice& notice) const;
  msg::Notice notice_for(NodeId node) const;
  void send_bulletin(const std::vector<bool>& to);

  RunContext& context_;
  const Ledger& ledger_;
  const ReplicatedLog& log_;
  const FailureDetector& detector_;
  RelayTree tree_;
  Branches branches_;
  RefillerChoice refiller_{context_, detector_};

  std::vector<std::vector<ModuleId>> held_;  // by node
  std::int64_t held_version_ = -1;
  std::vector<bool> waiting_;  // by node: it should not have to wait for the next news
  bool any_waiting_ = false;
  std::vector<Nanos> invite_at_;
  std::vector<Nanos> invited_since_;  // kNever once it has answered
  Nanos announce_at_ = INT64_MIN;
  Nanos look_at_ = INT64_MIN;
};

}  // namespace myelin
