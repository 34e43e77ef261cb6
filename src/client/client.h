// A client of one run, as a state machine without threads or clocks of its own. connection.h wraps it for
// programs. Nothing is sent outside poll(), so whoever calls a part must see that a poll follows.
#pragma once

#include "client/actuators/actuator_stream.h"
#include "client/cluster/node_claims.h"
#include "client/commands.h"
#include "client/inputs/leader_plea.h"
#include "client/inputs/sensor_sender.h"
#include "client/repair/inspections.h"
#include "client/steps/step_lease.h"

namespace myelin {

class Client final : public Actor {
 public:
  Client(Host& host, std::shared_ptr<const Setup> setup);

  ClusterView& cluster() { return cluster_; }
  Commands& commands() { return commands_; }
  NodeClaims& claims() { return claims_; }
  StepLease& step_lease() { return step_lease_; }
  Inspections& inspections() { return inspections_; }
  SensorSender& sensor(std::uint32_t sensor) { return sensors_.at(sensor); }
  // By the quickest way, if it can still make a deadline.
  void offer_live(std::uint32_t index, msg::Offer offer, SensorSender::Done done);
  // A stream ends when its owner drops it, and must not be used after the client is gone.
  std::shared_ptr<RecordStream> read(RecordStream::Request request);
  std::shared_ptr<ActuatorStream> actuator(std::uint32_t actuator, Tick from = msg::kFromNow);

  // A step waits, which only the leader can take.
  void miss_leader();

  // For a caller that numbers the nodes by the setup alone.
  void take_no_nodes_in() { takes_nodes_in_ = false; }
  // Goes on over another host's connections.
  void move_to(Host& host);

  void receive(Peer from, ByteView message) override;
  void disconnected(Peer peer) override { cluster_.disconnected(peer); }
  Nanos poll() override;

 private:
  void poll_sensors(Outbox& out);
  void receive_items(NodeId node, msg::Items items);

  Host* host_;
  std::shared_ptr<const Setup> setup_;
  std::uint64_t spread_;
  ClusterView cluster_;
  Commands commands_;
  NodeClaims claims_{cluster_};
  StepLease step_lease_{cluster_};
  Inspections inspections_;
  std::vector<SensorSender> sensors_;
  LeaderPlea plea_;
  bool misses_leader_ = false;
  bool takes_nodes_in_ = true;
  std::multimap<StreamId, std::shared_ptr<RecordStream>> streams_;
  std::vector<std::shared_ptr<ActuatorStream>> actuators_;
};

}  // namespace myelin
