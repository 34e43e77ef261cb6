#include "cli/delete_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "archive/admission.h"
#include "base/errors.h"
#include "base/printable.h"
#include "cli/own_files.h"
#include "cli/run_id.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/cluster_file.h"
#include "client/cluster/key_file.h"
#include "client/folder/archive_files.h"
#include "client/folder/run_folder.h"
#include "client/folder/run_hints.h"
#include "launch/unlisted_nodes.h"
#include "protocol/roster.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

struct DeleteArguments {
  std::string run;
  fs::path cluster;
  bool yes = false;
};

[[noreturn]] void refuse_in_progress(const DeleteArguments& arguments) {
  throw InputError(arguments.run + " is in progress: wait for it, or end it with `myelin stop`");
}

void confirm(const DeleteArguments& arguments, const char* what, const ArchivePlace& archive) {
  if (arguments.yes) return;
  fmt::print(stderr, "Delete {}{}{}? It cannot be brought back. [y/N] ", arguments.run, what,
             archive ? ", and the archive " + printable(archive.folder) : "");
  std::string answer;
  std::getline(std::cin, answer);
  answer = CLI::detail::to_lower(CLI::detail::trim_copy(answer));
  if (answer != "y" && answer != "yes") throw RunError("nothing was deleted; --yes deletes without asking");
}

// One machine's word could be lost with its disk, and a node that was down would then bring the run back.
void require_two_machines(const ArchiveSurvey& survey, std::size_t machines, const char* consequence) {
  if (machines >= 2) return;
  const std::vector<std::string> silent = survey.silent();
  throw RunError(fmt::format("two machines must store a deletion, so {}{}{}", consequence,
                             silent.empty() ? "" : "; not answering: ", fmt::join(silent, ", ")));
}

// It takes two nodes to go on with a run, or to keep a halted one. Former members may vouch for an earlier
// end, so the run's folder must bear them out.
void require_known_end(const DeleteArguments& arguments, const std::vector<archive::Disk>& disks,
                       const std::vector<std::string>& silent, const std::optional<RunHints>& folder) {
  if (silent.size() < 2) return;
  if (const Quorum found = archive::quorum_of(disks, silent);
      found.doubt.empty() && folder && folder->generation <= found.generation && folder->saved <= found.saved)
    return;
  throw RunError(
      fmt::format("nothing was deleted: {} may be in progress, since there is no answer from {}. Bring them "
                  "back, or if they "
                  "are gone for good, take them out of the cluster file and give that to `myelin cluster up`",
                  arguments.run, fmt::join(silent, ", ")));
}

void check_deletable(const DeleteArguments& arguments, ArchiveSurvey& survey, RunId run,
                     const std::optional<RunHints>& folder) {
  survey.pass_over_missed_end(run);
  require_two_machines(survey, survey.machines_answering(), "nothing was deleted");
  if (survey.is_live(run)) refuse_in_progress(arguments);
  const std::vector<archive::Disk> disks = survey.disks(run, true);
  if (archive::assess(run, disks).unfinished || survey.is_live(run)) refuse_in_progress(arguments);
  if (!survey.knows_deleted(run)) require_known_end(arguments, disks, survey.silent(), folder);
}

void delete_from_cluster(const DeleteArguments& arguments, std::vector<NodeSpec> nodes, const Bytes& key,
                         RunId run, const ArchivePlace& archive, const std::optional<RunHints>& folder = {}) {
  // The deletion spreads to them, so they have a say.
  take_in(nodes, unlisted_nodes(nodes, key));
  if (!arguments.yes) {
    ArchiveSurvey before(nodes, key);
    check_deletable(arguments, before, run, folder);
    confirm(arguments, " and its record on every node", archive);
  }
  ArchiveSurvey survey(nodes, key);
  check_deletable(arguments, survey, run, folder);
  require_two_machines(survey, survey.erase(run), "give the command again once they can");
  if (const auto silent = survey.silent(); !silent.empty())
    fmt::print(stderr, "to be removed once they are back from: {}\n", fmt::join(silent, ", "));
  if (const auto holders = survey.holders(run); !holders.empty())
    fmt::print(stderr, "not yet removed from: {}\n", fmt::join(holders, ", "));
}

