#pragma once

#include <deque>
#include <set>

#include "control/reports/branches.h"
#include "control/reports/relay_tree.h"
#include "node/gathering.h"
#include "node/link_watch.h"
#include "node/report_flow.h"
#include "node/tick_port.h"

namespace myelin {

// A node's side of its talk with the input log's members: reports up the tree and bulletins down, its own and
// those of the nodes that it relays for. The same round trips set the node's clock.
class Reporter {
 public:
  Reporter(RunContext& context, const TickPort& port, bool founding);

  // Returns what it says to this node.
  std::optional<msg::Notice> receive(NodeId from, msg::Bulletin& bulletin);
  void relay(NodeId from, msg::Reports& reports);
  void receive(NodeId from, const msg::ReportReceipt& receipt) { flow_.receive_receipt(from, receipt.sent); }
  void disconnected(NodeId node);
  // That member misses this node, and gets a report directly and at once.
  void invited(NodeId member, const msg::Invite& invite);

  // Whether a report is due. `synced` is as in msg::Reports, for this node alone.
  bool due(Tick synced);
  // Adds what concerns the node as a whole.
  void send(msg::Report report);

  // The leader has answered this process, so the placement is not one from an old disk.
  bool informed() const { return informed_; }
  NodeId leader() const { return leader_; }
  // Then all nodes may be reporting to the members themselves, and not through relays.
  bool lacked_leader_of_late() const { return hears_no_leader() || context_.now < astray_until_; }
  LinkWatch& links() { return links_; }

 private:
  struct Child {
    Tick synced;
    Nanos heard;
  };

  bool hears_no_leader() const;
  void notice_break();
  void set_clock(NodeId from, const msg::Bulletin& bulletin);
  void take(const msg::Notice& notice);
  void shun_relay();
  NodeId choose_relay();
  bool may_be_queuing() const;
  bool is_congested(NodeId receiver) const;
  bool counts_usage();
  void count_usage();
  void count_for_arm(const msg::Report& report);
  void time_start(msg::Report& report);
  void note_load(const msg::Report& report);

  RunContext& context_;
  const TickPort& port_;
  const bool founding_;
  bool informed_ = false;
  NodeId leader_ = kNoNode;
  std::int64_t newest_entries_ = 0;  // of any bulletin
  Nanos heard_;
  Nanos astray_until_ = INT64_MIN;  // after an outage of the leader
  Nanos transit_ = 0;
  Nanos usual_transit_ = 0;
  Nanos looked_ = context_.now;
  Nanos woke_ = INT64_MIN;  // from its last pause

  Nanos reported_;
  Nanos rest_ = 0;  // after that report, before any other
  Nanos pressed_;   // when a report last went early
  bool pressing_ = false;
  Nanos overloaded_since_ = 0;  // this node, or one whose reports it relays
  Nanos overloaded_at_ = INT64_MIN;
  Nanos hurries_until_ = INT64_MIN;
  Tick synced_ = kMaxTick;
  Tick reported_synced_ = kMaxTick;
  Tick reported_saved_ = 0;
  std::int64_t serial_ = 0;
  std::set<NodeId> inviters_;

  NodeId relay_;
  Nanos patience_;
  std::deque<Nanos> unacknowledged_;  // when each of the newest reports was sent
  NodeId shunned_ = kNoNode;
  Nanos shunned_until_ = 0;
  std::vector<Nanos> sent_to_;  // by node: when it last got a report
  ReportFlow flow_;

  Branches branches_;
  std::map<NodeId, Child> children_;
  Gathering gathering_{context_};
  LinkWatch links_{context_};

  NodeUsage usage_;
  bool counting_ = false;
  std::uint64_t prepared_clock_ = 0;
  Nanos prepared_wall_ = 0;  // the run's total when this node first heard of that clock
  Usage counted_until_;
  MachineUse used_until_;
  Nanos counting_since_ = 0;
  Tick arm_tick_ = -1;  // how far the node was at its last report
  ArmUsage arm_until_;
  const Nanos opened_ = context_.now;
  Nanos built_ = kNever;
};

}  // namespace myelin
