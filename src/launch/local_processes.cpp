#include "launch/local_processes.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/text.h"
#include "client/cluster/cluster_file.h"
#include "client/folder/node_data.h"
#include "platform/posix/descriptor.h"
#include "platform/posix/posix_files.h"

namespace myelin {
namespace {

// The commands that run beside the nodes. Each logs under its own name, as a node does.
std::vector<std::string> clients_of(const Setup& setup, const RunManifest& manifest) {
  std::vector<std::string> commands;
  if (manifest.options.contains(kRoverOption)) commands.emplace_back("rover");
  if (!manifest.source.empty() && !setup.model.sensors.empty()) commands.emplace_back("feeder");
  return commands;
}

}  // namespace

LocalProcesses::LocalProcesses(RunFolder& folder)
    : folder_(folder), logs_(folder.path() / run_file::kProcessLogs) {
  std::filesystem::create_directories(logs_);
  end_orphans(logs_of(folder));
  if (folder.manifest().local) add_nodes();
  for (const std::string& command : clients_of(*folder.setup(), folder.manifest())) {
    clients_.emplace_back("the " + command, std::vector{command, folder.path().string()},
                          logs_ / (command + ".log"), true, command == "feeder");
  }
}

std::vector<std::string> LocalProcesses::log_names(const Setup& setup, const RunManifest& manifest) {
  std::vector<std::string> names = clients_of(setup, manifest);
  for (NodeId node = 0; manifest.has_own_nodes() && node < setup.nodes.size(); ++node)
    names.push_back(setup.nodes[node].name);
  for (std::string& name : names) name += ".log";
  return names;
}

std::vector<std::filesystem::path> LocalProcesses::logs_of(const RunFolder& folder) {
  std::vector<std::filesystem::path> logs;
  for (const std::string& name : log_names(*folder.setup(), folder.manifest()))
    logs.push_back(folder.path() / run_file::kProcessLogs / name);
  return logs;
}

// Ports are new at each start, so that a resumed copy of the folder, with its key, never meets these nodes.
void LocalProcesses::add_nodes() {
  folder_.upgrade_setups();
  std::vector<NodeSpec> specs = folder_.setup()->nodes;
  RunManifest manifest = folder_.manifest();
  manifest.ports.clear();
  for (NodeId node = 0; node < specs.size(); ++node) {
    NodeSpec& spec = specs[node];
    spec.port = ports_.emplace_back(reserve_port()).number;
    manifest.ports.push_back(spec.port);
    std::vector<std::string> arguments{"node",
                                       "--cluster",
                                       folder_.path() / run_file::kCluster,
                                       "--name",
                                       spec.name,
                                       "--data",
                                       folder_.node_data(node),
                                       "--parent",
                                       std::to_string(getpid())};
    nodes_.emplace_back("node " + spec.name, std::move(arguments), logs_ / (spec.name + ".log"), false);
  }
  const std::string text = cluster_file_text(specs, manifest.key_file);
  open_files(folder_.path())->replace(run_file::kCluster, bytes_of(text));
  folder_.write_manifest(std::move(manifest));
}

std::vector<std::string> LocalProcesses::tend(Tick saved, bool with_clients) {
  std::vector<std::string> news;
  const auto tend_one = [&](Child& child) {
    if (auto death = child.tend(saved)) news.push_back(std::move(*death));
  };
  disk_errors_.clear();
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    // Without its folder it would die at each start, and so end a run that can do without it.
    if (nodes_[node].pid() != 0 || can_use_disk(node)) tend_one(nodes_[node]);
  }
  if (with_clients) std::ranges::for_each(clients_, tend_one);
  record_pids();
  return news;
}

bool LocalProcesses::can_use_disk(NodeId node) {
  try {
    on_node_data(folder_, node, [](const std::filesystem::path& data) {
      if (::access(data.c_str(), R_OK | W_OK | X_OK) != 0 && errno != ENOENT)
        posix::fail_disk("use", data, {errno, std::generic_category()});
    });
    return true;
  } catch (const DiskError& error) {
    disk_errors_ += fmt::format("\n  {}: {}", folder_.setup()->nodes[node].name, error.what());
    return false;
  }
}

void LocalProcesses::record_pids() {
  RunManifest manifest = folder_.manifest();
  manifest.pids.resize(nodes_.size());
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].pid() != 0) manifest.pids[node] = nodes_[node].pid();
  }
  if (manifest.pids == folder_.manifest().pids) return;
  try {
    folder_.write_manifest(std::move(manifest));
  } catch (const RunError& error) {
    spdlog::debug("only `status` needs the process ids, so a full disk ends nothing: {}", error.what());
  }
}

void LocalProcesses::end(Nanos grace) {
  Child::end(clients_, grace);
  Child::end(nodes_, 0);
}

}  // namespace myelin
