#include "client/stored_disks.h"

#include "base/errors.h"
#include "platform/posix/posix_files.h"

namespace myelin {

StoredDisks::StoredDisks(const RunFolder& folder) : disk_of_(folder.setup()->nodes.size()) {
  std::vector<Files*> disks;
  for (NodeId node = 0; node < disk_of_.size(); ++node) {
    std::error_code unreadable;
    if (!std::filesystem::is_directory(folder.node_data(node), unreadable)) continue;
    disk_of_[node] = disks.size();
    disks.push_back(files_.emplace_back(open_files(folder.node_data(node))).get());
  }
  if (disks.empty()) throw RunError((folder.path() / run_file::kNodes).string() + " holds no node's data");
  run_.emplace(folder.setup(), std::move(disks));
}

std::vector<std::int64_t> StoredDisks::entries_known() const {
  std::vector<std::int64_t> known;
  known.reserve(disk_of_.size());
  for (const auto& disk : disk_of_) known.push_back(disk ? run_->entries_known(*disk) : kCannotTell);
  return known;
}

}  // namespace myelin
