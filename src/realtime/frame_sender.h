#pragma once

#include <deque>
#include <map>

#include "realtime/tick_context.h"

namespace myelin {

// When a frame that is due may wait for others that will share its message. The receiving thread sets this,
// and sends what has waited too long.
struct Sharing {
  explicit Sharing(std::size_t modules) : bound_for(modules) {}

  // A message is held until the first poll that comes this long after, and for twice as long at most.
  static constexpr Nanos kPatience = kTickLength;

  // By module: the tick that it will soon reach if its inputs come, or 0 if it is not to be waited for.
  std::vector<std::atomic<Tick>> bound_for;
  std::atomic<Nanos> next_poll = kNever;
};

// Who wants which feeds. There is a cursor for each subscription and no data, so a dead or slow peer costs no
// memory.
struct Audience {
  struct Subscription {
    const FeedId feed;
    const Track& source;
    const msg::Leg leg;
    const Cadence cadence;
    const Tick batch_in_turns;   // as in batches_in_turns()
    std::atomic<Tick> next = 0;  // a thread that moves it sends those ticks
  };
  struct Subscriber {
    Peer peer;
    std::vector<std::shared_ptr<Subscription>> subscriptions;  // those that this node relays come last
    // The link that is due most often, if twins take turns at it. It alone keeps to them, and the others ride
    // along.
    const Subscription* pacemaker = nullptr;
    mutable std::atomic<Tick> departed = 0;  // the furthest that any other link has been sent
    mutable std::atomic<Nanos> held_since = kNever;
    mutable std::atomic<Nanos> sent_at = INT64_MIN;
  };

  std::shared_ptr<Sharing> sharing;
  std::deque<Subscriber> subscribers;  // but for those whose connection is behind
  std::map<ModuleId, std::vector<std::pair<const Subscriber*, const Subscription*>>> of_module;
  std::multimap<FeedId, std::pair<const Subscriber*, const Subscription*>> of_relayed;
};

// One thread's sending. Messages cost far more than bytes, so a peer gets one only when a feed is due, and
// all its other feeds ride along. Links wait a little for those that will be due at the same tick.
class FrameSender {
 public:
  explicit FrameSender(TickContext& context) : context_(context) {}

  // The module's tracks have grown, in a task that began then.
  void review(const std::shared_ptr<const Audience>& audience, ModuleId module, Nanos began);
  // Since the first task that made a message due.
  Nanos due_since() const { return due_since_; }
  // A thread that is `busy` with small modules leaves out the nodes that have just had a message. Those stay
  // due.
  void send_due(bool busy = false);

  bool is_due(const Audience::Subscriber& subscriber, const Audience::Subscription& subscription) const;
  // Both send one message, if it is due. What is still due afterwards is left to the receiving thread.
  void send_now(const Audience::Subscriber& subscriber);
  void send_or_hold(const Sharing& sharing, const Audience::Subscriber& subscriber, Nanos now);

 private:
  enum class Readiness : std::uint8_t { kNotDue, kIncomplete, kReady };

  Tick due_at(const Audience::Subscriber& subscriber, const Audience::Subscription& subscription,
              Tick first) const;
  Tick unsent(Peer peer, const Audience::Subscription& subscription) const;
  Readiness readiness(const Sharing& sharing, const Audience::Subscriber& subscriber) const;
  void send(const Audience::Subscriber& subscriber);
  bool cut(Peer peer, Audience::Subscription& subscription);

  TickContext& context_;
  std::shared_ptr<const Sharing> sharing_;
  std::vector<std::shared_ptr<const Audience::Subscriber>> due_;
  Nanos due_since_ = kNever;
  Nanos noticed_at_ = 0;
  Raster ticks_;
  std::vector<NeuronId> neurons_;
};

}  // namespace myelin
