#include "client/refounder.h"

#include <fmt/core.h>

#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

constexpr Nanos kPingGap = 100 * kMillisecond;
constexpr Nanos kAskGap = 500 * kMillisecond;
// A node answers pings while its disk works on the request.
constexpr Nanos kSilence = 2 * kSecond;
constexpr std::size_t kIdleBacklogBytes = 1 << 16;

}  // namespace

Refounder::Refounder(Host& host, const Setup& setup, Intent intent)
    : host_(host), setup_(setup), intent_(intent) {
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
  begin(step, msg::HoldingsRequest{step == Step::kLeave}, silent());
}

std::vector<NodeId> Refounder::silent() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < holdings_.size(); ++node) {
    if (!holdings_[node] && !setup_.nodes[node].retired) nodes.push_back(node);
  }
  return nodes;
}

const std::optional<Refounding>& Refounder::result() const {
  if (!failure_.empty()) throw RunError(failure_);
  return plan_;
}

void Refounder::receive(Peer from, ByteView message) {
  Envelope envelope = decode_envelope(message);
  const auto awaited = awaited_.find(from);
  if (awaited == awaited_.end()) return;
  awaited->second.heard = host_.now();
  auto* holdings = std::get_if<msg::Holdings>(&envelope.message);
  const auto* answer = std::get_if<msg::Opened>(&envelope.message);
  if (holdings != nullptr && step_ == (holdings->left ? Step::kLeave : Step::kLook)) {
    holdings_[from] = std::move(*holdings);
    awaited_.erase(awaited);
  } else if (answer != nullptr && step_ >= Step::kSeed) {
    if (!answer->refusal.empty())
      failure_ = fmt::format("node {}: {}", setup_.nodes[from].name, answer->refusal);
    awaited_.erase(awaited);
  }
}

void Refounder::seed() {
  const auto name_of = [&](NodeId member) { return plan_->order->roster.nodes[member].name; };
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < holdings_.size(); ++node) {
    if (holdings_[node] && std::ranges::count(plan_->end.members, setup_.nodes[node].name, name_of) > 0)
      nodes.push_back(node);
  }
  begin(Step::kSeed, *plan_->order, nodes);
}

void Refounder::dismiss() {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < holdings_.size(); ++node) {
    if (holdings_[node]) nodes.push_back(node);
  }
  if (nodes.empty()) failure_ = "no node answers, so the run may still be going";
  begin(Step::kDismiss, plan_->end, nodes);
}

void Refounder::decide() {
  const Step finished = std::exchange(step_, Step::kDone);
  const auto running = [](const auto& holdings) { return holdings && holdings->running; };
  if (finished == Step::kDismiss || !failure_.empty()) return;
  if (finished == Step::kSeed) {
    plan_->roster = plan_->order->roster;
    return intent_ == Intent::kStop ? dismiss() : void();
  }
  plan_.reset();
  if (std::ranges::any_of(holdings_, running))
    return intent_ == Intent::kStop ? ask_all(Step::kLeave) : void();
  plan_ = plan_refounding(setup_, holdings_, intent_, host_.random());
  failure_ = plan_->obstacle;
  if (finished == Step::kLook) {
    const bool needed = intent_ == Intent::kStop ? !plan_->over : plan_->order.has_value();
    return needed ? ask_all(Step::kLeave) : plan_->order.reset();
  }
  if (plan_->order) return seed();
  if (intent_ == Intent::kStop) dismiss();
}

Nanos Refounder::poll() {
  if (done()) return kNever;
  Outbox out{host_, setup_.id, host_.now()};
  std::erase_if(awaited_, [&](const auto& entry) {
    const bool given_up = out.due(std::min(entry.second.heard + kSilence, began_ + msg::kLongestLeave / 2));
    if (given_up && step_ >= Step::kSeed)
      failure_ =
          fmt::format("node {} stopped answering: try the command again", setup_.nodes[entry.first].name);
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
