// How fast a placed model can go when its hops' delays vary, and which links decide that.
#pragma once

#include "placement/timing.h"

namespace myelin {

// The critical cycle alone says how fast a model could go if every hop always took the same time. They do
// not, and the more cycles are nearly critical, the more often one of them is unlucky. So this weighs every
// walk along links by how little it has to spare, and finds the pace at which long walks neither gain
// weight nor lose it. As delays get steadier, that becomes the critical cycle's share.
struct Pace {
  double share = 0;  // the ms that a tick takes, unpaced
  // By link: how much `share` rises with each ms that its hop costs.
  std::vector<double> by_link;
  // By module: the same for each ms of its step, in all its hops and from one tick to its next.
  std::vector<double> by_step;
};

Pace pace_of(const Timing& timing);
// Several times quicker, and as good if the share is near `guess`.
Pace pace_near(const Timing& timing, double guess);

// Both copies are heard. So if the first holders are a whole brain on nodes of their own, only their hops
// count, and the second holders need only keep up with the work.
Problem leading_side(Problem problem, const std::vector<Pair>& homes);

// The ms that a tick of that side takes with each node in its heaviest phase.
double pace_of(const Problem& problem, const std::vector<Pair>& homes);
// The same for each phase of activity, were that to last.
std::vector<double> pace_by_phase(const Problem& problem, const std::vector<Pair>& homes);
// The longest of those, if all keep time. Otherwise the seconds that a paced run takes for one.
double paced_ms(const Costs& costs, std::vector<double> by_phase);

}  // namespace myelin
