// Which nodes may, and which should, hold the same modules.
#pragma once

#include "placement/arrangement.h"
#include "protocol/failure_domains.h"

namespace myelin {

// Nodes that mirror each other: those with the most threads first, and among them those with the least
// `hop_ms`. A node that is left over comes last: in a ring of three if it can, so that all three can be
// filled. There are none if no two of the `candidates` are apart.
std::vector<Pair> pair_up(const std::vector<NodeSpec>& nodes, std::vector<NodeId> candidates,
                          const std::vector<double>& hop_ms, const FailureDomains& domains);

// Trades places among pairs that share no node, so that the better half of the nodes are the first holders.
// They then form a whole brain that waits for no bad machine.
void put_best_first(std::vector<Pair>& pairs, const std::vector<NodeSpec>& nodes,
                    const std::vector<double>& hop_ms, const FailureDomains& domains);

// The same nodes, with those that `pins` name moved to the sides and partners that it asks for. If that
// would pair nodes that are not apart, `pairs` as they are.
std::vector<Pair> pair_as_pinned(const std::vector<Pair>& pairs, const std::vector<Pair>& pins,
                                 const FailureDomains& domains);

std::vector<Pair> pairs_of(const Plan& plan);

// Ascending.
std::vector<NodeId> nodes_in(const std::vector<Pair>& pairs);

}  // namespace myelin
