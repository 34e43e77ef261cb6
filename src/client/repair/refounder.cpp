#include "client/repair/refounder.h"

#include <fmt/core.h>

#include <utility>

#include "base/codec.h"
#include "base/errors.h"
#include "consensus/log_copy.h"

namespace myelin {
namespace {

constexpr Nanos kPingGap = 100 * kMillisecond;
constexpr Nanos kAskGap = 500 * kMillisecond;
// A node answers pings while its disk works on the request.
constexpr Nanos kSilence = 2 * kSecond;
constexpr Nanos kSilenceInTransfer = 10 * kSecond;  // of a large log: the link is full, or the node busy
constexpr Nanos kReminderGap = msg::kLongestLeave / 12;
constexpr Nanos kLeastDiskTime = msg::kLongestLeave / 2;
constexpr Nanos kDiskTimeForAByte = 100;  // of the input log
constexpr Nanos kDiskTimeForAnyLog = 300 * kSecond;
constexpr int kMostRecalls = 3;        // of one node in one step
constexpr int kFewDisconnections = 4;  // a node that is down refuses the connection for each ping
constexpr std::size_t kIdleBacklogBytes = 1 << 16;

}  // namespace

msg::Refound first_seed(const Refounding& plan) {
  auto log = decode<LogCopy>(plan.order->log);
  log.commit = plan.committed;
  return {plan.order->roster, encode(log)};
}

Refounder::Refounder(Host& host, const Setup& setup, const RunHints& folder, Intent intent,
                     std::set<NodeId> slow)
    : host_(host), setup_(setup), folder_(folder), intent_(intent), slow_(std::move(slow)) {
  ask_all(Step::kLook);
}

void Refounder::begin(Step step, Message request, const std::vector<NodeId>& nodes) {
  step_ = step;
  request_ = std::move(request);
  auto* order = std::get_if<msg::Refound>(&request_);
  new_log_ = order != nullptr ? Parcel(order->log) : Parcel();
  if (order != nullptr) order->large_log = new_log_.name();
  began_ = ping_at_ = host_.now();
  for (const NodeId node : nodes) awaited_[node] = {began_, began_};
}

void Refounder::ask_all(Step step) {
  fetching_ = passed_over_ = false;
  maybe_slow_.clear();
  // They may be obeying another run's command, and a node obeys one at a time.
  uninvolved_.clear();
  holdings_.resize(setup_.nodes.size());
  const std::vector<bool> left_out = bystanders(setup_, holdings_);
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < holdings_.size(); ++node) {
    if (left_out[node] && holdings_[node]->roster.nodes.empty() && !holdings_[node]->replica.has_log()) {
      uninvolved_.insert(node);
      continue;
    }
    holdings_[node].reset();
    if (!setup_.nodes[node].retired && !unfit_.contains(node)) nodes.push_back(node);
  }
  begin(step, msg::HoldingsRequest{step == Step::kLeave}, nodes);
}

const Refounding& Refounder::result() const {
  if (!failure_.empty()) throw RunError(failure_);
  return plan_;
}

std::set<NodeId> Refounder::maybe_slow() const {
  std::set<NodeId> nodes = maybe_slow_;
  if (!plan_.obstacle.empty() || answering().empty()) return nodes;
  std::erase_if(nodes,
                [&](NodeId node) { return std::ranges::count(plan_.needed, setup_.nodes[node].name) == 0; });
  return nodes;
}

void Refounder::do_without(NodeId node, const std::string& reason) {
  unfit_.insert(node);
  holdings_[node].reset();
  mishap_ = fmt::format("node {}: {}", setup_.nodes[node].name, reason);
}

void Refounder::receive(Peer from, ByteView message) {
  Envelope envelope = decode_envelope(message);
  const auto awaited = awaited_.find(from);
  if (awaited == awaited_.end()) return;
  awaited->second.heard = host_.now();
  awaited->second.disconnections = 0;
  ever_heard_.insert(from);
  auto* holdings = std::get_if<msg::Holdings>(&envelope.message);
  const auto* answer = std::get_if<msg::Opened>(&envelope.message);
  if (const auto* status = std::get_if<msg::Status>(&envelope.message)) {
    awaited->second.disk_hangs = status->trouble == msg::kHungDisk;
  } else if (holdings != nullptr && awaited->second.recall) {
    go_on_recalling(from, *holdings);
  } else if (holdings != nullptr && !fetching_ && step_ == (holdings->left ? Step::kLeave : Step::kLook)) {
    if (holdings->running || !holdings->replica.silent()) {
      holdings_[from] = std::move(*holdings);
    } else if (holdings->roster.nodes.empty()) {
      lent_setups_.try_emplace(from);
    }
    awaited_.erase(awaited);
  } else if (answer != nullptr && step_ >= Step::kFirstSeed) {
    if (!awaited->second.recall) take_answer(from, *answer);
  } else {
    move_logs(from, envelope.message);
  }
}

