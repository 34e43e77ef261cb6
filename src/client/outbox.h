#pragma once

#include "platform/host.h"
#include "protocol/messages.h"

namespace myelin {

// How the parts of a client reach the nodes during one poll.
struct Outbox {
  Host& host;
  RunId run;
  Nanos now;
  Nanos wake = kNever;

  void send(std::span<const NodeId> nodes, Message message) const {
    const Bytes bytes = encode_envelope({run, std::move(message)});
    for (const NodeId node : nodes) host.send(node, Channel::kUrgent, bytes);
  }
  void send_ahead(std::span<const NodeId> nodes, Message message) const {
    const Bytes bytes = encode_envelope({run, std::move(message)});
    for (const NodeId node : nodes) host.send_ahead(node, bytes);
  }
  void send(NodeId node, Message message) const { send({&node, 1}, std::move(message)); }

  // Whether `time` has come. If not, there will be a poll then.
  bool due(Nanos time) {
    if (time > now) wake = std::min(wake, time);
    return time <= now;
  }
  // Whether `next` has come, which then moves a period on.
  bool every(Nanos period, Nanos& next) {
    if (!due(next)) return false;
    next = now + period;
    wake = std::min(wake, next);
    return true;
  }
};

}  // namespace myelin
