// Offers one sensor's samples to the members of the input log until each is answered.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "client/cluster_view.h"

namespace myelin {

class SensorSender {
 public:
  // Gets nothing if the run ended before an answer came.
  using Done = std::function<void(const std::optional<msg::Answer>&)>;

  SensorSender(const ClusterView& cluster, std::uint32_t sensor, bool intervenes = false);

  // Goes out at the next poll. `done` is called once, from receive() or poll(), and may offer more.
  void offer(msg::Offer offer, Done done, bool replayed = false);
  std::size_t unanswered() const { return pending_.size(); }

  void receive(const msg::Answers& answers);
  // Offers that would let `held_from` or a later tick be sealed stay behind.
  void poll(Outbox& out, Tick held_from = kMaxTick);
  // Of the offers that have a sample and no answer, but for those that can `ride` along with every offer that
  // closes their tick. kMaxTick if there are none.
  Tick earliest_unanswered(bool ride) const;

 private:
  struct Pending {
    msg::Offer offer;
    std::uint32_t fingerprint = 0;
    bool replayed = false;
    Nanos sent = kNever;
    Done done;
  };

  void send(const std::vector<Pending*>& batch, std::span<const NodeId> members, Outbox& out);
  void add_interventions(msg::Offers& message) const;
  void resend_oldest(Outbox& out, Nanos sent_by);

  const ClusterView& cluster_;
  std::uint32_t sensor_;
  bool intervenes_;
  std::multimap<Tick, Pending> pending_;
  std::vector<Tick> fresh_;          // of the offers that have not gone out yet
  std::uint64_t offered_under_ = 0;  // the clock that the newest message named
  NodeId leader_ = kNoNode;          // the last that was known
  Nanos next_resend_ = 0;
  Nanos give_up_ = kNever;
};

}  // namespace myelin
