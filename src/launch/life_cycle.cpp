#include "launch/life_cycle.h"

#include <fmt/format.h>
#include <unistd.h>

#include <map>
#include <random>
#include <thread>
#include <utility>

#include "archive/offline_repair.h"
#include "base/errors.h"
#include "client/cluster/key_file.h"
#include "client/cluster/unheard_leader.h"
#include "client/connection.h"
#include "client/folder/archive_files.h"
#include "client/folder/node_data.h"
#include "client/folder/run_hints.h"
#include "client/folder/stalled_disks.h"
#include "client/repair/refounder.h"
#include "control/founding/generation_files.h"
#include "launch/call_off.h"
#include "launch/child.h"
#include "launch/interrupts.h"
#include "launch/local_processes.h"
#include "launch/mending.h"
#include "launch/settling.h"
#include "launch/supervisor.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToFindLeader = 3 * kSecond;
constexpr Nanos kTimeToEndRun = 10 * kSecond;
constexpr Nanos kTimeToEndInTwoZones = 60 * kSecond;

constexpr Nanos kTimeToBoot = 10 * kSecond;
constexpr Nanos kTimeToReadDisks = 300 * kSecond;

RunHints heading_for(Tick goal, const RunFolder& folder) {
  RunHints known = hints_of(folder);
  known.goal = goal;
  return known;
}

class Refounded final : public Actor {
 public:
  Refounded(const RunFolder& folder, std::shared_ptr<const Setup> setup, Intent intent, Tick goal = kMaxTick,
            std::set<NodeId> slow = {})
      : setup_(std::move(setup)),
        host_(PosixHost::open({.nodes = folder.addresses(), .key = read_key(folder.key_file())})),
        refounder_(*host_, *setup_, heading_for(goal, folder), intent, std::move(slow)) {
    host_->run(*this);
  }

  const Refounding& plan() const { return refounder_.result(); }
  bool has_tried() const { return refounder_.has_tried(); }
  bool any_busy() const { return refounder_.any_busy(); }
  std::set<NodeId> maybe_slow() const { return refounder_.maybe_slow(); }
  const std::vector<NodeSpec>& overlooked() const { return refounder_.overlooked(); }
  std::string connection_errors() const {
    const Setup& setup = *setup_;
    std::string lines;
    for (NodeId node = 0; node < setup.nodes.size(); ++node) {
      const std::string error = host_->connection_error(node);
      if (!error.empty() && std::ranges::count(plan().needed, setup.nodes[node].name) > 0)
        lines += fmt::format("\n  {}: {}", setup.nodes[node].name, error);
    }
    return lines;
  }

 private:
  void receive(Peer from, ByteView message) override { refounder_.receive(from, message); }
  void disconnected(Peer peer) override { refounder_.disconnected(peer); }
  Nanos poll() override {
    const Nanos wake = refounder_.poll();
    if (refounder_.done()) host_->stop();
    if (const auto stalled = refounder_.stalled(); !stalled.empty() && !std::exchange(told_of_wait_, true))
      fmt::print(stderr, "{}\n", waiting_for_disks(stalled));
    return wake;
  }

  std::shared_ptr<const Setup> setup_;
  std::unique_ptr<PosixHost> host_;
  Refounder refounder_;
  bool told_of_wait_ = false;
};

// It begins again with the nodes that the folder turns out to lack.
std::unique_ptr<Refounded> refound_cluster(RunFolder& folder, const GoneNodes& gone, Intent intent,
                                           Tick goal = kMaxTick, const std::set<NodeId>& slow = {}) {
  for (;;) {
    auto refounded = std::make_unique<Refounded>(folder, folder.without(gone).setup(), intent, goal, slow);
    if (refounded->overlooked().empty()) return refounded;
    folder.meet(refounded->overlooked());
  }
}

// For a run that is known to have these nodes and this saved mark.
void bring_up_to_date(RunFolder& folder, const msg::Roster& roster, Tick saved) {
  if (hints_of(folder).saved > saved) remember_saved(folder, saved);
  folder.adopt(roster);
}

[[noreturn]] void refuse(const std::string& line, const Refounding& plan, const std::string& errors) {
  throw RunError(fmt::format("cannot tell whether the run saved more than the ticks before {}: {}{}\n{}",
                             plan.end.progress.saved, plan.doubt, errors, how_to_give_up(line, plan.needed)));
}

