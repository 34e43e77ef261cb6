#include "control/coordinator.h"

#include <algorithm>
#include <utility>

#include "consensus/log_state.h"
#include "control/balancing/seating.h"
#include "control/health/time_outs.h"
#include "control/input_log/padding.h"
#include "control/notes.h"
#include "control/repair/draining.h"
#include "control/repair/lodging.h"
#include "control/repair/losses.h"
#include "control/repair/member_repair.h"
#include "control/reports/tally.h"
#include "control/saving.h"
#include "protocol/start_notice.h"

namespace myelin {
namespace {

constexpr Nanos kUsageGap = kSecond;
constexpr std::size_t kUsagesInASave = 48;
// Time for every node to report to a leader that was missing, or was itself paused.
constexpr Nanos kSettleTime = 300 * kMillisecond;
// To get the time from a node that is known to have it. It may be far away, or deaf to the leader.
constexpr Nanos kTimeToLearnClock = 3 * kSecond;
// A holder that is a little behind may still recompute what the others lost.
constexpr Nanos kLossTime = 3 * kSecond;
// A Save lists every late tick of every module.
constexpr std::size_t kBytesForEachPosition = 1024;

bool is_none(const Entry& entry) { return std::holds_alternative<std::monostate>(entry); }

template <class... Kinds>
bool is_any_of(const Entry& entry) {
  return (std::holds_alternative<Kinds>(entry) || ...);
}

}  // namespace

Coordinator::Coordinator(RunContext& context, const Ledger& ledger, ReplicatedLog& log)
    : context_(context),
      ledger_(ledger),
      log_(log),
      detector_(context),
      bulletins_(context, ledger, log, detector_) {}

void Coordinator::receive(NodeId from, msg::Reports& reports) {
  const msg::Report& own = reports.reports.front();
  if (lacks_clock_of(own.reading)) {
    context_.send(from, msg::ClockProbe{identity_, context_.now});
    heard_of_clock_ = true;
  }
  bulletins_.heard(from, own);
  for (msg::Report& report : reports.reports) {
    const NodeId node = report.usage.node;
    if (detector_.receive(node, std::move(report), node != from)) bulletins_.reported(node, from);
  }
  for (msg::Pair& received : reports.pairs) {
    std::vector<msg::Report> both = std::move(received.reports);
    const auto pair = std::make_shared<const msg::Pair>(std::move(received));
    for (std::size_t side = 0; const msg::Sign* sign : {&pair->one, &pair->other}) {
      if (detector_.receive(pair, *sign, both.empty() ? nullptr : &both[side++]))
        bulletins_.reported(sign->node, from);
    }
  }
  reported_ = true;
}

bool Coordinator::lacks_clock_of(msg::ClockReading reading) const {
  return leads() && !context_.has_clock() && reading.clock != 0 && reading.clock == context_.progress.clock;
}

// The reading counts as made when it was asked for. A clock that is set back would let late samples in.
void Coordinator::receive(const msg::ClockProbe& answer) {
  if (answer.asker != identity_ || !lacks_clock_of(*answer.reading)) return;
  // One that was held up would set it far ahead. The longer the leader has had to ask, the more will do.
  const Nanos allowed = answer.sent - leading_since_ + 4 * context_.run->options.link_delay;
  if (context_.now - answer.sent <= allowed) context_.start_clock(*answer.reading, answer.sent);
}

void Coordinator::receive(const msg::Resume& resume) {
  if (leads()) resume_ = resume;
}

void Coordinator::receive(const msg::Restoring& restoring) {
  if (!leads()) return;
  loss_since_ = kNever;
  restored_ = restoring.stored;
}

void Coordinator::receive(const msg::Stop& stop) {
  if (!leads() || stop.clock != ledger_.progress().clock) return;
  if (std::exchange(stop_clock_, stop.clock) != stop.clock) steps_.begin_stop();
}

void Coordinator::receive(Peer from, const msg::KeepSteps& request) {
  if (request.clock != ledger_.progress().clock || ledger_.progress().over()) return;
  const bool refuses = leads() && stopping();
  steps_.receive(request, refuses);
  if (leads() && !refuses) steps_.grant(from, request, log_);
}

void Coordinator::add_nodes() {
  detector_.add_nodes();
  bulletins_.add_nodes();
  controller_.emplace(context_, detector_);
}

void Coordinator::applied(const Entry& entry) {
  if (const auto* prepare = std::get_if<entry::Prepare>(&entry);
      prepare != nullptr && prepare->clock == proposed_clock_) {
    context_.start_clock({prepare->clock, context_.now}, context_.now);
  }
  if (is_any_of<entry::Prepare>(entry)) {
    usage_at_ = 0;
    loss_since_ = kNever;
    steps_.note_new_clock();
  }
  if (is_any_of<entry::Note>(entry) && notes_under_way_ > 0) --notes_under_way_;
  if (is_any_of<entry::Lease>(entry) && leads() && !stopping()) steps_.send_grants();
  if (is_any_of<std::monostate, entry::Seal, entry::Publish, entry::Note, entry::Lease, entry::Signature>(
          entry)) {
    const Progress& progress = ledger_.progress();
    const bool stepped =
        context_.run->options.lockstep && std::exchange(stepped_, progress.savable()) != progress.savable();
    if (stepped || progress.over()) bulletins_.announce();
    return;
  }
  deciding_ = ending_ = false;
  reported_ = true;
  bulletins_.announce();
  if (const auto* save = std::get_if<entry::Save>(&entry)) saved(*save);
}

void Coordinator::saved(const entry::Save& save) {
  saved_at_ = context_.now;
  tracer_.inherit(save);
  if (!leads() || !context_.has_clock()) return;
  Nanos transit = 0;
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    if (detector_.healthy(node)) transit = std::max(transit, detector_.report(node)->transit);
  }
  published_ = {save.to, context_.run_time() + transit};
}

