#pragma once

#include <list>

#include "control/stored_run.h"
#include "platform/lifeline.h"

namespace myelin {

// Answers clients from this node's disk: about runs that it has left, and about what it does not have in
// memory.
class StoredRuns {
 public:
  explicit StoredRuns(Host& host) : host_(host) {}

  // `status` says who this node is.
  void describe(Peer client, RunId run, std::uint32_t generation, msg::Status status);
  void read(Peer client, RunId run, const msg::Read& read);
  // The same read, as a job for DiskLane::kArchive.
  std::function<msg::Items(Files&)> reading(RunId run, const msg::Read& read) const;
  // A run's files have been replaced.
  void forget();

 private:
  // Used only on the archive's disk lane.
  struct Cache {
    struct Entry {
      RunId run = 0;
      Digest version = 0;
      std::int64_t bytes = 0;
      std::unique_ptr<StoredRun> stored;
    };
    const StoredRun* open(Files& files, RunId run);
    std::list<Entry> entries;  // the last used comes first
    std::uint64_t failed_reads = 0;
  };

  void answer(Peer client, RunId run, std::function<std::optional<Message>(const StoredRun*)> make);

  Host& host_;
  std::shared_ptr<Cache> cache_ = std::make_shared<Cache>();
  std::size_t queued_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