// Of a run that was halted. Only its robot knew which of the supplied steps had returned.
std::string unsaved_steps(const Setup& setup, const Progress& end) {
  if (!setup.options.lockstep || end.returned_at_most() <= end.saved) return {};
  return fmt::format(
      "the stop could not save the steps that may have returned before the run halted, up to tick {}; "
      "`myelin resume` computes them again",
      end.returned_at_most());
}

struct LoggedEnd {
  Stopped stopped;
  bool unbroken = false;  // the nodes still have the run's clock, so none has come back with an older log
  std::vector<NodeId> deaf{};  // they have not answered
};

// Steps that have returned take as long as they take to be saved, and the leader gives up if they stall.
// False if the run was over already.
bool await_stop(Connection& connection, bool was_resumed) {
  bool saves_steps = false;
  bool saw_it_going = false;
  bool may_be_held = false;
  std::string failure;
  const Nanos held_until = monotonic_now() + kTimeToEndInTwoZones;
  const auto ended = [&](const ClusterView& view) {
    const Nanos now = monotonic_now();
    may_be_held = now < held_until && may_await_third_member(view, now);
    const bool led = view.leader() != kNoNode;
    saves_steps |= led && view.nodes()[view.leader()].status->saves_steps;
    saw_it_going |= led && !view.progress().over();
    failure = view.progress().failure;
    return view.ended();
  };
  // A look comes first, since the run may end before the next.
  connection.wait_until(ended, 0);
  connection.with_client([](Client& client) { client.commands().stop(); });
  while (!connection.wait_until(ended, kTimeToEndRun) && (std::exchange(saves_steps, false) || may_be_held)) {
  }
  // A `resume` that is called off stops the run itself, and may be the first to do so.
  if ((saw_it_going || was_resumed) && failure.starts_with(msg::kStepsNotSaved)) throw RunError(failure);
  return saw_it_going;
}

// Its leader does not answer this machine, but another member follows it.
bool is_led_from_afar(const ClusterView& view) {
  return !view.ended() && has_unheard_leader(view, monotonic_now());
}

// Nothing if the run has no leader to end it.
std::optional<LoggedEnd> stop_through_log(RunFolder& folder, const GoneNodes& gone, bool was_resumed) {
  Connection connection(folder);
  const auto answered = [](const ClusterView& view) { return view.ended() || view.leader() != kNoNode; };
  // The command of a local run starts its nodes again.
  const bool supervised = folder.manifest().local && RunClaim::stands(folder.path());
  const auto is_out_of_reach = [&] { return gone.empty() && connection.wait_until(is_led_from_afar, 0); };
  if (!connection.wait_until(answered, supervised ? kTimeToEndRun : kTimeToFindLeader) && !is_out_of_reach())
    return std::nullopt;
  const bool ended_it = await_stop(connection, was_resumed);
  // A founding would take the nodes that answer out of a sound run, and then lack a member.
  if (is_out_of_reach()) {
    throw RunError(
        "the run is going on, but the leader of its input log does not answer this machine and has not "
        "handed over: try again, or from another machine");
  }
  // Without a leader, the end may be that of an earlier stop which left the log as it was.
  const auto confirmed = [&](const ClusterView& view) {
    return view.ended() && view.certain() && view.progress().over() &&
           (folder.manifest().local || view.leader() != kNoNode);
  };
  if (!connection.wait_until(confirmed, 0)) return std::nullopt;
  await_all_told(connection);
  std::optional<msg::Roster> roster;
  LoggedEnd end{{connection.progress().saved}};
  connection.with_client([&](Client& client) {
    const ClusterView& view = client.cluster();
    roster = view.later_roster();
    for (NodeId node = 0; node < view.nodes().size(); ++node) {
      if (!view.nodes()[node].status) end.deaf.push_back(node);
    }
    end.unbroken = view.leader() != kNoNode && view.progress().phase != Phase::kFailed &&
                   view.nodes()[view.leader()].status->reading.clock == view.progress().clock;
    if (ended_it && !end.unbroken) end.stopped.failure = unsaved_steps(view.setup(), view.progress());
  });
  if (roster) bring_up_to_date(folder, *roster, end.stopped.saved);
  return end;
}

