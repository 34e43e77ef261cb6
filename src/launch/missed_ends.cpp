#include "launch/missed_ends.h"

#include <map>
#include <set>

#include "archive/messages.h"
#include "client/cluster_file.h"
#include "platform/posix/posix_host.h"
#include "protocol/end_notice.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToAnswer = kSecond;

// Asks all nodes one question at a time, and does without those that once gave no answer.
class Round final : Actor {
 public:
  Round(const std::vector<NodeSpec>& nodes, const Bytes& key)
      : host_(PosixHost::open({.nodes = addresses_of(nodes), .key = key})) {
    for (NodeId node = 0; node < nodes.size(); ++node) awaited_.insert(node);
  }

  void send(NodeId node, Bytes message) { host_->send(node, Channel::kUrgent, std::move(message)); }

  template <class Answer>
  std::map<NodeId, Answer> ask(const Bytes& question) {
    answers_.clear();
    for (const NodeId node : awaited_) send(node, question);
    deadline_ = host_->now() + kTimeToAnswer;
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
  void receive(Peer from, ByteView message) override {
    if (awaited_.erase(from) > 0) answers_[from] = decode_envelope(message).message;
  }
  void disconnected(Peer peer) override { awaited_.erase(peer); }
  Nanos poll() override {
    if (awaited_.empty() || host_->now() >= deadline_) host_->stop();
    return deadline_;
  }

  std::unique_ptr<PosixHost> host_;
  std::set<NodeId> awaited_;
  std::map<NodeId, Message> answers_;
  Nanos deadline_ = 0;
};

// The node weighs each word as it would another node's: the run may have been resumed since.
void tell_of_end(Round& round, RunId run, bool deleted) {
  const Bytes question = encode_envelope({run, msg::StatusRequest{.generation = 0}});
  const auto statuses = round.ask<msg::Status>(question);
  for (const auto& [node, own] : statuses) {
    if (own.role != msg::Status::Role::kWorker || own.progress.over()) continue;
    for (const auto& [teller, told] : statuses) {
      if (!told.progress.over()) continue;
      const msg::Roster roster = told.roster.value_or(msg::Roster());
      round.send(node, EndNotice::of(told.progress, roster.foundings).message(run));
    }
    if (deleted) round.send(node, EndNotice{UINT32_MAX, {INT64_MAX, own.progress.clock}}.message(run));
  }
  round.ask<msg::Status>(question);  // its answer shows that a node has had what went before
}

}  // namespace

void tell_of_missed_ends(const std::vector<NodeSpec>& nodes, const Bytes& key) {
  Round round(nodes, key);
  std::set<RunId> leaderless;
  std::set<RunId> deleted;
  for (const auto& [node, answer] :
       round.ask<msg::Archive>(archive::encode_message(0, archive::CatalogRequest{}))) {
    const archive::Message message = archive::decode_message(answer.message);
    const auto* catalog = std::get_if<archive::Catalog>(&message);
    if (catalog == nullptr || !catalog->contents) continue;
    if (catalog->open.run != 0 && !catalog->open.led) leaderless.insert(catalog->open.run);
    deleted.insert(catalog->contents->deleted.begin(), catalog->contents->deleted.end());
  }
  for (const RunId run : leaderless) tell_of_end(round, run, deleted.contains(run));
}

}  // namespace myelin
