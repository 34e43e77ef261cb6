#include "client/cluster/cluster_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "base/members.h"
#include "client/cluster/renumbering.h"

namespace myelin {
namespace {

using Role = msg::Status::Role;

constexpr Nanos kRequestPeriod = 25 * kMillisecond;
constexpr Nanos kLeaderSilence = 100 * kMillisecond;
constexpr Nanos kSurveyPeriod = 50 * kMillisecond;
// A deposed leader may not know it, and a client may have missed a change of all members.
constexpr Nanos kRoundPeriod = 500 * kMillisecond;
constexpr Nanos kWaitForLeader = 2 * kSecond;
constexpr std::size_t kLargeMessage = std::size_t{64} << 10;

// Statuses would fill a slow link in a survey, or if the run stands still, when they have a digest for each
// module. So those are asked for one at a time, and large ones for a small share of the time that they take.
// Others are small and come from few nodes, and a live client needs them more often than once in a trip.
Nanos rest_until(const NodeView& node, bool surveying) {
  constexpr std::size_t kManyDigests = 100;
  constexpr int kRestsForATrip = 8;
  constexpr int kTripsUntilLost = 4;
  if (!node.reachable || !node.status) return 0;
  const std::size_t digests = node.status->progress.last_digests.size();
  if (digests == 0 && !surveying) return 0;
  const bool awaited = node.asked > node.status->request_sent;
  const Nanos trip = node.answered - node.status->request_sent;
  if (digests < kManyDigests)
    return awaited ? node.asked + std::min(kTripsUntilLost * trip, kWaitForLeader) : 0;
  return awaited ? node.asked + kWaitForLeader : node.answered + std::min(kRestsForATrip * trip, kSecond);
}

bool is_later(const msg::Status& status, const Setup& setup) {
  return std::max(status.replica.generation, status.replica.founded) > setup.generation;
}

// For a client that takes no nodes in, when the run has some that its cluster file lacks.
// Readers then ask every node that they know. The leader's number stays, for a plea that it hand over.
void forget_unknown_nodes(msg::Status& status, std::size_t known) {
  const auto unknown = [&](NodeId node) { return node >= known; };
  const auto has_unknown = [&](const auto& holders) {
    return std::ranges::any_of(holders, unknown, &Holder::node);
  };
  std::erase_if(status.members, unknown);
  if (status.health.size() > known) status.health.clear();
  if (status.placement && std::ranges::any_of(status.placement->holders, has_unknown))
    status.placement.reset();
}

std::string on_one_disk(const Quorum& found) {
  return fmt::format(
      "only {} has the input log's last entries, and they cannot be copied now; `myelin stop` or `resume` "
      "keeps them, once a second member's data can be written",
      found.newest.node);
}

// Former members fill the seats of unknown nodes.
std::vector<NodeId> filled_up(std::vector<NodeId> members, std::span<const NodeId> former) {
  for (const NodeId node : former) {
    if (members.size() < kMembers && std::ranges::count(members, node) == 0) members.push_back(node);
  }
  return members;
}

}  // namespace

ClusterView::ClusterView(const Setup& setup)
    : setup_(setup),
      progress_(initial_progress(setup)),
      placement_(initial_placement(setup)),
      members_(setup.plan.members),
      nodes_(setup.nodes.size()),
      replicas_(nodes_.size()),
      folder_{setup.generation, 0, kMaxTick},
      generation_(setup.generation) {}

void ClusterView::meet(const msg::Roster& roster, Host& host) {
  for (const NodeSpec& node : roster.nodes) {
    if (std::ranges::count(specs_, node.name, &NodeSpec::name) > 0 ||
        !host.add_peer({node.host, node.port, node.name}))
      continue;
    // One that joined before this client began, and that the cluster file lacks, may have left again.
    NodeSpec& met = specs_.emplace_back(node);
    met.retired = met.unlisted = !known_;
    nodes_.emplace_back();
    replicas_.emplace_back();
  }
  for (NodeView& node : nodes_) {
    if (node.status && !node.status->health.empty()) node.status->health.resize(nodes_.size());
  }
}

const Setup& ClusterView::setup_with_all_nodes() const {
  if (specs_.size() == setup_.nodes.size()) return setup_;
  if (!with_all_nodes_) with_all_nodes_ = std::make_shared<Setup>(without_lists(setup_));
  with_all_nodes_->nodes = specs_;
  return *with_all_nodes_;
}

NodeId ClusterView::in_run(NodeId node) const {
  if (!roster_) return node;
  const Renumbering to_view(roster_->nodes, specs_);
  for (NodeId number = 0; number < roster_->nodes.size(); ++number) {
    NodeId here = number;
    to_view.apply(here);
    if (here == node) return number;
  }
  return node;
}

bool ClusterView::is_retired(const std::string& name) const {
  return !in_service_.empty() && !in_service_.contains(name);
}

Quorum ClusterView::quorum() const { return quorum_without({}); }

Quorum ClusterView::quorum_without(std::span<const std::string> gone) const {
  std::vector<Replica> listed;
  for (NodeId node = 0; node < replicas_.size(); ++node) {
    const NodeSpec& spec = specs_[node];
    if (std::ranges::count(gone, spec.name) > 0) continue;
    const bool given_up = spec.unlisted ? is_retired(spec.name) : spec.retired;
    if (!given_up || !replicas_[node].silent()) listed.push_back({spec.name, &replicas_[node]});
  }
  static const ReplicaState unasked;
  for (const NodeSpec& spec : roster_ ? std::span(roster_->nodes) : std::span<const NodeSpec>()) {
    if (std::ranges::count(specs_, spec.name, &NodeSpec::name) == 0 && !is_retired(spec.name) &&
        std::ranges::count(gone, spec.name) == 0)
      listed.push_back({spec.name, &unasked});
  }
  return find_quorum(listed, folder_);
}

// The next leader makes it, unless the members have left the run for good or cannot write.
bool ClusterView::awaits_second_copy(const Quorum& found) const {
  if (!found.lone_entries || !found.newest.state->had_a_leader()) return false;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const auto& status = nodes_[node].status;
    if (!status || std::ranges::count(found.members, specs_[node].name) == 0) continue;
    if (status->role == Role::kArchive && !status->awaits_order) return false;
    if (!status->trouble.empty() && status->trouble != msg::kHearsNoLeader) return false;
  }
  return true;
}

