#pragma once

#include <map>
#include <set>

#include "client/cluster/cluster_file.h"
#include "platform/posix/posix_host.h"
#include "protocol/messages.h"

namespace myelin {

// Asks all nodes one question at a time, and does without those that once gave no answer.
class NodeRound final : Actor {
 public:
  NodeRound(const std::vector<NodeSpec>& nodes, const Bytes& key)
      : host_(PosixHost::open({.nodes = addresses_of(nodes), .key = key})) {
    for (NodeId node = 0; node < nodes.size(); ++node) awaited_.insert(node);
  }

  void send(NodeId node, Bytes message) { host_->send(node, Channel::kUrgent, std::move(message)); }

  // It waits for no more than `enough` answers.
  template <class Answer>
  std::map<NodeId, Answer> ask(const Bytes& question, std::size_t enough = SIZE_MAX) {
    answers_.clear();
    for (const NodeId node : awaited_) send(node, question);
    deadline_ = host_->now() + kTimeToAnswer;
    enough_ = enough;
    host_->run(*this);
    awaited_.clear();
    std::map<NodeId, Answer> answers;
    for (auto& [node, message] : answers_) {
      awaited_.insert(node);
      if (auto* answer = std::get_if<Answer>(&message)) answers[node] = std::move(*answer);
    }
    return answers;
  }

 private:
  static constexpr Nanos kTimeToAnswer = kSecond;

  void receive(Peer from, ByteView message) override {
    if (awaited_.erase(from) > 0) answers_[from] = decode_envelope(message).message;
  }
  void disconnected(Peer peer) override { awaited_.erase(peer); }
  Nanos poll() override {
    if (awaited_.empty() || answers_.size() >= enough_ || host_->now() >= deadline_) host_->stop();
    return deadline_;
  }

  std::unique_ptr<PosixHost> host_;
  std::set<NodeId> awaited_;
  std::map<NodeId, Message> answers_;
  std::size_t enough_ = 0;
  Nanos deadline_ = 0;
};

}  // namespace myelin
