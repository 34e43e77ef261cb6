#pragma once

#include <map>

#include "links/send_policy.h"

namespace myelin {

// The recent ticks of a module, an actuator or a sensor, from which frames are cut.
struct FeedSource {
  Raster ticks;           // a module's are packed
  Tick computing_to = 0;  // past ticks.to() while a job is adding more
};

// Sends feeds to whoever subscribed, with all frames that are due to one peer in one message. It keeps a
// cursor for each subscription and no data, so a dead or slow peer costs no memory.
class Outlets {
 public:
  explicit Outlets(RunContext& context);

  // The source must stay in place until it is replaced, or withdrawn with null.
  void offer(FeedId feed, const FeedSource* source);
  void receive(Peer from, const msg::Subscribe& subscribe);
  void forget(Peer peer) { peers_.erase(peer); }
  // A source has moved.
  void touch() { touched_ = true; }

  // The frames that are due to this node's own modules.
  msg::Frames take_own();
  // Sends those that are due to others. `paced_limit` is the first tick that the pacer still holds back.
  void poll(Tick paced_limit);

 private:
  struct Subscription {
    FeedId feed;
    Tick next;
  };
  struct Subscriber {
    std::vector<Subscription> subscriptions;  // by feed
    Nanos due_since = kNever;
    Nanos sent_at = INT64_MIN;
  };

  void follow_placement();
  Tick unsent(Peer peer, Subscription& subscription) const;
  Nanos send_time(Peer peer, Subscriber& subscriber, Tick paced_limit);
  msg::Frames gather(Peer peer, Subscriber& subscriber);
  Frame cut(Subscription& subscription);

  RunContext& context_;
  const SendPolicy& send_policy_;
  std::vector<const FeedSource*> sources_;
  std::map<Peer, Subscriber> peers_;
  std::int64_t placement_version_ = 0;
  bool touched_ = false;
  bool overflowed_ = false;  // a message had no room for all that was due
  Nanos look_again_at_ = kNever;
  Raster scratch_;
  std::vector<NeuronId> neurons_;
};

}  // namespace myelin