// Of a local run without a command. One that is paused would keep readers from the disks once the others have
// exited.
void end_deaf_nodes(const RunFolder& folder, const std::vector<NodeId>& deaf) {
  const std::vector<std::filesystem::path> logs = LocalProcesses::logs_of(folder);
  for (const NodeId node : deaf) end_orphans({std::span(logs).last(folder.setup()->nodes.size())[node]});
}

Stopped stopped_as(const Setup& setup, const Refounding& plan) {
  Stopped stopped{plan.end.progress.saved};
  if (!plan.over) stopped.failure = unsaved_steps(setup, plan.end.progress);
  if (plan.known_saved > stopped.saved) {
    stopped.caveat =
        fmt::format("ticks {} to {} were saved, but every disk with their part of the input log is lost",
                    stopped.saved, plan.known_saved - 1);
  }
  if (stopped.caveat.empty() && !plan.lack.empty())
    stopped.caveat = "later ticks stem from samples that the input log lacks, and have been set aside";
  return stopped;
}

// The data folders of a local run, whose folder the caller has claimed.
class LocalDisks {
 public:
  LocalDisks(RunFolder& folder, const GoneNodes& gone, Tick goal = kMaxTick)
      : folder_(folder), gone_(gone), setup_(folder.without(gone).setup()), goal_(goal) {
    end_orphans(LocalProcesses::logs_of(folder));
    if (folder.any_node_running()) throw RunError("a node of the run is still running, but does not answer");
    disks_ = change_node_data(folder);
  }

  bool ended_beside_an_unreadable_log() {
    const std::vector<Replica> nodes = read_replicas();
    const Quorum quorum = find_quorum(nodes, hints_of(folder_));
    return gone_.empty() && !quorum.absent.empty() && quorum.shown;
  }

  // Without sensors it reads only the input logs.
  bool can_go_on() {
    const std::vector<Replica> nodes = read_replicas();  // by node
    const Quorum quorum = find_quorum(nodes, hints_of(folder_));
    // The next leader will commit all that the newest log has.
    if (const ReplicaState* log = quorum.newest.state)
      check_not_past(*setup_, {.saved = log->saved_at_end}, goal_);
    // Another copy of the folder may go on too, so each takes a subfolder of its own in the archive.
    const bool archives_more = !setup_->options.archive.empty() && goal_ > quorum.saved;
    // No node starts on a disk that cannot be written.
    for (NodeId node = 0; node < disks_.size(); ++node) {
      if (!replicas_[node].silent() && std::ranges::count(quorum.members, setup_->nodes[node].name) > 0 &&
          ::access(folder_.node_data(node).c_str(), W_OK) != 0 && errno != ENOENT)
        failures_[node] = "it cannot be written";
    }
    return !archives_more && gone_.empty() && failures_.empty() && quorum.generation == setup_->generation &&
           can_elect(nodes, quorum, setup_->generation) &&
           (setup_->model.sensors.empty() || !look(Intent::kLook).unchecked);
  }

  Refounding look(Intent intent) {
    setup_ = folder_.without(gone_).setup();
    holdings_.assign(disks_.size(), std::nullopt);
    for (NodeId node = 0; node < disks_.size(); ++node) {
      if (!failures_.contains(node) && !setup_->nodes[node].retired)
        holdings_[node] = read_holdings(*disks_[node], setup_->id, setup_);
      if (holdings_[node] && holdings_[node]->replica.silent()) holdings_[node].reset();
    }
    return plan_refounding(*setup_, holdings_, heading_for(goal_, folder_), intent, std::random_device()());
  }

  // It begins again without a disk that fails at any of this.
  Refounding refound(Intent intent) {
    for (;;) {
      Refounding plan = plan_for(intent);
      if ((intent == Intent::kStop && plan.over) || carry_out(plan, intent)) return plan;
    }
  }

 private:
  std::vector<Replica> read_replicas() {
    replicas_.resize(disks_.size());
    std::vector<Replica> nodes;
    for (NodeId node = 0; node < disks_.size(); ++node) {
      replicas_[node] = read_replica(*disks_[node], setup_->id, setup_);
      nodes.push_back({setup_->nodes[node].name, &replicas_[node]});
    }
    return nodes;
  }

