#include "control/health/failure_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/health/time_outs.h"
#include "control/repair/lodging.h"
#include "control/reports/pairing.h"
#include "control/reports/relay_tree.h"
#include "protocol/leads.h"

namespace myelin {
namespace {

constexpr const char* kSilent = "silent";
constexpr Nanos kMissed = kFailureTimeOut / 2;
constexpr Nanos kTimeToAppear = kTimeOutWhilePreparing - kFailureTimeOut;
constexpr Nanos kTimeToHearOfLeader = 4 * kFailureTimeOut;
constexpr Nanos kSlowTime = 10 * kSecond;
constexpr Nanos kLongestSlowTime = 600 * kSecond;
constexpr std::size_t kNodesForEachSlowOne = 20;

}  // namespace

FailureDetector::FailureDetector(RunContext& context)
    : context_(context),
      patient_until_(context.now + kFailureTimeOut + (context.led_since == kNever ? kTimeToAppear : 0)),
      nodes_(context.run->nodes.size(),
             {.heard = context.now, .slowness = Slowness(context.run->options), .since = context.now}) {}

bool FailureDetector::is_outdated(NodeId node, std::uint64_t incarnation, std::int64_t serial,
                                  bool relayed) const {
  const msg::Report* known = report(node);
  if (known == nullptr) return false;
  const bool same_process = known->usage.incarnation == incarnation;
  // A relay that was paused may pass on the last words of a node that has since died, or lost its disk.
  return (same_process && serial < known->serial) || (relayed && !(same_process && up(node)));
}

void FailureDetector::hear(Entry& entry, std::uint64_t incarnation, std::int64_t serial) const {
  // One that was only behind a failed relay has made its reports all along.
  if (const Nanos silence = context_.now - entry.heard;
      silence >= kMissed && entry.report && entry.report->usage.incarnation == incarnation &&
      serial - entry.report->serial < silence / (2 * kReportGap))
    entry.stalled = context_.now;
  if (entry.suspected && context_.now < entry.heard + kFailureTimeOut)
    entry.trusted_until = context_.now + kSlowTime;
  entry.overdue = entry.suspected = false;
  entry.heard = context_.now;
}

bool FailureDetector::receive(NodeId node, msg::Report report, bool relayed) {
  if (is_outdated(node, report.usage.incarnation, report.serial, relayed)) return false;
  Entry& entry = nodes_[node];
  // While more nodes keep appearing, the setup is still on its way to the others.
  if (!entry.report && preparing()) patient_until_ = std::max(patient_until_, context_.now + kTimeToAppear);
  report.usage.node = node;
  hear(entry, report.usage.incarnation, report.serial);
  entry.report = std::move(report);
  entry.pair.reset();
  if (const auto due = due_tick()) watch(node, *entry.report, *due);
  return true;
}

bool FailureDetector::receive(const std::shared_ptr<const msg::Pair>& pair, const msg::Sign& sign,
                              msg::Report* report) {
  if (is_outdated(sign.node, sign.incarnation, sign.serial, true)) return false;
  Entry& entry = nodes_[sign.node];
  // A relay pairs a node's last report with each new one of its mirror. That is no sign of life.
  const bool is_new = !entry.report || entry.report->serial < sign.serial;
  if (is_new && report != nullptr) {
    receive(sign.node, std::move(*report), true);
  } else if (is_new) {
    hear(entry, sign.incarnation, sign.serial);
    follow_sign(sign, pair->modules, context_.progress.saved,
                entry.report ? *entry.report : entry.report.emplace());
    if (const auto due = due_tick()) entry.due = due_at(sign.reading, *due);
  }
  entry.pair = pair;
  return is_new;
}

const msg::Pair* FailureDetector::pair(NodeId node) const {
  const msg::Pair* pair = nodes_[node].pair.get();
  const auto stands = [&](NodeId side) { return nodes_[side].pair.get() == pair && up(side); };
  return pair != nullptr && stands(pair->one.node) && stands(pair->other.node) ? pair : nullptr;
}

const msg::CopyReport* FailureDetector::copy(ModuleId module, NodeId node) const {
  if (!nodes_[node].report) return nullptr;
  const auto& copies = nodes_[node].report->copies;
  const auto found = std::ranges::lower_bound(copies, module, {},
                                              [](const msg::CopyReport& copy) { return copy.status.module; });
  return found != copies.end() && found->status.module == module ? &*found : nullptr;
}

const CopyStatus* FailureDetector::status(ModuleId module, NodeId node) const {
  const msg::CopyReport* found = up(node) ? copy(module, node) : nullptr;
  return found == nullptr ? nullptr : &found->status;
}

bool FailureDetector::has_saved_state(ModuleId module, NodeId node) const {
  const CopyStatus* found = status(module, node);
  return found != nullptr && found->base <= context_.progress.saved && found->held >= context_.progress.saved;
}

bool FailureDetector::up(NodeId node) const {
  return nodes_[node].report &&
         context_.now < nodes_[node].heard + kFailureTimeOut + link_allowance(context_.run->options, false);
}

bool FailureDetector::missed(NodeId node) const {
  // Those of a new run get it from the command, and find their own way here.
  const bool founding = preparing() && context_.progress.saved == context_.run->options.first_tick;
  return context_.now >= nodes_[node].heard + (founding && !nodes_[node].report ? kTimeToAppear : kMissed);
}

std::vector<NodeId> FailureDetector::storing_apart_from(NodeId node) const {
  std::vector<NodeId> found;
  for (NodeId other = 0; other < nodes_.size(); ++other) {
    if (context_.run->domains.apart(node, other) && can_store(other) && !context_.progress.is_draining(other))
      found.push_back(other);
  }
  return found;
}

std::optional<Tick> FailureDetector::due_tick() const {
  if (!context_.run->options.paced || !context_.running()) return std::nullopt;
  return std::min((context_.run_time() - context_.progress.origin) / kTickLength, context_.progress.end);
}

Tick FailureDetector::due_at(msg::ClockReading reading, Tick due) const {
  const bool timed = reading.clock == context_.progress.clock;
  return timed ? std::min((reading.time - context_.progress.origin) / kTickLength, due) : due;
}

bool FailureDetector::silent(NodeId node) const {
  const Entry& entry = nodes_[node];
  const Nanos allowance = link_allowance(context_.run->options, preparing());
  if (!entry.report) return context_.now >= patient_until_ + allowance;
  // After a stall of its own, this member reads its sockets before it judges.
  const Nanos listened_until = std::min(context_.now, reviewed_ + kMissed);
  const bool is_patient = preparing() || (is_overloaded_ && entry.trouble != kSilent);
  return listened_until >= entry.heard + kFailureTimeOut + (is_patient ? kTimeToAppear : 0) + allowance;
}

void FailureDetector::watch(NodeId node, const msg::Report& report, Tick due) {
  Entry& entry = nodes_[node];
  entry.due = due_at(report.reading, due);
  entry.meter.see(report, context_.now);
  gauge_.see(node, report, context_.now);
  Slowness::Evidence evidence{.due = due,
                              .usual_service_ms = usual_service_ms_,
                              .usual_round_trip = usual_round_trip_ / kTickLength,
                              .run_lag = run_lag_,
                              .run_far_behind = context_.far_behind(),
                              .awaits_another = awaited_.size() > awaited_.count(node),
                              .slowdown = slowdown(node) / usual_slowdown_};
  for (const auto& [own, blocks] : report.copies) {
    NodeId twin = context_.placement.twin(own.module, node);
    // A guest that has taken its copy over, and logs it, must keep up as a keeper must.
    for (const std::size_t slot : {0, 1}) {
      if (twin == kNoNode && own.head_start == kMaxTick &&
          context_.placement.computer(own.module, slot) == node)
        twin = context_.placement.computer(own.module, 1 - slot);
    }
    if (twin == kNoNode) continue;
    evidence.planned_load += context_.run->plan.work[own.module] / context_.run->nodes[node].threads;
    evidence.copies.push_back({{&own, entry.due, entry.meter.service_ms()}, sighting(own.module, twin)});
    if (const CopyStatus* other = status(own.module, twin))
      evidence.copies.back().in_burst =
          surge_of(context_.run->plan, own.module, other->tick_cost) >= kBurstSurge;
    evidence.copies.back().is_movable = capacity_[node].known && !capacity_.share_cores(node, twin) &&
                                        can_lodge(context_, own.module, 0) &&
                                        is_light(*context_.run, own.module);
    evidence.copies.back().is_covered = is_saved_without(own.module, node, due);
    if (!blocks.empty()) evidence.copies.back().events = blocks.back().activity.synaptic_events;
  }
  entry.slowness.see(evidence);
}

bool FailureDetector::is_saved_without(ModuleId module, NodeId node, Tick due) const {
  if (context_.placement.extras(module).empty()) return false;
  std::vector<NodeId> saving;
  for (const Holder& holder : context_.placement.holders[module]) {
    const CopyStatus* found = holder.visit != Visit::kParts ? status(module, holder.node) : nullptr;
    if (holder.node != node && found != nullptr && found->durable + kHealthySavingLag > due)
      saving.push_back(holder.node);
  }
  return context_.run->domains.spread(saving);
}

Sighting FailureDetector::sighting(ModuleId module, NodeId node) const {
  return {status(module, node), nodes_[node].due, nodes_[node].meter.service_ms()};
}

std::optional<double> FailureDetector::load(NodeId node) const {
  double threads = 0;
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    const Holder* holder = context_.placement.find(module, node);
    if (holder == nullptr || !holder->computes) continue;
    const CopyStatus* found = status(module, node);
    if (found == nullptr || !found->live) return std::nullopt;
    threads += meter(node).threads_used(module);
  }
  return threads / context_.run->nodes[node].threads;
}

