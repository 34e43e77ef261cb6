#pragma once

#include <map>

#include "platform/lifeline.h"
#include "protocol/run_context.h"
#include "store/tail.h"

namespace myelin {

// Answers the fetches of a module's other holders and of its reserve, at the least cost to this node's ticks.
class Shipper {
 public:
  explicit Shipper(RunContext& context) : context_(context) {}

  void receive(NodeId from, const msg::Fetch& fetch);
  void receive(NodeId from, const msg::StatePiece& receipt);
  // Holds the answer to a lean fetch back for a moment. Returns whether a checkpoint is to be made for it.
  bool await_fresh_checkpoint(NodeId to, const Tail& tail);
  void poll(const Tail& tail, Tick confirmed);

 private:
  // A large checkpoint, which goes in pieces, and the shipment that follows them.
  struct Transfer {
    CheckpointPtr checkpoint;
    msg::Shipment shipment;
    std::size_t offset = 0;
    bool trickles = false;  // whatever the asker's channel is
  };
  // What the asker has of the last such checkpoint. It outlasts the transfer, whose end may be lost.
  struct Received {
    std::weak_ptr<const Checkpoint> checkpoint;
    std::size_t bytes = 0;
    bool rewound = false;  // to there: each piece behind a gap brings the same receipt
  };
  struct Asker {
    msg::Fetch fetch{.from = kMaxTick};  // at first unlike any
    bool waiting = false;
    bool encoding = false;
    std::optional<Transfer> transfer;
    Received received;
    // A fetch that has crossed this checkpoint on the wire must not get it again.
    Tick sent_checkpoint = 0;
    Nanos sent_at = 0;
    Tick sent_until = 0;  // the end of the whole blocks in the last shipment
    Nanos sent_blocks_at = 0;
    Nanos in_vain_since = kNever;  // it has been sent blocks, and has not got on
    Nanos small_until = INT64_MIN;
    Nanos fresh_by = INT64_MIN;

    Channel channel() const { return fetch.in_reserve ? Channel::kTrickle : Channel::kBulk; }
    bool held_up() const { return encoding || (transfer && transfer->shipment.afresh); }
  };

  bool computes(NodeId asker, ModuleId module) const;
  bool is_spare(NodeId asker, ModuleId module) const;
  bool congested(NodeId to, Channel channel, std::size_t most_bytes);
  void answer(NodeId to, Asker& asker, const Tail& tail, Tick confirmed);
  void send_piece(NodeId to, Asker& asker, const Tail& tail);
  void send(NodeId to, Asker& asker, Channel channel, msg::Shipment shipment, const Tail& tail);
  void send_from_disk(NodeId to, Asker& asker, Channel channel, msg::Shipment shipment);

  RunContext& context_;
  std::map<NodeId, Asker> askers_;
  Lifeline lifeline_;
};

}  // namespace myelin
