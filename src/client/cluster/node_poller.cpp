#include "client/cluster/node_poller.h"

#include <thread>

#include "protocol/messages.h"

namespace myelin {

NodePoller::NodePoller(const std::vector<NodeSpec>& nodes, const Bytes& key)
    : host_(PosixHost::open({.nodes = addresses_of(nodes), .key = key})), responsive_(nodes.size(), true) {}

const NodePoller::Answers& NodePoller::ask(RunId run, const std::function<Request(NodeId)>& request_for) {
  constexpr Nanos kTimeToAnswer = 2 * kSecond;
  ++serial_;
  answers_.assign(responsive_.size(), std::nullopt);
  for (NodeId node = 0; node < answers_.size(); ++node)
    host_->send(node, Channel::kUrgent, encode_envelope({run, msg::NodeRequest{serial_, request_for(node)}}));
  deadline_ = host_->now() + kTimeToAnswer;
  host_->run(*this);
  for (NodeId node = 0; node < answers_.size(); ++node) responsive_[node] = answers_[node].has_value();
  return answers_;
}

void NodePoller::pause() { std::this_thread::sleep_for(std::chrono::milliseconds(50)); }

void NodePoller::receive(Peer from, ByteView message) {
  Envelope envelope = decode_envelope(message);
  auto* answer = std::get_if<msg::Occupancy>(&envelope.message);
  MYELIN_WELL_FORMED(answer != nullptr);
  responsive_[from] = true;
  if (answer->serial == serial_) answers_[from] = std::move(*answer);
}

Nanos NodePoller::poll() {
  bool waits = false;
  for (NodeId node = 0; node < answers_.size(); ++node) waits |= responsive_[node] && !answers_[node];
  if (!waits || host_->now() >= deadline_) host_->stop();
  return deadline_;
}

}  // namespace myelin
