// Which nodes may, and which should, hold the same modules.
#pragma once

#include "placement/arrangement.h"

namespace myelin {

// Nodes are apart if they are on different machines and, once two zones are named, not in the same one.
class Separation {
 public:
  explicit Separation(const std::vector<NodeSpec>& nodes);
  bool apart(NodeId first, NodeId second) const;

 private:
  std::vector<std::uint32_t> machines_;
  std::vector<std::size_t> zones_;  // a node without a zone has one to itself
};

// Nodes that mirror each other, the strongest first. A node that is left over comes last: in a ring of
// three if it can, so that all three can be filled.
std::vector<Pair> pair_up(const std::vector<NodeSpec>& nodes, const Separation& separation);

// Trades partners among pairs that share no node, so that the slowest nodes mirror the fastest: a module is
// as quick as its quicker copy.
void mix_speeds(std::vector<Pair>& pairs, const std::vector<NodeSpec>& nodes, const Separation& separation);

// The same nodes, with those that `pins` name moved to the sides and partners that it asks for. If that
// would pair nodes that are not apart, `pairs` as they are.
std::vector<Pair> pair_as_pinned(const std::vector<Pair>& pairs, const std::vector<Pair>& pins,
                                 const Separation& separation);

// Ascending.
std::vector<NodeId> nodes_in(const std::vector<Pair>& pairs);

}  // namespace myelin
