#include "client/cluster/node_claims.h"

#include <fmt/core.h>

namespace myelin {
namespace {

constexpr Nanos kClaimPeriod = 100 * kMillisecond;
constexpr Nanos kWaitForSilentNodes = kSecond;
// For another command to begin its run, to give way, or to end.
constexpr Nanos kWaitForRival = 5 * kSecond;

}  // namespace

void NodeClaims::receive(NodeId from, msg::Claimed answer) {
  if (from >= answers_.size() || answer.attempt != claim_.attempt) return;
  if (!answer.refusal.empty()) return refuse(from, answer.refusal);
  answers_[from] = std::move(answer);
}

void NodeClaims::refuse(NodeId node, const std::string& reason) {
  refusal_ = fmt::format("node {} refuses the run: {}", cluster_.setup().nodes[node].name, reason);
  answers_.clear();
}

void NodeClaims::attempt(bool takes) {
  claim_ = {claim_.attempt + 1, takes};
  begin();
  first_answer_.reset();
  ask_at_ = 0;
}

NodeId NodeClaims::contested() const {
  NodeId found = kNoNode;
  for (NodeId node = 0; node < answers_.size(); ++node) {
    if (!answers_[node] || answers_[node]->rival == 0 || !cluster_.nodes()[node].reachable) continue;
    if (found == kNoNode || answers_[node]->rival < answers_[found]->rival) found = node;
  }
  return found;
}

// While the nodes are starting, two commands may each reach others. They cannot both have a majority.
bool NodeClaims::has_heard_enough(Outbox& out) {
  std::size_t answered = 0;
  std::size_t down = 0;
  for (NodeId node = 0; node < answers_.size(); ++node) {
    const NodeView& view = cluster_.nodes()[node];
    if (answers_[node]) {
      ++answered;
    } else if (cluster_.setup().nodes[node].retired || (!view.reachable && view.disconnections > 0)) {
      ++down;
    }
  }
  if (answered == 0) return false;
  if (!first_answer_) first_answer_ = out.now;
  return (answered + down == answers_.size() && answered > down) ||
         out.due(*first_answer_ + kWaitForSilentNodes);
}

void NodeClaims::poll(Outbox& out) {
  if (settled()) return;
  if (!began_) began_ = out.now;
  const bool overdue = out.due(*began_ + kWaitForRival);
  if (const NodeId node = contested(); node != kNoNode) {
    if (overdue) return refuse(node, "another run is starting");
    if (claim_.takes && answers_[node]->rival < out.run) attempt(false);
  } else if (has_heard_enough(out) || (overdue && !first_answer_)) {
    if (claim_.takes) return answers_.clear();
    attempt(true);
  }
  if (!out.every(kClaimPeriod, ask_at_)) return;
  for (NodeId node = 0; node < answers_.size(); ++node) {
    if (!cluster_.setup().nodes[node].retired) out.send(node, claim_);
  }
}

}  // namespace myelin
