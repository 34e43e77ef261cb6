#include "launch/drain.h"

#include <fmt/format.h>

#include <thread>

#include "archive/admission.h"
#include "base/errors.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/key_file.h"
#include "client/cluster/node_poller.h"
#include "launch/added_nodes.h"
#include "launch/interrupts.h"
#include "launch/node_round.h"
#include "launch/this_machine.h"
#include "model/wording.h"
#include "store/layout.h"

namespace myelin {
namespace {

// For a run to find a spare among the idle nodes, or a leader.
constexpr Nanos kLongestObstacle = 8 * kSecond;
constexpr Nanos kLongestStandstill = 60 * kSecond;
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
      if (interrupted()) refuse("the command was stopped");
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

  void carry_out() {
    poller_.ask_all(msg::Peers{cluster_.nodes});
    tell(msg::Drain::Step::kBegin);
    leave_live_run();
    for (const RunId run : stored_runs()) hand_over(run);
    tell(msg::Drain::Step::kFinish);
    poller_.ask_all(msg::Peers{cluster_.nodes, name_});
  }

 private:
  [[noreturn]] void refuse(const std::string& reason) const {
    throw RunError(fmt::format("{} is not drained, and stays in service: {}", name_, reason));
  }

  void check_heard(const ArchiveSurvey& survey) const {
    if (std::ranges::count(survey.silent(), name_) > 0) refuse("it does not say which runs it stores");
  }

  std::vector<RunId> stored_runs() const {
    const ArchiveSurvey survey(cluster_.nodes, key_);
    check_heard(survey);
    return survey.runs_on(name_);
  }

  void leave_live_run() {
    RunId announced = 0;
    for (Nanos unobstructed = monotonic_now();; NodePoller::pause()) {
      const msg::Occupancy answer = tell(msg::Drain::Step::kGoOn);
      if (answer.departure.done) return;
      const std::string run = layout::run_folder(answer.occupant.run);
      if (answer.occupant.is_a_run() &&
          std::exchange(announced, answer.occupant.run) != answer.occupant.run) {
        fmt::print(stderr, "handing over the part of {} in live run {}\n", name_, run);
        offer_added_nodes(cluster_, announced);
        unobstructed = monotonic_now();
      }
      const bool halted = answer.occupant.kind == msg::Occupant::Kind::kHalted;
      if (!halted && answer.departure.obstacle.empty()) unobstructed = monotonic_now();
      if (monotonic_now() < unobstructed + kLongestObstacle) continue;
      refuse(halted ? fmt::format("run {} is halted; resume or stop it first", run)
                    : fmt::format("in run {}, {}. Free a machine, or add one with `myelin cluster up`", run,
                                  answer.departure.obstacle));
    }
  }

  // A node that has just restarted may not know that a live run counts on it, so the leader has the last
  // word.
  bool does_without_it(RunId run) const {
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
      return std::ranges::count(status.members, node) == 0 &&
             std::ranges::none_of(status.placement->holders, has_it);
    }
    return false;
  }

  // The nodes' own repair does the copying, since it no longer counts what this node has.
  void hand_over(RunId run) {
    const std::string id = layout::run_folder(run);
    std::int64_t bytes = -1;
    for (Nanos moved = monotonic_now();; std::this_thread::sleep_for(kStoredRunLookGap)) {
      tell(msg::Drain::Step::kGoOn);
      ArchiveSurvey survey(cluster_.nodes, key_);
      check_heard(survey);
      if (survey.knows_deleted(run) || (survey.is_live(run) && does_without_it(run))) return;
      if (monotonic_now() > moved + kLongestStandstill)
        refuse(fmt::format("the copying of run {} stands still; see the nodes' logs", id));
      if (survey.is_live(run)) continue;
      std::vector<archive::Disk> disks = survey.disks(run, false);
      check_heard(survey);
      const archive::Assessment without = archive::assess(run, disks, survey.silent());
      const auto adds = [&](const auto& order) {
        // Its disk may be too bad to write to, which must not keep it in service.
        if (order.first == name_ && without.copies == 2) return false;
        return !order.second.transfers.empty() || order.second.admission.inventory != 0;
      };
      if (std::ranges::none_of(without.orders, adds)) {
        check_log(run, disks, survey.silent());
        return compare(run, std::move(disks), without);
      }
      if (bytes < 0) fmt::print(stderr, "copying what {} has of stored run {}\n", name_, id);
      std::int64_t total = 0;
      for (const archive::Disk& disk : disks) total += disk.inventory.bytes;
      if (std::exchange(bytes, total) != total) moved = monotonic_now();
    }
  }

  // Without the setup, a disk cannot tell what its logs hold.
  bool has_a_part(const std::vector<archive::Disk>& disks) const {
    return std::ranges::any_of(disks, [&](const archive::Disk& disk) {
      const archive::Inventory& found = disk.inventory;
      return disk.machine.name == name_ && (!found.holdings.empty() || (found.setup < 0 && found.bytes > 0));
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
  NodeDrain(cluster, name).tell(msg::Drain::Step::kUndo);
  fmt::print(stderr, "{} is in service\n", name);
}

}  // namespace myelin