  Refounding plan_for(Intent intent) {
    Refounding plan = look(intent);
    std::string failed;
    for (const auto& [node, error] : failures_)
      failed += fmt::format("\n  {}: {}", setup_->nodes[node].name, error);
    const auto answers = [](const auto& found) { return found.has_value(); };
    if (!failed.empty() && std::ranges::none_of(holdings_, answers))
      throw RunError("no node's disk can be written" + failed);
    if (!plan.obstacle.empty()) throw RunError(plan.obstacle + failed);
    if (plan.needed.empty()) return plan;
    if (failed.empty())
      failed = fmt::format("\n  the input log of {} cannot be read", fmt::join(plan.needed, ", "));
    refuse(intent == Intent::kStop ? command_line("stop", folder_.path(), gone_)
                                   : resume_line(folder_, gone_, goal_),
           plan, failed);
  }

  // In the steps of a Refounder. False if it must begin again.
  bool carry_out(const Refounding& plan, Intent intent) {
    const std::size_t failed_before = failures_.size();
    std::vector<NodeId> all;
    for (NodeId node = 0; node < disks_.size(); ++node) {
      if (holdings_[node]) all.push_back(node);
    }
    std::vector<NodeId> members = plan.end.members;
    std::erase_if(members, [&](NodeId member) { return !holdings_[member]; });
    const auto taken = [&](std::span<const NodeId> nodes, const msg::Refound& order) {
      return write(nodes, obey_founding, order) == nodes.size();
    };
    const std::span seats(members);
    if (plan.order && !(taken(seats.first(1), first_seed(plan)) && taken(all, {plan.order->roster}) &&
                        taken(seats.subspan(1), *plan.order) && taken(seats.first(1), *plan.order)))
      return false;
    folder_.adopt(plan.order ? plan.order->roster : plan.roster);
    return intent != Intent::kStop || write(all, dismiss, plan.end) > 0 || failures_.size() == failed_before;
  }

  // On how many of them it worked.
  std::size_t write(std::span<const NodeId> nodes, const auto& step, const auto& order) {
    std::size_t written = 0;
    for (const NodeId node : nodes) {
      if (failures_.contains(node)) continue;
      try {
        step(*disks_[node], setup_->id, order);
        ++written;
      } catch (const DiskError& error) {
        failures_[node] = error.what();
      }
    }
    return written;
  }

  RunFolder& folder_;
  const GoneNodes& gone_;
  std::shared_ptr<const Setup> setup_;
  Tick goal_;
  std::vector<std::unique_ptr<Files>> disks_;
  std::vector<std::optional<msg::Holdings>> holdings_;
  std::vector<ReplicaState> replicas_;
  std::map<NodeId, std::string> failures_;
};

// Of a run that has ended. Only a founding gives up the ticks that `resume` would refuse.
bool lacks_samples(RunFolder& folder, const GoneNodes& gone, const Setup& setup) {
  if (setup.model.sensors.empty()) return false;
  if (!folder.manifest().local) return !refound_cluster(folder, gone, Intent::kLook)->plan().lack.empty();
  return !RunClaim::stands(folder.path()) && !folder.any_node_running() &&
         !LocalDisks(folder, gone).look(Intent::kLook).lack.empty();
}

}  // namespace

void fit_to_nodes(RunFolder& folder, const GoneNodes& gone, Tick end, bool stuck) {
  const Intent intent = gone.empty() ? Intent::kResume : Intent::kResumeWithWhatIsLeft;
  const Setup setup = *folder.without(gone).setup();
  if (folder.manifest().local) {
    // The repair sets such a log aside, once two other disks are known to have everything.
    if (LocalDisks(folder, gone, end).ended_beside_an_unreadable_log()) repair_after_nodes(folder);
    if (LocalDisks disks(folder, gone, end); !disks.can_go_on() || stuck) disks.refound(intent);
    return;
  }
  // Its own number may raise a doubt in later looks, which would hide the disk that failed.
  std::unique_ptr<Refounded> failed;
  for (const Nanos began = monotonic_now();; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    auto refounded = refound_cluster(folder, gone, intent, end);
    const Refounding& plan = refounded->plan();
    if (plan.needed.empty()) {
      // The nodes would take the folder's word for it, and leave the run.
      if (plan.roster.generation < setup.generation)
        throw RunError(
            "the run is going on with an older input log than this folder names: `myelin stop` it first");
      remember_stop(folder, std::nullopt);
      return bring_up_to_date(folder, plan.roster, plan.end.progress.saved);
    }
    if (interrupted() || monotonic_now() - began > (refounded->any_busy() ? kTimeToReadDisks : kTimeToBoot))
      refuse(resume_line(folder, gone, end), failed ? failed->plan() : plan,
             (failed ? failed : refounded)->connection_errors());
    if (refounded->has_tried()) failed = std::move(refounded);
  }
}

