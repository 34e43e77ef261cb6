#include "node/reporter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/health/time_outs.h"
#include "protocol/leads.h"

namespace myelin {
namespace {

constexpr Nanos kLeastReportGap = 8 * kMillisecond;
// Several times what it takes to write and read, or a node of thousands of copies would do nothing else.
constexpr Nanos kRestForEachCopy = 40 * kMicrosecond;
constexpr Nanos kLongBreak = 300 * kMillisecond;
// Without a timely answer a node turns from its relay to the members. Those further down wait longer, since
// the fault may be above their own relay.
constexpr Nanos kPatienceForEachRelay = 100 * kMillisecond;
constexpr Nanos kTimeToOpen = kSecond;
// Long enough for the leader to miss a dead relay and name another.
constexpr Nanos kShunTime = 3 * kSecond;
// The members of a large run need their time for the election. They do not miss a node so soon.
constexpr Nanos kRestWithoutLeader = 5 * kReportGap;
constexpr std::int64_t kReportsForMemory = 16;
constexpr std::size_t kMostBacklog = 64 << 10;

}  // namespace

Reporter::Reporter(RunContext& context, const TickPort& port, bool founding)
    : context_(context),
      port_(port),
      founding_(founding),
      heard_(context.now),
      reported_(context.now - kSecond),
      pressed_(reported_),
      sent_to_(context.run->nodes.size(), context.now),
      branches_(context),
      usage_{context.self, context.host.random() | 1U} {
  const RelayTree tree(*context.run);
  relay_ = tree.relay_of(context.self, [](NodeId /*above*/) { return true; });
  patience_ = (1 + tree.depth(context.self)) * (kPatienceForEachRelay + 2 * context.run->options.link_delay);
  // The members invite those whose relay has failed. Without a leader, every node would turn to them.
  if (is_large(*context.run)) patience_ = std::max(patience_, kShunTime / 2);
}

bool Reporter::hears_no_leader() const {
  const bool preparing = context_.progress.phase == Phase::kPreparing;
  return context_.now > heard_ + (preparing ? kTimeOutWhilePreparing : kFailureTimeOut) +
                            link_allowance(context_.run->options, preparing);
}

void Reporter::notice_break() {
  if (context_.now > std::exchange(looked_, context_.now) + kSuspicionTime) woke_ = context_.now;
  if (context_.now > heard_ + kLongBreak) context_.lose_leader();
}

std::optional<msg::Notice> Reporter::receive(NodeId from, msg::Bulletin& bulletin) {
  notice_break();
  // A leader that was paused and replaced would send this node's reports to the wrong members.
  const bool stale = bulletin.progress.entries < newest_entries_ && context_.led();
  std::optional<msg::Notice> own;
  const auto found = std::ranges::find(bulletin.notices, context_.self, &msg::Notice::node);
  if (found != bulletin.notices.end()) own = std::move(*found);
  for (std::size_t index = 0; own && index < own->modules.size(); ++index) {
    const SavedDigest saved{bulletin.progress.saved, own->digests[index]};
    own->sources.push_back({own->modules[index], own->mirror, saved, saved});
  }
  if (!stale) {
    newest_entries_ = bulletin.progress.entries;
    if (hears_no_leader()) astray_until_ = context_.now + kShunTime + kSecond;
    heard_ = context_.now;
    leader_ = bulletin.leader;
    context_.hear_leader(bulletin.members);
    context_.hear_of_refiller(bulletin.refiller);
    context_.adopt(bulletin.placement);
    context_.adopt(bulletin.progress, nullptr);
    set_clock(from, bulletin);
    if (own) take(*own);
  }
  bulletin.transit = transit_;
  branches_.spread(std::move(bulletin));
  return own;
}

void Reporter::set_clock(NodeId from, const msg::Bulletin& bulletin) {
  if (from == context_.self) return void(transit_ = usual_transit_ = 0);
  // The reading counts as the leader's, with the whole way there and back. A relay whose own first answer was
  // held up has a poor clock, and a long transit to say so.
  const msg::ClockReading leaders{bulletin.reading.clock, bulletin.reading.time - bulletin.transit};
  context_.catch_up_with_clock(leaders);
  // Before a reboot this machine had another clock.
  if (!bulletin.echo || bulletin.echo->incarnation != usage_.incarnation) return;
  if (!context_.follow_clock(leaders, bulletin.echo->sent + bulletin.echo->held - 2 * bulletin.transit))
    return;
  transit_ = std::min(context_.clock.round_trip() / 2, kMaxTime);
  // An answer that lay unread through a pause of this node says nothing of how long readers wait for it.
  if (bulletin.echo->sent >= woke_) usual_transit_ = transit_;
}

void Reporter::take(const msg::Notice& notice) {
  // The process before this one knew another placement.
  if (notice.incarnation != usage_.incarnation) return;
  informed_ = true;
  relay_ = notice.relay;
  while (!unacknowledged_.empty() && serial_ - std::ssize(unacknowledged_) < notice.serial)
    unacknowledged_.pop_front();
}

// A burst is shared out by these reports, and is over after a few usual gaps. An overload that lasts gains
// nothing by more of them.
void Reporter::note_load(const msg::Report& report) {
  constexpr Nanos kLongestHurry = 2 * kSecond;
  if (!context_.run->options.reserves || !context_.running()) return;
  double threads = 0;
  for (const msg::CopyReport& copy : report.copies)
    threads += static_cast<double>(copy.status.tick_cost) / kTickLength;
  if (threads <= kOverload * context_.run->nodes[report.usage.node].threads) return;
  if (context_.now - kLongestHurry > std::exchange(overloaded_at_, context_.now))
    overloaded_since_ = context_.now;
  hurries_until_ = std::min(context_.now + kReportGap, overloaded_since_ + kLongestHurry);
}

void Reporter::relay(NodeId from, msg::Reports& reports) {
  branches_.heard(from, reports.reports.front());
  children_[from] = {reports.synced, context_.now};
  for (msg::Report& report : reports.reports) {
    const NodeId node = report.usage.node;
    if (node == context_.self) continue;
    branches_.route(node, from);
    note_load(report);
    gathering_.add(std::move(report));
  }
  for (msg::Pair& pair : reports.pairs) {
    if (pair.one.node == context_.self || pair.other.node == context_.self) continue;
    branches_.route(pair.one.node, from);
    branches_.route(pair.other.node, from);
    gathering_.add(std::move(pair));
  }
}

void Reporter::invited(NodeId member, const msg::Invite& invite) {
  inviters_.insert(member);
  if (invite.from_leader && context_.running()) shun_relay();
}

void Reporter::disconnected(NodeId node) {
  links_.disconnected(node);
  flow_.forget(node);
}

void Reporter::shun_relay() {
  shunned_ = relay_;
  shunned_until_ = context_.now + kShunTime;
}

void Reporter::count_usage() {
  const TickFigures figures = port_.figures();
  usage_.round_trip = figures.round_trip;
  usage_.stages = figures.stages;
  Usage total = context_.sent;
  total += figures.usage;
  total.messages += context_.host.repeated_packets();
  total.cpu = context_.host.cpu_used();
  const Usage more = total - std::exchange(counted_until_, total);
  usage_.machine = context_.host.machine_times();
  const MachineUse use = context_.host.machine_use();
  const MachineUse used = std::exchange(used_until_, use);
  if (!counting_) return void(counting_since_ = context_.now);
  usage_.usage += more;
  // A reading may be from before the first tick.
  if (static_cast<Nanos>(used.wall_ms) * kMillisecond >= counting_since_) add_change(usage_.use, used, use);
  if (!context_.running()) return;
  const auto tick_at = [&](Nanos time) {
    return (context_.clock.time(time) - context_.progress.origin) / kTickLength;
  };
  usage_.tick = tick_at(usage_.machine.at);
}

// By the ticks that it computes, since those of a late or unpaced run do not go by the clock.
void Reporter::count_for_arm(const msg::Report& report) {
  Tick tick = context_.progress.saved;
  for (const msg::CopyReport& copy : report.copies) tick = std::max(tick, copy.status.computed);
  const ArmUsage total{context_.now, usage_.usage.cpu, usage_.usage.messages};
  const ArmUsage before = std::exchange(arm_until_, total);
  const auto on =
      context_.run->options.arms.counted_for(std::exchange(arm_tick_, counting_ ? tick : -1), tick);
  if (!on || !counting_) return;
  usage_.arms.resize(2);
  add_change(usage_.arms[*on ? 1 : 0], before, total);
}

void Reporter::time_start(msg::Report& report) {
  if (context_.progress.phase != Phase::kPreparing) return;
  const auto is_built = [&](const msg::CopyReport& copy) {
    const Holder* holder = context_.placement.find(copy.status.module, context_.self);
    return copy.status.computed >= 0 || holder == nullptr || !holder->computes;
  };
  const auto computes = [](const msg::CopyReport& copy) { return copy.status.computed >= 0; };
  if (std::ranges::any_of(report.copies, computes) && std::ranges::all_of(report.copies, is_built))
    built_ = std::min(built_, context_.now);
  report.usage.since_opened = context_.now - opened_ + 1;
  if (built_ != kNever) report.usage.since_built = context_.now - built_ + 1;
}

// For as long as the wall time counts, which it also does while a resume plays the sealed ticks.
bool Reporter::counts_usage() {
  const Progress& progress = context_.progress;
  if (std::exchange(prepared_clock_, progress.clock) != progress.clock) prepared_wall_ = progress.totals.wall;
  if (progress.phase == Phase::kPreparing) return progress.totals.wall > prepared_wall_;
  return context_.running() &&
         context_.run_time() >= progress.start_of(progress.hold) - context_.run->options.lead;
}

bool Reporter::due(Tick synced) {
  notice_break();
  const Progress& progress = context_.progress;
  const bool counting = counts_usage();
  if (counting != counting_) count_usage();
  counting_ = counting;

  // Nothing can be saved until the last of them has synced it, so that is when they all go up, together.
  std::erase_if(children_,
                [&](const auto& child) { return context_.now > child.second.heard + 2 * kReportGap; });
  synced_ = synced;
  for (const auto& [node, child] : children_) synced_ = std::min(synced_, child.synced);
  pressing_ =
      synced_ != reported_synced_ || (progress.phase == Phase::kPreparing && !is_large(*context_.run));
  if (!context_.reached(reported_ + rest_)) return false;
  if (is_large(*context_.run) && hears_no_leader()) return context_.reached(reported_ + kRestWithoutLeader);
  if (!inviters_.empty() && context_.running()) return true;
  // A robot may be waiting. A summary begins at the saved mark, which can move within its block.
  const bool step_synced =
      context_.run->options.lockstep && synced_ >= progress.savable() && synced_ > progress.saved;
  if (step_synced && (pressing_ || reported_saved_ != progress.saved)) return true;
  return context_.reached(reported_ + (context_.now < hurries_until_ ? kReportGap / 3 : kReportGap)) ||
         (pressing_ && context_.reached(pressed_ + kLeastReportGap));
}

NodeId Reporter::choose_relay() {
  const bool is_shunned = relay_ == shunned_ && context_.now < shunned_until_;
  // A member must hear the leader whatever else fails.
  if (relay_ == kNoNode || is_shunned || std::ranges::count(context_.members, context_.self) > 0)
    return kNoNode;
  // At a start the relay may not have the run yet, and everyone turning to the members would slow them most.
  const Nanos patience =
      patience_ + (context_.progress.phase == Phase::kPreparing && founding_ ? kTimeToOpen : 0);
  if (context_.now < unacknowledged_.front() + patience) return relay_;
  shun_relay();
  return kNoNode;
}

// A run that saves in time spends no messages on receipts.
bool Reporter::may_be_queuing() const {
  if (!context_.running()) return false;
  const Progress& progress = context_.progress;
  return context_.run->options.paced ? context_.run_time() > progress.start_of(progress.saved) + kSecond
                                     : context_.now > unacknowledged_.front() + kSecond;
}

bool Reporter::is_congested(NodeId receiver) const {
  const Blueprint& run = *context_.run;
  const Nanos one_way =
      run.options.link_delay + run.options.link_jitter +
      static_cast<Nanos>(std::fmin(std::fmax(run.plan.one_way_ms, 0) * kMillisecond, kSecond));
  return context_.host.backlog(receiver, Channel::kUrgent) > kMostBacklog ||
         flow_.owes_receipt(receiver, context_.now - 2 * one_way - kReportGap / 2);
}

void Reporter::send(msg::Report report) {
  count_usage();
  count_for_arm(report);
  if (serial_ % kReportsForMemory == 0) usage_.peak_memory = context_.host.peak_memory();
  reported_ = report.sent = context_.now;
  rest_ = std::ssize(report.copies) * kRestForEachCopy;
  if (pressing_) pressed_ = context_.now;
  reported_synced_ = synced_;
  reported_saved_ = context_.progress.saved;
  report.serial = ++serial_;
  unacknowledged_.push_back(context_.now);
  while (unacknowledged_.front() + kShunTime < context_.now) unacknowledged_.pop_front();
  report.reading = context_.clock.read(context_.now);
  report.round_trip = context_.clock.round_trip();
  report.transit = usual_transit_;
  report.memory = context_.host.memory_limit();
  report.claimed_memory = context_.claimed_memory->by_module();
  usage_.refused_in_time = std::max(usage_.refused_in_time, report.usage.refused_in_time);
  report.usage = usage_;
  time_start(report);
  note_load(report);
  report.placement_version = context_.placement.version;
  report.failure = context_.failure;
  report.failing = context_.failing;
  links_.probe();
  report.unreached = links_.unreached();
  // A disk's trouble goes first: it may be why no leader is heard.
  if (report.trouble.empty() && hears_no_leader()) report.trouble = msg::kHearsNoLeader;

  const NodeId relay = choose_relay();
  msg::Reports reports{.synced = synced_};
  reports.reports.push_back(std::move(report));
  for (const NodeId member : std::exchange(inviters_, {})) {
    if (relay != kNoNode || std::ranges::count(context_.members, member) == 0) context_.send(member, reports);
  }
  gathering_.move_to(reports);
  reports.to_relay = relay != kNoNode;
  std::vector<NodeId> receivers = reports.to_relay ? std::vector{relay} : context_.members;
  sent_to_.resize(context_.run->nodes.size(), context_.now);
  reports.wants_receipt = may_be_queuing();
  if (!reports.wants_receipt) flow_ = {};
  // The next report says it all again. In a queue this one would only grow old, and hold up the input log.
  // But frames can keep a queue full for good, and this node must not pass for dead.
  std::erase_if(receivers, [&](NodeId node) {
    return node != context_.self && is_congested(node) && context_.now < sent_to_[node] + kLongBreak;
  });
  for (const NodeId node : receivers) {
    sent_to_[node] = context_.now;
    if (reports.wants_receipt) flow_.ask(node, context_.now);
  }
  context_.send(receivers, std::move(reports));
  context_.wake_at(context_.now + kLeastReportGap);
}

}  // namespace myelin