void Coordinator::poll(Tick stepping) {
  steps_.poll(stepping);
  if (std::exchange(seen_clock_, ledger_.progress().clock) != ledger_.progress().clock)
    prepared_by_ = ledger_.progress().entries;
  if (leadership_ != log_.leadership()) {
    leadership_ = log_.leadership();
    leading_since_ = context_.now;
    heard_of_clock_ = false;
    deciding_ = ending_ = false;
    proposed_saved_ = 0;
    reported_ = true;
    if (!context_.led()) bulletins_.announce();
    notes_under_way_ = 0;
    resume_.reset();
  }
  if (leads() && halted()) context_.trust_clock();
  const bool review_due = context_.reached(review_at_);
  if (review_due) {
    context_.wake_at(review_at_ = context_.now + kReviewGap);
    leads() || log_.held_back() > 0 ? detector_.review() : detector_.review_as_noted(ledger_);
    keep_a_seat_apart();
    ask_for_lead();
  }
  log_.await(log_spread_.member_to_await(context_, log_, detector_));
  bulletins_.poll();
  watch_seats();
  if (!leads()) {
    published_.reset();
    loss_since_ = kNever;
    return;
  }
  if (published_) log_.propose(encode_entry(*std::exchange(published_, std::nullopt)));
  if (!deciding_ && (reported_ || review_due)) decide(next_phase());
  if (!deciding_ && review_due) review();
  if (!deciding_ && leads() && std::exchange(reported_, false)) decide(next_saved_mark());
}

// This cannot wait its turn among the decisions, since those wait for the member that it replaces.
void Coordinator::keep_a_seat_apart() {
  if (log_.held_back() == 0 || !context_.running()) return;
  if (const auto change = replace_lone_member(context_, detector_, log_.members()))
    log_.replace_member(change->out, change->in);
}

void Coordinator::watch_seats() {
  seats_.see_members(log_.members(), context_.progress.entries, context_.now);
  for (const NodeId member : log_.members()) {
    const bool voteless = context_.running() && detector_.up(member) && !detector_.report(member)->voting;
    seats_.see_standing(member, voteless, context_.now);
  }
}

void Coordinator::ask_for_lead() {
  const bool hears_other_zone = log_spread_.should_lead(context_, log_, detector_, ledger_);
  if (leads()) return;
  const NodeId leader = log_.leader();
  // After a take-over, the holder needs a moment to hear the new leader.
  if (std::exchange(followed_, leader) != leader) plead_at_ = context_.now + kLinkTimeOut;
  if (leader == kNoNode || leader == context_.self || context_.now < plead_at_) return;
  plead_at_ = context_.now + kLinkProbeGap;
  if (hears_other_zone || detector_.links().should_lead(detector_, ledger_))
    context_.send(leader, msg::HandOver{leader});
}

