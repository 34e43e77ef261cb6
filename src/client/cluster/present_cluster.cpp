#include "client/cluster/present_cluster.h"

#include <map>

#include "base/errors.h"
#include "client/cluster/roll_call.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

std::map<std::string, const NodeSpec*> by_name(const std::vector<NodeSpec>& nodes) {
  std::map<std::string, const NodeSpec*> named;
  for (const NodeSpec& node : nodes) named[node.name] = &node;
  return named;
}

// How many of `nodes` the cluster has at the same address.
std::ptrdiff_t unmoved(const std::vector<NodeSpec>& nodes, const ClusterFile& cluster) {
  return std::ranges::count_if(nodes, [listed = by_name(cluster.nodes)](const NodeSpec& node) {
    const auto found = listed.find(node.name);
    return found != listed.end() && found->second->host == node.host && found->second->port == node.port;
  });
}

std::vector<ClusterFile> clusters_beside(const fs::path& key_file) {
  constexpr std::uintmax_t kMostBytes = 4 << 20;  // spares reading large models
  std::vector<ClusterFile> found;
  std::error_code unreadable;
  for (const auto& entry : fs::directory_iterator(key_file.parent_path(), unreadable)) {
    if (entry.path().extension() != ".toml" || entry.file_size(unreadable) > kMostBytes) continue;
    try {
      ClusterFile cluster = read_cluster_file(entry.path());
      if (fs::equivalent(cluster.key_file, key_file, unreadable)) found.push_back(std::move(cluster));
    } catch (const InputError&) {
      continue;  // a model, most likely
    }
  }
  return found;
}

}  // namespace

std::optional<ClusterFile> find_cluster(const std::vector<NodeSpec>& nodes, const fs::path& recorded,
                                        const fs::path& key_file) {
  std::error_code unreadable;
  std::vector<ClusterFile> found =
      fs::exists(recorded, unreadable) ? std::vector{read_cluster_file(recorded)} : clusters_beside(key_file);
  if (found.empty()) return std::nullopt;
  // A copy of the file from before an edit is older than the file.
  const auto likelihood = [&](const ClusterFile& cluster) {
    return std::pair(unmoved(nodes, cluster) > 0, fs::last_write_time(cluster.file, unreadable));
  };
  ClusterFile& best = *std::ranges::max_element(found, {}, likelihood);
  if (unmoved(nodes, best) == 0 && fs::exists(key_file, unreadable)) {
    const auto up = std::ranges::count_if(call_roll({.nodes = nodes, .key_file = key_file}), &Presence::up);
    // A retired node or two may have been left running.
    if (2 * up > std::ssize(nodes)) return std::nullopt;
  }
  return std::move(best);
}

}  // namespace myelin
