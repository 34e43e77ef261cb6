#include "archive/admission.h"

#include "consensus/kept_log.h"
#include "store/layout.h"

namespace myelin::archive {

Finding weigh_disks(const std::vector<Disk>& disks, const std::vector<std::string>& silent) {
  static const Witness silence;
  std::vector<Testimony> nodes;
  nodes.reserve(disks.size() + silent.size());
  for (const Disk& disk : disks) nodes.push_back({disk.machine.name, &disk.inventory.witness});
  for (const std::string& name : silent) nodes.push_back({name, &silence});
  return weigh(nodes, {});
}

std::vector<std::string> retired_members(const std::vector<Disk>& disks,
                                         const std::vector<std::string>& silent) {
  const auto name_of = [](const Disk& disk) { return disk.machine.name; };
  std::vector<std::string> retired;
  std::ranges::copy_if(
      weigh_disks(disks, silent).members, std::back_inserter(retired), [&](const std::string& name) {
        return std::ranges::count(disks, name, name_of) + std::ranges::count(silent, name) == 0;
      });
  return retired;
}

std::map<std::string, Admission> admissions(const std::vector<Disk>& disks,
                                            const std::vector<std::string>& silent) {
  const Finding finding = weigh_disks(disks, silent);
  if (!finding.doubt.empty() || finding.newest.witness == nullptr) return {};
  const Witness& newest = *finding.newest.witness;
  // A lone seed must not get a second while old members can still vote.
  const auto unmarked = [&](const Disk& disk) {
    return disk.inventory.witness.has_log() && disk.inventory.witness.founded < finding.generation;
  };
  if (!newest.had_a_leader() && std::ranges::any_of(disks, unmarked)) return {};
  // Members that have the run open store their commit marks themselves, once they have a leader.
  const bool may_elect = std::ranges::count_if(disks, [&](const Disk& disk) {
                           return disk.open && std::ranges::count(finding.members, disk.machine.name) > 0;
                         }) >= 2;
  std::map<std::string, Admission> found;
  for (const auto& [machine, writable, open, inventory] : disks) {
    const Witness& log = inventory.witness;
    const bool has_all = log.has_log() && log.epoch == finding.epoch &&
                         (log.position == newest.position || log.commit >= newest.end());
    const std::int64_t commit = (open && may_elect) || !finding.absent.empty() ? 0 : finding.readable;
    const bool counts = log.intact() && (log.commit >= commit || commit == finding.entries);
    if (has_all && !counts && writable && !inventory.input_log_damaged)
      found[machine.name] = {version_of(inventory), commit};
  }
  return found;
}

void admit(Files& files, RunId run, const Inventory& seen, const Admission& admission) {
  const auto [epoch, round, node, incarnation, end] = seen.witness.position;
  admit_log(files, layout::input_log(run), run, {{epoch, round, node, incarnation}, end}, admission.commit);
}

}  // namespace myelin::archive
