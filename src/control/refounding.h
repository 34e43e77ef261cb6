// Decides, from what the nodes hold, whether and how a run's input log is founded anew: with other members,
// with the cluster's added nodes, and with each module placed where its state now lies.
#pragma once

#include "protocol/refounding_messages.h"

namespace myelin {

enum class Intent : std::uint8_t { kResume, kStop };

struct Refounding {
  msg::Roster roster;                 // that the nodes have, which is the order's only once it is carried out
  std::optional<msg::Refound> order;  // for each of end.members that answers
  // For a stop: how the run ends. Without an order the log stays as it is, since silent members may have
  // more.
  msg::Dismiss end;
  bool over = false;     // the log says so already, and no node knows of more
  Tick known_saved = 0;  // the furthest that any node has seen
  std::string obstacle;  // to a resume
};

// `holdings` are by node of `setup`, which has the cluster's outsiders too, and are empty for silent ones.
// `random` tells this attempt from any other. Throws DecodeError.
Refounding plan_refounding(const Setup& setup, const std::vector<std::optional<msg::Holdings>>& holdings,
                           Intent intent, std::uint64_t random);

}  // namespace myelin