void Refounder::take_answer(NodeId node, const msg::Opened& answer) {
  Awaited& awaited = awaited_.at(node);
  if (!answer.refusal.empty() && !answer.disk_failed && awaited.recalls++ < kMostRecalls) {
    awaited.recall = msg::HoldingsRequest{false};
    awaited.refusal = answer.refusal;
    awaited.ask_at = began_ = host_.now();
    return;
  }
  if (!answer.refusal.empty()) do_without(node, answer.refusal);
  if (!answer.refusal.empty() && !answer.disk_failed) failure_ = mishap_;
  awaited_.erase(node);
}

void Refounder::go_on_recalling(NodeId node, const msg::Holdings& holdings) {
  Awaited& awaited = awaited_.at(node);
  if (holdings.left != awaited.recall->leave) return;
  if (!still_fits_the_plan(node, holdings)) {
    awaited.recalls = kMostRecalls;
    return take_answer(node, {awaited.refusal});
  }
  awaited.recall = holdings.left ? std::nullopt : std::optional(msg::HoldingsRequest{true});
  awaited.ask_at = began_ = host_.now();
}

// Whether nothing but this command's orders has changed the node's log since it first left.
bool Refounder::still_fits_the_plan(NodeId node, const msg::Holdings& holdings) const {
  const ReplicaState& now = holdings.replica;
  const ReplicaState& before = holdings_[node]->replica;
  if (holdings.running || now.silent()) return false;
  const auto is_planned = [&](std::uint32_t generation) {
    return plan_.order && generation == plan_.order->roster.generation;
  };
  if (is_planned(now.generation)) return !now.had_a_leader();
  return now.generation == before.generation && now.position == before.position &&
         (now.founded == before.founded || is_planned(now.founded));
}

void Refounder::disconnected(Peer peer) {
  const auto awaited = awaited_.find(peer);
  if (awaited == awaited_.end()) return;
  ++awaited->second.disconnections;
  if (fetching_) old_log_.interrupt();
  if (new_log_.name().size != 0 || awaited->second.disconnections == 1) awaited->second.ask_at = 0;
}

void Refounder::move_logs(NodeId from, const Message& message) {
  const Outbox out{host_, setup_.id, host_.now()};
  if (const auto* request = std::get_if<msg::ParcelRequest>(&message)) {
    if (auto piece = new_log_.answer(*request)) out.send(from, std::move(*piece));
    began_ = out.now;
  }
  const auto* piece = std::get_if<msg::ParcelPiece>(&message);
  if (piece == nullptr || !fetching_ || piece->parcel != old_log_.name()) return;
  if (piece->bytes.empty()) return ask_all(step_);
  if (old_log_.add(*piece, out.now)) began_ = out.now;
  if (old_log_.whole()) awaited_.erase(from);
}

// A node cannot tell of its log without a setup, and the repair may not get to it in time. False if none
// needs one.
bool Refounder::lend_setup() {
  const auto is_unserved = [](const auto& lent) { return lent.second.empty(); };
  if (std::ranges::none_of(lent_setups_, is_unserved)) return false;
  Setup newest = without_lists(setup_);
  for (const auto& found : holdings_) {
    if (found && found->roster.generation > newest.generation) found->roster.put_into(newest);
  }
  for (auto& [node, file] : lent_setups_) file = setup_file(newest);
  ask_all(step_);
  return true;
}

// False if the holdings have the log that a plan needs.
bool Refounder::fetch_log() {
  fetching_ = false;
  if (std::ranges::any_of(holdings_, [](const auto& found) { return found && found->running; })) return false;
  const NodeId source = source_of_log(setup_, holdings_, folder_);
  if (source == kNoNode || holdings_[source]->large_log.size == 0) return false;
  msg::Holdings& holdings = *holdings_[source];
  if (old_log_.name() != holdings.large_log) old_log_ = ParcelAssembly(holdings.large_log);
  if (old_log_.whole()) {
    holdings.log = old_log_.bytes();
    return false;
  }
  begin(step_, request_, {source});
  return fetching_ = true;
}