// The nodes may show the whole log, and yet not give all of it.
std::string ClusterView::reason_to_doubt() const {
  const Quorum found = quorum();
  if (!found.doubt.empty()) return found.doubt;
  if (found.entries > progress_.entries) return "a node once knew more of the input log than can be read now";
  if (leader_ == kNoNode && found.withheld() && found.newest.state->saved_at_end > progress_.saved)
    return on_one_disk(found);
  if (stored_ || leader_ != kNoNode) return {};
  if (found.readable <= progress_.entries && !awaits_second_copy(found)) return {};
  return fmt::format("the last entries on {} may have been committed, and it has not given them",
                     found.newest.node);
}

std::string ClusterView::doubt(std::string_view stop_line) const {
  std::string text = fmt::format("cannot tell whether the run saved more than the ticks before {}: {}",
                                 surely_saved(), reason_to_doubt());
  const Quorum found = quorum();
  if (found.doubt.empty() || found.needed.empty()) return text;
  const std::vector<std::string> needed(found.needed.begin(), found.needed.end());
  const auto is_unlisted = [&](const std::string& name) {
    const auto spec = std::ranges::find(specs_, name, &NodeSpec::name);
    return spec == specs_.end() || spec->unlisted;
  };
  const bool unlisted = std::ranges::all_of(needed, is_unlisted);
  if (unlisted)
    text += "; the cluster file lacks nodes that the others have not retired. Use the present file";
  // That retires no member of a halted run.
  if (unlisted && progress_.over()) return text + ", or if this is it, give it to `myelin cluster up`";
  // Only a stop gives up more than one disk, or ticks that are known to have been saved.
  if (stop_line.empty() && !quorum_without(needed).doubt.empty()) stop_line = "myelin stop RUN";
  return text +
         (unlisted ? ". " + only_if_gone(stop_line, needed) : "; " + how_to_give_up(stop_line, needed));
}