void Coordinator::decide(const Entry& entry) {
  if (is_none(entry)) return;
  deciding_ = true;
  ending_ = is_any_of<entry::Prepare, entry::Stop, entry::Fail>(entry);
  if (const auto* save = std::get_if<entry::Save>(&entry)) proposed_saved_ = save->to;
  propose_padded(log_, entry, kBytesForEachPosition);
}

bool Coordinator::halted() const {
  return !context_.has_clock() && !ledger_.progress().over() &&
         context_.now > leading_since_ + (heard_of_clock_ ? kTimeToLearnClock : kSettleTime);
}

// A member that has lost its seat since the end would not hear of the resume. That takes a founding.
bool Coordinator::may_resume() const {
  const Progress& progress = ledger_.progress();
  return log_.all_vote() && progress.former_members.empty() &&
         (progress.phase != Phase::kFinished ||
          std::ranges::is_permutation(ledger_.noted_members(), log_.members()));
}

// Readers take any two members' word that a run has ended, so all three must know better before it goes on.
bool Coordinator::awaits_members() const {
  // Members are not changed meanwhile, so a later epoch shows that they did.
  return leads() && ledger_.progress().reopening && !ledger_.progress().over() &&
         std::max(log_.synced_by_all(), log_.state()->epoch.start) < prepared_by_;
}

bool Coordinator::stopping() const {
  return stop_clock_ == ledger_.progress().clock && !ledger_.progress().over();
}

// Ticks may be saved before their samples are due. Those that come in time belong to the run.
bool Coordinator::awaits_deadlines() const {
  const Progress& progress = ledger_.progress();
  return context_.run->options.paced && context_.running() &&
         std::ranges::any_of(progress.sealed, [&](Tick sealed) { return sealed < progress.saved; });
}

Entry Coordinator::next_phase() {
  const Progress& progress = ledger_.progress();
  const auto prepare = [&](Tick end) {
    proposed_clock_ = context_.host.random() | 1U;
    return entry::Prepare{proposed_clock_, end};
  };
  const auto resume = std::exchange(resume_, std::nullopt);
  if (resume && resume->after_clock == progress.clock &&
      (progress.over() ? resume->even_if_over : halted()) && may_resume())
    return prepare(resume->end);
  if (progress.clock == 0) return prepare(progress.end);
  // A leader that has just restarted may yet learn the clock, and then save the steps.
  const bool may_be_live = context_.run->options.lockstep && !context_.has_clock() && !halted();
  if (stopping() && !awaits_deadlines() && !steps_.awaited() && !may_be_live) {
    if (std::string shortfall = steps_.shortfall(); !shortfall.empty()) return entry::Fail{shortfall};
    return entry::Stop{};
  }
  if (progress.phase == Phase::kFailed) return {};

  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    const msg::Report* report = detector_.report(node);
    if (detector_.up(node) && !report->failure.empty() && report->reading.clock == progress.clock &&
        !steps_.puts_off_failure(report->failing, log_)) {
      return entry::Fail{report->failure};
    }
  }
  if (progress.phase != Phase::kPreparing) return {};
  if (halted() && may_resume()) return prepare(progress.end);
  if (std::string conflict = find_conflict(context_, detector_); !conflict.empty())
    return entry::Fail{conflict};
  if (!context_.has_clock() || awaits_members() || !ready_to_start()) return {};

  const RunOptions& options = context_.run->options;
  const Nanos began = context_.run_time() + start_notice(options);
  return entry::Start{began + (options.paced ? options.lead : 0) - progress.hold * kTickLength, began,
                      arrivals_before(began, &NodeUsage::since_opened),
                      arrivals_before(began, &NodeUsage::since_built)};
}

std::optional<Arrivals> Coordinator::arrivals_before(Nanos moment, Nanos NodeUsage::* since) const {
  std::vector<std::int64_t> before_us;
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    const msg::Report* report = detector_.up(node) ? detector_.report(node) : nullptr;
    if (report != nullptr && report->reading.clock == ledger_.progress().clock && report->usage.*since > 0)
      before_us.push_back((moment - report->reading.time + std::min(report->usage.*since, kMaxTime)) /
                          kMicrosecond);
  }
  return before_us.empty() ? std::nullopt : std::optional(arrivals_of(std::move(before_us)));
}

