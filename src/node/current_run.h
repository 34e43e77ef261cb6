#pragma once

#include "archive/messages.h"
#include "node/joining.h"
#include "node/participant.h"
#include "node/peer_register.h"
#include "node/refounding_server.h"
#include "node/run_host.h"

namespace myelin {

// Decides which run a node takes part in, and hands that run its messages.
class CurrentRun {
 public:
  CurrentRun(Host& host, const NodeIdentity& identity, const PeerRegister& peers, StoredRuns& stored);

  // These two throw DecodeError. The first comes before any use of a message, and says whether it counts.
  bool admits(Peer from, const Envelope& envelope);
  void receive(Peer from, Envelope& envelope);
  void disconnected(Peer peer);
  Nanos poll();
  // Without storing anything, since the run's files are about to go or to be rewritten.
  void abandon(RunId run);
  // The archive has added to the run's files, which the participant reads only when it is made.
  void note_repair(RunId run);

  const Participant* participant() const { return participant_ ? &*participant_ : nullptr; }
  Participant* in(RunId run) { return participant_ && participant_->id() == run ? &*participant_ : nullptr; }
  // It is reading or writing a run's files in order to take part.
  bool joining() const { return joining_; }
  // The run that a command has taken the node out of, or 0.
  RunId left() const { return refounding_.left(); }
  const Tenure& tenure() const { return tenure_; }
  archive::OpenRun open() const;
  // The run that keeps this node from others.
  msg::Occupant occupant() const;
  RunId open_run() const;  // as in msg::Occupancy
  // The node then asks to leave a live run, leaves one that is over, and follows no invitation.
  void set_draining(bool draining) { refounding_.set_draining(draining_ = draining); }

  // Of the run's nodes: the cluster has none of that name, as far as this one knows.
  bool is_unknown(NodeId node) const { return run_host_->retired(node); }

 private:
  struct Asker {
    Peer peer;
    RunId run;
  };
  struct OpenRequest {
    Asker asker;
    msg::Open open;
    std::uint32_t generation;
  };
  // A command keeps its nodes until its run is under way, or another could take them.
  struct Claim {
    Peer command;
    RunId run;
    Nanos since;
  };

  // What the node was when a command took it out of a run, to found that anew.
  struct Absence {
    msg::Occupant occupant;
    RunId run = 0;  // if it knew of no end
  };

  bool is_absent() const { return !participant_ && absence_.run != 0 && absence_.run == refounding_.left(); }
  bool kept() const { return participant_ && tenure_.keeps_cluster(participant_->progress()); }
  bool missed_end() const { return participant_ && tenure_.missed_end(participant_->progress()); }
  bool running() const { return participant_ && participant_->in_progress() && !missed_end(); }

  void hear_of_newcomers(Peer from, Message& message);
  void request_roster(NodeId from, RunId run);
  void hear_of_other_run(Peer from, const Envelope& envelope);
  void receive(OpenRequest request);
  void receive(const Asker& asker, const msg::Claim& claim);
  // Why the node takes no other run. Empty if it does, or cannot tell yet.
  std::string occupation() const;
  RunId claimant() const;  // 0 if there is none
  bool claimed() const { return participant_ && claimant() == participant_->id(); }
  void claim_for(const Asker& asker);
  void reply(const Asker& asker, std::string refusal, bool disk_failed = false);
  void store_lists(const Asker& asker, std::vector<msg::ListPiece> lists);
  void supersede(const OpenRequest& request);
  void reload(RunId run);
  bool has_been_given(const msg::Restoring& restoring);
  void rejoin();
  void join(std::optional<Asker> asker, std::function<Joined(Files&)> work);
  void end_joining();
  void leave(RunId run);
  void leave_for_founding(RunId run);
  void shelve();
  void request_setup(NodeId from, RunId run);
  void send_setup(Peer to);

  Host& host_;
  const NodeIdentity& identity_;
  const PeerRegister& peers_;
  StoredRuns& stored_;
  std::optional<RunHost> run_host_;
  std::optional<Participant> participant_;
  Tenure tenure_;
  RunGeneration declined_;
  RunId shelved_ = 0;  // it is over, and left to the repair of stored runs
  bool draining_ = false;
  Nanos joined_at_ = 0;
  Nanos left_at_ = host_.now();  // or the process's start
  RunId measured_ = 0;           // whose memory the process's peak is
  bool founder_ = false;         // it joined at the run's launch, and has not restarted
  RefoundingServer refounding_{host_, identity_.threads,
                               std::bind_front(&CurrentRun::leave_for_founding, this),
                               [this] { stored_.forget(); }};
  std::optional<Claim> claim_;
  Absence absence_;
  bool joining_ = false;
  std::pair<RunId, std::shared_ptr<const consensus::Marks>>
      voted_;                   // before it left to load a restored module
  std::uint32_t restored_ = 0;  // the last msg::Restoring::serial that it has read its disk for
  bool outdated_ = false;       // the disk may have more of the run than the participant has
  std::optional<OpenRequest> deferred_;
  Nanos request_setup_at_ = INT64_MIN;
  Nanos request_roster_at_ = INT64_MIN;
  NodeId asked_for_setup_ = kNoNode;
  bool sending_setup_ = false;
  Lifeline lifeline_;
};

}  // namespace myelin
