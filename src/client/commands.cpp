#include "client/commands.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "client/cluster/unheard_leader.h"
#include "protocol/large_messages.h"
#include "protocol/list_file.h"

namespace myelin {
namespace {

constexpr Nanos kRepeatPeriod = 25 * kMillisecond;
constexpr Nanos kOpenPeriod = kSecond;
constexpr Nanos kOpenTimePerByte = 100;          // a node stores the setup before it answers
constexpr std::ptrdiff_t kMostLargeOpens = 3;    // at once, since each is a copy in memory
constexpr Nanos kLongestIdleTurn = 5 * kSecond;  // of those, as for a node that is paused
constexpr std::size_t kIdleCommandBacklogBytes = 1 << 16;

Nanos time_to_open(std::size_t bytes) { return kOpenPeriod + kOpenTimePerByte * static_cast<Nanos>(bytes); }

}  // namespace

void Commands::open(bool founding) {
  open_ = Opening{founding};
  opens_.assign(setup_.own_nodes(), {});
  next_ = 0;
}

void Commands::resume(msg::Resume resume) {
  resume_ = resume;
  stopping_ = false;
  next_ = 0;
}

void Commands::stop() {
  stopping_ = true;
  next_ = 0;
}

// A disk that was set back may be from before the last founding, and nodes pass that on only under a leader.
bool Commands::is_open(NodeId node) const {
  const NodeView& view = cluster_.nodes()[node];
  const bool set_back = view.disconnections > 0 && view.status && !view.status->replica.silent() &&
                        view.status->replica.founded < setup_.generation;
  return view.opened && !(set_back && cluster_.leader() == kNoNode);
}

void Commands::send_pieces(Outbox& out) {
  for (NodeId node = 0; node < opens_.size(); ++node) {
    const NodeView& view = cluster_.nodes()[node];
    // It may say that the node is founding, which holds only for the first connection.
    if (is_open(node) || view.disconnections != opens_[node].disconnections) opens_[node].parcel.reset();
  }
  for (const auto& [node, request] : std::exchange(requests_, {})) {
    if (node >= opens_.size() || !opens_[node].parcel) continue;
    Sent& sent = opens_[node];
    std::optional<msg::ParcelPiece> piece = sent.parcel->answer(request);
    if (!piece) continue;
    sent.turn_until = out.now + kLongestIdleTurn;
    if (is_last(*piece)) {
      sent.again = out.now + time_to_open(request.parcel.size);
      sent.parcel.reset();
    }
    out.send(node, std::move(*piece));
  }
}

// Among those that have been sent an Open. Otherwise kNoNode.
NodeId Commands::only_other_founder(NodeId node) const {
  std::vector<NodeId> founders = setup_.plan.members;
  std::erase_if(founders,
                [&](NodeId other) { return other == node || !opens_[other].disconnections_at_first; });
  return founders.size() != 1 || setup_.options.forked_at ? kNoNode : founders.front();
}

// One that has restarted may have lost its disk too. But it took another founder to begin the log, and the
// only one says that it has not.
bool Commands::cannot_have_voted(NodeId node) const {
  const NodeId founder = only_other_founder(node);
  if (founder == kNoNode) return false;
  const NodeView& other = cluster_.nodes()[founder];
  return other.reachable && other.status && other.status->replica.voting &&
         !other.status->replica.had_a_leader();
}

// That one is still storing its log. A member that is opened without its word has no vote, and the two could
// never begin.
bool Commands::awaits_other_founder(NodeId node) const {
  const NodeId founder = only_other_founder(node);
  if (founder == kNoNode || std::ranges::count(setup_.plan.members, node) == 0) return false;
  const NodeView& other = cluster_.nodes()[founder];
  const bool has_told =
      (other.opened && !other.opened->refusal.empty()) ||
      (other.status && (other.status->replica.voting || other.status->replica.had_a_leader()));
  return other.disconnections == opens_[founder].disconnections_at_first && !has_told;
}

void Commands::send_opens(Outbox& out) {
  // A second large setup behind the first would overflow the connection, and both would be lost.
  const auto sending = [&](NodeId node) {
    return opens_[node].parcel || out.host.backlog(node, Channel::kUrgent) > kIdleCommandBacklogBytes;
  };
  const auto has_a_turn = [&](NodeId node) { return sending(node) && out.now < opens_[node].turn_until; };
  const auto nodes = std::views::iota(NodeId{0}, static_cast<NodeId>(opens_.size()));
  bool all_opened = true;
  for (const NodeId node : nodes) {
    const NodeView& view = cluster_.nodes()[node];
    Sent& sent = opens_[node];
    if (is_open(node)) continue;
    all_opened = false;
    const bool lost = view.disconnections != sent.disconnections || out.now >= sent.again;
    if (sent.parcel && out.every(kOpenPeriod, sent.again)) out.send(node, notice_of(*sent.parcel));
    if (!view.reachable || !lost || sending(node) ||
        std::ranges::count_if(nodes, has_a_turn) >= kMostLargeOpens)
      continue;
    const auto at_first = sent.disconnections_at_first.value_or(view.disconnections);
    const bool founding = open_->founding && (at_first == view.disconnections || cannot_have_voted(node));
    if (open_->founding && !founding && awaits_other_founder(node)) continue;
    if (open_->setup_file.empty()) open_->setup_file = setup_file(without_lists(setup_));
    Envelope envelope{out.run,
                      msg::Open{{}, founding, list_pieces_for(setup_, node), open_->founding && !founding},
                      setup_.generation};
    // Lent and not copied, since it may be large.
    Bytes& lent = std::get<msg::Open>(envelope.message).setup_file;
    lent.swap(open_->setup_file);
    Bytes message = encode_envelope(envelope);
    lent.swap(open_->setup_file);
    sent = {out.now + time_to_open(message.size()), view.disconnections, at_first};
    sent.turn_until = out.now + kLongestIdleTurn;
    if (goes_as_parcel(message)) {
      sent.again = out.now + kOpenPeriod;
      message = encode_envelope({out.run, notice_of(sent.parcel.emplace(message))});
    }
    out.host.send(node, Channel::kUrgent, std::move(message));
  }
  if (all_opened) open_.reset();
}

void Commands::send_restoring(Outbox& out) {
  if (!restoring_ || cluster_.stored() || !out.every(4 * kRepeatPeriod, restoring_at_)) return;
  std::vector<NodeId> nodes = cluster_.members();
  for (const auto& [module, node] : restoring_->stored) nodes.push_back(node);
  for (const std::vector<Holder>& holders : cluster_.placement().holders)
    std::ranges::transform(holders, std::back_inserter(nodes), &Holder::node);
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  msg::Restoring restoring = *restoring_;
  for (NodeId& node : std::views::values(restoring.stored)) node = cluster_.in_run(node);
  out.send(nodes, std::move(restoring));
}

void Commands::poll(Outbox& out) {
  if (resume_ && cluster_.known() && cluster_.progress().clock != resume_->after_clock) resume_.reset();
  if (!resume_ && cluster_.ended()) stopping_ = false;
  send_pieces(out);
  send_restoring(out);
  for (NodeId node = 0; !open_ && cluster_.leader() == kNoNode && node < opens_.size(); ++node) {
    if (!is_open(node)) open_ = Opening{false};
  }
  if (cluster_.stored() || !(open_ || resume_ || stopping_)) return;
  if (open_) send_opens(out);
  if (!out.every(kRepeatPeriod, next_)) return;
  if (resume_ || open_) {
    std::vector<NodeId> everyone(setup_.own_nodes());
    std::iota(everyone.begin(), everyone.end(), 0);
    // One that has joined since may lead.
    std::ranges::copy_if(cluster_.members(), std::back_inserter(everyone),
                         [&](NodeId member) { return member >= setup_.own_nodes(); });
    if (resume_) out.send(everyone, *resume_);
    // Finds the nodes that have begun to listen.
    std::erase_if(everyone, [&](NodeId node) { return cluster_.nodes()[node].reachable; });
    cluster_.ask(everyone, out);
  }
  if (!stopping_) return;
  out.send(cluster_.members(), msg::Stop{cluster_.progress().clock});
  // Only the leader can end the run, and tell how that went.
  const NodeId leader = unheard_leader(cluster_, out.now);
  if (leader != kNoNode && !may_await_third_member(cluster_, out.now))
    out.send(cluster_.members(), msg::HandOver{cluster_.in_run(leader)});
}

}  // namespace myelin
