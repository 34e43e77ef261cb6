#include "client/refounder.h"

#include <fmt/core.h>

#include <utility>

#include "base/codec.h"
#include "base/errors.h"
#include "consensus/log_copy.h"

namespace myelin {
namespace {

constexpr Nanos kPingGap = 100 * kMillisecond;
constexpr Nanos kAskGap = 500 * kMillisecond;
// A node answers pings while its disk works on the request.
constexpr Nanos kSilence = 2 * kSecond;
constexpr std::size_t kIdleBacklogBytes = 1 << 16;

// The old log can still go on without this one, so it must call nothing committed that was not.
msg::Refound first_seed(const Refounding& plan) {
  auto log = decode<LogCopy>(plan.order->log);
  log.commit = plan.committed;
  return {plan.order->roster, encode(log)};
}

}  // namespace

Refounder::Refounder(Host& host, const Setup& setup, const Recollection& folder, Intent intent)
    : host_(host), setup_(setup), folder_(folder), intent_(intent) {
  ask_all(Step::kLook);
}

void Refounder::begin(Step step, Message request, const std::vector<NodeId>& nodes) {
  step_ = step;
  request_ = std::move(request);
  began_ = ping_at_ = host_.now();
  for (const NodeId node : nodes) awaited_[node] = {began_, began_};
}

void Refounder::ask_all(Step step) {
  holdings_.assign(setup_.nodes.size(), {});
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < holdings_.size(); ++node) {
    if (!setup_.nodes[node].retired && !unfit_.contains(node)) nodes.push_back(node);
  }
  begin(step, msg::HoldingsRequest{step == Step::kLeave}, nodes);
}

const Refounding& Refounder::result() const {
  if (!failure_.empty()) throw RunError(failure_);
  return plan_;
}

void Refounder::do_without(NodeId node, const std::string& reason) {
  unfit_.insert(node);
  holdings_[node].reset();
  mishap_ = fmt::format("node {}: {}", setup_.nodes[node].name, reason);
}

void Refounder::receive(Peer from, ByteView message) {
  Envelope envelope = decode_envelope(message);
  const auto awaited = awaited_.find(from);
  if (awaited == awaited_.end()) return;
  awaited->second.heard = host_.now();
  auto* holdings = std::get_if<msg::Holdings>(&envelope.message);
  const auto* answer = std::get_if<msg::Opened>(&envelope.message);
  if (holdings != nullptr && step_ == (holdings->left ? Step::kLeave : Step::kLook)) {
    if (holdings->running || !holdings->witness.silent()) holdings_[from] = std::move(*holdings);
    awaited_.erase(awaited);
  } else if (answer != nullptr && step_ >= Step::kFirstSeed) {
    if (!answer->refusal.empty()) do_without(from, answer->refusal);
    if (!answer->refusal.empty() && !answer->disk_failed) failure_ = mishap_;
    awaited_.erase(awaited);
  }
}

std::vector<NodeId> Refounder::answering() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < holdings_.size(); ++node) {
    if (holdings_[node]) nodes.push_back(node);
  }
  return nodes;
}

// Those that answer, with the old members first.
std::vector<NodeId> Refounder::new_members() const {
  std::vector<NodeId> nodes;
  for (const NodeId member : plan_.end.members) {
    const auto found =
        std::ranges::find(setup_.nodes, plan_.order->roster.nodes[member].name, &NodeSpec::name);
    const NodeId node = found - setup_.nodes.begin();
    if (found != setup_.nodes.end() && holdings_[node]) nodes.push_back(node);
  }
  return nodes;
}

void Refounder::plan(bool left) {
  const auto running =
      std::ranges::find_if(holdings_, [](const auto& found) { return found && found->running; });
  if (running != holdings_.end()) {
    plan_ = {.roster = (*running)->roster, .end = {{.saved = kMaxTick}}};
    return intent_ == Intent::kStop ? ask_all(Step::kLeave) : void();
  }
  plan_ = plan_refounding(setup_, holdings_, folder_, intent_, host_.random());
  failure_ = plan_.obstacle;
  if (intent_ == Intent::kStop && answering().empty())
    failure_ = mishap_.empty() ? "no node answers, so the run may still be going" : mishap_;
  if (!mishap_.empty() && !plan_.needed.empty()) plan_.doubt += "; " + mishap_;
  mishap_.clear();
  if (!failure_.empty()) return;
  if (!left) {
    const bool needed = intent_ == Intent::kStop ? !plan_.over : plan_.order.has_value();
    return needed ? ask_all(Step::kLeave) : plan_.order.reset();
  }
  if (plan_.order) return begin(Step::kFirstSeed, first_seed(plan_), {new_members().front()});
  if (intent_ == Intent::kStop) begin(Step::kDismiss, plan_.end, answering());
}

void Refounder::decide() {
  const Step finished = std::exchange(step_, Step::kDone);
  if (finished == Step::kDismiss && answering().empty()) failure_ = mishap_;
  if (finished == Step::kDismiss || !failure_.empty()) return;
  if (finished <= Step::kLeave) return plan(finished == Step::kLeave);
  if (!mishap_.empty()) return ask_all(Step::kLeave);
  if (finished == Step::kFirstSeed) return begin(Step::kMark, msg::Refound{plan_.order->roster}, answering());
  if (finished == Step::kMark) return begin(Step::kSeed, *plan_.order, new_members());
  plan_.roster = plan_.order->roster;
  if (intent_ == Intent::kStop) begin(Step::kDismiss, plan_.end, answering());
}

Nanos Refounder::poll() {
  if (done()) return kNever;
  Outbox out{host_, setup_.id, host_.now()};
  std::erase_if(awaited_, [&](const auto& entry) {
    const bool silent = out.due(entry.second.heard + kSilence);
    const bool given_up = silent || out.due(began_ + msg::kLongestLeave / 2);
    any_busy_ |= given_up && !silent;
    if (given_up && step_ >= Step::kFirstSeed) do_without(entry.first, "it stopped answering");
    return given_up;
  });
  if (awaited_.empty()) {
    decide();
    return out.now;
  }
  const bool ping = out.every(kPingGap, ping_at_);
  for (auto& [node, awaited] : awaited_) {
    // No run has the id 0, so the answer needs no disk.
    if (ping) host_.send(node, Channel::kUrgent, encode_envelope({0, msg::StatusRequest{}}));
    if (out.every(kAskGap, awaited.ask_at) && host_.backlog(node, Channel::kUrgent) < kIdleBacklogBytes)
      out.send(node, request_);
  }
  return out.wake;
}

}  // namespace myelin
