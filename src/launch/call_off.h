// The nodes cannot stop what a `resume` has yet to order. So a `stop` leaves word for any `resume` that began
// before it: in a file which that holds in the run's folder, and on a cluster's nodes for one from elsewhere.
#pragma once

#include "client/cluster/cluster_view.h"
#include "client/folder/run_folder.h"

namespace myelin {

void call_off_resumes(const RunFolder& folder);

// Whether a `resume` has that folder, as far as its disk tells.
bool is_being_resumed(const RunFolder& folder);

// A `resume` makes this before anything else.
class CallOffWatch {
 public:
  explicit CallOffWatch(const std::filesystem::path& folder);

  // Another `resume` has the folder.
  bool has_rival() const { return has_rival_; }
  bool called_off(const ClusterView& cluster) const;

 private:
  Nanos began_;
  std::unique_ptr<Files> files_;
  std::shared_ptr<void> lock_;
  std::int64_t first_size_ = 0;  // a command that was killed has left its file
  bool has_rival_ = false;
};

}  // namespace myelin
