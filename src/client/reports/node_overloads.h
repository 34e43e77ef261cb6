// A node has too much to do if its threads need more than a tick's time for a tick of its modules.
#pragma once

#include "client/reports/diagnosis.h"

namespace myelin {

// For `report`: follows the usage in the input log.
class NodeOverloads {
 public:
  explicit NodeOverloads(const Setup& setup) : setup_(setup) {}

  void add(const NodeUsage& usage, Tick saved);
  // Whether its node's load explains that cause, between the last two usages.
  bool explains(const OverrunCause& cause) const;

 private:
  struct Node {
    NodeUsage usage;
    Tick saved = 0;
    bool overloaded = false;
  };

  const Setup& setup_;
  std::map<NodeId, Node> nodes_;
};

// For `status`: a line for each module that is short of computing copies, but only one for all that trail on
// nodes with too much to do.
std::vector<std::string> describe_lacking_copies(const Setup& setup, std::span<const NodeHealth> nodes,
                                                 const std::vector<ModuleHealth>& modules, Tick end);

}  // namespace myelin
