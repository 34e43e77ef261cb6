#include "launch/life_cycle.h"

#include <fmt/format.h>

#include <random>

#include "archive/offline_repair.h"
#include "base/errors.h"
#include "client/connection.h"
#include "client/key_file.h"
#include "client/refounder.h"
#include "control/generation_files.h"
#include "launch/child.h"
#include "launch/local_processes.h"
#include "launch/settling.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToLead = 3 * kSecond;
constexpr Nanos kTimeToStop = 10 * kSecond;

class Refounded final : public Actor {
 public:
  Refounded(const RunFolder& folder, Intent intent)
      : setup_(folder.setup()),
        host_(PosixHost::open({.nodes = folder.addresses(), .key = read_key(folder.key_file())})),
        refounder_(*host_, *setup_, intent) {
    host_->run(*this);
  }

  const std::optional<Refounding>& plan() const { return refounder_.result(); }
  std::vector<std::string> silent() const {
    std::vector<std::string> names;
    for (const NodeId node : refounder_.silent()) names.push_back(setup_->nodes[node].name);
    return names;
  }

 private:
  void receive(Peer from, ByteView message) override { refounder_.receive(from, message); }
  void disconnected(Peer peer) override { refounder_.disconnected(peer); }
  Nanos poll() override {
    const Nanos wake = refounder_.poll();
    if (refounder_.done()) host_->stop();
    return wake;
  }

  std::shared_ptr<const Setup> setup_;
  std::unique_ptr<PosixHost> host_;
  Refounder refounder_;
};

// Nothing if the run has no leader to end it.
std::optional<Tick> stop_through_log(const RunFolder& folder) {
  Connection connection(folder);
  connection.with_client([](Client& client) { client.commands().stop(); });
  const auto answered = [](const ClusterView& view) { return view.ended() || view.leader() != kNoNode; };
  // The command of a local run starts its nodes again.
  const bool supervised = folder.manifest().local && RunClaim::stands(folder.path());
  if (!connection.wait_until(answered, supervised ? kTimeToStop : kTimeToLead)) return std::nullopt;
  connection.wait_until(&ClusterView::ended, kTimeToStop);
  // Without a leader, the end may be that of an earlier stop which left the log as it was.
  const auto confirmed = [&](const ClusterView& view) {
    return view.ended() && view.progress().over() && (folder.manifest().local || view.leader() != kNoNode);
  };
  if (!connection.wait_until(confirmed, 0)) return std::nullopt;
  await_all_told(connection);
  return connection.progress().saved;
}

Stopped stopped_as(const Refounding& plan) {
  Stopped stopped{plan.end.progress.saved};
  if (plan.known_saved > stopped.saved) {
    stopped.caveat =
        fmt::format("ticks {} to {} were saved, but every disk with their part of the input log is lost",
                    stopped.saved, plan.known_saved - 1);
  }
  return stopped;
}

Stopped stop_on_disks(RunFolder& folder) {
  const RunClaim claim(folder.path());
  end_orphans(LocalProcesses::logs_of(folder));
  if (folder.any_node_running()) throw RunError("a node of the run is still running, but does not answer");
  const RunId run = folder.setup()->id;
  std::vector<std::unique_ptr<Files>> disks;
  std::vector<std::optional<msg::Holdings>> holdings;
  holdings.reserve(folder.setup()->nodes.size());
  for (NodeId node = 0; node < folder.setup()->nodes.size(); ++node)
    holdings.emplace_back(read_holdings(*disks.emplace_back(open_files(folder.node_data(node))), run));
  const Refounding plan = plan_refounding(*folder.setup(), holdings, Intent::kStop, std::random_device()());
  if (plan.order) {
    for (const NodeId member : plan.end.members) seed_member(*disks[member], run, *plan.order);
  }
  if (plan.order) folder.adopt(plan.order->roster);
  for (const auto& disk : disks) dismiss(*disk, run, plan.end);
  return stopped_as(plan);
}

}  // namespace

void fit_to_cluster(RunFolder& folder) {
  const Refounded refounded(folder, Intent::kResume);
  if (refounded.plan()) folder.adopt(refounded.plan()->roster);
}

bool repair_local_run(const RunFolder& folder, bool read_chunks) {
  if (!folder.manifest().local || folder.any_node_running()) return false;
  std::vector<std::unique_ptr<Files>> files;
  std::vector<archive::OfflineDisk> disks;
  for (NodeId node = 0; const NodeSpec& spec : folder.setup()->nodes)
    disks.push_back(
        {{spec.name, spec.machine}, files.emplace_back(open_files(folder.node_data(node++))).get()});
  return archive::repair_offline(folder.setup()->id, disks, read_chunks);
}

Stopped stop_run(RunFolder folder) {
  if (const std::optional<Tick> saved = stop_through_log(folder)) return {*saved};
  if (folder.manifest().local) return stop_on_disks(folder);
  const Refounded refounded(folder, Intent::kStop);
  const Refounding& plan = refounded.plan().value();
  folder.adopt(plan.roster);
  Stopped stopped = stopped_as(plan);
  if (const std::vector<std::string> silent = refounded.silent();
      !silent.empty() && !plan.order && !plan.over) {
    stopped.caveat = fmt::format(
        "{} did not answer, and may hold later ticks: start them or take them out of the cluster file, and "
        "stop again",
        fmt::join(silent, ", "));
  }
  return stopped;
}

}  // namespace myelin
