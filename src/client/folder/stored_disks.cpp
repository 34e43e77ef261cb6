#include "client/folder/stored_disks.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "client/folder/node_data.h"
#include "consensus/kept_log.h"
#include "control/founding/quorum.h"
#include "store/layout.h"

namespace myelin {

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
  std::vector<Replica> nodes;
  for (NodeId node = 0; node < found.size(); ++node) {
    const NodeSpec& spec = folder.setup()->nodes[node];
    if (!spec.retired) nodes.push_back({spec.name, &found[node]});
  }
  const Quorum quorum = find_quorum(nodes, {});
  const bool copied = quorum.lone_entries && quorum.shown &&
                      copy_log(folder, quorum.newest.state - found.data(), *quorum.newest.state);
  if (copied || quorum.readable > run_->progress().entries)
    run_.emplace(folder.setup(), disks, quorum.readable);
}

bool StoredDisks::copy_log(const RunFolder& folder, NodeId source, const ReplicaState& log) {
  const RunId run = folder.setup()->id;
  const auto disk = [&](NodeId node) -> Files& { return files(disk_of(node).value()); };
  const auto file = if_readable([&] {
    const auto [epoch, round, leader, incarnation, end] = log.position;
    return committed_log_file(disk(source), layout::input_log(run), run,
                              {{epoch, round, leader, incarnation}, end});
  });
  // The logs tell which is the newest only if none was written while they were read.
  const auto still_at_rest = [&] {
    return !folder.any_node_running() && folder.as_it_is_now().manifest().ports == folder.manifest().ports;
  };
  if (!file || !still_at_rest()) return false;
  const bool copied = std::ranges::any_of(run_->members(), [&](NodeId member) {
    return member != source && disk_of(member) && if_readable([&] {
             keep_log(disk(member), layout::input_log(run), run, *file);
             return true;
           });
  });
  // A member that has started meanwhile has not read the copy.
  return copied && still_at_rest();
}

std::vector<ReplicaState> StoredDisks::replicas() const {
  std::vector<ReplicaState> found;
  found.reserve(disk_of_.size());
  for (const auto& disk : disk_of_)
    found.push_back(disk ? run_->replica(*disk) : ReplicaState{ReplicaState::Log::kNone});
  return found;
}

}  // namespace myelin