std::string ClusterView::doubt_of_inputs(Tick to) const {
  const Quorum found = quorum();
  const std::vector<Tick>& sealed = progress_.sealed;
  if (leader_ != kNoNode || progress_.over() || !found.withheld() || sealed.empty() ||
      to <= std::ranges::min(sealed) ||
      found.newest.state->sealed_at_end <= std::reduce(sealed.begin(), sealed.end()))
    return {};
  return fmt::format("cannot tell whether the run accepted more than the inputs before tick {}: {}",
                     std::ranges::min(sealed), on_one_disk(found));
}

// No leader is there to commit them, so this reader takes them as the next leader will.
void ClusterView::adopt_last_entries(Outbox& out) {
  const Quorum found = quorum();
  const bool electing =
      std::ranges::count(replicas_, true, &ReplicaState::voting) >= 2 || awaits_second_copy(found);
  if (leader_ != kNoNode || electing || !found.doubt.empty() || found.newest.state == nullptr ||
      found.readable <= progress_.entries || !out.every(kRoundPeriod, next_adoption_))
    return;
  adopter_ = std::ranges::find(specs_, found.newest.node, &NodeSpec::name) - specs_.begin();
  msg::StatusRequest question = request(out, false);
  question.adopted = adopted_ = found.readable;
  out.send(adopter_, question);
}

bool ClusterView::shelved() const {
  // One that is reading its disk is on its way back into the run.
  const auto may_take_part = [](const NodeView& node) {
    if (!node.status) return false;
    return node.status->role > Role::kArchive || node.status->awaits_order ||
           (node.status->role == Role::kStranger && node.status->replica.silent());
  };
  const auto has_left = [](const NodeView& node) {
    return node.status && node.status->role == Role::kArchive;
  };
  return known_ && !stored_ && std::ranges::any_of(nodes_, has_left) &&
         std::ranges::none_of(nodes_, may_take_part);
}

std::span<const NodeHealth> ClusterView::health() const {
  if (leader_ == kNoNode) return {};
  return nodes_[leader_].status->health;
}

std::optional<Nanos> ClusterView::time(Nanos local) const {
  const bool ticking = !stored_ && setup_.options.paced && progress_.phase == Phase::kRunning;
  if (!ticking || halted() || !clock_.knows(progress_.clock)) return std::nullopt;
  return clock_.time(local);
}

Tick ClusterView::tick(Nanos local) const {
  if (const auto now = time(local)) {
    return std::min(std::max((*now - progress_.origin) / kTickLength, progress_.hold), progress_.end);
  }
  if (ended()) return progress_.saved;
  const Tick sealed = progress_.sealed.empty() ? 0 : std::ranges::min(progress_.sealed);
  return std::max({progress_.saved, std::min(sealed, progress_.end), inherited_ticks()});
}

void ClusterView::survey(bool on) {
  if (on && !surveying_) next_round_ = 0;
  surveying_ = on;
}

void ClusterView::turn_to_disks(const Progress& progress, const Placement& placement,
                                std::vector<NodeId> members, std::vector<ReplicaState> replicas) {
  const bool heard_the_end = certain_ && progress_.over();
  // Disks that lack a tick which was once saved must cause an error, not a shorter record.
  const Tick saved = std::max(progress_.saved, progress.saved);
  progress_ = progress;
  progress_.saved = saved;
  placement_ = placement;
  members_ = std::move(members);
  leader_ = kNoNode;
  replicas_ = std::move(replicas);
  known_ = stored_ = true;
  certain_ = heard_the_end || reason_to_doubt().empty();
}

// The run's folder may know a later generation than any node that answers.
Founding ClusterView::kept_of(std::uint32_t generation) const {
  return inherited(roster_ ? roster_->foundings : setup_.foundings, generation,
                   std::max(generation_, folder_.generation));
}

void ClusterView::leave_out_what_was_given_up(msg::Items& items) const {
  const Founding kept = kept_of(items.generation);
  items.limit = std::min(items.limit, items.stream == kLogStream ? kept.entries : kept.saved);
}