std::optional<Tick> FailureDetector::lag(ModuleId module, NodeId node) const {
  const Sighting seen = sighting(module, node);
  if (!due_tick() || seen.status == nullptr || seen.status->computed < 0) return std::nullopt;
  return seen.lag();
}

std::string FailureDetector::describe(Slowness::Verdict verdict) const {
  using Kind = Slowness::Verdict::Kind;
  if (verdict.kind == Kind::kHoldsUpTheRun) return "the other nodes wait for it";
  return fmt::format("it {} module {} later than the other holder",
                     verdict.kind == Kind::kSaves ? "saves" : "computes",
                     context_.run->model.part_name(verdict.module));
}

void FailureDetector::compare_service_times() {
  slowdowns_ = gauge_.slowdowns(nodes_.size(), context_.now);
  std::vector<double> times;
  std::vector<double> slowdowns;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!up(node) || meter(node).service_ms() <= 0) continue;
    times.push_back(meter(node).service_ms());
    slowdowns.push_back(slowdown(node));
  }
  std::ranges::sort(times);
  std::ranges::sort(slowdowns);
  // Of two nodes, the quicker is the usual one. One alone has only its own past to be measured by.
  usual_service_ms_ = times.size() < 2 ? 0 : times[(times.size() - 1) / 2];
  usual_slowdown_ = slowdowns.empty() ? 1 : slowdowns[(slowdowns.size() - 1) / 2];
}

