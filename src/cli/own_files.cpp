#include "cli/own_files.h"

#include "launch/local_processes.h"
#include "rover/rover.h"
#include "store/layout.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

class Remover {
 public:
  explicit Remover(const RunFolder& folder) : folder_(folder), setup_(*folder.setup()) {}

  std::vector<fs::path> remove() && {
    const RunManifest& manifest = folder_.manifest();
    const bool has_nodes = manifest.local && !folder_.gathered();
    if (manifest.local)
      clear(folder_.path() / run_file::kNodes, std::bind_front(&Remover::remove_node_data, this));
    clear(folder_.path() / run_file::kProcessLogs, [&](const fs::path& logs) {
      for (const std::string& client : LocalProcesses::clients_of(folder_))
        remove_file(logs / (client + ".log"));
      for (NodeId node = 0; has_nodes && node < setup_.nodes.size(); ++node)
        remove_file(logs / (setup_.nodes[node].name + ".log"));
    });
    std::vector<std::string> names{run_file::kModel, run_file::kLog, run_file::kStartup,
                                   run_file::kRoverLock};
    if (std::ranges::count(setup_.model.sensors, kRangeSensor, &Sensor::name) > 0)
      names.insert(names.end(), {run_file::kRoverFigures, run_file::kRoverLateness, run_file::kRoverPath});
    // A cluster's key and file are the user's, wherever they are.
    if (has_nodes) names.insert(names.end(), {RunManifest().key_file, run_file::kCluster});
    names.insert(names.end(), {run_file::kManifest, run_file::kSetup, run_file::kSpareSetup});
    for (const std::string& name : names) remove_file(folder_.path() / name);
    return std::move(links_);
  }

 private:
  static void remove_file(const fs::path& file) {
    if (!fs::is_directory(file)) fs::remove(file);
  }

  void clear(const fs::path& folder, const std::function<void(const fs::path&)>& remove_contents) {
    if (fs::is_symlink(folder)) return links_.push_back(folder);
    if (!fs::is_directory(folder) || RunFolder::holds_run(folder)) return;
    remove_contents(folder);
    if (fs::is_empty(folder)) fs::remove(folder);
  }

  // A gathered run may also have folders for nodes that are not in its setup.
  void remove_node_data(const fs::path& nodes) {
    const std::string id = layout::run_folder(setup_.id);
    for (const fs::path& data : std::vector<fs::path>(fs::directory_iterator(nodes), {})) {
      const bool ran = !folder_.gathered() &&
                       std::ranges::count(setup_.nodes, data.filename().string(), &NodeSpec::name) > 0;
      if (std::error_code unreadable; !ran && !fs::exists(data / id, unreadable)) continue;
      clear(data, [&](const fs::path& /*data*/) {
        clear(data / id, std::bind_front(&Remover::remove_all_in, this));
        if (!ran) return;
        remove_file(data / layout::kCurrent);
        remove_file(data / kLockFile);
      });
    }
  }

  // All that lies under the run's id is its own, unless it is another run.
  void remove_all_in(const fs::path& folder) {
    for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
      remove_file(entry);
      clear(entry, std::bind_front(&Remover::remove_all_in, this));
    }
  }

  const RunFolder& folder_;
  const Setup& setup_;
  std::vector<fs::path> links_;
};

}  // namespace

std::vector<fs::path> remove_own_files(const RunFolder& folder) { return Remover(folder).remove(); }

}  // namespace myelin
