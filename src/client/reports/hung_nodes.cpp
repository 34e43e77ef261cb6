#include "client/reports/hung_nodes.h"

#include "client/repair/inspection_wait.h"

namespace myelin {

HungNodes find_hung_nodes(const RunFolder& folder, Session& session) {
  constexpr Nanos kTimeForASlowDisk = 2 * kSecond;
  const std::vector<NodeSpec>& nodes = folder.setup()->nodes;
  HungNodes hung;
  session.change([&](Client& client) {
    const ClusterView& cluster = client.cluster();
    if (session.local() || (!cluster.ended() && !cluster.shelved())) return;
    for (NodeId node = 0; node < nodes.size(); ++node) {
      const NodeView& view = cluster.nodes()[node];
      if (!view.status && view.disconnections == 0 && !nodes[node].retired) hung.try_emplace(node);
    }
  });
  if (hung.empty()) return hung;

  const std::vector<Presence> roll = call_roll({.nodes = nodes, .key_file = folder.key_file()});
  for (auto& [node, presence] : hung) presence = roll[node];
  const auto none_is_left = [&](Client& client) {
    std::erase_if(hung, [&](const auto& node) {
      return !node.second.up || client.cluster().nodes()[node.first].status;
    });
    return hung.empty();
  };
  session.wait(none_is_left, kTimeForASlowDisk, Session::Silence::kIsEndured);
  return hung;
}

RecordCheck check_record_beside(const HungNodes& hung, const Setup& setup, Session& session,
                                Nanos reading_time) {
  if (hung.empty()) return check_record(setup, session, reading_time);
  const auto ask = [&](const std::vector<NodeId>& nodes, const msg::Inspect& request) {
    auto answers = await_inspections(session, nodes, request);
    for (const auto& [node, presence] : hung) {
      msg::Inspection pending{.request = request, .at_work = true};
      pending.problems.emplace_back(msg::kHungDisk);
      answers.try_emplace(node, std::move(pending));
    }
    return answers;
  };
  return check_record(setup, session.change([](Client& client) { return client.cluster(); }), ask,
                      reading_time);
}

}  // namespace myelin