void FailureDetector::find_what_the_run_awaits() {
  run_lag_ = 0;
  awaited_.clear();
  if (!due_tick()) return;
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    Tick least = kMaxTick;
    for (const Holder& holder : context_.placement.holders[module])
      least = std::min(least, lag(module, holder.node).value_or(kMaxTick));
    if (least < kMaxTick) run_lag_ = std::max(run_lag_, least);
    if (context_.run->options.copies > 1) continue;
    const NodeId only = context_.placement.holders[module][0].node;
    const CopyStatus* found = status(module, only);
    if (found == nullptr || !found->live || !healthy(only) || overdue(only)) awaited_.insert(only);
  }
}

void FailureDetector::compare_round_trips() {
  std::vector<Nanos> times;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (up(node)) times.push_back(report(node)->round_trip);
  }
  std::ranges::sort(times);
  // The leader's own is none.
  usual_round_trip_ = times.empty() ? 0 : times[times.size() / 2];
}

void FailureDetector::find_slow_nodes() {
  // More slow nodes than this mean too much work, of which moving modules only makes more.
  const auto most = static_cast<std::ptrdiff_t>(1 + nodes_.size() / kNodesForEachSlowOne);
  const auto slow = [this](const Entry& entry) { return is_slow(entry); };
  std::vector<NodeId> suspects;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (up(node) && nodes_[node].slowness.verdict()) suspects.push_back(node);
  }
  std::ranges::stable_sort(suspects, std::greater(),
                           [this](NodeId node) { return meter(node).service_ms(); });
  for (const NodeId node : suspects) {
    Entry& entry = nodes_[node];
    if (!slow(entry) && std::ranges::count_if(nodes_, slow) >= most) continue;
    count_as_slow(entry);
    entry.why_slow = describe(*entry.slowness.verdict());
  }
}

// A machine that is slow again and again gets its modules back ever more rarely.
void FailureDetector::count_as_slow(Entry& entry) const {
  if (context_.now >= entry.slow_until)
    entry.slow_for = std::clamp(3 * entry.slow_for, kSlowTime, kLongestSlowTime);
  entry.slow_until = context_.now + entry.slow_for;
  entry.acquitted = false;
}

void FailureDetector::find_still_slow(NodeId node) {
  count_as_slow(nodes_[node]);
  nodes_[node].why_slow = "it does not keep up with the modules that were to come back";
}

