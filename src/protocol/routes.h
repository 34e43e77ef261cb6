// The way that a long link takes in a dense connectome. See docs/internals/routes.md.
// docs/internals/tick-path.md.
#pragma once

#include <optional>

#include "protocol/batch.h"
#include "protocol/plan.h"

namespace myelin {

// Short links make one node send to another at every departure, which is a *line*. A long link between nodes
// without one takes two lines, and so costs no message. Its relays are the copies of a module that its source
// has a short link to. They are thus on two machines, and both ends depend on those anyway.
class Routes {
 public:
  // Into `self`. `computers` has the nodes that compute each module. Both must outlive this.
  Routes(const Wiring& wiring, const std::vector<Homes>& computers, NodeId self);

  // Whether every copy of the module has a line to this node.
  bool has_lines(ModuleId module) const;
  // None if the link is to come straight from its source. Twins choose alike.
  std::optional<ModuleId> relay_of(LinkId id) const;

 private:
  bool share_a_node(ModuleId one, ModuleId other) const;

  const Wiring& wiring_;
  const std::vector<Homes>& computers_;
  std::vector<bool> line_from_;  // by node
};

// By link: whether it takes only lines, to every copy of its target.
std::vector<bool> links_on_lines(const Wiring& wiring, const std::vector<Homes>& computers);

// Whether the node is only a first home or only a second, and which.
std::optional<std::size_t> side_of(const std::vector<Homes>& homes, NodeId node);

}  // namespace myelin
