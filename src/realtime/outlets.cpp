#include "realtime/outlets.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "protocol/dense_ticks.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxBacklog = 4 << 20;
// In bytes or spikes. Coding them holds up the whole tick path.
constexpr std::size_t kFullMessage = 256 << 10;
// Catching up may take this many times the messages of keeping time. With more it might never end.
constexpr Nanos kCatchUpRate = 2;
constexpr Nanos kSlackForEachHold = 6;

}  // namespace

Outlets::Outlets(TickContext& context) : context_(context), outlets_(context.run->feeds.size()) {}

void Outlets::offer(FeedId feed, const Raster* source) {
  outlets_[feed].source = source;
  moved(feed);
}

void Outlets::expect(FeedId feed, Tick stop) {
  for (Subscription& subscription : outlets_[feed].subscriptions) {
    if (subscription.expected || stop - subscription.next < due_batch(feed, subscription.peer, stop))
      continue;
    subscription.expected = true;
    ++subscribers_[subscription.peer].expected;
  }
}

void Outlets::stop_expecting(Subscription& subscription) {
  if (std::exchange(subscription.expected, false)) --subscribers_[subscription.peer].expected;
}

void Outlets::moved(FeedId feed) {
  for (Subscription& subscription : outlets_[feed].subscriptions) {
    stop_expecting(subscription);
    review(feed, subscription);
  }
}

void Outlets::cancel_if(FeedId feed, const auto& unwanted) {
  std::erase_if(outlets_[feed].subscriptions, [&](Subscription& subscription) {
    if (!unwanted(subscription.peer)) return false;
    stop_expecting(subscription);
    return true;
  });
}

void Outlets::receive(Peer from, const msg::Subscribe& subscribe) {
  for (const msg::Want& want : subscribe.wants) {
    if (want.from == msg::kCancel) {
      cancel_if(want.feed, [from](Peer peer) { return peer == from; });
      continue;
    }
    auto& [source, subscriptions] = outlets_[want.feed];
    auto subscription = std::ranges::find(subscriptions, from, &Subscription::peer);
    if (subscription == subscriptions.end()) subscription = subscriptions.insert(subscription, {from});
    const Tick newest = std::max(context_.view.saved, source == nullptr ? 0 : source->to());
    subscription->next = want.from == msg::kFromNow ? newest : want.from;
    review(want.feed, *subscription);
  }
}

void Outlets::forget(Peer client) {
  for (FeedId feed = context_.run->feeds.of_actuator(0); feed < outlets_.size(); ++feed)
    cancel_if(feed, [client](Peer peer) { return peer == client; });
  subscribers_.erase(client);
  std::erase(due_, client);
}

void Outlets::follow_placement() {
  for (FeedId feed = 0; feed < context_.run->feeds.of_actuator(0); ++feed) {
    cancel_if(feed, [&](Peer node) {
      const Holder* holder = context_.view.placement->find(context_.run->feeds[feed].target, node);
      return holder == nullptr || !holder->computes;
    });
  }
}

Tick Outlets::unsent(FeedId feed, Subscription& subscription) const {
  const Raster* source = outlets_[feed].source;
  if (source == nullptr) return 0;
  if (is_client(subscription.peer)) subscription.next = std::max(subscription.next, source->from());
  // A node that is behind a source's memory catches up from its twin, so it has no use for later frames.
  return subscription.next < source->from() ? 0 : source->to() - subscription.next;
}

// A long link leaves its hop a round trip and two ticks, which is twice what a usual one takes. A short one
// sends larger batches while its source keeps time, if the hop is still quick enough for them.
Tick Outlets::due_batch(FeedId feed, Peer peer, Tick next_tick) const {
  const Feed& spec = context_.run->feeds[feed];
  if (spec.kind != Feed::Kind::kLink || peer == context_.self) return spec.batch;
  const Nanos round_trip = context_.round_trips.to(peer);
  const bool calm = !context_.pacer.hurried(next_tick - 1, context_.now) &&
                    round_trip / 2 <= (spec.reach - spec.calm_batch) * kTickLength;
  if (calm || !context_.pacer.keeps_time()) return calm ? spec.calm_batch : spec.batch;
  const Tick kept_for_the_hop = (round_trip + kTickLength / 2) / kTickLength + 2;
  return std::clamp(spec.reach - kept_for_the_hop, std::max<Tick>(spec.batch / 2, 1), spec.batch);
}

