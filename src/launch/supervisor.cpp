#include "launch/supervisor.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/members.h"
#include "base/text.h"
#include "client/cluster/key_file.h"
#include "client/cluster/unheard_leader.h"
#include "client/folder/run_hints.h"
#include "client/repair/given_up.h"
#include "client/reports/figures.h"
#include "launch/interrupts.h"
#include "launch/settling.h"
#include "launch/supervision.h"
#include "launch/this_machine.h"
#include "launch/withdrawal.h"
#include "platform/posix/posix_files.h"

namespace myelin {
namespace {

constexpr Nanos kLookPeriod = 20 * kMillisecond;
constexpr Nanos kSurveyPeriod = 500 * kMillisecond;  // a survey takes time from every node's ticks
constexpr Nanos kMarkPeriod = kSecond;
constexpr Nanos kTimeToReach = 8 * kSecond;  // for a cluster's nodes, which may be starting too
constexpr Nanos kTimeToStartLocally = 60 * kSecond;
constexpr Nanos kTimeToLead = 20 * kSecond;
constexpr int kTripsToLead = 50;  // under --link-delay, with elections that are contested
constexpr Nanos kTimeToSaveSteps = kSecond;
constexpr Nanos kTimeToStop = 5 * kSecond;
constexpr Nanos kTimeToComeBack = 3 * kSecond;  // after the members, from an outage
constexpr Nanos kClientGrace = 3 * kSecond;
constexpr Nanos kTimeToReportLoss = kSecond;  // for a holder, once a check has shown it
constexpr std::size_t kQuorum = 2;

const Nanos kCommandStarted = monotonic_now();

// The name of a module with no holder up, if there is one.
std::string stranded_module(const ClusterView& view, const Setup& setup) {
  for (ModuleId module = 0; module < setup.model.part_count(); ++module) {
    const auto up = [&](const Holder& holder) { return view.health()[holder.node].up; };
    if (std::ranges::none_of(view.placement().holders[module], up)) return setup.model.part_name(module);
  }
  return {};
}

bool lacks_a_state(const ClusterView& view, const Setup& setup) {
  const Tick saved = view.progress().saved;
  std::set<ModuleId> found;
  for (const NodeHealth& node : view.health()) {
    for (const CopyStatus& copy : node.copies) {
      if (node.up && copy.base <= saved && copy.durable >= saved) found.insert(copy.module);
    }
  }
  return saved > setup.options.first_tick && found.size() < setup.model.part_count() &&
         !std::ranges::all_of(view.health().first(setup.own_nodes()), &NodeHealth::up);
}

// Members that are out of reach or cannot use their disks, unless they have been given up.
std::vector<std::string> absent_members(const ClusterView& view) {
  constexpr Nanos kSilentAfter = 2 * kSecond;
  const ReplicaState* log = view.quorum().newest.state;
  std::vector<std::string> absent;
  for (const NodeId member : view.members()) {
    const NodeView& node = view.nodes()[member];
    const NodeSpec& spec = view.specs()[member];
    if (spec.retired || (log != nullptr && std::ranges::count(log->written_off, spec.name) > 0)) continue;
    const bool silent =
        !node.reachable || !node.status || monotonic_now() > node.sign_of_life() + kSilentAfter;
    if (silent || (!node.status->replica.voting &&
                   (!node.status->trouble.empty() || (node.opened && node.opened->disk_failed))))
      absent.push_back(spec.name);
  }
  return absent;
}

}  // namespace

void check_not_past(const Setup& setup, const Progress& progress, Tick end) {
  if (progress.saved <= end) return;
  const Tick first = setup.options.first_tick;
  throw InputError(
      fmt::format("the run has already saved {} ticks, more than {}", progress.saved - first, end - first));
}

Supervisor::Supervisor(RunFolder folder, Mode mode, Tick end)
    : folder_(std::move(folder)),
      setup_(*folder_.setup()),
      mode_(mode),
      end_(end),
      processes_(folder_),
      connection_(folder_),
      began_(monotonic_now()),
      hopeful_(began_),
      startup_pending_(!exists(folder_.path() / run_file::kStartup)) {}

bool Supervisor::run(std::function<void()> on_root) {
  on_root_ = std::move(on_root);
  if (attempt_.mended) restorer_.include_damage();
  if (!folder_.manifest().local) claim_nodes();
  connection_.with_client([&](Client& client) {
    client.cluster().survey(true);
    client.cluster().ask_for_notes();
    client.commands().open(mode_ == Mode::kFound);
  });
  try {
    follow();
  } catch (const RunError& error) {
    // Left running, it would keep a cluster from taking another run.
    if (!left_waiting_ && (under_way_ || (mode_ == Mode::kFound && took_root_))) stop();
    print_notes();
    withdraw();
    log_.record(error.what());
    const auto* need = dynamic_cast<const NeedsFounding*>(&error);
    if (mode_ == Mode::kResume || need == nullptr || !need->attempt.was_under_way) throw;
    connection_.close_now();
    processes_.end(0);
    return supervise_founded_anew(folder_, end_, *need);
  }
  if (interrupted() && under_way_ && setup_.options.lockstep) await_steps();
  if (interrupted() || called_off_) stop();
  withdraw();
  const Progress& progress = last_.progress;
  if (under_way_ && last_.led) remember_mark();
  if (progress.over()) await_all_told(connection_);
  // A cluster's nodes go on repairing after the command has ended.
  if (progress.phase == Phase::kFinished && folder_.manifest().local) await_repairs(connection_);
  const std::string loss = secure_record();
  if (progress.over()) await_notes(connection_);
  if (!withdrawn_) print_notes();
  processes_.end(progress.over() ? kClientGrace : 0);

  const Tick ticks = progress.saved - setup_.options.first_tick;
  if (progress.phase == Phase::kFailed) {
    log_.record(progress.failure);
    throw RunError(fmt::format("the run failed with {} ticks saved: {}", ticks, progress.failure));
  }
  const bool complete = progress.saved >= end_;
  if (!loss.empty()) {
    log_.record(loss);
    throw RunError(
        fmt::format("the run ended with {} ticks saved, but its record is not whole: {}. Start any nodes "
                    "that are down. `myelin resume` recomputes a module's lost ticks",
                    ticks, loss));
  }
  if (complete) {
    line_.note(summary(progress, setup_));
  } else if (!took_root_) {
    line_.note("stopped before the run began");
  } else {
    line_.note(fmt::format("{} with {} ticks saved; `myelin resume` goes on from there",
                           progress.over() ? "stopped" : "ended without an answer from the nodes,", ticks));
  }
  return complete;
}

// No node has stored anything for this command yet, so a refusal leaves nothing to take back.
void Supervisor::claim_nodes() {
  NodeClaims* claims = nullptr;
  connection_.with_client([&](Client& client) { (claims = &client.claims())->begin(); });
  std::string refusal;
  connection_.wait_until([&](const ClusterView& /*view*/) {
    refusal = claims->refusal();
    return claims->settled();
  });
  if (!refusal.empty()) throw RunError(refusal);
}

void Supervisor::follow() {
  while (!interrupted()) {
    // A resumed run's clients would see the old run's end, and leave.
    const bool with_clients = mode_ == Mode::kFound || (under_way_ && !last_.progress.over());
    // In a cluster's outage each would fail at its start, and be taken for one that keeps dying.
    const bool in_outage = !folder_.manifest().local && under_way_ && !last_.led && !last_.saves_anyway;
    for (const std::string& news : processes_.tend(last_.progress.saved, with_clients && !in_outage)) {
      line_.note(news);
    }
    look();
    discount_own_pause();
    called_off_ = !under_way_ && last_.led && last_.called_off;
    if (called_off_) return;
    // That `stop` may have looked at the run just before it went on.
    if (under_way_ && last_.called_off)
      connection_.with_client([](Client& client) { client.commands().stop(); });
    under_way_ ? check_going() : check_start();
    steer();
    if (startup_pending_ && under_way_ && last_.progress.phase != Phase::kPreparing) record_startup();
    remember_nodes();
    restore();
    saw_it_going_ |= under_way_ && !last_.progress.over();
    if (last_.led) led_at_ = looked_at_;
    if (under_way_ && last_.progress.over() && !awaits_record()) return;
    if (under_way_ && last_.led && monotonic_now() >= next_mark_) remember_mark();
    print_notes();
    report();
  }
}

// Whether the command stays with a run that is over, to recompute what that has lost.
bool Supervisor::awaits_record() const {
  if (last_.progress.phase != Phase::kFinished || last_.called_off) return false;
  if (restorer_.computes()) return true;
  // Its nodes may have gone to another run.
  if (!last_.led && (!restorer_.busy() || looked_at_ > led_at_ + kTimeToReach)) return false;
  if (restorer_.follows_refill()) return true;
  if (loss_found_at_)
    return restorer_.attends() || restorer_.surveyed_at() < *loss_found_at_ + kTimeToReportLoss;
  // A run that had finished before is resumed for the sake of its record.
  return mode_ == Mode::kResume && !saw_it_going_ ? restorer_.attends() : restorer_.tells();
}

// The leader knows only what the holders believe, so the disks have the last word. Gives what stays lost.
std::string Supervisor::secure_record() {
  const bool complete = last_.progress.saved >= end_;
  if (last_.progress.phase != Phase::kFinished || withdrawn_ || !(complete || (last_.led && !impatient())))
    return {};
  const Nanos reading_time = complete && mode_ == Mode::kResume && !saw_it_going_ ? kNever : kBriefCheck;
  // Those of a local run are copied once its nodes have ended.
  Awaited awaited{.snapshots = !folder_.manifest().local};
  Lack lack = find_lack(connection_, reading_time, awaited);
  if (!lack.loss.empty() && complete) {
    loss_found_at_ = monotonic_now();
    restorer_.include_damage();
    follow();
    awaited.lost_parts = !interrupted();
    lack = find_lack(connection_, reading_time, awaited);
  }
  if (lack.loss.empty() && !lack.single_copy.empty()) line_.note(lack.single_copy);
  return lack.loss;
}

void Supervisor::look() {
  const auto changed = [&](const ClusterView& view) {
    return view.progress().phase != last_.progress.phase || view.progress().clock != last_.progress.clock;
  };
  connection_.wait_until(changed, kLookPeriod);
  connection_.with_client([&](Client& client) {
    const ClusterView& view = client.cluster();
    last_ = {.progress = view.progress(), .led = view.leader() != kNoNode, .halted = view.halted()};
    last_.saves_steps = last_.led && view.nodes()[view.leader()].status->saves_steps;
    last_.called_off = stops_ != nullptr && stops_->called_off(view);
    last_.disk_errors = processes_.disk_errors();
    last_.any_disk_failed = !last_.disk_errors.empty();
    last_.clocked = last_.led && view.nodes()[view.leader()].status->reading.clock == last_.progress.clock;
    // A stop that went without the lost members' last entries leaves a shorter log than this command has
    // seen.
    if (last_.led) {
      const Progress& leaders = view.nodes()[view.leader()].status->progress;
      if (leaders.over() && leaders.clock == last_.progress.clock) last_.progress = leaders;
      if (leaders.clock == last_.progress.clock) last_.leaders_saved = leaders.saved;
      last_.leader_asked = view.nodes()[view.leader()].status->request_sent;
    }
    last_.held_up =
        !last_.led || last_.progress.reopening || (last_.progress.over() ? !under_way_ : !last_.clocked);
    if (last_.progress.clock != first_seen_.clock) first_seen_ = {last_.progress.clock, last_.progress.saved};
    const bool plays_sealed_ticks = last_.clocked && last_.progress.saved > first_seen_.saved &&
                                    last_.progress.saved + kBlockTicks <= last_.progress.hold;
    last_.saves_anyway = plays_sealed_ticks || has_unheard_leader(view, monotonic_now());
    if (last_.held_up || (mode_ == Mode::kResume && !under_way_)) last_.absent = absent_members(view);
    last_.nodes_reachable = std::ranges::count(view.nodes(), true, &NodeView::reachable);
    for (NodeId node = 0; last_.halted && node < std::min(nodes_remembered_, view.nodes().size()); ++node) {
      if (!view.nodes()[node].reachable && !view.specs()[node].retired)
        last_.away.push_back(view.specs()[node].name);
    }
    for (const NodeId member : view.members()) {
      const NodeView& node = view.nodes()[member];
      last_.any_disk_failed |=
          (node.opened && node.opened->disk_failed) || (node.status && !node.status->trouble.empty());
      const bool refuses = node.opened && !node.opened->refusal.empty();
      last_.members_asked += node.status && !refuses ? 1 : 0;
      last_.members_opening += !node.reachable && node.disconnections == 0 && !view.stored() ? 1 : 0;
      if (node.opened && node.opened->disk_failed) continue;  // it is as good as dead
      last_.any_disk_hangs |= node.reachable && node.status && node.status->trouble == msg::kHungDisk;
      last_.members_reachable += node.reachable ? 1 : 0;
      last_.members_without_log += node.reachable && node.status && node.status->replica.lost_log() ? 1 : 0;
      last_.members_opening += node.reachable && !node.opened ? 1 : 0;
      last_.members_opened += node.opened && node.opened->refusal.empty() ? 1 : 0;
    }
    if (!took_root_ && (last_.members_opened >= kQuorum || last_.progress.entries > 0)) {
      took_root_ = true;
      on_root_();
    }
    for (NodeId node = 0; node < view.nodes().size(); ++node) {
      const std::optional<msg::Opened>& opened = view.nodes()[node].opened;
      // One that has yet to be heard from may get it before the command has hung up.
      const bool may_get_it = view.nodes()[node].reachable || view.nodes()[node].disconnections == 0;
      last_.may_have_setup |= opened ? opened->refusal.empty() : may_get_it;
      if (!opened || opened->refusal.empty()) continue;
      const std::string& name = setup_.nodes[node].name;
      if (opened->disk_failed) {
        last_.disk_errors += fmt::format("\n  {}: {}", name, opened->refusal);
      } else if (std::ranges::count(attempt_.gone, name) == 0) {
        last_.refusal = fmt::format("node {} refuses the run: {}", name, opened->refusal);
      }
    }
  });
}

// The members were not silent while this command was paused or starved.
void Supervisor::discount_own_pause() {
  constexpr Nanos kLongestGap = kSecond;
  const Nanos now = monotonic_now();
  const Nanos gap = now - std::exchange(looked_at_, now);
  if (gap <= kLongestGap) return;
  hopeful_ += gap - kLongestGap;
  if (absent_since_ != kNever) absent_since_ += gap - kLongestGap;
}

void Supervisor::check_start() {
  const Nanos now = looked_at_;
  // Members that are still opening a new run may begin it, and it must then be stopped.
  const bool may_take_root =
      !took_root_ && last_.members_opening + last_.members_opened >= kQuorum && now - began_ < kTimeToReach;
  if (!last_.refusal.empty() && !may_take_root) throw RunError(last_.refusal);
  // Opening a large run takes as long as it takes.
  if (last_.led || last_.members_opened < last_.members_reachable) hopeful_ = now;
  // A disk that hangs may have what the others lack, and may answer yet.
  if (last_.any_disk_hangs && last_.members_reachable >= kQuorum) hopeful_ = now;
  if (mode_ == Mode::kResume) check_members();
  const bool starting = folder_.manifest().local && last_.disk_errors.empty();
  const Nanos time_to_reach = starting ? kTimeToStartLocally : kTimeToReach;
  const Nanos time_to_lead =
      kTimeToLead + kTripsToLead * (setup_.options.link_delay + setup_.options.link_jitter);
  if (now - hopeful_ < (last_.members_reachable < kQuorum ? time_to_reach : time_to_lead)) return;
  std::string message = "the input log needs two of its three members";
  if (last_.members_reachable >= kQuorum && mode_ == Mode::kResume) {
    message += last_.members_without_log > 0
                   ? " to have it on disk: either the run ended before it began, or their data is lost"
                   : " to elect a leader. They have not, as when `myelin stop` is given meanwhile";
  }
  for (NodeId node = 0; node < setup_.nodes.size(); ++node) {
    const std::string error = connection_.connection_error(node);
    if (!error.empty()) message += fmt::format("\n  {}: {}", setup_.nodes[node].name, error);
  }
  throw RunError(message + last_.disk_errors);
}

void Supervisor::check_going() {
  // A node that has refused the run has not got its synapse lists, so the modules might never be built.
  if (mode_ == Mode::kFound && startup_pending_ && !last_.refusal.empty()) throw RunError(last_.refusal);
  // The leader reopened the run before it missed that member, and would wait for it for ever.
  left_waiting_ = under_way_ && last_.led && last_.progress.reopening && !last_.progress.over() &&
                  last_.absent.size() == 1 && std::ranges::count(attempt_.gone, last_.absent.front()) > 0;
  if (left_waiting_) {
    throw NeedsFounding("rebuilding the input log without " + last_.absent.front(),
                        {attempt_.gone, true, attempt_.nodes_searched});
  }
  // Only a founding looks for a module's state beyond its holders.
  const bool stuck = mode_ == Mode::kResume && last_.led && last_.progress.phase == Phase::kPreparing &&
                     lacks_state_ && !restorer_.busy() && last_.nodes_reachable != attempt_.nodes_searched;
  left_waiting_ = outage_.should_found(stuck, monotonic_now());
  if (left_waiting_) {
    throw NeedsFounding("no holder that answers has a module's state, so the other nodes are asked for it",
                        {attempt_.gone, true, last_.nodes_reachable});
  }
  const std::string reason =
      outage_.reason_to_give_up({last_.saves_anyway || (last_.led && last_.absent.empty()),
                                 last_.members_without_log, restorer_.busy() ? "" : stranded_},
                                monotonic_now());
  // A cluster's run goes on waiting for its nodes, as when the command is killed.
  left_waiting_ = !reason.empty() && !folder_.manifest().local;
  if (!reason.empty()) throw RunError(reason);
}

// Decides from the log's state alone, so it does not matter how much an earlier command got done.
void Supervisor::steer() {
  const Progress& progress = last_.progress;
  const auto resume = [&] {
    order({.after_clock = progress.clock, .end = end_, .even_if_over = progress.over()});
  };
  if (!last_.halted) leader_lags_since_ = halted_since_ = kNever;
  if (!last_.led) return;
  if (noted_clock_ == 0) noted_clock_ = progress.clock;
  if (last_.halted) {
    check_not_past(setup_, progress, end_);
    return leader_has_all_seen() && all_nodes_are_back() ? resume() : void();
  }
  // A leader without a clock takes a moment to find that nobody else has one.
  if (under_way_ || !(last_.clocked || progress.over())) return;

  check_not_past(setup_, progress, end_);
  const bool new_clock = ordered_ && progress.clock != ordered_->after_clock;
  under_way_ = progress.end == end_ && (progress.phase != Phase::kFailed || new_clock);
  under_way_ = under_way_ || mode_ == Mode::kFound || (attempt_.was_under_way && progress.over());
  if (under_way_) {
    remember_end();
  } else if (progress.over()) {
    resume();
  } else if (last_.absent.size() != 1 || std::ranges::count(attempt_.gone, last_.absent.front()) > 0) {
    // A cluster is still running it, towards another end. It goes on if the resume is going to be refused.
    connection_.with_client([](Client& client) { client.commands().stop(); });
  }
}

// Of a halted run. After the loss of two disks, a node that is away may have ticks from samples that the log
// now lacks, and only a founding has it set those aside.
bool Supervisor::leader_has_all_seen() {
  const bool lags = !setup_.model.sensors.empty() && last_.leaders_saved < last_.progress.saved;
  leader_lags_since_ = lags ? std::min(leader_lags_since_, monotonic_now()) : kNever;
  // Its last answer may be older than another node's.
  if (last_.leader_asked <= leader_lags_since_) return !lags;
  left_waiting_ = true;
  remember_mark();
  throw NeedsFounding(fmt::format("the input log has come back without the saved ticks {} to {}",
                                  last_.leaders_saved, last_.progress.saved - 1),
                      attempt_);
}

// Likewise if this command saw none of the lost ticks. The leader checks the nodes that report to it, and a
// `resume` has made sure of the others at its start.
bool Supervisor::all_nodes_are_back() {
  if (!under_way_ || setup_.model.sensors.empty() || folder_.manifest().local || last_.away.empty())
    return true;
  halted_since_ = std::min(halted_since_, looked_at_);
  // A founding would be refused for want of a member, and the command has said that it waits for that one.
  const auto is_awaited = [&](const std::string& name) {
    return std::ranges::count(attempt_.gone, name) == 0;
  };
  if (looked_at_ < halted_since_ + kTimeToComeBack || std::ranges::any_of(last_.absent, is_awaited))
    return false;
  left_waiting_ = true;
  remember_mark();
  throw NeedsFounding(fmt::format("going on without {} for now", fmt::join(last_.away, ", ")),
                      {attempt_.gone, true, attempt_.nodes_searched, attempt_.mended});
}

// A member that answered a moment ago may have gone since, or may be unable to write.
void Supervisor::check_members() {
  if (last_.led && !last_.progress.former_members.empty())
    throw NeedsFounding("the members of the input log have changed since the run ended", attempt_);
  const Nanos now = looked_at_;
  absent_since_ = last_.absent.size() == 1 ? std::min(absent_since_, now) : kNever;
  if (absent_since_ == kNever) return;
  hopeful_ = now;
  // The run was still live when this command looked, so nothing was founded.
  if (now - absent_since_ > kSecond && std::ranges::count(attempt_.gone, last_.absent.front()) > 0)
    throw NeedsFounding("rebuilding the input log without " + last_.absent.front(), attempt_);
  const bool starting = folder_.manifest().local && !last_.any_disk_failed;
  if (now - absent_since_ < (starting ? kTimeToStartLocally / 2 : kTimeToReach)) return;
  throw RunError(
      fmt::format("a resume takes all three members of the input log, and {} does not take part{}\n{}",
                  last_.absent.front(), last_.disk_errors,
                  how_to_give_up(resume_line(folder_, attempt_.gone, end_), last_.absent)));
}

void Supervisor::order(const msg::Resume& resume) {
  if (ordered_ && ordered_->fields() == resume.fields()) return;
  ordered_ = resume;
  connection_.with_client([&](Client& client) { client.commands().resume(resume); });
}

void Supervisor::remember_mark() {
  next_mark_ = monotonic_now() + kMarkPeriod;
  try {
    remember_saved(folder_, last_.progress.saved);
  } catch (const DiskError&) {
    return;  // the run does not depend on it
  }
}

// Readers of the input log name its nodes by the folder's setup.
void Supervisor::remember_nodes() {
  std::optional<msg::Roster> roster;
  connection_.with_client([&](Client& client) {
    const auto& later = client.cluster().later_roster();
    if (later && later->generation == setup_.generation && later->nodes.size() > nodes_remembered_)
      roster = later;
  });
  if (!roster) return;
  nodes_remembered_ = roster->nodes.size();
  try {
    // The folder may have been renamed, and another run given its name.
    if (RunFolder present = RunFolder::open(folder_.path()); present.setup()->id == setup_.id)
      present.adopt(*roster);
  } catch (const std::runtime_error& error) {
    line_.note(
        fmt::format("the folder lacks the added nodes until `myelin stop` or `resume`: {}", error.what()));
  }
}

void Supervisor::remember_end() {
  RunManifest manifest = folder_.manifest();
  const std::string end = std::to_string(end_);
  if (std::exchange(manifest.options[kEndOption], end) != end) folder_.write_manifest(std::move(manifest));
}

// A robot's step returns a moment before its ticks are saved, and the robot may end at once.
void Supervisor::await_steps() {
  const Nanos deadline = monotonic_now() + kTimeToSaveSteps;
  connection_.catch_up();
  look();
  const Tick stepped = last_.progress.stepped();
  while (last_.progress.saved < stepped && !last_.progress.over() && !impatient() &&
         monotonic_now() < deadline)
    look();
}

void Supervisor::stop() {
  const auto stopped = [&] {
    const bool resuming = ordered_ && ordered_->even_if_over && ordered_->after_clock == last_.progress.clock;
    const bool hopeless = folder_.manifest().local && last_.members_reachable < kQuorum;
    return (last_.progress.over() && !resuming) || hopeless;
  };
  if (stopped()) return;
  line_.note("stopping at a saved tick; Ctrl-C now ends at once");
  connection_.with_client([](Client& client) { client.commands().stop(); });
  for (Nanos deadline = monotonic_now() + kTimeToStop;
       !stopped() && !impatient() && monotonic_now() < deadline;) {
    look();
    if (!last_.saves_steps) continue;
    deadline = monotonic_now() + kTimeToStop;
    for (const std::string& news : processes_.tend(last_.progress.saved, false)) line_.note(news);
    report();
  }
}

// The folder of a run that never began is removed, and nodes would otherwise look after its setup for good.
void Supervisor::withdraw() {
  if (mode_ != Mode::kFound || took_root_ || folder_.manifest().local) return;
  // It would go on opening nodes, and they ignore the deletion of a run whose command is connected.
  connection_.close_now();
  withdrawn_ = true;
  const bool may_begin = last_.members_asked >= kQuorum;
  if (!last_.may_have_setup && !may_begin) return;
  const Withdrawal outcome = impatient()
                                 ? Withdrawal::kUnknown
                                 : withdraw_from_nodes(setup_, read_key(folder_.key_file()), may_begin);
  const bool begun = outcome == Withdrawal::kHasBegun;
  if (outcome == Withdrawal::kErased || (!begun && !may_begin)) return;
  took_root_ = true;
  on_root_();
  line_.note(fmt::format("the nodes {}, so its folder stays for `myelin stop`",
                         begun ? "have begun the run" : "may begin the run yet"));
}

void Supervisor::restore() {
  if (!under_way_) return;
  std::vector<std::string> news;
  connection_.with_client([&](Client& client) { news = restorer_.poll(client, monotonic_now()); });
  for (const std::string& line : news) line_.note(line);
}

void Supervisor::report() {
  const Nanos now = monotonic_now();
  Tick tick = 0;
  std::vector<std::string> given_up;
  DiskOutlook outlook;
  connection_.with_client([&](Client& client) {
    ClusterView& view = client.cluster();
    tick = view.tick(now);
    if (!view.health().empty()) {
      next_survey_ = now + kSurveyPeriod;
      stranded_ = stranded_module(view, setup_);
      lacks_state_ = lacks_a_state(view, setup_);
    }
    update_trouble(trouble_, view, view.setup_with_all_nodes());
    view.survey(!under_way_ || now >= next_survey_);
    given_up = describe_given_up(view);
    if (line_.due(now)) outlook = disk_outlook(view);
  });
  if (under_way_ && (!folder_.manifest().local || last_.any_disk_failed)) {
    if (const std::string advice = outage_.advice(last_.saves_anyway || !last_.held_up, last_.absent,
                                                  resume_line(folder_, attempt_.gone, end_), now);
        !advice.empty())
      line_.note(advice);
  }
  for (const std::string& line : given_up) {
    if (told_given_up_.insert(line).second) line_.note(line);
  }
  if (!line_.due(now)) return;
  for (const std::string& line : disk_notes_.news(outlook)) line_.note(line);
  const std::string restoring = restorer_.progress();
  line_.update(last_.progress, tick, restoring.empty() ? trouble_ : restoring, now);
}

void Supervisor::print_notes() {
  for (const std::string& text : log_.news(connection_)) line_.note(text);
  if (noted_clock_ != 0 && last_.led &&
      std::exchange(noted_clock_, last_.progress.clock) != last_.progress.clock)
    log_.record("resumed from the saved mark, under a new clock");
}

void Supervisor::record_startup() {
  startup_pending_ = false;
  const Nanos first_tick = monotonic_now() + connection_.time_until(last_.progress.hold).value_or(0);
  const std::string figures = json_text({{"startup_s", to_seconds(first_tick - kCommandStarted)}}) + "\n";
  try {
    open_existing_files(folder_.path())->replace(run_file::kStartup, bytes_of(figures));
  } catch (const DiskError& error) {
    line_.note(fmt::format("`myelin report` will lack the start-up time: {}", error.what()));
  }
}

}  // namespace myelin