std::vector<NodeId> Refounder::answering() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < holdings_.size(); ++node) {
    if (holdings_[node] && !uninvolved_.contains(node)) nodes.push_back(node);
  }
  return nodes;
}

// Those that answer, with the old members first.
std::vector<NodeId> Refounder::new_members() const {
  std::vector<NodeId> nodes;
  for (const NodeId member : plan_.end.members) {
    const auto found =
        std::ranges::find(setup_.nodes, plan_.order->roster.nodes[member].name, &NodeSpec::name);
    const NodeId node = found - setup_.nodes.begin();
    if (found != setup_.nodes.end() && holdings_[node]) nodes.push_back(node);
  }
  return nodes;
}

bool Refounder::only_hung_disks_left() const {
  return std::ranges::all_of(awaited_, [](const auto& entry) { return entry.second.disk_hangs; });
}

std::vector<std::string> Refounder::stalled() const {
  std::vector<std::string> names;
  if (!only_hung_disks_left()) return names;
  for (const auto& [node, awaited] : awaited_) names.push_back(setup_.nodes[node].name);
  return names;
}

// They count as silent, if a plan can then be had. One that has been given an order is always waited for,
// since the next plan might need to know what became of that.
void Refounder::pass_over_hung_disks() {
  if (patient_ || fetching_ || step_ > Step::kLeave || awaited_.empty() || !only_hung_disks_left()) return;
  passed_over_ = true;
  awaited_.clear();
}

// Whether more answers could make the plan a better one.
bool Refounder::falls_short() const {
  return !plan_.obstacle.empty() || !plan_.needed.empty() || !plan_.doubt.empty() || answering().size() < 2;
}

void Refounder::plan(bool left) {
  plan_ = {.overlooked = overlooked_nodes(setup_, holdings_)};
  if (!plan_.overlooked.empty()) return;
  const auto running =
      std::ranges::find_if(holdings_, [](const auto& found) { return found && found->running; });
  if (running != holdings_.end()) {
    plan_ = {.roster = (*running)->roster, .end = {{.saved = kMaxTick}}};
    return intent_ == Intent::kStop ? ask_all(Step::kLeave) : void();
  }
  const auto is_needed = [left_out = bystanders(setup_, holdings_)](NodeId node) { return !left_out[node]; };
  if (std::ranges::any_of(uninvolved_, is_needed)) return ask_all(left ? Step::kLeave : Step::kLook);
  plan_ = plan_refounding(setup_, holdings_, folder_, intent_, host_.random());
  if (passed_over_ && falls_short()) {
    patient_ = true;
    return ask_all(left ? Step::kLeave : Step::kLook);
  }
  // The run may have gone on between two answers, and the later one then knows of ticks that the log lacks.
  if (!left && !plan_.obstacle.empty() && !std::exchange(looked_again_, true)) return ask_all(Step::kLook);
  failure_ = plan_.obstacle;
  if (intent_ == Intent::kStop && answering().empty())
    failure_ = mishap_.empty() ? "no node answers, so the run may still be going" : mishap_;
  if (!mishap_.empty() && !plan_.needed.empty()) plan_.doubt += "; " + mishap_;
  mishap_.clear();
  if (!failure_.empty() || !plan_.needed.empty()) return;
  if (!left) {
    const bool needed = intent_ == Intent::kStop ? !plan_.over : plan_.order.has_value();
    return needed ? ask_all(Step::kLeave) : plan_.order.reset();
  }
  if (plan_.order) return begin(Step::kFirstSeed, first_seed(plan_), {new_members().front()});
  if (intent_ == Intent::kStop) begin(Step::kDismiss, plan_.end, answering());
}

