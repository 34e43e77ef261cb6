#include "realtime/frame_sender.h"

#include "protocol/dense_ticks.h"

namespace myelin {
namespace {

// In bytes or spikes.
constexpr std::size_t kFullMessage = 256 << 10;

// A node that is behind a source's memory catches up from its twin, so it has no use for later frames.
Tick first_to_send(Peer peer, const Track& source, Tick next) {
  return is_client(peer) ? std::max(next, source.from()) : next;
}

}  // namespace

Tick FrameSender::unsent(Peer peer, const Audience::Subscription& subscription) const {
  const Tick first = first_to_send(peer, subscription.source, subscription.next);
  return subscription.source.end_from(first) - first;
}

bool FrameSender::has_batch(Peer peer, const Audience::Subscription& subscription) const {
  return unsent(peer, subscription) >= context_.run->feeds[subscription.feed].batch;
}

bool FrameSender::is_due(const Audience::Subscriber& subscriber) const {
  return std::ranges::any_of(subscriber.subscriptions, [&](const auto& subscription) {
    return has_batch(subscriber.peer, *subscription);
  });
}

void FrameSender::review(const std::shared_ptr<const Audience>& audience, ModuleId module, Nanos began) {
  const auto found = audience->of_module.find(module);
  if (found == audience->of_module.end()) return;
  for (const auto& [subscriber, subscription] : found->second) {
    if (!has_batch(subscriber->peer, *subscription)) continue;
    if (due_.empty()) {
      due_since_ = began;
      noticed_at_ = context_.host->now();
    }
    const auto is_listed = [listed = subscriber](const auto& due) { return due.get() == listed; };
    if (std::ranges::none_of(due_, is_listed)) due_.emplace_back(audience, subscriber);
  }
}

void FrameSender::send_due() {
  context_.figures.holding.add(context_.host->now() - noticed_at_);
  for (const auto& subscriber : due_) {
    // Another thread's message may have taken them along.
    if (is_due(*subscriber)) send(*subscriber);
  }
  due_.clear();
  due_since_ = kNever;
}

// Takes the next ticks of a subscription, unless there are none.
bool FrameSender::cut(Peer peer, Audience::Subscription& subscription) {
  const Feed& feed = context_.run->feeds[subscription.feed];
  for (Tick next = subscription.next;;) {
    const Tick first = first_to_send(peer, subscription.source, next);
    if (first > kMaxTick) return false;
    ticks_.reset(first);
    subscription.source.read(first, first + kMaxFrameTicks, [&](Track::Values values) {
      feed.kind == Feed::Kind::kLink ? ticks_.push_within(unpacked(values, neurons_), feed.senders)
                                     : ticks_.push(values);
      return ticks_.count() < kFullMessage;
    });
    if (ticks_.to() == first) return false;
    if (subscription.next.compare_exchange_strong(next, ticks_.to())) return true;
  }
}

void FrameSender::send(const Audience::Subscriber& subscriber) {
  msg::Frames message;
  std::size_t size = 0;
  std::uint64_t null_frames = 0;
  bool full = false;
  for (const std::shared_ptr<Audience::Subscription>& subscription : subscriber.subscriptions) {
    const Feed& feed = context_.run->feeds[subscription->feed];
    // A tick or two of a long link are not worth a frame.
    if (4 * unsent(subscriber.peer, *subscription) < feed.batch || !cut(subscriber.peer, *subscription))
      continue;
    const Frame& frame =
        message.frames.emplace_back(subscription->feed, ticks_.from(), ticks_.to(), feed.encode(ticks_));
    null_frames += frame.data.empty() ? 1 : 0;
    // Dense spikes take little room, but as long to code.
    size += std::max(frame.data.size(), ticks_.count()) + sizeof frame;
    full |= size >= kFullMessage || frame.to - frame.from == kMaxFrameTicks;
    if (size >= kFullMessage) break;
  }
  if (message.frames.empty()) return;
  context_.figures.null_frames += null_frames;
  if (!is_client(subscriber.peer)) context_.round_trips.stamp(subscriber.peer, message, context_.host->now());
  context_.send(subscriber.peer, std::move(message));
  if (full && !context_.frames_left.exchange(true)) context_.host->post([] {});
}

}  // namespace myelin
