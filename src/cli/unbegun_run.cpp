#include "cli/unbegun_run.h"

#include "base/errors.h"
#include "cli/launch.h"
#include "cli/own_files.h"
#include "client/archive_survey.h"
#include "client/key_file.h"
#include "client/node_data.h"
#include "control/generation_files.h"
#include "launch/local_processes.h"

namespace myelin {
namespace {

bool shows_no_entry(const Witness& log) { return !log.silent() && log.end() == 0 && log.entries == 0; }

bool is_unknown_to_its_disks(const RunFolder& folder) {
  end_orphans(LocalProcesses::logs_of(folder));
  if (folder.any_node_running()) return false;
  for (NodeId node = 0; node < folder.setup()->nodes.size(); ++node) {
    const std::unique_ptr<Files> files = read_node_data(folder, node);
    if (files && !shows_no_entry(read_witness(*files, folder.setup()->id, folder.setup()))) return false;
  }
  return true;
}

bool withdraw_from_cluster(const RunFolder& folder) {
  const Setup& setup = *folder.setup();
  start_nodes_again(folder);
  ArchiveSurvey survey(setup.nodes, read_key(folder.key_file()));
  const std::vector<archive::Disk> disks = survey.disks(setup.id, true);
  const auto answers = [&](NodeId member) {
    return std::ranges::any_of(
        disks, [&](const archive::Disk& disk) { return disk.machine.name == setup.nodes[member].name; });
  };
  const auto is_blank = [](const archive::Disk& disk) {
    return shows_no_entry(disk.inventory.witness) && disk.inventory.problems.empty();
  };
  if (!std::ranges::all_of(setup.plan.members, answers) || !std::ranges::all_of(disks, is_blank) ||
      survey.is_live(setup.id))
    return false;
  return !std::ranges::binary_search(survey.runs(), setup.id) || survey.erase(setup.id) >= 2;
}

}  // namespace

bool remove_if_unbegun(const std::filesystem::path& folder) {
  const auto may_be = [&] {
    try {
      return RunFolder::open(folder).manifest().options.contains(kUnbegunOption);
    } catch (const RunError&) {
      return false;
    }
  };
  if (RunClaim::stands(folder) || !may_be()) return false;
  const RunClaim claim(folder);
  if (!may_be()) return false;
  const RunFolder run = RunFolder::open(folder);
  if (!(run.manifest().local ? is_unknown_to_its_disks(run) : withdraw_from_cluster(run))) return false;
  OwnFiles(*run.setup(), run.manifest()).remove_from(run.path());
  return true;
}

}  // namespace myelin
