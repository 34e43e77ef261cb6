#include "cli/own_files.h"

#include <fmt/core.h>

#include <thread>
#include <utility>

#include "base/errors.h"
#include "client/folder/hung_disks.h"
#include "launch/local_processes.h"
#include "platform/posix/disk_watch.h"
#include "platform/posix/posix_files.h"
#include "rover/rover.h"
#include "store/layout.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

class Remover {
 public:
  std::vector<std::string> left;

  static void remove_file(const fs::path& file) {
    if (!fs::is_directory(file) && !is_removed_but_open(file)) fs::remove(file);
    posix::note_disk_progress();
  }

  void clear(const fs::path& folder, const std::function<void(const fs::path&)>& remove_contents) {
    if (fs::is_symlink(folder))
      return left.push_back(folder.string() + " is a link, so it stays with what it leads to");
    if (!fs::is_directory(folder) || RunFolder::holds_run(folder)) return;
    remove_contents(folder);
    std::ranges::move(await_closing(folder), std::back_inserter(left));
    std::error_code error;
    if (fs::is_empty(folder)) fs::remove(folder, error);
    // Where a disk is mounted, the empty folder stays.
    if (error && error != std::errc::device_or_resource_busy)
      throw fs::filesystem_error("cannot remove", folder, error);
  }

  // A gathered run may also have folders for nodes that are not in its setup.
  void remove_node_data(const fs::path& nodes, RunId run, const std::vector<std::string>& names) {
    const std::string id = layout::run_folder(run);
    bool failed = false;
    for (const fs::path& data : std::vector<fs::path>(fs::directory_iterator(nodes), {})) {
      const bool ran = std::ranges::count(names, data.filename().string()) > 0;
      const auto leave = [&](const std::string& reason) {
        // One bad disk must not keep the run for good. More are likelier a matter of rights.
        if (std::exchange(failed, true)) throw;
        left.push_back(fmt::format("{} stays, and may hold a copy of the record: {}", data.string(), reason));
      };
      try {
        std::ranges::move(DiskCaller(data)([=] { return Remover().remove_run_in(data, id, ran); }),
                          std::back_inserter(left));
      } catch (const fs::filesystem_error& error) {
        leave(error.code().message());
      } catch (const HungDisk&) {
        leave(msg::kHungDisk);
      }
    }
  }

 private:
  std::vector<std::string> remove_run_in(const fs::path& data, const std::string& id, bool ran) {
    if (std::error_code unreadable; !ran && !fs::exists(data / id, unreadable)) return {};
    clear(data, [&](const fs::path& /*data*/) {
      clear(data / id, std::bind_front(&Remover::remove_all_in, this));
      if (!ran) return;
      remove_file(data / layout::kCurrent);
      remove_file(data / kLockFile);
    });
    return std::move(left);
  }

  // All that lies under the run's id is its own, unless it is another run.
  void remove_all_in(const fs::path& folder) {
    for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
      remove_file(entry);
      clear(entry, std::bind_front(&Remover::remove_all_in, this));
    }
  }
};

}  // namespace

std::vector<std::string> await_closing(const fs::path& folder) {
  for (int tries = 20;; --tries) {
    std::vector<std::string> left;
    std::error_code unlisted;
    for (const fs::path& file : fs::directory_iterator(folder, unlisted)) {
      if (is_removed_but_open(file)) left.push_back(file.string() + " stays while a program has it open");
    }
    posix::note_disk_progress();
    if (left.empty() || tries == 0) return left;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

OwnFiles::OwnFiles(const Setup& setup, const RunManifest& manifest)
    : run_(setup.id),
      local_(manifest.local),
      logs_(LocalProcesses::log_names(setup, manifest)),
      names_{run_file::kModel, run_file::kLog, run_file::kStartup, run_file::kRoverLock,
             run_file::kResumeLock} {
  if (std::ranges::count(setup.model.sensors, kRangeSensor, &Sensor::name) > 0)
    names_.insert(names_.end(), {run_file::kRoverFigures, run_file::kRoverLateness, run_file::kRoverPath});
  // A cluster's key and file are the user's, wherever they are.
  if (manifest.has_own_nodes()) {
    for (const NodeSpec& node : setup.nodes) nodes_.push_back(node.name);
    names_.insert(names_.end(), {RunManifest().key_file, run_file::kCluster});
  }
  names_.insert(names_.end(), {run_file::kManifest, run_file::kSetup, run_file::kSpareSetup});
}

void OwnFiles::check_absent_from(const fs::path& folder) const {
  const auto check = [](const fs::path& file) {
    if (exists(fs::symlink_status(file))) throw InputError(file.string() + " is in the way of the run's own");
  };
  for (const std::string& name : names_) check(folder / name);
  for (const std::string& log : logs_) check(folder / run_file::kProcessLogs / log);
  for (const std::string& node : nodes_) check(folder / run_file::kNodes / node);
}

std::vector<std::string> OwnFiles::remove_from(const fs::path& folder) const {
  Remover remover;
  if (local_) {
    remover.clear(folder / run_file::kNodes,
                  [&](const fs::path& nodes) { remover.remove_node_data(nodes, run_, nodes_); });
  }
  remover.clear(folder / run_file::kProcessLogs, [&](const fs::path& logs) {
    for (const std::string& log : logs_) Remover::remove_file(logs / log);
  });
  std::error_code unlisted;
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folder, unlisted), {})) {
    if (std::ranges::count(names_, name_to_be(file.filename())) > 0) Remover::remove_file(file);
  }
  for (const std::string& name : names_) Remover::remove_file(folder / name);
  return std::move(remover.left);
}

}  // namespace myelin
