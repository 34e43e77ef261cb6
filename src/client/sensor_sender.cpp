#include "client/sensor_sender.h"

namespace myelin {
namespace {

using Kind = msg::Offer::Kind;

constexpr Nanos kResendPeriod = 25 * kMillisecond;
// Samples for ticks far ahead are unanswered for long, and it is the oldest that the run needs.
constexpr std::size_t kResendBytes = std::size_t{32} << 10;
constexpr std::size_t kMessageBytes = std::size_t{256} << 10;
// Of interventions that are sent again with the offers that close their ticks.
constexpr std::size_t kRidingBytes = std::size_t{32} << 10;
constexpr Nanos kGraceAfterEnd = 250 * kMillisecond;

std::size_t bytes_on_wire(const msg::Offer& offer) { return 16 + bytes_of(offer.sample.values).size(); }

}  // namespace

SensorSender::SensorSender(const ClusterView& cluster, std::uint32_t sensor, bool intervenes)
    : cluster_(cluster), sensor_(sensor), intervenes_(intervenes) {}

void SensorSender::offer(msg::Offer offer, Done done, bool replayed) {
  const Tick tick = offer.sample.tick;
  const std::uint32_t print = fingerprint_of(offer);
  pending_.emplace(tick, Pending{std::move(offer), print, replayed, kNever, std::move(done)});
  fresh_.push_back(tick);
}

void SensorSender::receive(const msg::Answers& answers) {
  const bool outdated = answers.clock != 0 && offered_under_ != 0 && answers.clock != offered_under_;
  for (const msg::Answer& answer : answers.answers) {
    if (outdated && answer.outcome == msg::Answer::Outcome::kError) continue;
    std::vector<Done> answered;
    for (auto [at, end] = pending_.equal_range(answer.tick); at != end;) {
      Pending& pending = at->second;
      if (pending.fingerprint == answer.fingerprint) {
        answered.push_back(std::move(pending.done));
        at = pending_.erase(at);
      } else {
        ++at;
      }
    }
    for (const Done& done : answered) done(answer);
  }
}

void SensorSender::send(const std::vector<Pending*>& batch, std::span<const NodeId> members, Outbox& out) {
  for (auto next = batch.begin(); next != batch.end();) {
    offered_under_ = cluster_.progress().clock;
    msg::Offers message{.sensor = sensor_, .replayed = (*next)->replayed, .clock = offered_under_};
    for (std::size_t bytes = 0;
         next != batch.end() && (*next)->replayed == message.replayed && bytes < kMessageBytes; ++next) {
      message.offers.push_back((*next)->offer);
      bytes += bytes_on_wire((*next)->offer);
    }
    if (intervenes_) add_interventions(message);
    out.send(members, std::move(message));
  }
}

// A message arrives whole or not at all, so no member can seal a tick without its interventions.
void SensorSender::add_interventions(msg::Offers& message) const {
  Tick closed = -1;
  for (const msg::Offer& offer : message.offers) {
    if (offer.kind == Kind::kNothing) closed = std::max(closed, offer.sample.tick);
  }
  std::erase_if(message.offers, [&](const msg::Offer& offer) {
    return offer.kind == Kind::kSample && offer.sample.tick <= closed;
  });
  for (auto next = pending_.begin(); next != pending_.end() && next->first <= closed; ++next) {
    if (next->second.offer.kind == Kind::kSample) message.offers.push_back(next->second.offer);
  }
}

void SensorSender::resend_oldest(Outbox& out, Nanos sent_by) {
  std::vector<Pending*> batch;
  std::size_t bytes = 0;
  for (auto& [tick, pending] : pending_) {
    // A sealed tick is answered at once, or as soon as it has its marker.
    if (bytes >= (tick < cluster_.progress().sealed[sensor_] ? kMessageBytes : kResendBytes)) break;
    if (pending.sent == kNever) continue;
    bytes += bytes_on_wire(pending.offer);
    if (pending.sent > sent_by) continue;
    pending.sent = out.now;
    batch.push_back(&pending);
  }
  // Behind a long queue the first copy may still be waiting, and a second would make the queue longer.
  std::vector<NodeId> members = cluster_.members();
  std::erase_if(members,
                [&](NodeId node) { return out.host.backlog(node, Channel::kUrgent) > kMessageBytes; });
  send(batch, members, out);
}

Tick SensorSender::earliest_unanswered(bool ride) const {
  std::size_t bytes = 0;
  for (const auto& [tick, pending] : pending_) {
    if (pending.offer.kind != Kind::kSample) continue;
    bytes += bytes_on_wire(pending.offer);
    if (!ride || bytes > kRidingBytes) return tick;
  }
  return kMaxTick;
}

void SensorSender::poll(Outbox& out, Tick held_from) {
  std::vector<Pending*> batch;
  for (const Tick tick : std::exchange(fresh_, {})) {
    for (auto [at, end] = pending_.equal_range(tick); at != end; ++at) {
      if (at->second.sent != kNever) continue;
      if (tick >= held_from && !(intervenes_ && at->second.offer.kind != Kind::kNothing)) {
        if (fresh_.empty() || fresh_.back() != tick) fresh_.push_back(tick);
        continue;
      }
      at->second.sent = out.now;
      batch.push_back(&at->second);
    }
  }
  send(batch, cluster_.members(), out);

  give_up_ = cluster_.ended() && !pending_.empty() ? std::min(give_up_, out.now + kGraceAfterEnd) : kNever;
  // In lock-step only the leader answers, and the last may not have.
  const NodeId leader = cluster_.leader();
  const bool taken_over = leader != kNoNode && std::exchange(leader_, leader) != leader;
  if (pending_.empty()) return;
  if (cluster_.stored() || out.due(give_up_)) {
    give_up_ = kNever;
    for (auto& [tick, pending] : std::exchange(pending_, {})) pending.done(std::nullopt);
    if (!fresh_.empty()) out.wake = out.now;
  } else if (out.every(kResendPeriod, next_resend_) || taken_over) {
    resend_oldest(out, out.now - (taken_over ? 1 : kResendPeriod));
  }
}

}  // namespace myelin
