#include "archive/admission.h"

#include "consensus/kept_log.h"
#include "control/stored_run.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin::archive {
namespace {

// A stop on a single disk is at that log's commit mark, and would not count behind a later one.
void move_end_to(Files& files, RunId run, LogIndex commit) {
  std::optional<Outcome> stopped = if_readable([&] { return read_outcome(files, run); });
  if (!stopped || !stopped->progress.over() || stopped->progress.entries >= commit) return;
  auto setup = read_setup(files, run);
  if (!setup) return;
  const StoredRun adopted(std::make_shared<const Setup>(std::move(*setup)), {&files}, commit);
  if (!adopted.progress().over() || adopted.progress().entries <= stopped->progress.entries) return;
  stopped->progress = adopted.progress();
  stopped->placement = adopted.placement();
  write_outcome(files, run, *stopped);
}

}  // namespace

Quorum quorum_of(const std::vector<Disk>& disks, const std::vector<std::string>& silent) {
  static const ReplicaState silence;
  std::vector<Replica> nodes;
  nodes.reserve(disks.size() + silent.size());
  for (const Disk& disk : disks) nodes.push_back({disk.machine.name, &disk.inventory.replica});
  for (const std::string& name : silent) nodes.push_back({name, &silence});
  return find_quorum(nodes, {});
}

std::map<std::string, Admission> admissions(const std::vector<Disk>& disks,
                                            const std::vector<std::string>& silent) {
  const Quorum quorum = quorum_of(disks, silent);
  if (!quorum.doubt.empty() || quorum.newest.state == nullptr) return {};
  const ReplicaState& newest = *quorum.newest.state;
  // A lone seed must not get a second while old members can still vote.
  const auto unmarked = [&](const Disk& disk) {
    return disk.inventory.replica.has_log() && disk.inventory.replica.founded < quorum.generation;
  };
  if (!newest.had_a_leader() && std::ranges::any_of(disks, unmarked)) return {};
  // Members that have the run open store their commit marks themselves, once they have a leader.
  // One whose log is only a copy has no vote for that.
  const bool may_elect = std::ranges::count_if(disks, [&](const Disk& disk) {
                           return disk.open && disk.inventory.replica.intact() &&
                                  std::ranges::count(quorum.members, disk.machine.name) > 0;
                         }) >= 2;
  std::map<std::string, Admission> found;
  for (const auto& [machine, writable, open, inventory, draining] : disks) {
    const ReplicaState& log = inventory.replica;
    const bool has_all = log.has_log() && log.epoch == quorum.epoch &&
                         (log.position == newest.position || log.commit >= newest.end());
    const std::int64_t commit = (open && may_elect) || !quorum.absent.empty() ? 0 : quorum.readable;
    const bool counts = log.intact() && (log.commit >= commit || commit == quorum.entries);
    if (has_all && !counts && writable && !inventory.input_log_damaged)
      found[machine.name] = {version_of(inventory), commit};
  }
  return found;
}

void admit(Files& files, RunId run, const Inventory& seen, const Admission& admission) {
  const auto [epoch, round, node, incarnation, end] = seen.replica.position;
  if (seen.replica.over && admission.commit > seen.replica.entries) move_end_to(files, run, admission.commit);
  admit_log(files, layout::input_log(run), run, {{epoch, round, node, incarnation}, end}, admission.commit);
}

}  // namespace myelin::archive
