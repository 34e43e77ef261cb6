#include "launch/drain.h"

#include <fmt/format.h>

#include <thread>

#include "archive/admission.h"
#include "base/errors.h"
#include "base/members.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/key_file.h"
#include "client/cluster/node_poller.h"
#include "client/repair/run_check.h"
#include "launch/added_nodes.h"
#include "launch/interrupts.h"
#include "launch/lost_folder.h"
#include "launch/node_round.h"
#include "launch/this_machine.h"
#include "model/wording.h"
#include "store/layout.h"

namespace myelin {
namespace {

// For a run to find a spare among the idle nodes, or a leader.
constexpr Nanos kLongestObstacle = 8 * kSecond;
constexpr Nanos kLongestStandstill = 60 * kSecond;
// Every byte is read, but unlike `verify` it does not wait for nodes that are down: their copies do not
// count.
constexpr Nanos kTimeToReadAll = kNever - 1;
constexpr auto kStoredRunLookGap = std::chrono::milliseconds(250);

class NodeDrain {
 public:
  NodeDrain(const ClusterFile& cluster, const std::string& name)
      : cluster_(cluster),
        name_(name),
        node_(std::ranges::find(cluster.nodes, name, &NodeSpec::name) - cluster.nodes.begin()) {
    if (node_ == cluster.nodes.size())
      throw InputError(cluster.file.string() + ": " + unknown_name("node", name, names_of(cluster.nodes)));
  }

  msg::Occupancy tell(msg::Drain::Step step) {
    for (const Nanos end = monotonic_now() + kLongestObstacle; monotonic_now() < end; NodePoller::pause()) {
      if (step < msg::Drain::Step::kFinish) check_interrupt();
      const std::optional<msg::Occupancy>& answer = poller_.ask_one(node_, 0, msg::Drain{step})[node_];
      if (!answer) continue;
      // It may have been given work again.
      if (answer->service == msg::Occupancy::Service::kInService && step != msg::Drain::Step::kUndo)
        refuse("it has restarted or lost its connection meanwhile; try again");
      return *answer;
    }
    throw RunError(fmt::format(
        "node {} does not answer. If it is gone for good, take it out of the cluster file", name_));
  }

  // Gives the reason if the node's disk cannot store the step.
  std::string tell_for_good(msg::Drain::Step step) {
    for (const Nanos began = monotonic_now();; NodePoller::pause()) {
      const msg::Occupancy answer = tell(step);
      if (answer.service_is_stored) return {};
      if (!answer.storing_error.empty()) return answer.storing_error;
      if (monotonic_now() > began + (answer.disk_trouble.empty() ? kLongestStandstill : kLongestObstacle))
        return msg::kHungDisk;
    }
  }

  void carry_out() {
    poller_.ask_all(msg::Peers{cluster_.nodes});
    tell(msg::Drain::Step::kBegin);
    leave_live_run();
    for (const RunId run : stored_runs()) {
      try {
        hand_over(run);
      } catch (const std::runtime_error&) {
        // Its nodes fall silent about a run that is deleted meanwhile.
        if (!ArchiveSurvey(cluster_.nodes, key_).knows_deleted(run)) throw;
      }
    }
    tell(msg::Drain::Step::kGoOn);
    const std::string trouble = tell_for_good(msg::Drain::Step::kFinish);
    poller_.ask_all(msg::Peers{cluster_.nodes, name_});
    // A bad disk must not keep its node in service.
    if (!trouble.empty()) {
      fmt::print(
          stderr,
          "{} cannot store that it is drained, so take it out of the cluster file before you stop it: {}\n",
          name_, trouble);
    }
  }

 private:
  [[noreturn]] void refuse(const std::string& reason) const {
    throw RunError(fmt::format("{} is not drained, and stays in service: {}", name_, reason));
  }

  void check_interrupt() const {
    if (interrupted()) refuse("the command was stopped");
  }

