// Two greedy ways to share modules among pairs of nodes. Both give each module's holders.
#pragma once

#include "placement/arrangement.h"

namespace myelin {

// The heaviest module first, each to the pair with the most room: even work, whatever the links.
std::vector<Pair> fit_by_work(const Problem& problem, const std::vector<Pair>& pairs);

// Fills one pair after another with modules that are closely linked, each as full as in `by_work`.
std::vector<Pair> fit_by_links(const Problem& problem, const std::vector<Pair>& by_work);

}  // namespace myelin