void Refounder::decide() {
  if (step_ <= Step::kLeave && (lend_setup() || fetch_log())) return;
  const Step finished = std::exchange(step_, Step::kDone);
  if (finished == Step::kDismiss && answering().empty()) failure_ = mishap_;
  if (finished == Step::kDismiss || !failure_.empty()) return;
  if (finished <= Step::kLeave) return plan(finished == Step::kLeave);
  folder_.tried = plan_.order->roster.generation;
  folder_.tried_one_seed = finished <= Step::kMark;
  if (!mishap_.empty()) return ask_all(Step::kLeave);
  if (finished == Step::kFirstSeed) return begin(Step::kMark, msg::Refound{plan_.order->roster}, answering());
  const std::vector<NodeId> members = new_members();
  if (finished == Step::kMark) return begin(Step::kSeed, *plan_.order, {members.begin() + 1, members.end()});
  if (finished == Step::kSeed) return begin(Step::kCommit, *plan_.order, {members.front()});
  plan_.roster = plan_.order->roster;
  if (leaves_it_ended(intent_)) begin(Step::kDismiss, plan_.end, answering());
}

// After that, a disk counts as hung.
Nanos Refounder::time_for_disks() const {
  std::uint64_t bytes = old_log_.name().size;
  bool any_log = false;
  for (const auto& found : holdings_) {
    if (!found) continue;
    bytes = std::max(bytes, found->large_log.size);
    any_log |= found->running || found->replica.has_log();
  }
  // Nobody has told the log's size yet, and disks seldom hang together.
  if (!any_log && awaited_.size() >= 2 && step_ <= Step::kLeave) return kDiskTimeForAnyLog;
  return kLeastDiskTime + kDiskTimeForAByte * static_cast<Nanos>(std::min(bytes, std::uint64_t{1} << 40));
}

Nanos Refounder::poll() {
  if (done()) return kNever;
  Outbox out{host_, setup_.id, host_.now()};
  const bool transferring = fetching_ || new_log_.name().size != 0;
  const Nanos deadline = began_ + time_for_disks();
  std::erase_if(awaited_, [&](const auto& entry) {
    const bool may_be_busy = slow_.contains(entry.first) || ((transferring || old_log_.name().size != 0) &&
                                                             ever_heard_.contains(entry.first));
    // Nothing is given up for a spreading, so that need not wait for a node that is down.
    const bool is_down = intent_ == Intent::kSpread && step_ <= Step::kLeave &&
                         !ever_heard_.contains(entry.first) &&
                         entry.second.disconnections > kFewDisconnections;
    const bool silent =
        is_down || out.due(entry.second.heard + (may_be_busy ? kSilenceInTransfer : kSilence));
    const bool given_up = silent || out.due(deadline);
    any_busy_ |= given_up && !silent;
    if (silent && step_ <= Step::kLeave && entry.second.disconnections <= kFewDisconnections)
      maybe_slow_.insert(entry.first);
    const bool hangs = entry.second.disk_hangs && !silent;
    if (given_up && step_ >= Step::kFirstSeed) do_without(entry.first, "it stopped answering");
    if (given_up && hangs)
      mishap_ = fmt::format("node {}: {}", setup_.nodes[entry.first].name, msg::kHungDisk);
    if (given_up && fetching_) holdings_[entry.first].reset();
    return given_up;
  });
  pass_over_hung_disks();
  if (awaited_.empty()) {
    decide();
    return out.now;
  }
  // Or the nodes that have left the run would go back to it.
  const bool takes_long = transferring || out.now > began_ + kLeastDiskTime;
  if (takes_long && step_ != Step::kLook && step_ != Step::kDismiss && out.every(kReminderGap, reminder_at_))
    out.send(answering(), msg::ParcelRequest{});
  const bool ping = out.every(kPingGap, ping_at_);
  for (auto& [node, awaited] : awaited_) {
    // No run has the id 0, so the answer needs no disk.
    if (ping) host_.send(node, Channel::kUrgent, encode_envelope({0, msg::StatusRequest{}}));
    if (fetching_) {
      for (const msg::ParcelRequest& request : old_log_.requests(out.now)) out.send(node, request);
    } else if (out.every(kAskGap, awaited.ask_at) &&
               host_.backlog(node, Channel::kUrgent) < kIdleBacklogBytes) {
      Message request = awaited.recall ? Message(*awaited.recall) : request_;
      if (auto* question = std::get_if<msg::HoldingsRequest>(&request)) {
        if (lent_setups_.contains(node)) question->setup_file = lent_setups_[node];
        // Nobody comes to complete a spreading, as the next `resume` or `stop` does theirs.
        question->lapses = intent_ == Intent::kSpread;
      }
      out.send(node, std::move(request));
    }
  }
  return out.wake;
}

}  // namespace myelin
