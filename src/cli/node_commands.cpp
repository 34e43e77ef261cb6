#include "cli/node_commands.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/launch_options.h"
#include "client/cluster/key_file.h"
#include "client/folder/run_folder.h"
#include "launch/feeder.h"
#include "launch/node_process.h"

namespace myelin {

void add_node_command(CLI::App& app) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& command = *app.add_subcommand("node", "Serve as one of a cluster's nodes");
  command.add_option("--cluster", options->cluster, "The cluster file")->type_name("FILE")->required();
  command.add_option("--name", options->name, "This node's name in it")->type_name("NAME")->required();
  command.add_option("--data", options->data, "This node's data folder")->type_name("DIR")->required();
  add_threads_option(command, options->threads);
  command.add_option("--parent", options->parent)->group("");
  command.callback([options] {
    spdlog::set_level(spdlog::level::info);
    spdlog::cfg::load_env_levels();
    serve_node(*options);
  });
}

void add_keygen_command(CLI::App& app) {
  const auto file = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("keygen", "Write a new key for a cluster");
  command.add_option("FILE", *file)->type_name("")->required();
  command.callback([file] { write_new_key(*file); });
}

void add_feeder_command(CLI::App& app) {
  const auto run = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("feeder", "Give a replay its inputs")->group("");
  command.add_option("RUN", *run)->required();
  command.callback([run] { feed_replay(RunFolder::open(*run)); });
}

}  // namespace myelin
