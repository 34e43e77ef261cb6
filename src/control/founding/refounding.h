// Decides, from what the nodes hold, whether and how a run's input log is founded anew: with other members,
// with the cluster's added nodes, and with each module placed where its state now lies.
#pragma once

#include "control/founding/quorum.h"
#include "protocol/refounding_messages.h"

namespace myelin {

enum class Intent : std::uint8_t {
  kResume,
  kResumeWithWhatIsLeft,  // the operator has given a node up, and with it what only that one has
  kStop,
  kLook,    // only for `lack`
  kSpread,  // an ended run's seats over the zones and off nodes that leave, if all is well with its log
};

constexpr bool leaves_it_ended(Intent intent) { return intent == Intent::kStop || intent == Intent::kSpread; }

struct Refounding {
  msg::Roster roster;                 // that the nodes have, which is the order's only once it is carried out
  std::optional<msg::Refound> order;  // for each of end.members that answers
  // For a stop: how the run ends. With fewer than two machines there is no order, and the log stays as it is.
  msg::Dismiss end;
  std::int64_t committed = 0;  // the order's entries that were so before
  bool over = false;           // the log says so already, and no node knows of more
  Tick known_saved = 0;        // the furthest that any node has seen
  std::string obstacle;        // to a resume
  // The silent nodes without which the command must not go on, and why.
  std::vector<std::string> needed;
  std::string doubt;
  std::string lack;        // names samples that a node has computed from, and that the log does not have
  bool unchecked = false;  // a node may have such ticks, and only a founding makes it set them aside
  // Nodes of the run that the command left out, and that others have not retired. There is no plan without
  // them.
  std::vector<NodeSpec> overlooked{};
};

// Whether the members can elect a leader with the logs that they have. `generation` is the folder's.
bool can_elect(std::span<const Replica> nodes, const Quorum& quorum, std::uint32_t generation);

// `holdings` are by node of `setup`, which has the cluster's outsiders too, and are empty for silent ones.
// The one node whose log a plan reads, or kNoNode.
NodeId source_of_log(const Setup& setup, const std::vector<std::optional<msg::Holdings>>& holdings,
                     const RunHints& folder);
// Of the same nodes: the outsiders that a founding leaves to other runs. It takes in those that hold a part
// of this one, and as many more as that is short of.
std::vector<bool> bystanders(const Setup& setup, const std::vector<std::optional<msg::Holdings>>& holdings);
// Of the same holdings: see Refounding::overlooked.
std::vector<NodeSpec> overlooked_nodes(const Setup& setup,
                                       const std::vector<std::optional<msg::Holdings>>& holdings);
// `random` tells this attempt from any other. Throws DecodeError.
Refounding plan_refounding(const Setup& setup, const std::vector<std::optional<msg::Holdings>>& holdings,
                           const RunHints& folder, Intent intent, std::uint64_t random);

}  // namespace myelin