void FailureDetector::find_suspects() {
  // After a stall of its own, this member reads its sockets before it judges.
  const Nanos listened_until = std::min(context_.now, reviewed_ + kReviewGap);
  std::vector<NodeId> overdue;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    Entry& entry = nodes_[node];
    // It has had a review's gap to answer in.
    const bool asked = entry.overdue;
    entry.overdue = due_tick() && !context_.far_behind() && entry.trouble.empty() &&
                    !context_.progress.is_draining(node) && listened_until >= entry.heard + kOverdueTime;
    entry.suspected = asked && entry.overdue && listened_until >= entry.heard + kSuspicionTime &&
                      context_.now >= entry.trusted_until;
    if (entry.overdue) overdue.push_back(node);
  }
  // So many are more likely behind a busy network than gone, and copying would only add to that.
  if (!are_too_many(overdue)) return;
  for (Entry& entry : nodes_) entry.suspected = false;
}

// A zone's loss is one failure.
bool FailureDetector::are_too_many(const std::vector<NodeId>& failed) const {
  const FailureDomains& domains = context_.run->domains;
  return failed.size() > std::max<std::size_t>(2, nodes_.size() / kNodesForEachSlowOne) &&
         domains.spread(failed);
}

void FailureDetector::review() {
  compare_service_times();
  compare_round_trips();
  capacity_.review(context_, *this);
  find_what_the_run_awaits();
  if (due_tick()) find_slow_nodes();
  find_suspects();
  links_.review(*this);
  name_troubles();
}

void FailureDetector::review_as_noted(const Ledger& ledger) {
  compare_service_times();
  compare_round_trips();
  capacity_.review(context_, *this);
  find_what_the_run_awaits();
  for (NodeId node = 0; Entry & entry : nodes_) {
    entry.overdue = entry.suspected = false;
    if (!ledger.standing(node++).slow) {
      // Its time runs on: a verdict of its own that is logged only later must not count as a second one.
      entry.acquitted = true;
    } else if (entry.acquitted) {
      count_as_slow(entry);
    }
  }
  links_.review_as_noted(*this, ledger);
  name_troubles();
}

// Overload stalls nodes for all lengths of time, so some come back before others reach the time-out. Machines
// that have failed together stay silent, beside others that are punctual.
bool FailureDetector::suggest_overload(const std::vector<NodeId>& missing) const {
  // With more, the fault is likelier on this member's side, and the rest could not take their work.
  constexpr std::size_t kNodesForEachLostOne = 6;
  constexpr std::ptrdiff_t kFewStalls = 2;
  const auto has_stalled = [&](const Entry& entry) {
    return entry.stalled > context_.now - kTimeOutWhilePreparing;
  };
  return are_too_many(missing) && (missing.size() > nodes_.size() / kNodesForEachLostOne ||
                                   std::ranges::count_if(nodes_, has_stalled) > kFewStalls);
}

void FailureDetector::name_troubles() {
  std::vector<NodeId> missing;
  const bool may_be_overloaded = is_large(*context_.run) || context_.far_behind();
  for (NodeId node = 0; may_be_overloaded && node < nodes_.size(); ++node) {
    if (missed(node) && trouble(node) != kSilent) missing.push_back(node);
  }
  is_overloaded_ = suggest_overload(missing);
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    Entry& entry = nodes_[node];
    std::string trouble;
    if (silent(node)) {
      trouble = kSilent;
    } else if (entry.report && !entry.report->trouble.empty()) {
      trouble = entry.report->trouble;
    } else if (const NodeId other = links_.blamed_for(node); other != kNoNode) {
      trouble = "it cannot reach " + context_.run->nodes[other].name;
    } else if (is_slow(entry)) {
      trouble = kTooSlow;
    }
    if (trouble.empty() != entry.trouble.empty()) entry.since = context_.now;
    entry.trouble = std::move(trouble);
  }
  reviewed_ = context_.now;
}

bool FailureDetector::swamped() const {
  std::vector<NodeId> troubled;
  for (NodeId node = 0; preparing() && node < nodes_.size(); ++node) {
    if (!trouble(node).empty() && unchanged_for(node) < kSlowTime && !context_.progress.is_draining(node))
      troubled.push_back(node);
  }
  return are_too_many(troubled);
}

bool FailureDetector::awaits_news_of_leader(const Ledger& ledger) const {
  if (context_.now - kTimeToHearOfLeader >= context_.led_since) return false;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (trouble(node) == msg::kHearsNoLeader && !ledger.standing(node).failed) return true;
  }
  return false;
}

std::vector<NodeHealth> FailureDetector::health() const {
  std::vector<NodeHealth> all(nodes_.size());
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    all[node] = {.up = up(node), .trouble = trouble(node)};
    if (!up(node)) continue;
    all[node].voting = report(node)->voting;
    all[node].log_gap = report(node)->log_gap;
    for (const msg::CopyReport& copy : report(node)->copies) all[node].copies.push_back(copy.status);
  }
  return all;
}

}  // namespace myelin
