#include "archive/admission.h"

#include <set>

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
  const std::vector<std::string> retired = retired_members(disks, silent);
  const Witness& newest = *finding.newest.witness;
  // A lone seed must not get a second while old members can still vote.
  const auto unmarked = [&](const Disk& disk) {
    return disk.inventory.witness.has_log() && disk.inventory.witness.founded < finding.generation;
  };
  if (!newest.had_a_leader() && std::ranges::any_of(disks, unmarked)) return {};
  // One member may go on without another only if that one will not take a retired one for a witness.
  const auto is_member = [&](const std::string& name) {
    return std::ranges::count(finding.members, name) > 0;
  };
  const auto knows = [&](const Disk& disk) {
    const Witness& log = disk.inventory.witness;
    return log.epoch == finding.epoch && std::ranges::all_of(retired, [&](const std::string& name) {
             return std::ranges::count(log.written_off, name) > 0;
           });
  };
  const bool outsiders_may_remember = !silent.empty() || std::ranges::any_of(disks, [&](const Disk& disk) {
    const Witness& log = disk.inventory.witness;
    return !is_member(disk.machine.name) && log.epoch == finding.epoch &&
           std::ranges::any_of(log.written_off, [&](const std::string& name) {
             return std::ranges::count(retired, name) == 0;
           });
  });
  const bool members_know =
      std::ranges::any_of(disks,
                          [&](const Disk& disk) { return !is_member(disk.machine.name) && knows(disk); }) ||
      (std::ranges::none_of(silent, is_member) && std::ranges::all_of(disks, [&](const Disk& disk) {
         return !is_member(disk.machine.name) || knows(disk);
       }));
  std::set<std::string> remembered;
  for (const Disk& disk : disks) {
    const Witness& log = disk.inventory.witness;
    if (log.epoch == finding.epoch) remembered.insert(log.written_off.begin(), log.written_off.end());
  }
  std::map<std::string, Admission> found;
  for (const auto& [machine, writable, open, inventory] : disks) {
    const Witness& log = inventory.witness;
    const bool has_all = log.has_log() && log.epoch == finding.epoch &&
                         (log.position == newest.position || log.commit >= newest.end());
    std::vector<std::string> written_off = retired;
    if (!is_member(machine.name) && !members_know)
      std::erase_if(written_off,
                    [&](const std::string& name) { return std::ranges::count(log.written_off, name) == 0; });
    // The members are also the last to forget it, so that a resume hears of it. One with a new disk is told.
    if (is_member(machine.name) && outsiders_may_remember) {
      for (const std::string& name : remembered) {
        if (std::ranges::count(written_off, name) == 0) written_off.push_back(name);
      }
    }
    const bool counts =
        log.log == Witness::Log::kOwn && std::ranges::is_permutation(log.written_off, written_off);
    if (has_all && !counts && writable && !inventory.input_log_damaged)
      found[machine.name] = {version_of(inventory), std::move(written_off)};
  }
  return found;
}

void admit(Files& files, RunId run, const Inventory& seen, const Admission& admission) {
  const auto [epoch, round, node, incarnation, end] = seen.witness.position;
  admit_log(files, layout::input_log(run), run, {{epoch, round, node, incarnation}, end},
            admission.written_off);
}

}  // namespace myelin::archive