void ClusterView::heard(NodeId node, std::size_t bytes, Nanos now) {
  nodes_[node].reachable = !stored_;
  nodes_[node].spoke = true;
  if (bytes < kLargeMessage) return;
  nodes_[node].delivered = now;
  note_load(nodes_[node], now);
}

void ClusterView::note_load(NodeView& node, Nanos now) {
  loaded_ = node.loaded = now;
  if (node.status && node.status->role != Role::kStranger) last_contact_ = now;
}

void ClusterView::check(const msg::Status& status) const {
  const auto is_node = [&](NodeId node) { return node < nodes_.size(); };
  const auto is_of_module = [&](const CopyStatus& copy) { return copy.module < setup_.model.part_count(); };
  MYELIN_WELL_FORMED(status.progress.sealed.size() == setup_.model.sensors.size());
  MYELIN_WELL_FORMED(std::ranges::all_of(status.members, is_node));
  MYELIN_WELL_FORMED(status.leader == kNoNode || is_node(status.leader) || is_later(status, setup_) ||
                     status.roster || roster_);
  MYELIN_WELL_FORMED(status.health.size() <= nodes_.size());
  for (const NodeHealth& node : status.health) {
    MYELIN_WELL_FORMED(std::ranges::all_of(node.copies, is_of_module));
  }
  if (!status.placement) return;
  MYELIN_WELL_FORMED(status.placement->holders.size() == setup_.model.part_count());
  for (const auto& holders : status.placement->holders) {
    MYELIN_WELL_FORMED(std::ranges::all_of(holders, is_node, &Holder::node));
  }
}

void ClusterView::follow_leader(NodeId node, const msg::Status& status) {
  if (status.role != Role::kLeader) {
    if (node == leader_) leader_ = kNoNode;
    return;
  }
  if (leader_ == kNoNode || status.progress.entries >= progress_.entries) leader_ = node;
}

// Entries of different generations do not compare.
void ClusterView::follow_generation() {
  const std::uint32_t generation = quorum().generation;
  if (generation_ == generation) return;
  // For a moment, only a node that has missed a founding may have answered.
  if (generation_ >= earlier_generation_) {
    earlier_saved_ = std::max(progress_.saved, inherited_ticks());
    earlier_generation_ = generation_;
  }
  generation_ = generation;
  certain_ = false;
  clock_ = {};  // the log names it again as it is read, but it has stopped
  progress_ = initial_progress(setup_);
  for (const NodeView& node : nodes_) {
    if (node.status && node.status->role != Role::kStranger) follow_progress(*node.status);
  }
}

void ClusterView::follow_progress(const msg::Status& status) {
  if (status.replica.generation != generation_ || status.progress.entries < progress_.entries) return;
  // A stop that reached too few members stores an end that their logs do not have.
  const bool differs = status.progress.over() != progress_.over();
  if (differs && status.progress.entries == progress_.entries && status.role != Role::kLeader &&
      (leader_ != kNoNode || progress_.over()))
    return;
  if (differs && status.role == Role::kArchive && certain_) {
    certain_ = false;
    std::ranges::fill(replicas_, ReplicaState());
  }
  progress_ = status.progress;
  if (!status.members.empty()) members_ = filled_up(status.members, members_);
}

