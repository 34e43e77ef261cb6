#include "cli/gather_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/errors.h"
#include "base/printable.h"
#include "cli/reading_options.h"
#include "cli/run_id.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/key_file.h"
#include "launch/gathered_run.h"
#include "launch/interrupts.h"
#include "launch/lost_folder.h"

namespace myelin {
namespace {

struct GatherArguments {
  std::string run;
  std::filesystem::path cluster;
  std::vector<std::string> without;
  std::filesystem::path out;
};

// Members that were replaced while they were down still vouch for their old end, which only the run's folder
// or the later members gainsay. One of those answers unless two nodes are silent.
void check_no_later_end(const ClusterFile& cluster, const std::vector<std::string>& without) {
  std::vector<std::string> silent = ArchiveSurvey(cluster.nodes, read_key(cluster.key_file)).silent();
  std::erase_if(silent, [&](const std::string& name) { return std::ranges::count(without, name) > 0; });
  if (silent.size() < 2) return;
  throw RunError(
      fmt::format("without the run's folder, its end is in doubt while nodes {} do not answer. Start them. "
                  "Only if they are gone for good, add `--without {}`",
                  fmt::join(silent, ", "), fmt::join(silent, " --without ")));
}

void gather_and_tell(const GatherArguments& arguments) {
  catch_interrupts();
  std::optional<StandInFolder> stand_in;
  if (!arguments.cluster.empty()) {
    const ClusterFile cluster = read_cluster_file(arguments.cluster);
    stand_in.emplace(cluster, parse_run_id(arguments.run), cluster.nodes);
    check_no_later_end(cluster, arguments.without);
  }
  const RunFolder run =
      (stand_in ? stand_in->open() : RunFolder::open(arguments.run)).without(arguments.without);
  const Gathered gathered = gather(run, arguments.out, printing_meter("copying"));
  for (const std::string& line : gathered.problems) fmt::print(stderr, "{}\n", printable_lines(line));
  fmt::print(stderr, "{} has one copy of {} saved ticks and the input log ({} bytes)\n",
             arguments.out.string(), gathered.ticks, gathered.bytes);
}

}  // namespace

void add_gather_command(CLI::App& app) {
  const auto arguments = std::make_shared<GatherArguments>();
  CLI::App& command =
      *app.add_subcommand("gather", "Copy a run that is over into a folder that needs no cluster");
  command.add_option("RUN", arguments->run, "The run's folder")->required();
  add_without_option(command, arguments->without);
  command.add_option("--out", arguments->out, "The folder to make, which must be new or empty")
      ->type_name("DIR")
      ->required();
  add_lost_folder_option(command, arguments->cluster);
  command.callback([arguments] { gather_and_tell(*arguments); });
}

}  // namespace myelin