  void check_heard(const ArchiveSurvey& survey) const {
    if (std::ranges::count(survey.silent(), name_) > 0) refuse("it does not say which runs it stores");
  }

  std::vector<RunId> stored_runs() const {
    const ArchiveSurvey survey(cluster_.nodes, key_);
    check_heard(survey);
    return survey.runs_on(name_);
  }

  static std::string obstacle_in(const msg::Occupancy& answer) {
    const std::string run = layout::run_folder(answer.occupant.run);
    if (answer.occupant.kind == msg::Occupant::Kind::kHalted)
      return fmt::format("run {} is halted; resume or stop it first", run);
    if (!answer.departure.obstacle.empty()) {
      return fmt::format("in run {}, {}. Free a machine, or add one with `myelin cluster up`", run,
                         answer.departure.obstacle);
    }
    if (answer.disk_trouble.empty()) return {};
    return answer.disk_trouble + ". If that lasts, stop the node and take it out of the cluster file";
  }

  static std::string awaited_in(const msg::Occupancy& answer) {
    if (!answer.occupant.is_a_run())
      return "it is still opening or closing a run, or a command has claimed it";
    if (answer.departure.awaited.empty()) return {};
    return fmt::format("in run {}, the handing over stands still: {}",
                       layout::run_folder(answer.occupant.run), answer.departure.awaited);
  }

  void leave_live_run() {
    RunId announced = 0;
    std::int64_t headway = 0;
    for (Nanos unobstructed = monotonic_now(), moved = unobstructed;; NodePoller::pause()) {
      const msg::Occupancy answer = tell(msg::Drain::Step::kGoOn);
      if (answer.departure.done) return;
      if (answer.occupant.is_a_run() &&
          std::exchange(announced, answer.occupant.run) != answer.occupant.run) {
        fmt::print(stderr, "handing over the part of {} in live run {}\n", name_,
                   layout::run_folder(announced));
        offer_added_nodes(cluster_, announced);
        unobstructed = moved = monotonic_now();
      }
      const Nanos now = monotonic_now();
      const std::string obstacle = obstacle_in(answer);
      const std::string awaited = awaited_in(answer);
      if (obstacle.empty()) unobstructed = now;
      if (std::exchange(headway, answer.departure.headway) != answer.departure.headway || awaited.empty())
        moved = now;
      if (now >= unobstructed + kLongestObstacle) refuse(obstacle);
      if (now >= moved + kLongestStandstill) refuse(awaited);
    }
  }

  // A node that has just restarted may not know that a live run counts on it, so the leader has the last
  // word. Gives its name if it does without this node.
  std::optional<std::string> leader_without_it(RunId run) const {
    const Bytes question = encode_envelope({run, msg::StatusRequest{.generation = 0, .nodes = 0}});
    for (const auto& [from, status] : NodeRound(cluster_.nodes, key_).ask<msg::Status>(question)) {
      if (status.role != msg::Status::Role::kLeader || !status.roster || !status.placement ||
          status.progress.over())
        continue;
      const std::vector<NodeSpec>& nodes = status.roster->nodes;
      const NodeId node = std::ranges::find(nodes, name_, &NodeSpec::name) - nodes.begin();
      const auto has_it = [&](const auto& holders) {
        return std::ranges::count(holders, node, &Holder::node) > 0;
      };
      if (std::ranges::count(status.members, node) > 0 ||
          std::ranges::any_of(status.placement->holders, has_it))
        break;
      return cluster_.nodes[from].name;
    }
    return std::nullopt;
  }

  std::vector<NodeSpec> only(const std::string& name) const {
    return {*std::ranges::find(cluster_.nodes, name, &NodeSpec::name)};
  }