bool Coordinator::ready_to_start() const {
  const Progress& progress = ledger_.progress();
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    bool any = false;
    for (const Holder& holder : std::span(context_.placement.holders[module]).first(2)) {
      if (!holder.computes || !detector_.trouble(holder.node).empty()) continue;
      const CopyStatus* status = detector_.status(module, holder.node);
      if (status == nullptr || status->computed < progress.hold) return false;
      if (detector_.report(holder.node)->reading.clock != progress.clock) return false;
      any = true;
    }
    if (!any) return false;
  }
  return true;
}

Entry Coordinator::next_saved_mark() {
  const Progress& progress = ledger_.progress();
  // A halted run waits to hear where it is to end.
  if (progress.over() || (stopping() && !steps_.awaited()) || !context_.has_clock() || awaits_members())
    return {};
  Entry entry = next_save(context_, progress, detector_, tracer_);
  auto* save = std::get_if<entry::Save>(&entry);
  if (save != nullptr) add_usage(*save);
  return entry;
}

// A round of all nodes begins every so often, and may take several entries.
void Coordinator::add_usage(entry::Save& save) {
  const NodeId nodes = context_.run->nodes.size();
  const bool last = save.to == ledger_.progress().end;
  if (last || (usage_next_ >= nodes && context_.now >= usage_at_)) {
    usage_at_ = context_.now + kUsageGap;
    usage_next_ = 0;
  }
  for (; usage_next_ < nodes && (last || save.usage.size() < kUsagesInASave); ++usage_next_) {
    // A new member may have had only signs of a node.
    if (detector_.up(usage_next_) && detector_.report(usage_next_)->sent != 0)
      save.usage.push_back(detector_.report(usage_next_)->usage);
  }
}

void Coordinator::review() {
  // A finished run is still repaired: its record must outlive further losses too.
  if (ledger_.progress().phase == Phase::kFailed || context_.now - kSettleTime < context_.led_since) return;
  if (detector_.awaits_news_of_leader(ledger_)) return;
  if (notes_under_way_ == 0) {
    for (entry::Note& next : next_notes(*context_.run, ledger_, detector_, log_.members()))
      note(std::move(next));
    if (auto next = membership_.next_note()) note(std::move(*next));
  }
  // What the holders of a finished run lack, the archive may have on other disks.
  // Nor is anything lost while the mark moves.
  const bool saving = context_.now < saved_at_ + kSuspicionTime;
  const std::string loss = ledger_.progress().over() || saving ? "" : find_loss(context_, detector_);
  loss_since_ = loss.empty() ? kNever : std::min(loss_since_, context_.now);
  if (context_.now - kLossTime > loss_since_) return decide(entry::Fail{loss});
  if (detector_.swamped() || awaits_members()) return;
  // Members first: with only two, every commit waits for the slower disk.
  if (log_.reinstate_member()) return;
  auto change = repair_members(context_, detector_);
  if (!change) change = unseat(context_, detector_, seats_.left_behind(context_.now));
  if (!change && !seats_.rests(context_.now))
    change = unseat(context_, detector_, follower_on_a_bad_machine(context_, detector_));
  if (change && log_.replace_member(change->out, change->in)) return;
  if (entry::Place place = place_restored(context_.placement, std::exchange(restored_, {}));
      !place.moves.empty())
    return decide(place);
  if (membership_.move_seat()) return;
  if (entry::Place homes = rehome_from_draining(context_, detector_); !homes.moves.empty())
    return decide(homes);
  Rebalancing rebalancing = controller_->review();
  if (rebalancing.place.moves.empty()) rebalancing.place = call_third_disks(context_, detector_);
  if (rebalancing.place.moves.empty()) rebalancing.place = random_moves_.review();
  membership_.hold_back(rebalancing.place);
  for (std::string& reason : rebalancing.reasons) note({ledger_.progress().saved, std::move(reason)});
  if (!rebalancing.place.moves.empty()) return decide(std::move(rebalancing.place));
  if (const NodeId next = better_leader(context_, detector_); next != kNoNode && notes_under_way_ == 0)
    log_.hand_over(next);
}

void Coordinator::note(entry::Note note) {
  ++notes_under_way_;
  log_.propose(encode_entry(std::move(note)));
}

void Coordinator::describe(const msg::StatusRequest& request, msg::Status& status) const {
  if (!leads()) return;
  status.role = msg::Status::Role::kLeader;
  status.halted = halted() && ledger_.progress().phase == Phase::kRunning;
  status.saves_steps = stopping() && steps_.awaited();
  if (request.with_health) status.health = detector_.health();
}

}  // namespace myelin
