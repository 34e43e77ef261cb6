#include "launch/received_folder.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "client/folder/linked_copy.h"
#include "client/folder/node_data.h"
#include "launch/local_processes.h"
#include "platform/posix/disk_watch.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

// Nodes may be running, and removing files.
void check_all_in(const fs::path& path) {
  check_plain(path);
  posix::note_disk_progress();
  std::error_code unreadable;
  for (const auto& entry : fs::directory_iterator(path, unreadable)) check_all_in(entry);
}

void check_node_data(const fs::path& data) {
  check_all_in(data);
  check_own_lock(data);
}

void check_local_nodes(const RunFolder& folder) {
  const std::vector<NodeSpec>& nodes = folder.setup()->nodes;
  const auto is_local = [](const NodeSpec& node) { return node.host == kLoopback; };
  if (folder.manifest().key_file != RunManifest().key_file || !std::ranges::all_of(nodes, is_local))
    throw InputError(folder.path().string() + " is a local run, but names a key or a node elsewhere");
  check_plain(folder.key_file());
}

}  // namespace

void check_plain(const fs::path& path) {
  const fs::file_status status = fs::symlink_status(path);
  if (!exists(status) || is_regular_file(status) || is_directory(status)) return;
  throw InputError(
      fmt::format("{} is {}, and a run writes only inside its folder: remove it, or put what it "
                  "stands for in its place",
                  path.string(), is_symlink(status) ? "a link" : "a pipe, socket or device"));
}

void check_stays_inside(const RunFolder& folder) {
  for (const std::string_view name : run_file::kDescriptive) {
    if (name != run_file::kModel) check_plain(folder.path() / name);
  }
  check_plain(folder.path() / run_file::kProcessLogs);
  for (const fs::path& log : LocalProcesses::logs_of(folder)) check_plain(log);
  if (folder.manifest().has_own_nodes()) check_local_nodes(folder);
  if (!folder.manifest().local) return;
  check_own_lock(folder.path());
  check_plain(folder.path() / run_file::kNodes);
  for (NodeId node = 0; node < folder.setup()->nodes.size(); ++node) {
    try {
      on_node_data(folder, node, &check_node_data);
    } catch (const HungDisk& error) {
      fmt::print(stderr, "{}\n", error.what());
    }
  }
}

std::optional<Bytes> read_to_pass_on(const RunFolder& folder, const char* name) {
  const fs::file_status status = fs::symlink_status(folder.path() / name);
  if (is_regular_file(status)) return open_files(folder.path())->read(name);
  if (exists(status))
    fmt::print(stderr, "{} is no plain file, so it is left out\n", (folder.path() / name).string());
  return std::nullopt;
}

}  // namespace myelin