  // The go-ahead is that of `verify`. The check also shows the nodes any damage, which they then repair.
  void await_good_copies(const RunFolder& folder) const {
    const std::vector<NodeSpec>& nodes = folder.setup()->nodes;
    const NodeId node = std::ranges::find(nodes, name_, &NodeSpec::name) - nodes.begin();
    const std::string id = layout::run_folder(folder.setup()->id);
    const WorkMeter meter = [&, print = printing_meter("checking")](std::int64_t done, std::int64_t total) {
      check_interrupt();
      print(done, total);
    };
    std::pair<std::int64_t, std::int64_t> least{INT64_MAX, 0};
    for (Nanos moved = monotonic_now();; std::this_thread::sleep_for(kStoredRunLookGap)) {
      check_interrupt();
      RecordCheck check = check_run(folder, kBriefCheck, {});
      if (check.has_a_part.contains(node) && !check.has_a_part[node]) return;
      if (check.need_for(node).empty()) check = check_run(folder, kTimeToReadAll, meter);
      const std::string need = check.need_for(node);
      if (need.empty()) return;
      if (const std::pair left(check.relied_on[node].count, -check.files); left < least) {
        least = left;
        moved = monotonic_now();
      }
      if (monotonic_now() > moved + kLongestStandstill)
        refuse(fmt::format("run {} still needs it: {}", id, need));
    }
  }

  // On three machines it keeps its seat: an ended run can be read without one member.
  bool has_a_seat_to_give(const std::vector<archive::Disk>& disks) const {
    const Quorum quorum = archive::quorum_of(disks, {});
    std::set<std::uint32_t> machines;
    for (const archive::Disk& disk : disks) {
      if (!disk.draining) machines.insert(disk.machine.number);
    }
    const auto is_down = [&](const std::string& member) {
      return std::ranges::count(cluster_.nodes, member, &NodeSpec::name) > 0 &&
             std::ranges::none_of(disks,
                                  [&](const archive::Disk& disk) { return disk.machine.name == member; });
    };
    return std::ranges::count(quorum.members, name_) > 0 &&
           (machines.size() >= kMembers || std::ranges::any_of(quorum.members, is_down));
  }

  // Copies of the input log are not enough, since readers and `resume` ask for its members.
  void give_seat(const StandInFolder& folder) const {
    const RunId run = folder.open().setup()->id;
    for (const Nanos end = monotonic_now() + kLongestObstacle; !spread_seats(folder.open());) {
      if (!has_a_seat_to_give(ArchiveSurvey(cluster_.nodes, key_).disks(run, true))) return;
      check_interrupt();
      if (monotonic_now() > end) {
        refuse(
            fmt::format("its seat at the input log of run {} moves only if all three members take part. "
                        "Start those that are down, or take them out of the cluster file",
                        layout::run_folder(run)));
      }
      std::this_thread::sleep_for(kStoredRunLookGap);
    }
  }

  void let_go_of_stored(RunId run, const std::vector<archive::Disk>& disks) const {
    const archive::Inventory* newest = archive::newest_of(disks);
    if (newest == nullptr || newest->entries <= 0) return;
    const auto source =
        std::ranges::find(disks, newest, [](const archive::Disk& disk) { return &disk.inventory; });
    const StandInFolder folder(cluster_, run, only(source->machine.name));
    await_good_copies(folder.open());
    if (has_a_seat_to_give(disks)) give_seat(folder);
  }

