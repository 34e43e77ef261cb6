// Reads of the record that a node's own disk has no chunk for.
#pragma once

#include <set>

#include "protocol/messages.h"
#include "store/archive_jobs.h"

namespace myelin {

// Whether an answer without items may yet be filled from the run's archive.
inline bool may_be_archived(const msg::Items& none) {
  return none.stream != kLogStream && none.from >= 0 &&
         round_down(none.from, kChunkTicks) + kChunkTicks <= none.limit;
}

// The same answer with the archive's items, if it has a good copy. Throws DiskError.
msg::Items with_archived_items(ArchiveFolder& archive, msg::Items none, std::size_t answer_bytes);

class ArchivedReads {
 public:
  explicit ArchivedReads(Host& host) : jobs_(host) {}

  // `done` gets a whole message, or no bytes and perhaps an error. It is dropped if the same read is under
  // way. With `only_vouches` the message says msg::Items::archived.
  using Done = std::function<void(Bytes, const std::string&)>;
  void read(Peer asker, const ArchivePlace& place, msg::Items none, bool only_vouches, Done done);
  Nanos poll() { return jobs_.poll(); }

 private:
  ArchiveJobs jobs_;
  std::set<std::tuple<Peer, RunId, StreamId, Tick>> under_way_;
};

}  // namespace myelin