Progress progress_of_source(const RunFolder& source) {
  Connection connection(source);
  try {
    return connection.certain_progress();
  } catch (const RunError&) {
    std::string doubt;
    connection.with_client([&](Client& client) {
      const ClusterView& view = client.cluster();
      if (view.known() && !view.certain()) doubt = view.doubt(command_line("stop", source.path()));
    });
    if (doubt.empty()) throw;
    throw RunError(doubt);
  }
}

bool repair_local_run(const RunFolder& folder, bool read_chunks) {
  if (!folder.manifest().local || folder.any_node_running()) return false;
  const std::vector<std::unique_ptr<Files>> files = change_node_data(folder);
  std::vector<archive::OfflineDisk> disks;
  for (NodeId node = 0; const NodeSpec& spec : folder.setup()->nodes)
    disks.push_back({{spec.name, spec.machine}, files[node++].get()});
  const ArchivePlace place = ArchivePlace::of(*folder.setup());
  auto archived = if_readable([&] { return place ? std::optional(open_archive(place)) : std::nullopt; });
  return archive::repair_offline(folder.setup()->id, disks, read_chunks, archived ? &*archived : nullptr);
}

bool spread_seats(RunFolder folder) {
  const auto refounded = refound_cluster(folder, {}, Intent::kSpread);
  if (!refounded->plan().order) return false;
  folder.adopt(refounded->plan().roster);
  return true;
}

void meet_named_nodes(RunFolder& folder, const GoneNodes& gone) {
  const auto is_unknown = [&](const std::string& name) {
    return std::ranges::count(folder.setup()->nodes, name, &NodeSpec::name) == 0;
  };
  if (folder.manifest().local || std::ranges::none_of(gone, is_unknown)) return;
  std::vector<NodeSpec> others = refound_cluster(folder, {}, Intent::kLook)->plan().roster.nodes;
  for (NodeSpec& node : others) node.retired = node.unlisted = true;
  folder.meet(others);
}

Stopped stop_run(RunFolder folder, const GoneNodes& gone) {
  meet_named_nodes(folder, gone);
  const Setup setup = *folder.without(gone).setup();
  const bool was_resumed = is_being_resumed(folder);
  call_off_resumes(folder);
  const std::optional<LoggedEnd> end = stop_through_log(folder, gone, was_resumed);
  if (end && folder.manifest().has_own_nodes() && !RunClaim::stands(folder.path()))
    end_deaf_nodes(folder, end->deaf);
  if (end && (end->unbroken || !lacks_samples(folder, gone, setup))) return end->stopped;
  if (folder.manifest().local) {
    const RunClaim claim(folder.path());
    const Refounding plan = LocalDisks(folder, gone).refound(Intent::kStop);
    secure_snapshots(folder);
    return stopped_as(setup, plan);
  }
  auto refounded = refound_cluster(folder, gone, Intent::kStop);
  // A node that has just restarted with a large log may be silent for seconds. The user must not be advised
  // to give it up.
  for (std::set<NodeId> slow; !std::ranges::includes(slow, refounded->maybe_slow());) {
    slow.merge(refounded->maybe_slow());
    refounded = refound_cluster(folder, gone, Intent::kStop, kMaxTick, slow);
  }
  const Refounding& plan = refounded->plan();
  if (!plan.needed.empty())
    refuse(command_line("stop", folder.path(), gone), plan, refounded->connection_errors());
  bring_up_to_date(folder, plan.roster, plan.end.progress.saved);
  if (!plan.order && !plan.over) remember_stop(folder, plan.end.progress.saved);
  return stopped_as(setup, plan);
}

}  // namespace myelin
