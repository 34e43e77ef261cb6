// Carries out control/founding/refounding.h over a cluster's nodes, as a state machine.
#pragma once

#include <set>

#include "client/outbox.h"
#include "control/founding/refounding.h"

namespace myelin {

// For the first member that is given a plan's new log.
// The old log can still go on without this one, so it must call nothing committed that was not.
msg::Refound first_seed(const Refounding& plan);

class Refounder final : public Actor {
 public:
  // `setup` has the cluster's outsiders too, and must outlive this. The `slow` nodes may be silent for
  // longer.
  Refounder(Host& host, const Setup& setup, const RunHints& folder, Intent intent,
            std::set<NodeId> slow = {});

  bool done() const { return step_ == Step::kDone; }
  // Once done. It has only a roster, and no end, if the run is going on under a leader. Throws RunError if it
  // could not be carried out.
  const Refounding& result() const;
  const std::vector<NodeSpec>& overlooked() const { return plan_.overlooked; }
  bool has_tried() const { return folder_.tried != 0; }  // to found the log
  // A node that gave no holdings is there, and busy with its disk.
  bool any_busy() const { return any_busy_; }
  // Once done: the nodes that it could not do without, and that were silent but did not refuse connections.
  std::set<NodeId> maybe_slow() const;
  // The nodes whose disks hang, if it is waiting for nothing else.
  std::vector<std::string> stalled() const;

  void receive(Peer from, ByteView message) override;
  void disconnected(Peer peer) override;
  Nanos poll() override;

 private:
  // It first looks without disturbing, since most runs need nothing more.
  // The second seed makes the new log the run's, so all who answer have stopped using the old one by then.
  // The first member calls it committed last, so that no reader gets an entry that only one disk has.
  enum class Step : std::uint8_t { kLook, kLeave, kFirstSeed, kMark, kSeed, kCommit, kDismiss, kDone };
  struct Awaited {
    Nanos heard = 0;
    Nanos ask_at = 0;
    bool disk_hangs = false;
    // One that has restarted refuses, as it has forgotten that it left the run. It is looked at, and then
    // asked to leave, before it gets the order again.
    std::optional<msg::HoldingsRequest> recall;
    std::string refusal;
    int recalls = 0;
    int disconnections = 0;  // since it was last heard
  };

  void begin(Step step, Message request, const std::vector<NodeId>& nodes);
  void ask_all(Step step);
  void take_answer(NodeId node, const msg::Opened& answer);
  void go_on_recalling(NodeId node, const msg::Holdings& holdings);
  bool still_fits_the_plan(NodeId node, const msg::Holdings& holdings) const;
  Nanos time_for_disks() const;
  bool lend_setup();
  bool fetch_log();
  void move_logs(NodeId from, const Message& message);
  bool only_hung_disks_left() const;
  void pass_over_hung_disks();
  bool falls_short() const;
  void decide();
  void plan(bool left);
  std::vector<NodeId> answering() const;
  std::vector<NodeId> new_members() const;
  void do_without(NodeId node, const std::string& reason);

  Host& host_;
  const Setup& setup_;
  RunHints folder_;
  Intent intent_;
  std::set<NodeId> slow_;
  std::set<NodeId> maybe_slow_;  // in the last round of holdings
  Step step_ = Step::kLook;
  Message request_;
  Nanos began_ = 0;
  Nanos ping_at_ = 0;
  std::map<NodeId, Awaited> awaited_;
  std::vector<std::optional<msg::Holdings>> holdings_;
  std::map<NodeId, Bytes> lent_setups_;  // empty until the round in which the node asked has ended
  ParcelAssembly old_log_;
  bool fetching_ = false;  // that, from the one node that is awaited
  Parcel new_log_;
  Nanos reminder_at_ = 0;
  Refounding plan_;
  std::set<NodeId> ever_heard_;
  std::set<NodeId> uninvolved_;  // outsiders that have nothing of the run, and get nothing
  std::set<NodeId> unfit_;       // they failed at an order, and count as silent
  std::string mishap_;           // the last such failure, until there is a new plan
  bool any_busy_ = false;
  bool looked_again_ = false;
  bool passed_over_ = false;  // a hung disk, in the present round of holdings
  bool patient_ = false;      // no plan could do without those
  std::string failure_;
};

}  // namespace myelin
