#include "launch/node_queue.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"
#include "store/layout.h"

namespace myelin {
namespace {

using OccupantKind = msg::Occupant::Kind;

// Longer than a node keeps the place of a command that is choosing.
constexpr Nanos kTimeForOthersToChoose = 35 * kSecond;

const char* doing(OccupantKind kind) {
  if (kind == OccupantKind::kHalted) return "is in progress, though halted: resume or stop it";
  if (kind == OccupantKind::kRunning) return "is in progress";
  return kind == OccupantKind::kWaiting ? "is waiting, and came first" : "is starting";
}

}  // namespace

std::string describe(const RunLabel& label) {
  if (label.started.empty()) return {};
  const auto escaped = [](const std::string& text) {
    const std::string quoted = fmt::format("{:?}", text);
    return quoted.substr(1, quoted.size() - 2);
  };
  return fmt::format("{}of {} ({}, started {})", label.name.empty() ? "" : fmt::format("{:?} ", label.name),
                     escaped(label.user), escaped(label.model), escaped(label.started));
}

NodeQueue::NodeQueue(std::vector<NodeSpec> nodes, const Bytes& key, RunId run, RunLabel label)
    : nodes_(std::move(nodes)),
      run_(run),
      label_(std::move(label)),
      poller_(nodes_, key),
      answers_(poller_.ask_all()) {}

std::vector<NodeState> NodeQueue::states() const {
  std::vector<NodeState> states;
  for (const std::optional<msg::Occupancy>& answer : answers_) {
    if (!answer) {
      states.push_back(NodeState::kSilent);
    } else if (answer->service == msg::Occupancy::Service::kDrained) {
      states.push_back(NodeState::kOutOfService);
    } else {
      const bool idle = answer->occupant.kind == OccupantKind::kNone &&
                        answer->service == msg::Occupancy::Service::kInService;
      states.push_back(idle || answer->occupant.run == run_ ? NodeState::kFree : NodeState::kTaken);
    }
  }
  return states;
}

bool NodeQueue::is_running() const {
  return std::ranges::any_of(answers_, [&](const auto& answer) {
    return answer && answer->occupant.run == run_ && answer->occupant.kind == OccupantKind::kRunning;
  });
}

void NodeQueue::enter(std::vector<NodeId> nodes) {
  entered_ = std::move(nodes);
  for (const std::optional<msg::Occupancy>& answer : answers_)
    ticket_ = std::max(ticket_, answer ? answer->last_ticket + 1 : 0);
  ask(Stage::kChoosing);
}

void NodeQueue::ask(Stage stage, const std::vector<NodeId>& chosen, Stage of_chosen) {
  answers_ = poller_.ask(run_, [&](NodeId node) {
    if (std::ranges::binary_search(chosen, node)) return msg::Enqueue{of_chosen, ticket_, label_};
    return std::ranges::binary_search(entered_, node) ? msg::Enqueue{stage, ticket_, label_} : msg::Enqueue{};
  });
}

// Nobody is refused for a command that is only taking, so of two that get some nodes each, one goes on.
bool NodeQueue::hold(const std::vector<NodeId>& chosen) {
  ask(Stage::kChoosing, chosen);
  const auto is_lost = [now = states()](NodeId node) { return now[node] >= NodeState::kTaken; };
  if (std::ranges::any_of(chosen, is_lost)) return false;
  ask(Stage::kLooking, chosen, Stage::kStarting);
  return true;
}

bool NodeQueue::may_change_soon() const {
  return std::ranges::any_of(entered_, [&](NodeId node) {
    return answers_[node] && answers_[node]->occupant.kind == OccupantKind::kUndecided;
  });
}

NodeChoice NodeQueue::take(const Choose& choose, bool wait) {
  const Nanos deadline = monotonic_now() + kTimeForOthersToChoose;
  for (Stage stage = Stage::kChoosing; !interrupted(); NodePoller::pause()) {
    ask(stage);
    NodeChoice choice = choose(states());
    if (choice.lack.empty()) {
      if (hold(choice.nodes)) return choice;
    } else if (stage != Stage::kWaiting && (!may_change_soon() || monotonic_now() > deadline)) {
      if (!wait) throw RunError(shortage(choice.lack) + "\n--wait waits for them");
      ask(stage = Stage::kWaiting);
      fmt::print(stderr, "waiting, since {}\n", shortage(choice.lack));
    }
  }
  throw RunError("stopped before the run began");
}

std::string NodeQueue::shortage(const std::string& lack) const {
  const std::vector<NodeState> now = states();
  std::map<std::string, std::vector<std::string>> names_by_reason;
  for (const NodeId node : entered_) {
    if (now[node] == NodeState::kFree) continue;
    std::string reason = now[node] == NodeState::kSilent ? "no answer" : "out of service for a drain";
    if (now[node] == NodeState::kTaken && answers_[node]->occupant.run != 0) {
      const auto& [kind, run, label] = answers_[node]->occupant;
      reason = fmt::format("another run {} (its id is {}){}{}", doing(kind), layout::run_folder(run),
                           label.started.empty() ? "" : ", ", describe(label));
    }
    names_by_reason[reason].push_back(nodes_[node].name);
  }
  std::string text = fmt::format("the run needs {}, and the cluster has {} of {} nodes free", lack,
                                 std::ranges::count(now, NodeState::kFree),
                                 std::ranges::count(nodes_, false, &NodeSpec::retired));
  for (const auto& [reason, names] : names_by_reason)
    text += fmt::format("\n  {}: {}", fmt::join(names, ", "), reason);
  return text;
}

}  // namespace myelin
