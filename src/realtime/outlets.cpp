#include "realtime/outlets.h"

#include "realtime/pipeline.h"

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

// No frame waits for a copy that gives way, or whose tick keeps all threads busy for long.
Tick Outlets::goal_of(const Pipeline& pipeline) const {
  const bool is_slow = pipeline.tick_cost() > context_.run->nodes[context_.self].threads * kTickLength;
  return is_slow || pipeline.tick() < pipeline.needed_from ? 0 : pipeline.limit.load();
}

void Outlets::expect(std::span<const std::shared_ptr<Pipeline>> pipelines, Tick gate, Nanos now) {
  for (const auto& pipeline : pipelines) {
    std::atomic<Tick>& bound_for = sharing_->bound_for[pipeline->module()];
    Tick tick = goal_of(*pipeline);
    // Where messages are cheap, only a module that has its inputs is worth the wait.
    if (!context_.run->plan.crowded) tick = std::min(tick, pipeline->input_until());
    if (bound_for != tick) bound_for = tick;
  }
  if (std::exchange(gate_, gate) >= gate || sharing_->round_end != 0) return;
  const auto takes_part = [&](const auto& pipeline) {
    const Tick tick = pipeline->tick();
    const auto is_known = [&](FeedId feed) { return pipeline->known_until(feed, tick) >= gate; };
    return tick < gate && gate - tick <= kTimetableTicks && goal_of(*pipeline) == gate &&
           (pipeline->input_until() >= gate ||
            std::ranges::all_of(context_.run->feeds.into(pipeline->module()), is_known));
  };
  if (pipelines.empty() || !std::ranges::all_of(pipelines, takes_part)) return;
  sharing_->round_end = gate;
  round_began_ = now;
  for (const auto& pipeline : pipelines) pipeline->round_end.store(gate, std::memory_order_relaxed);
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
  audience->sharing = sharing_;
  moved();  // The last one may have had a message held.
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

Nanos Outlets::poll(Nanos now, Nanos latest) {
  Nanos wake = congested_.empty() ? latest : std::min(latest, now + kTickLength);
  // This comes first: a hold that begins later sees it, and an earlier one is seen below.
  sharing_->next_poll = wake;
  if (const Nanos overdue = round_began_ + kTimetableTicks * kTickLength; sharing_->round_end != 0) {
    if (now < overdue) wake = std::min(wake, overdue);
    if (now >= overdue && sharing_->round_end.exchange(0) != 0) moved();
  }
  const bool to_all = context_.frames_left.exchange(false);
  for (const Audience::Subscriber& subscriber : audience_->subscribers) {
    if (asking_.contains(subscriber.peer)) sender_.send_now(subscriber);
    if (to_all || subscriber.held_since <= now - Sharing::kPatience)
      sender_.send_or_hold(*sharing_, subscriber, now);
    if (const Nanos since = subscriber.held_since; since != kNever)
      wake = std::min(wake, since + Sharing::kPatience);
  }
  asking_.clear();
  return wake;
}

}  // namespace myelin
