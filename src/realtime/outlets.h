#pragma once

#include <set>

#include "realtime/frame_sender.h"

namespace myelin {

// Keeps the subscriptions to this node's feeds, on the receiving thread. The compute threads send what they
// compute, and this sends the rest: samples, and what is asked for again.
class Outlets {
 public:
  Outlets(TickContext& context, const RunView& view) : context_(context), view_(view) {}

  void receive(Peer from, const msg::Subscribe& subscribe);
  void forget(Peer client);
  void follow_placement();
  // A track has moved, and not by a compute thread.
  void moved() { context_.frames_left = true; }

  // Call these in turn, and publish the audience between them if it is a new one.
  const std::shared_ptr<const Audience>& audience();
  // Returns when to call them again.
  Nanos poll(Nanos now);

 private:
  TickContext& context_;
  const RunView& view_;
  std::map<Peer, std::map<FeedId, std::shared_ptr<Audience::Subscription>>> subscriptions_;
  std::set<Peer> congested_;
  std::set<Peer> asking_;
  std::shared_ptr<const Audience> audience_;  // null if it is out of date
  FrameSender sender_{context_};
};

}  // namespace myelin
