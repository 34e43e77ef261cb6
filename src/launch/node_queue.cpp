#include "launch/node_queue.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "launch/interrupts.h"
#include "launch/this_machine.h"
#include "platform/posix/pulse.h"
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
    : nodes_(std::move(nodes)), run_(run), label_(std::move(label)), poller_(nodes_, key) {
  hear(poller_.ask_all());
}

void NodeQueue::hear(const NodePoller::Answers& answers) {
  answers_ = answers;
  keepers_.hear(answers_);
  for (const std::optional<msg::Occupancy>& answer : answers_)
    nodes_known_ = std::max(nodes_known_, answer ? answer->nodes_known : 0);
}

const msg::Occupant& NodeQueue::occupant(NodeId node) const {
  const std::optional<msg::Occupancy>& answer = answers_[node];
  return keepers_.of(node).run != 0 || !answer ? keepers_.of(node) : answer->occupant;
}

// A halted run goes before all commands that wait, since they may be waiting for its end.
std::uint64_t NodeQueue::ticket() const { return keepers_.any_kept_by(run_) ? 0 : ticket_; }

std::vector<NodeState> NodeQueue::states() const {
  std::vector<NodeState> states;
  const bool goes_first = keepers_.any_kept_by(run_);
  for (NodeId node = 0; node < answers_.size(); ++node) {
    const std::optional<msg::Occupancy>& answer = answers_[node];
    const auto& [kind, run, label] = occupant(node);
    if (!answer) {
      states.push_back(run == 0 || run == run_ ? NodeState::kSilent : NodeState::kTaken);
    } else if (answer->service == msg::Occupancy::Service::kDrained) {
      states.push_back(NodeState::kOutOfService);
    } else {
      const bool idle = (kind == OccupantKind::kNone || (goes_first && kind == OccupantKind::kWaiting)) &&
                        answer->service == msg::Occupancy::Service::kInService;
      states.push_back(idle || run == run_ ? NodeState::kFree : NodeState::kTaken);
    }
  }
  return states;
}

bool NodeQueue::is_running() const {
  return std::ranges::any_of(answers_, [&](const auto& answer) {
    return answer && answer->occupant.run == run_ && answer->occupant.kind == OccupantKind::kRunning;
  });
}

void NodeQueue::enter(std::vector<NodeId> nodes, const NodeQueue* earlier) {
  entered_ = std::move(nodes);
  for (const std::optional<msg::Occupancy>& answer : answers_)
    ticket_ = std::max(ticket_, answer ? answer->last_ticket + 1 : 0);
  if (earlier != nullptr) ticket_ = earlier->ticket_;
  ask(Stage::kChoosing);
}

void NodeQueue::ask(Stage stage, const std::vector<NodeId>& chosen, Stage of_chosen) {
  hear(poller_.ask(run_, [&, own = ticket()](NodeId node) {
    if (std::ranges::binary_search(chosen, node)) return msg::Enqueue{of_chosen, own, label_};
    return std::ranges::binary_search(entered_, node) ? msg::Enqueue{stage, own, label_} : msg::Enqueue{};
  }));
}

// Nobody is refused for a command that is only taking, so of two that get some nodes each, one goes on.
bool NodeQueue::hold(const std::vector<NodeId>& chosen) {
  ask(Stage::kChoosing, chosen);
  const auto is_lost = [now = states()](NodeId node) { return now[node] >= NodeState::kTaken; };
  if (std::ranges::any_of(chosen, is_lost)) return false;
  ask(Stage::kLooking, chosen, Stage::kStarting);
  keep_holding(chosen);
  return true;
}

// Planning, and copying a fork's past, take any time. The nodes tell that from a pause by these requests.
void NodeQueue::keep_holding(std::vector<NodeId> chosen) {
  constexpr Nanos kRenewalGap = 500 * kMillisecond;
  const auto request = [chosen = std::move(chosen),
                        held = msg::Enqueue{Stage::kStarting, ticket(), label_}](NodeId node) {
    return std::ranges::binary_search(chosen, node) ? held : msg::Enqueue{};
  };
  renewer_ = start_pulse(kRenewalGap, [this, request] { poller_.ask(run_, request); });
}

bool NodeQueue::may_change_soon() const {
  return std::ranges::any_of(entered_, [&](NodeId node) {
    return answers_[node] && occupant(node).kind == OccupantKind::kUndecided;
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
    std::string reason = answers_[node] ? "out of service for a drain" : "no answer";
    if (now[node] == NodeState::kTaken && occupant(node).run != 0) {
      const auto& [kind, run, label] = occupant(node);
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
