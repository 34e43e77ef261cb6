#include "launch/added_nodes.h"

#include <fmt/format.h>

#include "client/cluster/key_file.h"
#include "client/cluster/node_poller.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"
#include "store/layout.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToJoin = 10 * kSecond;

bool is_at_work(const std::optional<msg::Occupancy>& answer) {
  return answer && answer->occupant.kind == msg::Occupant::Kind::kRunning &&
         answer->service == msg::Occupancy::Service::kInService;
}

// A node of the run that lacks the most, of those that would take the newcomer.
std::optional<NodeId> contact_for(const std::string& name, const NodePoller::Answers& answers, RunId only) {
  std::map<RunId, std::vector<NodeId>> runs;
  for (NodeId node = 0; node < answers.size(); ++node) {
    if (is_at_work(answers[node])) runs[answers[node]->occupant.run].push_back(node);
  }
  std::map<std::ptrdiff_t, NodeId> by_surplus;
  for (const auto& [run, nodes] : runs) {
    const Allotment& allotment = answers[nodes.front()]->allotment;
    if ((only == 0 || run == only) && allotment.has_room(nodes.size()) &&
        std::ranges::count(allotment.pool, name, &NodeSpec::name) == 0)
      by_surplus[std::ssize(nodes) - allotment.nodes] = nodes.front();
  }
  return by_surplus.empty() ? std::nullopt : std::optional(by_surplus.begin()->second);
}

bool joins(NodePoller& poller, NodeId node, RunId run, const std::string& contact) {
  for (const Nanos end = monotonic_now() + kTimeToJoin; monotonic_now() < end && !interrupted();) {
    const std::optional<msg::Occupancy>& answer = poller.ask_one(node, run, msg::Recruit{contact})[node];
    if (is_at_work(answer)) return answer->occupant.run == run;
    NodePoller::pause();
  }
  return false;
}

}  // namespace

void introduce_nodes(const ClusterFile& cluster) {
  NodePoller poller(cluster.nodes, read_key(cluster.key_file));
  msg::Peers peers{cluster.nodes};
  for (NodeId node = 0; const std::optional<msg::Occupancy>& answer : poller.ask_all(peers)) {
    if (answer) peers.answering.push_back(cluster.nodes[node].name);
    ++node;
  }
  poller.ask_all(peers);
}

void offer_added_nodes(const ClusterFile& cluster, RunId only) {
  NodePoller poller(cluster.nodes, read_key(cluster.key_file));
  NodePoller::Answers answers = poller.ask_all(msg::Peers{cluster.nodes});
  for (NodeId node = 0; node < answers.size() && !interrupted(); ++node) {
    if (!answers[node] || answers[node]->occupant.kind != msg::Occupant::Kind::kNone ||
        answers[node]->service != msg::Occupancy::Service::kInService)
      continue;
    const std::string& name = cluster.nodes[node].name;
    const std::optional<NodeId> contact = contact_for(name, answers, only);
    if (!contact) continue;
    const RunId run = answers[*contact]->occupant.run;
    if (joins(poller, node, run, cluster.nodes[*contact].name)) {
      fmt::print(stderr, "{} is now a spare of run {}\n", name, layout::run_folder(run));
      answers[node] = answers[*contact];
    } else {
      fmt::print(stderr, "run {} has not taken {}; `myelin cluster up` offers it again\n",
                 layout::run_folder(run), name);
    }
  }
}

}  // namespace myelin
