#pragma once

#include <map>
#include <set>

#include "archive/service.h"
#include "node/command_queue.h"
#include "node/current_run.h"
#include "node/drain_mark.h"

namespace myelin {

// A node's part in a cluster that is shared and that changes: who may have it next, whether it is being
// drained, and which other nodes there are. Only a finished drain outlives the process.
class Availability {
 public:
  Availability(Host& host, const NodeIdentity& identity, PeerRegister& peers, CurrentRun& current,
               archive::Service& archive)
      : host_(host), identity_(identity), peers_(peers), current_(current), archive_(archive) {}

  // Says whether the message was for this. Throws DecodeError.
  bool receive(Peer from, const Envelope& envelope);
  void disconnected(Peer peer);
  Nanos poll();
  bool in_service() const { return service() == Service::kInService; }
  std::vector<NodeSpec> cluster();  // as in a status

 private:
  using Service = msg::Occupancy::Service;

  bool can_answer(RunId run, const msg::NodeRequest& request) const;
  void answer(Peer command, RunId run, const msg::NodeRequest& request);
  void obey(Peer command, const msg::Drain& drain);
  Service service() const;
  void follow_service();
  void follow_run();
  void review_missed_members();
  Nanos ask_for_unknown_members();
  std::vector<NodeSpec> added_and_connected() const;
  void meet_those_of_the_run(const std::vector<NodeSpec>& added);
  void learn(const msg::Peers& peers);
  // Returns those that it keeps.
  std::vector<std::string> retire(const std::vector<std::string>& names);
  std::optional<std::vector<std::string>> awaited_members() const;
  void volunteer(RunId run, const std::string& contact);
  void send(const std::string& name, RunId run, Message message);
  msg::Occupant occupant() const;

  Host& host_;
  const NodeIdentity& identity_;
  PeerRegister& peers_;
  CurrentRun& current_;
  archive::Service& archive_;
  CommandQueue queue_;
  DrainMark mark_{host_};
  std::map<Peer, std::pair<RunId, msg::NodeRequest>> deferred_;  // until the disk has been read
  std::optional<Peer> drainer_;
  std::set<std::string> drained_;  // other nodes
  RunId promised_to_ = 0;          // by volunteering
  Nanos promised_until_ = INT64_MIN;
  std::pair<RunId, std::size_t> nodes_met_;  // of the current run
  std::set<Peer> connected_;  // nodes that have sent something since their last connection ended
  Nanos ask_at_ = INT64_MIN;
};

}  // namespace myelin
