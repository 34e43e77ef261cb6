#include "realtime/outlets.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxBacklog = 4 << 20;

}  // namespace

void Outlets::receive(Peer from, const msg::Subscribe& subscribe) {
  auto& of_peer = subscriptions_[from];
  for (const msg::Want& want : subscribe.wants) {
    if (want.from == msg::kCancel) {
      if (of_peer.erase(want.feed) > 0) audience_.reset();
      continue;
    }
    const Track& source = context_.source_of(context_.run->feeds[want.feed]);
    std::shared_ptr<Audience::Subscription>& subscription = of_peer[want.feed];
    if (!subscription) {
      subscription = std::make_shared<Audience::Subscription>(want.feed, source);
      audience_.reset();
    }
    subscription->next = want.from == msg::kFromNow ? std::max(view_.saved, source.to()) : want.from;
  }
  asking_.insert(from);
}

void Outlets::forget(Peer client) {
  if (subscriptions_.erase(client) > 0) audience_.reset();
  congested_.erase(client);
}

void Outlets::follow_placement() {
  for (auto& [peer, of_peer] : subscriptions_) {
    if (is_client(peer)) continue;
    std::erase_if(of_peer, [&, node = peer](const auto& subscription) {
      const Holder* holder = view_.placement->find(context_.run->feeds[subscription.first].target, node);
      return holder == nullptr || !holder->computes;
    });
  }
  audience_.reset();
}

const std::shared_ptr<const Audience>& Outlets::audience() {
  for (const auto& [peer, of_peer] : subscriptions_) {
    const bool congested = context_.host->backlog(peer) > kMaxBacklog;
    if (congested ? !congested_.insert(peer).second : congested_.erase(peer) == 0) continue;
    audience_.reset();
    asking_.insert(peer);
  }
  if (audience_) return audience_;
  const auto audience = std::make_shared<Audience>();
  audience->subscribers.reserve(subscriptions_.size());
  for (const auto& [peer, of_peer] : subscriptions_) {
    if (congested_.contains(peer)) continue;
    Audience::Subscriber& subscriber = audience->subscribers.emplace_back(peer);
    for (const auto& [id, subscription] : of_peer) {
      subscriber.subscriptions.push_back(subscription);
      const Feed& feed = context_.run->feeds[id];
      if (feed.kind != Feed::Kind::kSensor)
        audience->of_module[feed.source].emplace_back(&subscriber, subscription.get());
    }
  }
  return audience_ = audience;
}

Nanos Outlets::poll(Nanos now) {
  const bool to_all = context_.frames_left.exchange(false);
  for (const Audience::Subscriber& subscriber : audience_->subscribers) {
    if ((to_all || asking_.contains(subscriber.peer)) && sender_.is_due(subscriber)) sender_.send(subscriber);
  }
  asking_.clear();
  return congested_.empty() ? kNever : now + kTickLength;
}

}  // namespace myelin
