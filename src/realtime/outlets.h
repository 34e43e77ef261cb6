#pragma once

#include <set>

#include "protocol/turns.h"
#include "realtime/frame_sender.h"

namespace myelin {

// Keeps the subscriptions to this node's feeds, on the receiving thread. The compute threads send what they
// compute, and this sends the rest: samples, what is asked for again, and what has waited too long.
class Outlets {
 public:
  Outlets(TickContext& context, const RunView& view) : context_(context), view_(view) {}

  void receive(Peer from, const msg::Subscribe& subscribe);
  void forget(Peer client);
  void follow_placement();
  // A track has moved, and not by a compute thread.
  void moved() { context_.frames_left = true; }

  // Whether the module's copy here may count on its twin's frames.
  void note_twin(ModuleId module, bool keeps_up);
  // Says which modules are worth waiting for. Call it before waking threads.
  void expect(std::span<const std::shared_ptr<Pipeline>> pipelines);

  // Call these in turn, and publish the audience between them if it is a new one.
  const std::shared_ptr<const Audience>& audience();
  // Returns when to call them again, which is by `latest`.
  Nanos poll(Nanos now, Nanos latest = kNever);

 private:
  std::shared_ptr<Audience::Subscription> subscription_for(const msg::Want& want) const;
  void add_subscriber(Audience& audience, Peer peer) const;
  void review_relaying();
  Tick goal_of(const Pipeline& pipeline) const;

  TickContext& context_;
  const RunView& view_;
  const std::vector<Tick> batches_in_turns_ =
      batches_in_turns(context_.run->wiring, context_.run->plan, context_.run->options.paced);
  std::map<Peer, std::map<FeedId, std::shared_ptr<Audience::Subscription>>> subscriptions_;
  std::set<Peer> congested_;
  std::set<Peer> asking_;
  std::set<FeedId> relayed_;
  std::shared_ptr<const Audience> audience_;  // null if it is out of date
  const std::shared_ptr<Sharing> sharing_ = std::make_shared<Sharing>(context_.projected.size());
  FrameSender sender_{context_};
};

}  // namespace myelin
