#pragma once

#include <map>

#include "protocol/run_context.h"

namespace myelin {

// What a relay has to pass up the tree. It makes pairs of mirror nodes, and lets the reports of quiet pairs
// take turns, so that the leader hears little more of each than its digests.
class Gathering {
 public:
  explicit Gathering(const RunContext& context) : context_(context) {}

  void add(msg::Report report);
  void add(msg::Pair pair);
  // Appends all that is new.
  void move_to(msg::Reports& reports);

 private:
  struct Single {
    msg::Report report;
    Nanos arrived = 0;
    bool passed_on = false;
  };

  bool pair_with_mirror(Single& single);
  void take_turns(std::vector<msg::Pair>& pairs);

  const RunContext& context_;
  // Kept for a while, since a node's next report may come after its mirror's has gone.
  std::map<NodeId, Single> singles_;
  std::map<NodeId, msg::Pair> pairs_;   // by their first nodes
  std::map<NodeId, Nanos> last_turns_;  // likewise
};

}  // namespace myelin
