#pragma once

#include <atomic>

#include "protocol/messages.h"

namespace myelin {

// The round trips that frames really see. Each message of frames carries its sender's time, and returns the
// last that came the other way, plus the time since. No clocks need agree.
class FrameEchoes {
 public:
  explicit FrameEchoes(std::size_t nodes) : peers_(nodes) {}

  // From any thread.
  void stamp(NodeId to, msg::Frames& frames, Nanos now) const;
  Nanos recent() const { return recent_; }

  // For the receiving thread. Returns the round trip, if the frames tell of one.
  std::optional<Nanos> heard(NodeId from, const msg::Frames& frames, Nanos now);
  // Of late. For a node that has returned none, that of all the others.
  Nanos to(NodeId node) const { return peers_[node].recent != 0 ? peers_[node].recent : recent(); }

 private:
  struct Contact {
    std::atomic<Nanos> offset = kNever;  // its last stamp, less the time at which that came
    Nanos recent = 0;
  };

  std::vector<Contact> peers_;
  std::atomic<Nanos> recent_ = 0;
};

}  // namespace myelin
