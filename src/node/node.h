// One machine's part in a cluster: it takes part in one run at a time, and serves the records of earlier
// ones.
#pragma once

#include <memory>
#include <string>

#include "platform/host.h"
#include "protocol/state.h"

namespace myelin {

struct NodeIdentity {
  Peer id = 0;
  std::vector<std::string> names;  // by Peer: the nodes of this one's cluster file
  std::int64_t pid = 0;
  std::string data;           // the data folder, for `status`
  std::uint32_t threads = 0;  // for placement
  // By Peer, for placing the copies of stored runs. If empty, each node is a machine of its own.
  std::vector<NodeSpec> specs;
  std::size_t most_log_bytes = SIZE_MAX;  // that it loads at a start. Node::open sets it by the host's memory
  bool is_local = false;                  // it serves one run, whose command writes its file
};

class Node : public Actor {
 public:
  // Goes on with the run that the disk holds, if any.
  static std::unique_ptr<Node> open(Host& host, NodeIdentity identity);
  // Of the current run, as far as this node knows; null without one.
  virtual const Progress* progress() const = 0;
  // The run is over, and this node has nothing left to write or to copy.
  virtual bool settled() const = 0;
};

}  // namespace myelin
