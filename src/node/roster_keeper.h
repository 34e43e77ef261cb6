#pragma once

#include "platform/lifeline.h"
#include "protocol/run_context.h"

namespace myelin {

// Every node's side of control/repair/membership.h. It stores a newcomer before anything on this disk can
// name that, and tells the members when this node is to leave.
class RosterKeeper {
 public:
  explicit RosterKeeper(RunContext& context) : context_(context) {}

  // Messages may name so many nodes.
  void note_in_use(std::size_t nodes) { in_use_ = std::max(in_use_, nodes); }
  void receive(msg::Roster roster);
  void receive(msg::Departure departure) { departure_ = std::move(departure); }
  void poll();
  // The longer setup, once it is both stored and in use.
  std::shared_ptr<const Blueprint> take_due();

  void set_draining(bool draining);
  const msg::Departure& departure() const { return departure_; }

 private:
  const Blueprint& stored() const { return next_ ? *next_ : *context_.run; }

  RunContext& context_;
  std::shared_ptr<const Blueprint> next_;
  std::size_t in_use_ = 0;
  bool storing_ = false;
  Nanos store_at_ = INT64_MIN;
  Nanos tell_at_ = INT64_MIN;
  bool draining_ = false;
  msg::Departure departure_;
  Lifeline lifeline_;
};

}  // namespace myelin
