#include "client/folder/stored_disks.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "client/folder/node_data.h"
#include "consensus/kept_log.h"
#include "control/founding/generation_files.h"
#include "control/founding/quorum.h"
#include "store/layout.h"

namespace myelin {
namespace {

// The logs tell which is the newest only if none was written while they were read.
bool is_still_at_rest(const RunFolder& folder) {
  return !folder.any_node_running() && folder.as_it_is_now().manifest().ports == folder.manifest().ports;
}

// False if it cannot be written. A folder that is away, or its empty mount point, must not pass for the
// member's disk.
bool change_log(const RunFolder& folder, NodeId member, const std::function<void(Files&)>& change) {
  const std::string log = layout::input_log(folder.setup()->id);
  // The folder may come from anyone. Its own path has no link.
  const auto is_inside = [log](const std::filesystem::path& data) {
    std::error_code unreadable;
    return weakly_canonical(data / log, unreadable) == data / log;
  };
  try {
    if (!on_node_data(folder, member, is_inside)) return false;
    bool has_log = false;
    DiskCaller(folder.node_data(member)).to_its_end([&] {
      const std::unique_ptr<Files> disk = open_existing_files(folder.node_data(member));
      has_log = !disk->list(log).empty();
      if (has_log) change(*disk);
    });
    return has_log;
  } catch (const DiskError&) {
    return false;
  }
}

Quorum quorum_of(const RunFolder& folder, std::span<const ReplicaState> found) {
  std::vector<Replica> nodes;
  for (NodeId node = 0; node < found.size(); ++node) {
    const NodeSpec& spec = folder.setup()->nodes[node];
    if (!spec.retired) nodes.push_back({spec.name, &found[node]});
  }
  return find_quorum(nodes, {});
}

// Of a founding that died, only a later seed may say that its entries are committed. The first must too.
void commit_first_seeds(const RunFolder& folder, std::span<const ReplicaState> logs, const Quorum& quorum) {
  const RunId run = folder.setup()->id;
  for (NodeId node = 0; node < logs.size(); ++node) {
    const ReplicaState& log = logs[node];
    if (log.has_log() && log.generation == quorum.generation && log.is_first_seed() &&
        log.end() <= quorum.readable && is_still_at_rest(folder))
      change_log(folder, node,
                 [&](Files& disk) { keep_commit_mark(disk, layout::input_log(run), run, log.end()); });
  }
}

}  // namespace

std::optional<Outcome> gathered_outcome(const RunFolder& folder, std::vector<std::string>& problems) {
  const Setup& setup = *folder.setup();
  std::optional<Outcome> found;
  for (NodeId node = 0; node < setup.nodes.size(); ++node) {
    try {
      if (auto outcome = read_outcome(*open_files(folder.node_data(node)), setup.id)) {
        found = std::move(outcome);
      } else {
        problems.push_back(fmt::format("nodes/{}/{} is missing or damaged", setup.nodes[node].name,
                                       layout::outcome(setup.id)));
      }
    } catch (const DiskError& error) {
      problems.emplace_back(error.what());
    }
  }
  return found;
}

StoredDisks::StoredDisks(const RunFolder& folder) : disk_of_(folder.setup()->nodes.size()) {
  std::vector<Files*> disks;
  for (NodeId node = 0; node < disk_of_.size(); ++node) {
    std::unique_ptr<Files> files = read_node_data(folder, node);
    if (!files) continue;
    disk_of_[node] = disks.size();
    disks.push_back(files_.emplace_back(std::move(files)).get());
  }
  if (disks.empty()) throw RunError((folder.path() / run_file::kNodes).string() + " holds no node's data");
  run_.emplace(folder.setup(), disks);
  // A gathered run has no input log to fall back on.
  if (std::vector<std::string> problems;
      folder.gathered() && !run_->progress().over() && !gathered_outcome(folder, problems))
    throw RunError("cannot tell whether the record is whole, since no outcome can be read: " +
                   problems.at(0));
  const std::vector<ReplicaState> found = replicas();
  const Quorum quorum = quorum_of(folder, found);
  check_one_history(folder, found, quorum);
  commit_first_seeds(folder, found, quorum);
  const bool copied = quorum.lone_entries && quorum.shown && quorum.newest.state->had_a_leader() &&
                      copy_log(folder, quorum.newest.state - found.data(), *quorum.newest.state);
  if (copied || quorum.readable > run_->progress().entries)
    run_.emplace(folder.setup(), disks, quorum.readable);
}

bool StoredDisks::leave_doubt(const RunFolder& folder) const {
  const std::vector<ReplicaState> found = replicas();
  const Quorum quorum = quorum_of(folder, found);
  return std::ranges::any_of(found, &ReplicaState::silent) || quorum.withheld() ||
         (!folder.gathered() && !quorum.doubt.empty());
}

// Read together, the disks all seem to have the newest log's marks, so each is asked by itself.
void StoredDisks::check_one_history(const RunFolder& folder, std::vector<ReplicaState> logs,
                                    const Quorum& quorum) {
  const auto has_another_ballot = [&](const ReplicaState& log) {
    return log.has_log() && log.commit > 0 && log.ballot() != quorum.newest.state->ballot();
  };
  if (quorum.newest.state == nullptr || std::ranges::none_of(logs, has_another_ballot)) return;
  std::vector<Replica> nodes;
  for (NodeId node = 0; node < logs.size(); ++node) {
    const NodeSpec& spec = folder.setup()->nodes[node];
    if (spec.retired || !logs[node].has_log()) continue;
    logs[node] = read_replica(files(disk_of(node).value()), folder.setup()->id, folder.setup());
    nodes.push_back({spec.name, &logs[node]});
  }
  if (const Quorum apart = find_quorum(nodes, {}); apart.rivals)
    throw RunError("the run cannot be read: " + apart.doubt);
}

bool StoredDisks::copy_log(const RunFolder& folder, NodeId source, const ReplicaState& log) {
  const RunId run = folder.setup()->id;
  const auto disk = [&](NodeId node) -> Files& { return files(disk_of(node).value()); };
  const auto file = if_readable([&] {
    const auto [epoch, round, leader, incarnation, end] = log.position;
    return committed_log_file(disk(source), layout::input_log(run), run,
                              {{epoch, round, leader, incarnation}, end});
  });
  if (!file || !is_still_at_rest(folder)) return false;
  const auto keep = [&](Files& own) { keep_log(own, layout::input_log(run), run, *file); };
  const bool copied = std::ranges::any_of(
      run_->members(), [&](NodeId member) { return member != source && change_log(folder, member, keep); });
  // A member that has started meanwhile has not read the copy.
  return copied && is_still_at_rest(folder);
}

std::vector<ReplicaState> StoredDisks::replicas() const {
  std::vector<ReplicaState> found;
  found.reserve(disk_of_.size());
  for (const auto& disk : disk_of_)
    found.push_back(disk ? run_->replica(*disk) : ReplicaState{ReplicaState::Log::kNone});
  return found;
}

}  // namespace myelin
