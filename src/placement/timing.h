// How long the parts of a tick take on a placed model, in ms.
//
// A loop keeps time if its hops' costs add up to less than their allowances, and a node if its work fits
// in a tick. A share is the first over the second: lost time comes back at 1 / share - 1 ms a tick.
#pragma once

#include "placement/arrangement.h"
#include "placement/loops.h"

namespace myelin {

// Each computing copy is a vertex, and an edge says how long its end may have to wait for its start.
class Timing {
 public:
  Timing(const Arrangement& arrangement, double one_way_ms);

  const Problem& problem() const { return arrangement_.problem(); }
  std::uint32_t vertices() const { return static_cast<std::uint32_t>(peaks_.size()) * copies_; }
  std::uint32_t vertex_of(ModuleId module, unsigned copy) const { return module * copies_ + copy; }
  ModuleId module_of(std::uint32_t vertex) const { return vertex / copies_; }
  NodeId node_of(std::uint32_t vertex) const {
    return arrangement_.homes()[module_of(vertex)][vertex % copies_];
  }

  // A tick of a module that had its node to itself, but for its other parts.
  double alone_ms(std::uint32_t vertex) const;
  // And of one that shares it: a node's modules compute the same tick at about the same time.
  double step_ms(std::uint32_t vertex) const;
  // From a message being due to the step that it frees, between usual nodes that have no other messages.
  double transit_ms() const { return one_way_ms_ + kWakeMs; }

  // The steps for which a link's spikes wait until their frame is due, if they cross the network.
  double mean_wait(const Link& link) const;
  // The steps of its source that such a hop has to wait for.
  double steps_in_hop(const Link& link) const { return kStepInHop + mean_wait(link); }
  // By link, then copy. An allowance is the link's reach, less that wait unless it has a timetable.
  std::vector<Edge> hops() const;

 private:
  struct Sender {
    double step_ms;
    double computing_ms;  // that each of its hops waits for
  };

  Edge hop(const Link& link, unsigned copy, const std::vector<Sender>& senders) const;
  double cores_at(std::uint32_t vertex) const;
  // A part's stages each wait for all its node's threads, so it is held up by whatever else they do.
  double beside_ms(std::uint32_t vertex) const;

  const Arrangement& arrangement_;
  unsigned copies_;
  double one_way_ms_;
  std::vector<double> peaks_;  // by module
  std::vector<bool> is_part_;
};

}  // namespace myelin