// Messages are what a run pays for, so each goes as late as its most pressing frame allows.
void Outlets::review(FeedId feed, Subscription& subscription) {
  const Feed& spec = context_.run->feeds[feed];
  const Peer peer = subscription.peer;
  const Tick ticks = unsent(feed, subscription);
  // Frames that are not due ride along, which gives their receivers slack for no message more.
  const Tick next_tick = subscription.next + ticks;
  const Tick batch = due_batch(feed, peer, next_tick);
  if (ticks < std::min({batch, spec.batch, std::max<Tick>(spec.batch / 4, 2)})) return;
  Subscriber& subscriber = subscribers_[peer];
  if (!std::exchange(subscription.ripe, true)) subscriber.ripe.push_back(feed);
  if (peer == context_.self || ticks < batch) return;

  const Nanos now = context_.now;
  if (subscriber.due_since == kNever) due_.push_back(peer);
  subscriber.due_since = std::min(subscriber.due_since, now);
  const bool is_link = spec.kind == Feed::Kind::kLink;
  const Nanos ration = std::max<Tick>(spec.batch / 2, 1) * kTickLength / kCatchUpRate;
  subscriber.soonest = std::min(subscriber.soonest,
                                is_link && context_.pacer.keeps_time() ? subscriber.sent_at + ration : now);
  subscriber.latest =
      std::min(subscriber.latest, is_link ? now + longest_hold(spec, peer, next_tick - 1, ticks) : now);
}

// Once time is short, a frame spends only a small part of its hop's slack on waiting for company.
Nanos Outlets::longest_hold(const Feed& link, Peer peer, Tick newest, Tick ticks) const {
  const Nanos allowance = context_.allowance(newest);
  if (!context_.pacer.keeps_time() || !context_.pacer.hurried(newest, context_.now)) return allowance;
  const Nanos slack = (link.reach - ticks + 1) * kTickLength - context_.round_trips.to(peer) / 2;
  return std::clamp(slack / kSlackForEachHold, allowance / kSlackForEachHold, allowance);
}

// `visit` says whether it wants more. What it leaves is reviewed again.
void Outlets::for_each_ripe(Peer peer, const auto& visit) {
  Subscriber& subscriber = subscribers_[peer];
  subscriber.due_since = subscriber.soonest = subscriber.latest = kNever;
  bool wanted = true;
  for (const FeedId feed : std::exchange(subscriber.ripe, {})) {
    auto& subscriptions = outlets_[feed].subscriptions;
    const auto subscription = std::ranges::find(subscriptions, peer, &Subscription::peer);
    if (subscription == subscriptions.end()) continue;
    subscription->ripe = false;
    if (wanted && unsent(feed, *subscription) > 0) wanted = visit(feed, cut(feed, *subscription));
    review(feed, *subscription);
  }
}

const Raster& Outlets::cut(FeedId id, Subscription& subscription) {
  const Feed& feed = context_.run->feeds[id];
  const Raster& ticks = *outlets_[id].source;
  const Tick stop = std::min(ticks.to(), subscription.next + kMaxFrameTicks);
  scratch_.reset(subscription.next);
  for (Tick tick = subscription.next; tick < stop && scratch_.count() < kFullMessage; ++tick) {
    if (feed.kind == Feed::Kind::kLink) {
      scratch_.push_within(unpacked(ticks.at(tick), neurons_), feed.senders);
    } else {
      scratch_.push(ticks.at(tick));
    }
  }
  subscription.next = scratch_.to();
  return scratch_;
}

bool Outlets::serve_own(const std::function<void(FeedId, const Raster&)>& take) {
  if (subscribers_[context_.self].ripe.empty()) return false;
  for_each_ripe(context_.self, [&](FeedId feed, const Raster& ticks) {
    take(feed, ticks);
    return true;
  });
  return true;
}

void Outlets::send(Peer peer) {
  Subscriber& subscriber = subscribers_[peer];
  if (!is_client(peer)) context_.figures.stages.holding.add(context_.now - subscriber.due_since);
  subscriber.sent_at = context_.now;
  msg::Frames message;
  std::size_t size = 0;
  for_each_ripe(peer, [&](FeedId feed, const Raster& ticks) {
    const Frame& frame =
        message.frames.emplace_back(feed, ticks.from(), ticks.to(), context_.run->feeds[feed].encode(ticks));
    if (frame.data.empty()) ++context_.figures.usage.null_frames;
    // Dense spikes take little room, but as long to code.
    size += std::max(frame.data.size(), ticks.count()) + sizeof frame;
    return size < kFullMessage;
  });
  if (message.frames.empty()) return;
  if (!is_client(peer)) context_.round_trips.stamp(peer, message, context_.now);
  context_.send(peer, std::move(message));
}

Nanos Outlets::poll() {
  const auto send_time = [this](Peer peer) {
    const Subscriber& subscriber = subscribers_[peer];
    return subscriber.expected > 0 ? std::max(subscriber.soonest, subscriber.latest) : subscriber.soonest;
  };
  for (const Peer peer : std::exchange(due_, {})) {
    if (send_time(peer) > context_.now) {
      due_.push_back(peer);
    } else if (context_.host->backlog(peer) > kMaxBacklog) {
      subscribers_[peer].soonest = context_.now + kTickLength;
      due_.push_back(peer);
    } else {
      send(peer);
    }
  }
  Nanos wake = kNever;
  for (const Peer peer : due_) wake = std::min(wake, send_time(peer));
  return wake;
}

}  // namespace myelin
