#pragma once

#include <set>

#include "node/peer_register.h"
#include "platform/lifeline.h"
#include "protocol/end_notice.h"

namespace myelin {

// Calls `then` once the writes of a Participant that has just gone are done, or queued on the archive's lane.
void after_writes(Host& host, const Lifeline& lifeline, std::function<void()> then);

bool is_about_a_parcel(const Message& message);

// A node's side of protocol/refounding_messages.h.
class RefoundingServer {
 public:
  // `leave` ends the node's part in that run, if it has one. `changed` follows each change of a run's files.
  RefoundingServer(Host& host, std::uint32_t threads, std::function<void(RunId)> leave,
                   std::function<void()> changed)
      : host_(host), threads_(threads), leave_(std::move(leave)), changed_(std::move(changed)) {}

  static bool takes(const Message& message);
  // `running` is that run, if the node sees it going on under a leader.
  void receive(Peer from, RunId run, Message& message, const Setup* running);
  // Of the run that the node joins. It stands in for the file, if that is damaged later.
  void keep_spare(std::shared_ptr<const Setup> setup) { spare_ = std::move(setup); }
  // Its holdings then name the cluster's nodes. The register must outlive this.
  void tell_of(const PeerRegister& peers) { peers_ = &peers; }
  // For a node that still steers a run which this one is not in.
  void tell_of_end(Peer to, RunId run, bool dispersed = false);
  // The same for one that this node is in.
  void pass_on_end(Peer to, RunId run, const EndNotice& ended);

  // The run that a command has taken the node out of, or 0. Until the time is up, only a command brings it
  // back.
  RunId left() const { return left_; }
  Nanos left_until() const { return left_until_; }
  void come_back();
  void disconnected(Peer peer);
  void set_draining(bool draining) { draining_ = draining; }
  bool busy() const { return busy_; }
  void forget_unused_logs();

 private:
  void send(Peer to, RunId run, Message message);
  bool may_tell(Peer peer);
  void tell_holdings(RunId run, msg::HoldingsRequest request);
  void found(Peer from, RunId run, msg::Refound order);
  void move_logs(Peer from, RunId run, const Message& message);
  void take_on(Peer from, RunId run, const Message& request);
  void reply(RunId run, const Message& message);
  void obey(RunId run, std::function<void(Files&)> order);

  Host& host_;
  std::uint32_t threads_;
  std::function<void(RunId)> leave_;
  std::function<void()> changed_;
  std::shared_ptr<const Setup> spare_;
  bool draining_ = false;
  const PeerRegister* peers_ = nullptr;
  RunId left_ = 0;
  Nanos left_until_ = kNever;
  bool lapses_ = false;    // as in msg::HoldingsRequest
  Peer taker_ = 0;         // the command that has taken the node out
  Digest request_ = 0;     // that it is busy with
  std::set<Peer> askers_;  // of that
  bool busy_ = false;      // requests are dropped meanwhile, and come again
  std::set<Peer> told_;    // of an end, lately
  Nanos forget_told_at_ = INT64_MIN;
  std::pair<RunId, EndNotice> last_told_;
  Parcel own_log_;  // as the last Holdings had it
  ParcelAssembly new_log_;
  Peer new_log_from_ = 0;
  msg::Refound waiting_order_;  // for that
  Nanos logs_kept_until_ = kNever;
  Lifeline lifeline_;
};

}  // namespace myelin
