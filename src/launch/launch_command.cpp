#include "launch/launch_command.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>

#include <csignal>
#include <cstring>

#include "base/errors.h"

namespace myelin {
namespace {

// It has no name on any disk.
UniqueFd memory_file(ByteView content) {
  UniqueFd file(memfd_create("myelin", MFD_CLOEXEC));
  if (pwrite(file.get(), content.data(), content.size(), 0) != std::ssize(content)) {
    throw RunError(fmt::format("cannot make a file in memory: {}", std::strerror(errno)));
  }
  return file;
}

// Returns an error number, or 0.
int spawn(pid_t& child, std::vector<std::string> words, const std::filesystem::path& folder, int input,
          int output) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, folder.c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const int error = posix_spawnp(&child, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

LaunchCommand::LaunchCommand(const ClusterFile& cluster, NodeId node, LaunchOrder order)
    : program_(cluster.launches[node].command.at(0)), output_(memory_file({})) {
  const NodeLaunch& launch = cluster.launches[node];
  order.name = cluster.nodes[node].name;
  order.data = launch.data;
  std::vector<std::string> words = launch.command;
  words.emplace_back(kLaunchedCommand);
  const UniqueFd input = memory_file(encode_order(order));
  if (const int error = spawn(pid_, words, cluster.file.parent_path(), input.get(), output_.get())) {
    exit_ = {.failed = true, .description = fmt::format("cannot run {}: {}", program_, std::strerror(error))};
  }
}

const std::optional<Exit>& LaunchCommand::exit() {
  if (exit_ || !(exit_ = reap(pid_))) return exit_;
  const std::string said = last_lines(fmt::format("/proc/self/fd/{}", output_.get()));
  exit_->description =
      fmt::format("{} ended ({}){}{}", program_, exit_->description, said.empty() ? "" : ":\n", said);
  return exit_;
}

void LaunchCommand::cancel() {
  if (!exit()) kill(-pid_, SIGTERM);
}

}  // namespace myelin
