// Carries out control/refounding.h over a cluster's nodes, as a state machine.
#pragma once

#include "client/outbox.h"
#include "control/refounding.h"

namespace myelin {

class Refounder final : public Actor {
 public:
  // `setup` has the cluster's outsiders too, and must outlive this.
  Refounder(Host& host, const Setup& setup, Intent intent);

  bool done() const { return step_ == Step::kDone; }
  // Once done. Nothing if the run is going on under a leader. Throws RunError if it could not be carried out.
  const std::optional<Refounding>& result() const;
  // The nodes that did not answer, though the cluster has them.
  std::vector<NodeId> silent() const;

  void receive(Peer from, ByteView message) override;
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override;

 private:
  // It first looks without disturbing, since most runs need nothing more.
  enum class Step : std::uint8_t { kLook, kLeave, kSeed, kDismiss, kDone };
  struct Awaited {
    Nanos heard = 0;
    Nanos ask_at = 0;
  };

  void begin(Step step, Message request, const std::vector<NodeId>& nodes);
  void ask_all(Step step);
  void decide();
  void seed();
  void dismiss();

  Host& host_;
  const Setup& setup_;
  Intent intent_;
  Step step_ = Step::kLook;
  Message request_;
  Nanos began_ = 0;
  Nanos ping_at_ = 0;
  std::map<NodeId, Awaited> awaited_;
  std::vector<std::optional<msg::Holdings>> holdings_;
  std::optional<Refounding> plan_;
  std::string failure_;
};

}  // namespace myelin
