#include "links/outlets.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "protocol/dense_ticks.h"

namespace myelin {
namespace {

// A source this far behind the pacer has its frames sent sooner, to shorten the loops that it is in.
constexpr Tick kBehind = 3;
constexpr std::size_t kMaxBacklog = 4 << 20;
constexpr std::size_t kFullMessage = 1 << 20;
constexpr Nanos kBacklogWait = kMillisecond;

}  // namespace

Outlets::Outlets(RunContext& context)
    : context_(context), send_policy_(send_policy_for(*context.run)), sources_(context.run->feeds.size()) {}

void Outlets::offer(FeedId feed, const FeedSource* source) {
  sources_[feed] = source;
  touch();
}

void Outlets::receive(Peer from, const msg::Subscribe& subscribe) {
  auto& subscriptions = peers_[from].subscriptions;
  for (const msg::Want& want : subscribe.wants) {
    MYELIN_WELL_FORMED(want.feed < sources_.size() && want.from >= msg::kCancel && want.from <= kMaxTick);
    MYELIN_WELL_FORMED(is_client(from) == (context_.run->feeds[want.feed].kind == Feed::Kind::kActuator));
  }
  // One message may name 100,000 feeds, so the list is put in order once.
  std::map<FeedId, Tick> added;
  for (const msg::Want& want : subscribe.wants) {
    const FeedSource* source = sources_[want.feed];
    const Tick newest = std::max(context_.progress.saved, source == nullptr ? 0 : source->ticks.to());
    const auto place = std::ranges::lower_bound(subscriptions, want.feed, {}, &Subscription::feed);
    Tick& next = place != subscriptions.end() && place->feed == want.feed ? place->next : added[want.feed];
    next = want.from == msg::kFromNow ? newest : want.from;
  }
  const auto before = std::ssize(subscriptions);
  for (const auto& [feed, next] : added) subscriptions.push_back({feed, next});
  std::ranges::inplace_merge(subscriptions, subscriptions.begin() + before, {}, &Subscription::feed);
  std::erase_if(subscriptions,
                [](const Subscription& subscription) { return subscription.next == msg::kCancel; });
  touch();
}

void Outlets::follow_placement() {
  placement_version_ = context_.placement.version;
  for (auto& [peer, subscriber] : peers_) {
    if (is_client(peer)) continue;
    std::erase_if(subscriber.subscriptions, [&, node = peer](const Subscription& subscription) {
      const Holder* holder = context_.placement.find(context_.run->feeds[subscription.feed].target, node);
      return holder == nullptr || !holder->computes;
    });
  }
}

msg::Frames Outlets::take_own() {
  return touched_ ? gather(context_.self, peers_[context_.self]) : msg::Frames{};
}

void Outlets::poll(Tick paced_limit) {
  if (placement_version_ != context_.placement.version) follow_placement();
  if (!touched_ && !context_.reached(look_again_at_)) return;
  look_again_at_ = kNever;
  for (auto& [peer, subscriber] : peers_) {
    if (peer == context_.self) continue;
    const Nanos at = send_time(peer, subscriber, paced_limit);
    if (at > context_.now) {
      look_again_at_ = std::min(look_again_at_, at);
      continue;
    }
    subscriber.due_since = kNever;
    subscriber.sent_at = context_.now;
    context_.send(peer, gather(peer, subscriber), Channel::kDatagram);
  }
  touched_ = std::exchange(overflowed_, false);
  context_.wake_at(touched_ ? context_.now : look_again_at_);
}

Tick Outlets::unsent(Peer peer, Subscription& subscription) const {
  const FeedSource* source = sources_[subscription.feed];
  if (source == nullptr) return 0;
  if (is_client(peer)) subscription.next = std::max(subscription.next, source->ticks.from());
  // A node that is behind a source's memory catches up from its twin, so it has no use for later frames.
  return subscription.next < source->ticks.from() ? 0 : source->ticks.to() - subscription.next;
}

// Messages are what a run pays for, so each goes as late as its most pressing frame allows.
Nanos Outlets::send_time(Peer peer, Subscriber& subscriber, Tick paced_limit) {
  const bool paced = context_.run->options.paced && context_.running();
  Nanos at = kNever;
  bool more_coming = false;
  Nanos gather_time = kSparing.gather_time;
  for (Subscription& subscription : subscriber.subscriptions) {
    const Feed& feed = context_.run->feeds[subscription.feed];
    const FeedSource* source = sources_[subscription.feed];
    const Tick ticks = unsent(peer, subscription);
    if (source == nullptr) continue;
    const bool behind = source->ticks.to() + kBehind <= paced_limit;
    const Tick batch = behind ? feed.batch : feed.calm_batch;
    more_coming |= ticks < batch && source->computing_to >= subscription.next + batch;
    if (ticks < batch) continue;
    // Catching up must not take more messages a second than keeping time could, or it never ends.
    const bool rationed = paced && behind && feed.kind == Feed::Kind::kLink;
    at = std::min(at, rationed ? subscriber.sent_at + std::max<Tick>(batch / 2, 1) * send_policy_.ration
                               : context_.now);
    if (rationed) gather_time = send_policy_.gather_time;
  }
  if (at == kNever) return at;
  subscriber.due_since = std::min(subscriber.due_since, context_.now);
  if (more_coming && !is_client(peer)) at = std::max(at, subscriber.due_since + gather_time);
  const bool congested = at <= context_.now && context_.host.backlog(peer, Channel::kUrgent) > kMaxBacklog;
  return congested ? context_.now + kBacklogWait : at;
}

// Frames that are half due ride along, so that they need no message of their own.
msg::Frames Outlets::gather(Peer peer, Subscriber& subscriber) {
  const bool own = peer == context_.self;
  msg::Frames message;
  std::size_t bytes = 0;
  for (Subscription& subscription : subscriber.subscriptions) {
    const Tick batch = context_.run->feeds[subscription.feed].batch;
    while (bytes < kFullMessage && unsent(peer, subscription) >= (own ? batch : batch / 2 + 1)) {
      const Frame& frame = message.frames.emplace_back(cut(subscription));
      // Dense spikes take little room, but as long to code.
      bytes += std::max(frame.data.size(), scratch_.count()) + sizeof frame;
      if (frame.data.empty() && !own) ++context_.sent.null_frames;
    }
  }
  overflowed_ |= bytes >= kFullMessage;
  return message;
}

Frame Outlets::cut(Subscription& subscription) {
  const Feed& feed = context_.run->feeds[subscription.feed];
  const Raster& ticks = sources_[subscription.feed]->ticks;
  const Tick from = subscription.next;
  const Tick stop = std::min(ticks.to(), from + kMaxFrameTicks);
  scratch_.reset(from);
  for (Tick tick = from; tick < stop && scratch_.count() < kFullMessage; ++tick) {
    if (feed.kind == Feed::Kind::kLink) {
      scratch_.push_within(unpacked(ticks.at(tick), neurons_),
                           context_.run->wiring.links[feed.index].senders);
    } else {
      scratch_.push(ticks.at(tick));
    }
  }
  subscription.next = scratch_.to();
  return {subscription.feed, from, subscription.next, feed.encode(scratch_)};
}

}  // namespace myelin
