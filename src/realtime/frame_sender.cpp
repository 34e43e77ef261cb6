#include "realtime/frame_sender.h"

#include "protocol/dense_ticks.h"
#include "protocol/turns.h"

namespace myelin {
namespace {

// In bytes or spikes.
constexpr std::size_t kFullMessage = 256 << 10;
// Modules that are behind are at different ticks, and each would send by itself when threads are scarcest.
constexpr Nanos kBusyGap = 3 * kTickLength / 2;

// A node that is behind a source's memory catches up from its twin, so it has no use for later frames.
// One that is behind a relay's gets the rest from the source.
Tick first_to_send(Peer peer, const Audience::Subscription& subscription, Tick next) {
  const bool skips = is_client(peer) || subscription.leg == msg::Leg::kFromRelay;
  return skips ? std::max(next, subscription.source.from()) : next;
}

bool is_worth_a_frame(Tick unsent, const Audience::Subscription& subscription) {
  if (subscription.leg == msg::Leg::kFromRelay) return unsent > 0;
  // A frame to a relay makes two, and the next departure is sure to come.
  if (subscription.leg == msg::Leg::kToRelay) return unsent + kTimetableTicks > subscription.cadence.batch;
  // A tick or two of a long link are not.
  return 4 * unsent >= subscription.cadence.batch;
}

}  // namespace

Tick FrameSender::due_at(const Audience::Subscriber& subscriber, const Audience::Subscription& subscription,
                         Tick first) const {
  const Tick batch = subscription.batch_in_turns;
  if (batch == 0) return subscription.cadence.due_at(first);
  const Feed& feed = context_.run->feeds[subscription.feed];
  const std::optional<std::uint8_t> turn = context_.turns[feed.source];
  if (!turn) return subscription.cadence.due_at(first);
  if (&subscription == subscriber.pacemaker) return end_of_turn(first, batch, *turn);
  // Or a module that is a tick ahead of the pacemaker's would always send just before it.
  const bool is_tied = subscriber.pacemaker != nullptr && batch == subscriber.pacemaker->batch_in_turns;
  return first + std::min(batch + (is_tied ? 1 : 0), feed.reach);
}

Tick FrameSender::unsent(Peer peer, const Audience::Subscription& subscription) const {
  const Tick first = first_to_send(peer, subscription, subscription.next);
  return subscription.source.end_from(first) - first;
}

bool FrameSender::is_due(const Audience::Subscriber& subscriber,
                         const Audience::Subscription& subscription) const {
  const Tick first = first_to_send(subscriber.peer, subscription, subscription.next);
  const Tick end = subscription.source.end_from(first);
  if (end <= first) return false;
  if (subscription.leg != msg::Leg::kFromRelay) return end >= due_at(subscriber, subscription, first);
  // It waits for this node's next departure, unless its target needs it to get that far.
  return first + context_.run->feeds[subscription.feed].reach <
         round_down(subscriber.departed, kTimetableTicks) + kTimetableTicks;
}

FrameSender::Readiness FrameSender::readiness(const Sharing& sharing,
                                              const Audience::Subscriber& subscriber) const {
  const Feeds& feeds = context_.run->feeds;
  // A crowded plan also waits for modules that lack inputs, which only a timetable allows for.
  const auto may_wait = [&](Cadence cadence) {
    return cadence.timetabled || (cadence.batch > 1 && !context_.run->plan.crowded);
  };
  Tick departure = kMaxTick;
  for (const auto& subscription : subscriber.subscriptions) {
    if (!is_due(subscriber, *subscription)) continue;
    if (!may_wait(subscription->cadence)) return Readiness::kReady;
    departure = std::min(departure, due_at(subscriber, *subscription, subscription->next));
  }
  if (departure == kMaxTick) return Readiness::kNotDue;
  // A module that has missed an earlier departure is not waited for.
  const auto is_awaited = [&](const auto& subscription) {
    const Feed& feed = feeds[subscription->feed];
    const Tick next = subscription->next;
    if (!may_wait(subscription->cadence) || due_at(subscriber, *subscription, next) != departure)
      return false;
    const Track& source = subscription->source;
    return source.from() <= next && next <= source.to() && source.to() < departure &&
           departure <= sharing.bound_for[feed.source];
  };
  return std::ranges::any_of(subscriber.subscriptions, is_awaited) ? Readiness::kIncomplete
                                                                   : Readiness::kReady;
}

void FrameSender::send_now(const Audience::Subscriber& subscriber) {
  const auto due = [&](const auto& subscription) { return is_due(subscriber, *subscription); };
  if (std::ranges::any_of(subscriber.subscriptions, due)) send(subscriber);
}

void FrameSender::send_or_hold(const Sharing& sharing, const Audience::Subscriber& subscriber, Nanos now) {
  // It is cleared first, so that a hold which another thread begins meanwhile stays.
  const Nanos since = std::min(subscriber.held_since.exchange(kNever), now);
  const Readiness state = readiness(sharing, subscriber);
  if (state == Readiness::kNotDue) return;
  if (state == Readiness::kReady || now >= since + Sharing::kPatience) return send(subscriber);
  subscriber.held_since = since;
}

void FrameSender::review(const std::shared_ptr<const Audience>& audience, ModuleId module, Nanos began) {
  const auto found = audience->of_module.find(module);
  if (found == audience->of_module.end()) return;
  for (const auto& [subscriber, subscription] : found->second) {
    if (!is_due(*subscriber, *subscription)) continue;
    if (due_since_ == kNever) {
      due_since_ = began;
      noticed_at_ = context_.host->now();
      if (!sharing_) sharing_ = audience->sharing;
    }
    const auto is_listed = [listed = subscriber](const auto& due) { return due.get() == listed; };
    if (std::ranges::none_of(due_, is_listed)) due_.emplace_back(audience, subscriber);
  }
}

void FrameSender::send_due(bool busy) {
  const Nanos now = context_.host->now();
  context_.figures.holding.add(now - noticed_at_);
  bool holds = false;
  std::erase_if(due_, [&](const auto& subscriber) {
    if (busy && !is_client(subscriber->peer) && now < subscriber->sent_at + kBusyGap) return false;
    send_or_hold(*sharing_, *subscriber, now);
    holds |= subscriber->held_since != kNever;
    return true;
  });
  if (holds && sharing_->next_poll > now + 2 * Sharing::kPatience) context_.host->post([] {});
  due_since_ = due_.empty() ? kNever : now;
}

// Takes the next ticks of a subscription, unless there are none.
bool FrameSender::cut(Peer peer, Audience::Subscription& subscription) {
  const Feed& feed = context_.run->feeds[subscription.feed];
  for (Tick next = subscription.next;;) {
    const Tick first = first_to_send(peer, subscription, next);
    if (first > kMaxTick) return false;
    ticks_.reset(first);
    subscription.source.read(first, first + kMaxFrameTicks, [&](Track::Values values) {
      feed.kind == Feed::Kind::kLink && !values.empty()
          ? ticks_.push_within(unpacked(values, neurons_), feed.senders)
          : ticks_.push(values);
      return ticks_.count() < kFullMessage;
    });
    if (ticks_.to() == first) return false;
    if (subscription.next.compare_exchange_strong(next, ticks_.to())) return true;
  }
}

void FrameSender::send(const Audience::Subscriber& subscriber) {
  for (const auto& subscription : subscriber.subscriptions) __builtin_prefetch(subscription.get(), 1);
  msg::Frames message;
  message.frames.reserve(subscriber.subscriptions.size());
  std::size_t size = 0;
  std::uint64_t null_frames = 0;
  bool full = false;
  for (const std::shared_ptr<Audience::Subscription>& subscription : subscriber.subscriptions) {
    const Feed& feed = context_.run->feeds[subscription->feed];
    const bool goes = subscription.get() == subscriber.pacemaker ||
                      is_worth_a_frame(unsent(subscriber.peer, *subscription), *subscription);
    if (!goes || !cut(subscriber.peer, *subscription)) continue;
    const Frame& frame =
        message.frames.emplace_back(subscription->feed, ticks_.from(), ticks_.to(), feed.encode(ticks_));
    // Before the relayed links are looked at: one that comes meanwhile is either seen here, or found due.
    if (feed.kind == Feed::Kind::kLink && subscription->leg != msg::Leg::kFromRelay &&
        frame.to > subscriber.departed)
      subscriber.departed = frame.to;
    null_frames += frame.data.empty() ? 1 : 0;
    // Dense spikes take little room, but as long to code.
    size += std::max(frame.data.size(), ticks_.count()) + sizeof frame;
    full |= size >= kFullMessage || frame.to - frame.from == kMaxFrameTicks;
    if (size >= kFullMessage) break;
  }
  if (message.frames.empty()) return;
  subscriber.sent_at = context_.host->now();
  context_.figures.null_frames += null_frames;
  if (!is_client(subscriber.peer)) context_.round_trips.stamp(subscriber.peer, message, context_.host->now());
  context_.send(subscriber.peer, std::move(message));
  if (full && !context_.frames_left.exchange(true)) context_.host->post([] {});
}

}  // namespace myelin