void ClusterView::receive(NodeId node, msg::Status status, Nanos now) {
  const std::optional<msg::Roster>& roster = status.roster ? status.roster : roster_;
  if (roster) Renumbering(roster->nodes, specs_).apply(status);
  if (roster || is_later(status, setup_)) forget_unknown_nodes(status, nodes_.size());
  if (status.role != Role::kStranger) check(status);
  replicas_[node] = status.replica;
  for (const NodeSpec& other : std::exchange(status.cluster, {})) {
    if (!specs_[node].retired) in_service_.insert(other.name);
  }
  if (status.role != Role::kStranger) {
    first_contact_ = std::min(first_contact_, now);
    last_contact_ = now;
    generations_differ_ |= status.replica.generation != generation_;
    if (generations_differ_) follow_generation();
    follow_progress(status);
    if (status.replica.generation == generation_) add_notes(status.notes, status.notes_to);
    if (status.roster && status.roster->generation == generation_ &&
        (!roster_ || roster_->generation != generation_ ||
         roster_->nodes.size() < status.roster->nodes.size()))
      roster_ = std::move(status.roster);
    if (status.placement && status.placement->version > placement_.version) {
      placement_ = std::move(*status.placement);
    }
    status.placement.reset();
    if (!status.health.empty()) status.health.resize(nodes_.size());  // for the outsiders
  }
  follow_leader(node, status);
  const bool of_this_clock = progress_.clock != 0 && status.reading.clock == progress_.clock;
  // A follower's estimate must do for a client that is cut from the leader. One that lags has just woken.
  constexpr Nanos kMostLag = 20 * kMillisecond;
  const bool relays = leader_ == kNoNode && status.replica.voting && status.leader < nodes_.size() &&
                      now > nodes_[status.leader].answered + kWaitForLeader &&
                      status.reading.time > clock_.time(status.request_sent) - kMostLag;
  if (of_this_clock && (node == leader_ || relays || !clock_.knows(progress_.clock))) {
    clock_.observe(status.reading, status.request_sent, now);
  }
  nodes_[node].status = std::move(status);
  nodes_[node].answered = now;
  nodes_[node].probed = kNever;
}

void ClusterView::add_notes(std::span<const msg::LoggedNote> notes, std::int64_t to) {
  for (const msg::LoggedNote& note : notes) {
    if (note.entry >= notes_to_) notes_.push_back(note);
  }
  notes_to_ = std::max(notes_to_, to);
}

void ClusterView::disconnected(NodeId node) {
  nodes_[node].reachable = false;
  nodes_[node].probed = kNever;
  ++nodes_[node].disconnections;
  replicas_[node].voting = false;
  if (node == leader_) leader_ = kNoNode;
}

msg::StatusRequest ClusterView::request(Outbox& out, bool with_health) const {
  return {
      out.host.now(),
      placement_.version,
      with_health,
      false,
      roster_ ? roster_->generation : setup_.generation,
      wants_notes_ ? notes_to_ : INT64_MAX,
      0,
      roster_ ? static_cast<NodeId>(roster_->nodes.size()) : setup_.own_nodes(),
      (!certain_ || in_service_.empty()) && (roster_ || std::ranges::any_of(specs_, &NodeSpec::unlisted))};
}

void ClusterView::ask(std::span<const NodeId> nodes, Outbox& out) const {
  out.send(nodes, request(out, surveying_ || doubted_.has_value()));
}

// One question at a time for each, since that answer is large.
void ClusterView::ask_for_health(std::vector<NodeId> doubted, Outbox& out) {
  if (leader_ != kNoNode) doubted.push_back(leader_);
  for (const NodeId node : doubted) {
    if (nodes_[node].probed != kNever) continue;
    nodes_[node].probed = out.now;
    out.send(node, request(out, true));
  }
}

void ClusterView::ask_those_rested(std::vector<NodeId> nodes, Outbox& out) {
  std::erase_if(nodes, [&](NodeId node) { return out.now < rest_until(nodes_[node], surveying_); });
  for (const NodeId node : nodes) nodes_[node].asked = out.now;
  ask(nodes, out);
}

// Answers that pile up behind a transfer would take a slow link from it.
void ClusterView::ask_those_not_loaded(std::vector<NodeId> nodes, Outbox& out) {
  std::erase_if(nodes,
                [&](NodeId node) { return nodes_[node].loaded > nodes_[node].answered + kLeaderSilence; });
  ask_those_rested(std::move(nodes), out);
}

void ClusterView::refresh_all() {
  refresh();
  asks_members_ = true;
  if (leader_ == kNoNode) next_round_ = 0;
}

