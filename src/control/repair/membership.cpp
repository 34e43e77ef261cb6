#include "control/repair/membership.h"

#include "control/repair/draining.h"
#include "protocol/roster.h"

namespace myelin {
namespace {

// A node that is only restarting should not cost the cluster another.
constexpr Nanos kTimeToComeBack = 3 * kSecond;
// A node that takes longer to store a newcomer misses messages until it has.
constexpr Nanos kTimeToStoreNewcomer = 2 * kSecond;
constexpr Nanos kStandingLife = kSecond;
constexpr Nanos kRecruitGap = 200 * kMillisecond;

bool lists(const std::vector<NodeSpec>& nodes, const std::string& name) {
  return std::ranges::count(nodes, name, &NodeSpec::name) > 0;
}

}  // namespace

bool Membership::wishes_to_leave(NodeId node) const {
  const auto found = standings_.find(node);
  const bool fresh = found != standings_.end() && context_.now < found->second.second + kStandingLife;
  return fresh ? found->second.first.draining : context_.progress.is_draining(node);
}

std::vector<NodeId> Membership::present() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    const bool lost = !detector_.trouble(node).empty() && !detector_.only_slow(node) &&
                      detector_.unchanged_for(node) > kTimeToComeBack;
    if (!lost && !wishes_to_leave(node)) nodes.push_back(node);
  }
  return nodes;
}

bool Membership::is_short() const {
  const std::size_t extra = context_.now < obstructed_until_ ? Allotment::kMostExtra : 0;
  return present().size() < context_.run->allotment.nodes + extra;
}

void Membership::receive(NodeId from, const msg::Standing& standing) {
  standings_[from] = {standing, context_.now};
  if (!leads() || !standing.draining) return;
  msg::Departure departure = departure_of(context_, detector_, from);
  if (!departure.obstacle.empty()) obstructed_until_ = context_.now + kRecruitGap;
  context_.send(from, std::move(departure));
}

void Membership::receive(const msg::Volunteer& volunteer) {
  const Blueprint& run = *context_.run;
  const std::string& name = volunteer.node.name;
  if (!leads() || lists(run.nodes, name) || run.nodes.size() >= kMaxNodes) return;
  const bool is_welcome = !lists(run.allotment.pool, name) && run.allotment.has_room(present().size());
  if (!is_short() && !is_welcome) return;
  volunteer_ = volunteer.node;
  volunteer_->machine = machine_among(run.nodes, volunteer.node, volunteer.on_its_machine);
}

std::optional<entry::Note> Membership::next_note() {
  const Progress& progress = context_.progress;
  const std::vector<NodeSpec>& nodes = context_.run->nodes;
  std::optional<NodeSpec> volunteer = std::exchange(volunteer_, std::nullopt);
  if (!leads()) return std::nullopt;
  if (volunteer && !progress.awaits_newcomer(nodes.size()) && !lists(nodes, volunteer->name)) {
    noted_at_ = context_.now;
    asked_ = 0;
    return entry::Note{.saved = progress.saved,
                       .text = volunteer->name + " joins the run as a spare",
                       .newcomer = Newcomer{static_cast<NodeId>(nodes.size()), *volunteer}};
  }
  for (const auto& [node, standing] : standings_) {
    const bool leaves = wishes_to_leave(node);
    if (leaves == progress.is_draining(node)) continue;
    if (leaves && !obstacle_to_leaving(context_, detector_, node).empty()) continue;
    std::vector<NodeId> draining = progress.draining;
    leaves ? draining.push_back(node) : void(std::erase(draining, node));
    return entry::Note{.saved = progress.saved,
                       .text = nodes[node].name + (leaves ? " is being drained" : " is back in service"),
                       .draining = std::move(draining)};
  }
  return std::nullopt;
}

bool Membership::move_seat() {
  const Progress& progress = context_.progress;
  const std::vector<NodeId> members = context_.members;
  const auto is_draining = [&](NodeId member) { return progress.is_draining(member); };
  if (std::ranges::none_of(members, is_draining) || !members_are_whole(context_, detector_)) return false;
  for (const NodeId member : members) {
    if (member == context_.self || !is_draining(member)) continue;
    const NodeId heir = heir_to_seat(context_, detector_, member);
    if (heir != kNoNode && detector_.steady(heir)) return log_.replace_member(member, heir);
  }
  // A leader cannot give its own seat away.
  const auto next = std::ranges::find_if_not(members, is_draining);
  if (is_draining(context_.self) && next != members.end()) log_.hand_over(*next);
  return log_.leadership() == 0;
}

void Membership::hold_back(entry::Place& place) {
  const Progress& progress = context_.progress;
  // A twin that computes vouches for those ticks.
  if (!context_.run->options.paced || context_.run->options.copies != 1 || !context_.running()) return;
  std::erase_if(place.moves, [&](const entry::Move& move) {
    const NodeId leaving = context_.placement.holders[move.module][0].node;
    const NodeId heir = move.holders[0].node;
    if (heir == leaving || !progress.is_draining(leaving) || !detector_.sound(leaving)) return false;
    const auto ready = heir_ready_at_.try_emplace({move.module, heir}, progress.saved).first;
    if (progress.saved < ready->second + 3 * kBlockTicks) return true;
    heir_ready_at_.erase(ready);
    return false;
  });
}

bool Membership::newcomer_is_stored() const {
  const std::size_t nodes = context_.run->nodes.size();
  if (!leads() || !context_.progress.awaits_newcomer(nodes)) return false;
  for (NodeId node = 0; node < nodes && context_.now < noted_at_ + kTimeToStoreNewcomer; ++node) {
    const auto found = standings_.find(node);
    if (detector_.up(node) && (found == standings_.end() || found->second.first.nodes_stored <= nodes))
      return false;
  }
  return true;
}

std::optional<std::string> Membership::next_recruit() {
  const Blueprint& run = *context_.run;
  if (run.allotment.pool.empty() || context_.now < recruit_at_ || !leads()) return std::nullopt;
  recruit_at_ = context_.now + kRecruitGap;
  if (context_.progress.awaits_newcomer(run.nodes.size()) || !is_short()) return std::nullopt;
  std::map<std::string_view, int> in_zone;
  for (const NodeId node : present()) ++in_zone[run.nodes[node].zone];
  std::vector<const NodeSpec*> candidates;
  for (const NodeSpec& node : run.allotment.pool) {
    if (!lists(run.nodes, node.name)) candidates.push_back(&node);
  }
  if (candidates.empty()) return std::nullopt;
  std::ranges::stable_sort(candidates, {}, [&](const NodeSpec* node) { return in_zone[node->zone]; });
  return candidates[asked_++ % candidates.size()]->name;
}

}  // namespace myelin
