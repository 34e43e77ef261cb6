#include "launch/known_clusters.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/hash.h"
#include "base/text.h"
#include "platform/posix/posix_files.h"
#include "platform/posix/user_folder.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

fs::path state_folder() { return user_folder("XDG_STATE_HOME", ".local/state"); }

// A link to a known file is another cluster, since the template runs in the folder of the link.
std::string place_of(const ClusterFile& cluster) {
  return fs::canonical(cluster.file.parent_path()) / cluster.file.filename();
}

std::string entry_for(const std::string& place) {
  return fmt::format("clusters/{:016x}", hash(bytes_of(place), 0));
}

}  // namespace

void remember_cluster(const ClusterFile& cluster) {
  if (!cluster.can_launch() || is_known_cluster(cluster)) return;
  try {
    if (state_folder().empty()) throw DiskError("HOME is not set");
    const std::string place = place_of(cluster);
    make_durable_folder(state_folder());
    open_files(state_folder())->replace(entry_for(place), bytes_of(place));
  } catch (const DiskError& error) {
    fmt::print(stderr, "{}, so later commands will leave starting these nodes to `myelin cluster up`\n",
               error.what());
  }
}

bool is_known_cluster(const ClusterFile& cluster) {
  if (state_folder().empty()) return false;
  try {
    const std::string place = place_of(cluster);
    return std::ranges::equal(open_files(state_folder())->read(entry_for(place)), bytes_of(place));
  } catch (const DiskError&) {
    return false;
  }
}

}  // namespace myelin
