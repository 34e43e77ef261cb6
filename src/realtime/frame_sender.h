#pragma once

#include <map>

#include "realtime/tick_context.h"

namespace myelin {

// Who wants which feeds. There is a cursor for each subscription and no data, so a dead or slow peer costs no
// memory.
struct Audience {
  struct Subscription {
    const FeedId feed;
    const Track& source;
    std::atomic<Tick> next = 0;  // a thread that moves it sends those ticks
  };
  struct Subscriber {
    Peer peer;
    std::vector<std::shared_ptr<Subscription>> subscriptions;
  };

  std::vector<Subscriber> subscribers;  // but for those whose connection is behind
  std::map<ModuleId, std::vector<std::pair<const Subscriber*, const Subscription*>>> of_module;
};

// One thread's sending. Messages cost far more than bytes, so a peer gets one only when a feed has a whole
// batch for it, and all its other feeds ride along.
class FrameSender {
 public:
  explicit FrameSender(TickContext& context) : context_(context) {}

  // The module's tracks have grown, in a task that began then.
  void review(const std::shared_ptr<const Audience>& audience, ModuleId module, Nanos began);
  // Since the first task that made a message due.
  Nanos due_since() const { return due_since_; }
  void send_due();

  bool has_batch(Peer peer, const Audience::Subscription& subscription) const;
  bool is_due(const Audience::Subscriber& subscriber) const;
  // One message. What is still due afterwards is left to the receiving thread.
  void send(const Audience::Subscriber& subscriber);

 private:
  Tick unsent(Peer peer, const Audience::Subscription& subscription) const;
  bool cut(Peer peer, Audience::Subscription& subscription);

  TickContext& context_;
  std::vector<std::shared_ptr<const Audience::Subscriber>> due_;
  Nanos due_since_ = kNever;
  Nanos noticed_at_ = 0;
  Raster ticks_;
  std::vector<NeuronId> neurons_;
};

}  // namespace myelin
