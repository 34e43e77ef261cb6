#include "node/link_watch.h"

#include "control/health/time_outs.h"

namespace myelin {

void LinkWatch::receive(NodeId from, const msg::LinkProbe& probe) {
  if (probe.is_answer) {
    probe_at_.erase(from);
  } else {
    context_.send(from, msg::LinkProbe{true});
  }
}

void LinkWatch::probe() {
  if (!context_.has_clock() || context_.progress.over()) return;
  for (auto& [node, due] : probe_at_) {
    if (context_.now < due) continue;
    due = context_.now + kLinkProbeGap;
    context_.send(node, msg::LinkProbe{});
  }
}

std::vector<NodeId> LinkWatch::unreached() const {
  std::vector<NodeId> nodes;
  nodes.reserve(probe_at_.size());
  for (const auto& [node, due] : probe_at_) nodes.push_back(node);
  return nodes;
}

}  // namespace myelin
