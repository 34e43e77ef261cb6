#include "node/availability.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "protocol/roster.h"

namespace myelin {
namespace {

// For the run to take a volunteer in.
constexpr Nanos kLongestPromise = 3 * kSecond;

}  // namespace

bool Availability::receive(Peer from, const Envelope& envelope) {
  if (!is_client(from)) connected_.insert(from);
  if (const auto* request = std::get_if<msg::NodeRequest>(&envelope.message)) {
    MYELIN_WELL_FORMED(is_client(from));
    answer(from, envelope.run, *request);
  } else if (const auto* recruit = std::get_if<msg::Recruit>(&envelope.message)) {
    volunteer(envelope.run, recruit->contact);
  } else if (std::holds_alternative<msg::StatusRequest>(envelope.message) && !is_client(from)) {
    send(identity_.names[from], envelope.run, msg::Status{.cluster = added_and_connected()});
  } else if (const auto* status = std::get_if<msg::Status>(&envelope.message);
             status != nullptr && !is_client(from)) {
    meet_those_of_the_run(status->cluster);
  } else {
    return false;
  }
  return true;
}

msg::Occupant Availability::occupant() const {
  msg::Occupant found = current_.occupant();
  if (found.kind == msg::Occupant::Kind::kNone && host_.now() < promised_until_)
    return {msg::Occupant::Kind::kUndecided, promised_to_};
  return found;
}

// A node that is still reading which run it is in must not pass for free.
bool Availability::can_answer(RunId run, const msg::NodeRequest& request) const {
  const bool may_find_a_run = current_.joining() && current_.participant() == nullptr &&
                              current_.occupant().kind == msg::Occupant::Kind::kNone && !host_.disk_hangs();
  const bool seeks_nodes = run != 0 && std::holds_alternative<msg::Enqueue>(request.content);
  const auto* peers = std::get_if<msg::Peers>(&request.content);
  if (peers != nullptr && !peers->retired.empty() && (may_find_a_run || !awaited_members())) return false;
  return !mark_.awaited() && !(may_find_a_run && seeks_nodes);
}

// Without a leader, no member can tell whether its log is the newest. Nothing while the log is being read.
std::optional<std::vector<std::string>> Availability::awaited_members() const {
  const Participant* participant = current_.participant();
  if (participant == nullptr || participant->led() || current_.open_run() == 0)
    return std::vector<std::string>();
  msg::Status status;
  participant->describe({}, status);
  if (status.replica.silent()) return std::nullopt;
  std::vector<std::string>& members = status.replica.members;
  if (std::ranges::count(members, identity_.names[identity_.id]) == 0) members.clear();
  for (const std::string& name : status.replica.written_off) std::erase(members, name);
  return std::move(members);
}

void Availability::answer(Peer command, RunId run, const msg::NodeRequest& request) {
  if (!can_answer(run, request)) return void(deferred_[command] = {run, request});
  deferred_.erase(command);
  msg::Occupancy answer{.serial = request.serial};
  msg::Enqueue place;
  std::visit(Overloaded{
                 [&](const msg::Enqueue& asked) { place = asked; },
                 [&](const msg::Peers& peers) {
                   learn(peers);
                   answer.awaited = retire(peers.retired);
                   if (const Participant* own = current_.participant())
                     answer.allotment = own->blueprint()->allotment;
                 },
                 [&](const msg::Drain& drain) { obey(command, drain); },
                 [&](const msg::Recruit& recruit) { volunteer(run, recruit.contact); },
             },
             request.content);
  msg::Occupant ahead = queue_.receive(command, run, place, host_.now());
  answer.occupant = occupant();
  if (answer.occupant.is_a_run()) {
    answer.departure = current_.participant()->departure();
    if (!current_.participant()->led()) answer.departure.obstacle = "the input log has no leader";
  } else if (answer.occupant.kind == msg::Occupant::Kind::kNone) {
    answer.departure.done = current_.open().run == 0 && !current_.joining() && !queue_.is_held(host_.now());
    answer.occupant = std::move(ahead);
  }
  answer.open_run = current_.open_run();
  answer.nodes_known = identity_.names.size();
  answer.last_ticket = queue_.last_ticket();
  if (run == 0) answer.waiting = queue_.waiting();
  if (host_.disk_hangs()) answer.disk_trouble = msg::kHungDisk;
  answer.service = service();
  answer.service_is_stored = mark_.is_stored();
  answer.storing_error = mark_.error();
  host_.send(command, Channel::kUrgent, encode_envelope({run, std::move(answer)}));
}

Availability::Service Availability::service() const {
  if (mark_.is_set()) return Service::kDrained;
  return drainer_ ? Service::kDraining : Service::kInService;
}

void Availability::follow_service() {
  current_.set_draining(!in_service());
  archive_.set_draining(!in_service());
}

void Availability::obey(Peer command, const msg::Drain& drain) {
  if (drain.step == msg::Drain::Step::kUndo) {
    drainer_.reset();
    mark_.set(false);
  } else if (!in_service() || drain.step == msg::Drain::Step::kBegin) {
    drainer_ = command;
    if (drain.step == msg::Drain::Step::kFinish) mark_.set(true);
  }
  follow_service();
}

void Availability::disconnected(Peer peer) {
  queue_.disconnected(peer);
  deferred_.erase(peer);
  connected_.erase(peer);
  if (peer == drainer_) drainer_.reset();
  follow_service();
}

// A command's file may list only a part of the cluster, so that alone retires no node.
void Availability::learn(const msg::Peers& peers) {
  for (const NodeSpec& node : peers.listed) {
    peers_.meet(node, peers.listed);
    if (std::ranges::count(peers.answering, node.name) > 0) peers_.correct_address(node, peers.listed);
    peers_.set_retired(node.name, false);
  }
  if (!peers.drained.empty()) drained_.insert(peers.drained);
  for (const std::string& name : drained_)
    peers_.set_retired(name, std::ranges::count(peers.listed, name, &NodeSpec::name) == 0);
}

// The file may be an old one. Only `--without` gives up what a member alone may have.
std::vector<std::string> Availability::retire(const std::vector<std::string>& names) {
  if (names.empty()) return {};
  const std::vector<std::string> members = awaited_members().value_or(names);
  std::vector<std::string> kept;
  for (const std::string& name : names)
    std::ranges::count(members, name) > 0 ? kept.push_back(name) : peers_.set_retired(name, true);
  return kept;
}

void Availability::volunteer(RunId run, const std::string& contact) {
  const bool is_promised = host_.now() < promised_until_ && promised_to_ != run;
  if (!in_service() || mark_.awaited() || is_promised || queue_.is_held(host_.now()) || current_.joining() ||
      current_.occupant().kind != msg::Occupant::Kind::kNone || identity_.specs.empty())
    return;
  promised_to_ = run;
  promised_until_ = host_.now() + kLongestPromise;
  NodeSpec self = identity_.specs[identity_.id];
  self.threads = identity_.threads;
  send(contact, run, msg::Volunteer{self, on_machine_of(self, identity_.specs)});
}

void Availability::send(const std::string& name, RunId run, Message message) {
  const Peer peer = std::ranges::find(identity_.names, name) - identity_.names.begin();
  if (peer < identity_.names.size() && peer != identity_.id)
    host_.send(peer, Channel::kUrgent, encode_envelope({run, std::move(message)}));
}

Nanos Availability::poll() {
  follow_service();
  for (const auto& [command, asked] : std::exchange(deferred_, {}))
    answer(command, asked.first, asked.second);
  follow_run();
  review_missed_members();
  return std::min(mark_.poll(), ask_for_unknown_members());
}

// A file that lacks a member retires it only when `cluster up` would. What is missed stays so while a command
// has taken this node out of the run.
void Availability::review_missed_members() {
  const Participant* participant = current_.participant();
  if (participant == nullptr) return;
  std::vector<NodeSpec> missed;
  for (const NodeId member : participant->members()) {
    const NodeSpec& node = participant->blueprint()->nodes[member];
    if (!current_.is_unknown(member) || !peers_.is_missed(node.name)) continue;
    const auto awaited = peers_.complete() ? awaited_members() : std::nullopt;
    !awaited || std::ranges::count(*awaited, node.name) > 0 ? missed.push_back(node)
                                                            : peers_.do_without(node.name);
  }
  peers_.set_missed_members(std::move(missed));
}

std::vector<NodeSpec> Availability::cluster() {
  review_missed_members();
  return peers_.in_service();
}

// A node that has lost its disk has also forgotten the nodes that were added since its file was written.
Nanos Availability::ask_for_unknown_members() {
  constexpr Nanos kIntroductionGap = kSecond;
  const Participant* participant = current_.participant();
  if (participant == nullptr || !peers_.complete()) return kNever;
  const auto name_of = [&](NodeId member) -> const std::string& {
    return participant->blueprint()->nodes[member].name;
  };
  const auto is_unknown = [&](NodeId member) { return current_.is_unknown(member); };
  if (std::ranges::none_of(participant->members(), is_unknown)) return kNever;
  if (host_.now() < ask_at_) return ask_at_;
  for (const NodeId member : participant->members())
    send(name_of(member), participant->id(), msg::StatusRequest{.with_cluster = true});
  return ask_at_ = host_.now() + kIntroductionGap;
}

// This node may have missed a retirement, so it vouches only for those that it hears.
std::vector<NodeSpec> Availability::added_and_connected() const {
  std::vector<NodeSpec> nodes;
  for (const Peer peer : connected_) {
    if (peers_.is_added(identity_.names[peer])) nodes.push_back(identity_.specs[peer]);
  }
  return nodes;
}

// The run knows which of them share a machine, and the other node has their present addresses.
void Availability::meet_those_of_the_run(const std::vector<NodeSpec>& added) {
  if (current_.participant() == nullptr) return;
  const std::vector<NodeSpec>& roster = current_.participant()->blueprint()->nodes;
  for (NodeSpec node : added) {
    const auto in_run = std::ranges::find(roster, node.name, &NodeSpec::name);
    if (in_run == roster.end()) continue;
    node.machine = in_run->machine;
    peers_.meet(node, roster);
  }
}

void Availability::follow_run() {
  if (current_.participant() == nullptr) return;
  Participant& participant = *current_.in(current_.participant()->id());
  if (participant.id() == promised_to_ && participant.in_progress()) promised_until_ = INT64_MIN;
  if (const auto name = participant.next_recruit())
    send(*name, participant.id(), msg::Recruit{identity_.names[identity_.id]});
  // This node may have been out of reach when the others were told of one that has now joined its run.
  const std::vector<NodeSpec>& nodes = participant.blueprint()->nodes;
  const auto [run, met] = std::exchange(nodes_met_, {participant.id(), nodes.size()});
  for (std::size_t node = met; run == participant.id() && node < nodes.size(); ++node)
    peers_.meet(nodes[node], nodes);
}

}  // namespace myelin
