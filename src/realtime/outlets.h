#pragma once

#include <map>

#include "realtime/tick_context.h"

namespace myelin {

// Sends feeds to whoever subscribed, with all frames that are due to one peer in one message. It keeps a
// cursor for each subscription and no data, so a dead or slow peer costs no memory.
class Outlets {
 public:
  explicit Outlets(TickContext& context);

  // The recent ticks of a module, packed, or of an actuator or a sensor. They must stay in place until they
  // are replaced, or withdrawn with null.
  void offer(FeedId feed, const Raster* source);
  // A job is under way that takes the feed's source up to `stop`.
  void expect(FeedId feed, Tick stop);
  // The feed's source has moved, or that job has ended.
  void moved(FeedId feed);

  void receive(Peer from, const msg::Subscribe& subscribe);
  void forget(Peer client);
  void follow_placement();

  // Gives what is due to this node's own modules. False if there was nothing.
  bool serve_own(const std::function<void(FeedId, const Raster&)>& take);
  // Sends what is due to others. Returns when to call it again.
  Nanos poll();

 private:
  struct Subscription {
    Peer peer;
    Tick next;
    bool ripe = false;      // and so in its subscriber's list
    bool expected = false;  // a job is about to make it due
  };
  struct Subscriber {
    std::vector<FeedId> ripe;  // due, or worth a ride with those that are
    int expected = 0;
    Nanos sent_at = INT64_MIN;
    Nanos due_since = kNever;
    Nanos soonest = kNever;  // for the next message
    Nanos latest = kNever;   // to wait for what is expected
  };
  struct Outlet {
    const Raster* source = nullptr;
    std::vector<Subscription> subscriptions;
  };

  void cancel_if(FeedId feed, const auto& unwanted);
  void stop_expecting(Subscription& subscription);
  Tick unsent(FeedId feed, Subscription& subscription) const;
  Tick due_batch(FeedId feed, Peer peer, Tick next_tick) const;
  Nanos longest_hold(const Feed& link, Peer peer, Tick newest, Tick ticks) const;
  void review(FeedId feed, Subscription& subscription);
  void for_each_ripe(Peer peer, const auto& visit);
  const Raster& cut(FeedId id, Subscription& subscription);
  void send(Peer peer);

  TickContext& context_;
  std::vector<Outlet> outlets_;  // by feed
  std::map<Peer, Subscriber> subscribers_;
  std::vector<Peer> due_;  // other than this node
  Raster scratch_;
  std::vector<NeuronId> neurons_;
};

}  // namespace myelin
