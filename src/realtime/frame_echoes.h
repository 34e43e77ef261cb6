#pragma once

#include "protocol/messages.h"

namespace myelin {

// The round trips that frames really see, from one node's turn to another's and back. Each message of frames
// carries its sender's time, and returns the last that came the other way, plus the time since. No clocks
// need agree.
class FrameEchoes {
 public:
  explicit FrameEchoes(std::size_t nodes) : peers_(nodes) {}

  void stamp(NodeId to, msg::Frames& frames, Nanos now) const;
  void heard(NodeId from, const msg::Frames& frames, Nanos now, TimeSum& sum);

  Nanos last_heard(NodeId node) const { return peers_[node].heard; }
  // Of late. For a node that has returned none, that of all the others.
  Nanos to(NodeId node) const { return peers_[node].recent != 0 ? peers_[node].recent : recent_; }
  Nanos recent() const { return recent_; }

 private:
  struct Contact {
    Nanos heard = INT64_MIN;
    Nanos stamp = 0;
    Nanos recent = 0;
  };

  std::vector<Contact> peers_;
  Nanos recent_ = 0;
};

}  // namespace myelin