bool ClusterView::current_as_of(Nanos local) const {
  const auto answered = [&](const NodeView& node) {
    return node.status && node.status->request_sent >= local;
  };
  const auto settled = [&](NodeId member) { return answered(nodes_[member]) || !nodes_[member].reachable; };
  if (stored_) return true;
  if (leader_ != kNoNode) {
    // A follower commits, and serves readers, before the leader has its vote.
    const bool waited = nodes_[leader_].status->request_sent >= local + kLeaderSilence;
    return answered(nodes_[leader_]) && (waited || std::ranges::all_of(members_, settled));
  }
  return std::ranges::any_of(nodes_, answered) && std::ranges::all_of(members_, settled);
}

bool ClusterView::answered_since(Nanos local) const {
  return std::ranges::any_of(nodes_, [&](const NodeView& node) {
    return node.status && node.status->role != Role::kStranger && node.status->request_sent >= local;
  });
}

bool ClusterView::surveyed() const {
  const auto settled = [](const NodeView& node) { return node.status || node.disconnections > 0; };
  return stored_ || std::ranges::all_of(nodes_, settled);
}

// True while it waits to see whether they will.
bool ClusterView::members_may_do(Outbox& out) {
  constexpr Nanos kTimeForMembers = 200 * kMillisecond;
  if (!members_first_) return false;
  members_first_until_ = std::min(members_first_until_, out.now + kTimeForMembers);
  const auto is_out = [&](NodeId member) {
    const NodeView& node = nodes_[member];
    return node.disconnections > 0 || (node.status && (node.status->role < Role::kWorker ||
                                                       node.status->progress.phase != Phase::kRunning));
  };
  if (surveying_ || std::ranges::any_of(members_, is_out) || halted() || out.due(members_first_until_)) {
    next_round_ = 0;
    asks_everyone_ = true;
    members_first_ = false;
  } else if (clocked() && reason_to_doubt().empty()) {
    members_first_ = false;
  }
  return members_first_;
}

void ClusterView::poll(Outbox& out) {
  if (stored_) return;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    NodeView& node = nodes_[id];
    const bool spoke = std::exchange(node.spoke, false);
    if (node.reachable && node.inflow.flows(out.host, id) && !spoke) note_load(node, out.now);
  }
  const bool only_members = members_may_do(out);
  if (!certain_ && first_contact_ != kNever && !only_members) {
    known_ = known_ || out.due(first_contact_ + kWaitForLeader);
    // Members that were given up and are listed again can elect a leader for their old end.
    const auto has_spoken = [](const NodeView& node) {
      return node.status ? !node.status->replica.silent() : node.disconnections > 0;
    };
    const bool newest_had_a_say =
        known_ || (progress_.over() ? std::ranges::all_of(nodes_, has_spoken) : leader_ != kNoNode);
    certain_ = newest_had_a_say && reason_to_doubt().empty();
    if (known_ && !certain_) adopt_last_entries(out);
    known_ = known_ || certain_;
  }
  const bool leaderless = leader_ == kNoNode || out.now > nodes_[leader_].answered + kLeaderSilence;
  const bool eager = surveying_ || !known_;
  const Nanos survey_period = std::clamp(std::ssize(nodes_) * kMillisecond, kSurveyPeriod, kRoundPeriod);
  if (out.every(eager ? survey_period : kRoundPeriod, next_round_)) {
    std::vector<NodeId> everyone(nodes_.size());
    std::iota(everyone.begin(), everyone.end(), 0);
    const bool all = std::exchange(asks_everyone_, false) || (!only_members && (eager || leaderless));
    ask_those_rested(all ? everyone : members_, out);
    next_request_ = out.now + kRequestPeriod;
  }
  if (doubted_) ask_for_health(*doubted_, out);
  if (std::exchange(asks_members_, false)) {
    for (const NodeId member : members_) nodes_[member].probed = std::min(nodes_[member].probed, out.now);
    ask(members_, out);
  }
  doubted_.reset();
  if (!out.every(kRequestPeriod, next_request_)) return;
  ask_those_not_loaded(leaderless ? members_ : std::vector{leader_}, out);
  if (leader_ != kNoNode && out.now > nodes_[leader_].sign_of_life() + kWaitForLeader) leader_ = kNoNode;
}

}  // namespace myelin
