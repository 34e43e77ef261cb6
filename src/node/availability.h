#pragma once

#include <set>

#include "archive/service.h"
#include "node/command_queue.h"
#include "node/current_run.h"

namespace myelin {

// A node's part in a cluster that is shared and that changes: who may have it next, whether it is being
// drained, and which other nodes there are. None of this outlives the process.
class Availability {
 public:
  Availability(Host& host, NodeIdentity& identity, CurrentRun& current, archive::Service& archive)
      : host_(host), identity_(identity), current_(current), archive_(archive) {}

  // Says whether the message was for this. Throws DecodeError.
  bool receive(Peer from, const Envelope& envelope);
  void disconnected(Peer peer);
  void poll();

 private:
  using Service = msg::Occupancy::Service;

  void answer(Peer command, RunId run, const msg::NodeRequest& request);
  void obey(Peer command, const msg::Drain& drain);
  void learn(const msg::Peers& peers);
  void meet(const NodeSpec& node, std::span<const NodeSpec> listed_with);
  void volunteer(RunId run, const std::string& contact);
  void send(const std::string& name, RunId run, Message message);
  msg::Occupant occupant() const;

  Host& host_;
  NodeIdentity& identity_;
  CurrentRun& current_;
  archive::Service& archive_;
  CommandQueue queue_;
  Service service_ = Service::kInService;
  Peer drainer_ = kNoNode;
  std::set<std::string> drained_;  // other nodes
  RunId promised_to_ = 0;          // by volunteering
  Nanos promised_until_ = INT64_MIN;
  std::pair<RunId, std::size_t> nodes_met_;  // of the current run
};

}  // namespace myelin
