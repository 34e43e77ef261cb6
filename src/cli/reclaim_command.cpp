#include "cli/reclaim_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "client/folder/run_folder.h"
#include "client/folder/run_hints.h"
#include "control/founding/reclaiming.h"
#include "launch/received_folder.h"
#include "store/layout.h"

namespace myelin {
namespace {

struct ReclaimArguments {
  std::filesystem::path run;
  std::vector<std::filesystem::path> data;
  std::optional<std::uint32_t> undo;
  bool yes = false;
};

void check_nothing_saved_since(const std::filesystem::path& data, RunId run, std::uint32_t undo) {
  if (!is_directory(data / layout::run_folder(run))) return;
  if (const auto [from, to] = saved_since(*open_existing_files(data), run, undo); from < to) {
    throw InputError(
        fmt::format("ticks {} to {} may have been saved since that command, and would be set aside for good. "
                    "Gather the run first, and then add --yes",
                    from, to - 1));
  }
}

void undo_in_folder(RunFolder& folder, std::uint32_t undo) {
  Setup setup = *folder.setup();
  const auto founding = std::ranges::find(setup.foundings, undo, &Founding::generation);
  // Readers would miss the ticks of the undone history.
  if (founding != setup.foundings.end() && hints_of(folder).saved > founding->saved)
    remember_saved(folder, founding->saved);
  if (drop_founding(setup, undo)) folder.set_back_to(setup);
}

void reclaim_in(const std::filesystem::path& data, const Setup& setup, std::optional<std::uint32_t> undo) {
  if (!is_directory(data / layout::run_folder(setup.id)))
    return fmt::print(stderr, "{} has nothing of the run\n", data.string());
  const std::unique_ptr<Files> files = open_existing_files(data);
  if (undo) undo_founding(*files, setup, *undo);
  const Reclaimed reclaimed = reclaim(*files, setup.id);
  fmt::print(stderr, "{}: {} files are back\n", data.string(), reclaimed.files);
  for (const Founding& founding : reclaimed.given_up_by) {
    fmt::print(
        stderr,
        "  a `stop` or `resume` gave up the ticks from {} on; `--undo {}` on every node takes that back\n",
        founding.saved, founding.generation);
  }
}

void reclaim_run(ReclaimArguments arguments) {
  RunFolder folder = RunFolder::open(arguments.run);
  check_stays_inside(folder);
  const RunClaim claim(folder.path());
  if (arguments.data.empty()) {
    if (!folder.manifest().local) throw CLI::RequiredError("--data");
    for (NodeId node = 0; node < folder.setup()->nodes.size(); ++node)
      arguments.data.push_back(folder.node_data(node));
  }
  std::vector<std::shared_ptr<void>> locks;
  for (const std::filesystem::path& data : arguments.data) {
    if (is_directory(data) && !locks.emplace_back(lock_path(data)))
      throw InputError(data.string() + " is in use: stop all nodes first");
    if (arguments.undo && !arguments.yes)
      check_nothing_saved_since(data, folder.setup()->id, *arguments.undo);
  }
  for (const std::filesystem::path& data : arguments.data) reclaim_in(data, *folder.setup(), arguments.undo);
  if (arguments.undo) undo_in_folder(folder, *arguments.undo);
}

}  // namespace

void add_reclaim_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReclaimArguments>();
  CLI::App& command = *app.add_subcommand("reclaim", "Put back ticks that stopped nodes have set aside");
  command.add_option("RUN", arguments->run, "The run's folder")->type_name("")->required();
  command.add_option("--data", arguments->data, "The data folders of a cluster's nodes on this machine")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  command.add_option("--undo", arguments->undo, "First take back the stop or resume with that number")
      ->type_name("N");
  command.add_flag("--yes", arguments->yes, "Undo it though ticks have been saved since");
  command.callback([=] { reclaim_run(*arguments); });
}

}  // namespace myelin