// The deletion reaches only the cluster as it is now.
void check_reaches_the_record(const RunFolder& folder) {
  const Setup& setup = *folder.setup();
  std::vector<std::string> unlisted;
  for (const NodeSpec& node : setup.nodes) {
    if (node.retired) unlisted.push_back(node.name);
  }
  const ArchiveSurvey survey(setup.nodes, read_key(folder.key_file()));
  if (std::ranges::binary_search(survey.runs(), setup.id)) {
    if (!unlisted.empty())
      fmt::print(stderr, "not in the cluster file, so any copy stays on: {}\n", fmt::join(unlisted, ", "));
  } else if (unlisted.empty()) {
    const bool has_record = hints_of(folder).saved > setup.options.first_tick;
    if (has_record && survey.silent().empty() && !survey.knows_deleted(setup.id)) {
      throw RunError(
          "nothing was deleted: no node holds the run, so they may have been started with other data "
          "folders. If its record is gone for good, remove the folder yourself");
    }
    fmt::print(stderr, "no node that answers holds the run\n");
  } else {
    throw RunError(
        fmt::format("nothing was deleted: no node that answers holds the run, and the cluster file no longer "
                    "lists {}. If those are gone for good, remove the folder yourself",
                    fmt::join(unlisted, ", ")));
  }
}

void tell_what_stays(const std::string& left) {
  if (!left.empty()) fmt::print(stderr, "{}\n", printable(left));
}

void delete_by_folder(const DeleteArguments& arguments) {
  const RunFolder folder = RunFolder::open(arguments.run);
  const Setup& setup = *folder.setup();
  if (RunClaim::stands(folder.path())) refuse_in_progress(arguments);
  const ArchivePlace archive = ArchivePlace::of(setup);
  {
    const RunClaim claim(folder.path());
    if (!folder.manifest().local) {
      check_reaches_the_record(folder);
      delete_from_cluster(arguments, setup.nodes, read_key(folder.key_file()), setup.id, archive,
                          hints_of(folder));
    } else {
      if (folder.any_node_running()) refuse_in_progress(arguments);
      confirm(arguments, " and its record", archive);
    }
    // Only once the nodes have the deletion, or are not running.
    tell_what_stays(folder.manifest().local ? leave_archive(archive, folder.path())
                                            : remove_archive(archive));
    for (const std::string& left : OwnFiles(setup, folder.manifest()).remove_from(folder.path()))
      fmt::print(stderr, "{}\n", left);
  }
  fs::remove(folder.path() / kLockFile);
  for (const std::string& left : await_closing(folder.path())) fmt::print(stderr, "{}\n", left);
  std::error_code not_empty;
  const bool gone = fs::remove(folder.path(), not_empty);
  fmt::print(stderr, "deleted {}{}\n", arguments.run,
             gone ? "" : "; the folder stays, with your other files");
}

void delete_by_id(const DeleteArguments& arguments) {
  const ClusterFile cluster = read_cluster_file(arguments.cluster);
  const Bytes key = read_key(cluster.key_file);
  const RunId run = parse_run_id(arguments.run);
  ArchiveSurvey survey(cluster.nodes, key);
  require_two_machines(survey, survey.machines_answering(), "nothing was deleted");
  if (!std::ranges::binary_search(survey.runs(), run))
    throw InputError("no node that answers holds a run " + arguments.run);
  const std::vector<archive::Disk> disks = survey.disks(run, false);
  const archive::Inventory* known = archive::newest_of(disks);
  const ArchivePlace place = known != nullptr ? known->archive : ArchivePlace();
  delete_from_cluster(arguments, cluster.nodes, key, run, place);
  tell_what_stays(remove_archive(place));
  fmt::print(stderr, "deleted {}\n", arguments.run);
}

}  // namespace

void add_delete_command(CLI::App& app) {
  const auto arguments = std::make_shared<DeleteArguments>();
  CLI::App& command = *app.add_subcommand("delete", "Remove a run and every copy of its record, for good");
  command.add_option("RUN", arguments->run, "The run's folder")->type_name("")->required();
  command.add_flag("--yes", arguments->yes, "Do not ask first");
  add_lost_folder_option(command, arguments->cluster);
  command.callback(
      [=] { arguments->cluster.empty() ? delete_by_folder(*arguments) : delete_by_id(*arguments); });
}

}  // namespace myelin