  // The nodes' own repair does the copying, since it no longer counts what this node has.
  void hand_over(RunId run) {
    const std::string id = layout::run_folder(run);
    std::int64_t bytes = -1;
    for (Nanos moved = monotonic_now();; std::this_thread::sleep_for(kStoredRunLookGap)) {
      tell(msg::Drain::Step::kGoOn);
      ArchiveSurvey survey(cluster_.nodes, key_);
      check_heard(survey);
      if (survey.knows_deleted(run)) return;
      if (const auto leader = survey.is_live(run) ? leader_without_it(run) : std::nullopt)
        return await_good_copies(StandInFolder(cluster_, run, only(*leader)).open());
      if (monotonic_now() > moved + kLongestStandstill)
        refuse(fmt::format("the copying of run {} stands still; see the nodes' logs", id));
      if (survey.is_live(run)) continue;
      std::vector<archive::Disk> disks = survey.disks(run, true);
      check_heard(survey);
      const archive::Assessment without = archive::assess(run, disks, survey.silent());
      const auto adds = [&](const auto& order) {
        // Its disk may be too bad to write to, which must not keep it in service.
        if (order.first == name_ && without.copies == 2) return false;
        return !order.second.transfers.empty() || order.second.admission.inventory != 0;
      };
      if (std::ranges::none_of(without.orders, adds)) {
        check_log(run, disks, survey.silent());
        compare(run, disks, without);
        return let_go_of_stored(run, disks);
      }
      if (bytes < 0) fmt::print(stderr, "copying what {} has of stored run {}\n", name_, id);
      std::int64_t total = 0;
      for (const archive::Disk& disk : disks) total += disk.inventory.bytes;
      if (std::exchange(bytes, total) != total) moved = monotonic_now();
    }
  }

  // Without the setup, a disk cannot tell what its logs hold, and after an error it may have more than it
  // shows.
  bool has_a_part(const std::vector<archive::Disk>& disks) const {
    return std::ranges::any_of(disks, [&](const archive::Disk& disk) {
      const archive::Inventory& found = disk.inventory;
      return disk.machine.name == name_ &&
             (!found.holdings.empty() || !found.problems.empty() || (found.setup < 0 && found.bytes > 0));
    });
  }

  // Readers do without a member only if the run has ended, and two other disks are known to have its whole
  // log.
  void check_log(RunId run, const std::vector<archive::Disk>& disks,
                 const std::vector<std::string>& silent) const {
    const Quorum quorum = archive::quorum_of(disks, silent);
    const std::string id = layout::run_folder(run);
    if (!quorum.doubt.empty() && !silent.empty())
      refuse(fmt::format("the end of run {} is in doubt, since {}", id, quorum.doubt));
    const archive::Inventory* newest = archive::newest_of(disks);
    // The copies of such a run cannot be counted.
    if (newest != nullptr && newest->entries > 0 && !newest->over &&
        (std::ranges::count(quorum.members, name_) > 0 || has_a_part(disks)))
      refuse(fmt::format("run {} is halted; resume or stop it first", id));
  }

  void compare(RunId run, std::vector<archive::Disk> disks, const archive::Assessment& without) const {
    for (archive::Disk& disk : disks) disk.draining &= disk.machine.name != name_;
    const archive::Assessment with = archive::assess(run, disks);
    const std::string id = layout::run_folder(run);
    if (without.copies < with.copies || (!without.sole_zones.empty() && with.sole_zones.empty())) {
      refuse(fmt::format(
          "run {} would be left with {}. {}", id, without.verdict(),
          without.unfinished ? "Resume or stop it first" : "Add a machine with `myelin cluster up`"));
    }
    // The counts are those of the run's worst part, which would hide a loss in any other.
    if (without.copies < 2 && has_a_part(disks)) {
      refuse(fmt::format(
          "run {} has {}, and may need this disk. Start the nodes that are down, or delete the run", id,
          without.verdict()));
    }
  }

  const ClusterFile& cluster_;
  const std::string& name_;
  const NodeId node_;
  const Bytes key_ = read_key(cluster_.key_file);
  NodePoller poller_{cluster_.nodes, key_};
};

}  // namespace

void drain_node(const ClusterFile& cluster, const std::string& name) {
  NodeDrain(cluster, name).carry_out();
  fmt::print(stderr, "{} is drained: it can be stopped, and taken out of the cluster file\n", name);
}

void undo_drain(const ClusterFile& cluster, const std::string& name) {
  const std::string trouble = NodeDrain(cluster, name).tell_for_good(msg::Drain::Step::kUndo);
  if (!trouble.empty())
    throw RunError(
        fmt::format("{} is in service, but may be drained again after a restart: {}", name, trouble));
  fmt::print(stderr, "{} is in service\n", name);
}

}  // namespace myelin
