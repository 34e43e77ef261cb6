#include "realtime/outlets.h"

#include "realtime/pipeline.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxBacklog = 4 << 20;

const Audience::Subscription* pacemaker_of(const Audience::Subscriber& subscriber) {
  const auto urgency = [](const auto& subscription) {
    const Tick in_turns = subscription->batch_in_turns;
    return std::pair(in_turns > 0 ? in_turns : subscription->cadence.batch, in_turns > 0);
  };
  const auto first = std::ranges::min_element(subscriber.subscriptions, {}, urgency);
  return first != subscriber.subscriptions.end() && (*first)->batch_in_turns > 0 ? first->get() : nullptr;
}

}  // namespace

std::shared_ptr<Audience::Subscription> Outlets::subscription_for(const msg::Want& want) const {
  const Feed& feed = context_.run->feeds[want.feed];
  const auto with = [&](const Track& source, Cadence cadence) {
    const bool is_direct_link = feed.kind == Feed::Kind::kLink && want.leg == msg::Leg::kDirect;
    return std::make_shared<Audience::Subscription>(want.feed, source, want.leg, cadence,
                                                    is_direct_link ? batches_in_turns_[feed.index] : 0);
  };
  if (want.leg == msg::Leg::kFromRelay) return with(context_.heard[want.feed], {});
  return with(context_.source_of(feed),
              want.leg == msg::Leg::kToRelay ? cadence_to_relay(feed.reach) : feed.cadence);
}

void Outlets::receive(Peer from, const msg::Subscribe& subscribe) {
  auto& of_peer = subscriptions_[from];
  for (const msg::Want& want : subscribe.wants) {
    if (want.from == msg::kCancel) {
      if (of_peer.erase(want.feed) > 0) audience_.reset();
      continue;
    }
    std::shared_ptr<Audience::Subscription>& subscription = of_peer[want.feed];
    if (!subscription || subscription->leg != want.leg) {
      subscription = subscription_for(want);
      audience_.reset();
    }
    subscription->next =
        want.from == msg::kFromNow ? std::max(view_.saved, subscription->source.to()) : want.from;
    if (want.leg != msg::Leg::kFromRelay) continue;
    relayed_.insert(want.feed);
    context_.to_relay.push_back({want.feed, subscription->next});
  }
  asking_.insert(from);
}

void Outlets::forget(Peer client) {
  if (subscriptions_.erase(client) > 0) audience_.reset();
  congested_.erase(client);
}

void Outlets::follow_placement() {
  std::set<NodeId> computing;
  for (const std::vector<Holder>& holders : view_.placement->holders) {
    for (const Holder& holder : holders) {
      if (holder.computes) computing.insert(holder.node);
    }
  }
  for (auto& [peer, of_peer] : subscriptions_) {
    if (is_client(peer)) continue;
    std::erase_if(of_peer, [&, node = peer](const auto& subscription) {
      if (subscription.second->leg == msg::Leg::kToRelay) return !computing.contains(node);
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

void Outlets::note_twin(ModuleId module, bool keeps_up) {
  const Placement& placement = *view_.placement;
  const bool is_first =
      placement.computer(module, 0) == context_.self || placement.bound_for(module, 0) == context_.self;
  std::optional<std::uint8_t> turn;
  if (keeps_up && std::ranges::count_if(placement.holders[module], &Holder::computes) > 1)
    turn = is_first ? 0 : 1;
  if (context_.turns[module].load() == turn) return;
  context_.turns[module] = turn;
  moved();
}

void Outlets::expect(std::span<const std::shared_ptr<Pipeline>> pipelines) {
  for (const auto& pipeline : pipelines) {
    std::atomic<Tick>& bound_for = sharing_->bound_for[pipeline->module()];
    Tick tick = goal_of(*pipeline);
    // Where messages are cheap, only a module that has its inputs is worth the wait.
    if (!context_.run->plan.crowded) tick = std::min(tick, pipeline->input_until());
    if (bound_for != tick) bound_for = tick;
  }
}

void Outlets::add_subscriber(Audience& audience, Peer peer) const {
  Audience::Subscriber& subscriber = audience.subscribers.emplace_back(peer);
  for (const bool relayed : {false, true}) {
    for (const auto& [id, subscription] : subscriptions_.at(peer)) {
      if ((subscription->leg == msg::Leg::kFromRelay) != relayed) continue;
      subscriber.subscriptions.push_back(subscription);
      const Feed& feed = context_.run->feeds[id];
      if (relayed) {
        audience.of_relayed.emplace(id, std::pair(&subscriber, subscription.get()));
      } else if (feed.kind != Feed::Kind::kSensor) {
        audience.of_module[feed.source].emplace_back(&subscriber, subscription.get());
        subscriber.departed = std::max(subscriber.departed.load(),
                                       std::min(subscription->next.load(), subscription->source.to()));
      }
    }
  }
  subscriber.pacemaker = pacemaker_of(subscriber);
}

void Outlets::review_relaying() {
  if (relayed_.empty()) return;
  std::set<FeedId> unwanted = std::exchange(relayed_, {});
  for (const auto& of_peer : std::views::values(subscriptions_)) {
    for (const auto& [id, subscription] : of_peer) {
      if (subscription->leg == msg::Leg::kFromRelay) relayed_.insert(unwanted.extract(id));
    }
  }
  for (const FeedId feed : unwanted) context_.to_relay.push_back({feed, msg::kCancel});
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
  for (const Peer peer : std::views::keys(subscriptions_)) {
    if (!congested_.contains(peer)) add_subscriber(*audience, peer);
  }
  review_relaying();
  return audience_ = audience;
}

Nanos Outlets::poll(Nanos now, Nanos latest) {
  Nanos wake = congested_.empty() ? latest : std::min(latest, now + kTickLength);
  // This comes first: a hold that begins later sees it, and an earlier one is seen below.
  sharing_->next_poll = wake;
  for (const FeedId feed : context_.relayed) {
    const auto [first, last] = audience_->of_relayed.equal_range(feed);
    for (const auto& [subscriber, subscription] : std::ranges::subrange(first, last) | std::views::values) {
      if (sender_.is_due(*subscriber, *subscription)) asking_.insert(subscriber->peer);
    }
  }
  context_.relayed.clear();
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
