#pragma once

#include <deque>
#include <list>
#include <map>

#include "control/stored_run.h"
#include "node/reader_jobs.h"
#include "store/archived_reads.h"

namespace myelin {

// Answers clients from this node's disk: about runs that it has left, and about what it does not have in
// memory.
class StoredRuns {
 public:
  StoredRuns(Host& host, ReaderJobs& jobs) : host_(host), jobs_(jobs) {}

  // `status` says who this node is.
  void describe(Peer client, RunId run, const msg::StatusRequest& request, msg::Status status);
  void read(Peer client, RunId run, const msg::Read& read);
  void send_setup(Peer client, RunId run);
  // A read, as a job for DiskLane::kArchive.
  std::function<msg::Items(Files&)> reading(RunId run, const msg::Read& read) const;
  // A run's files have been replaced.
  void forget();
  void disconnected(Peer client) { readers_.erase(client); }
  Nanos poll();

 private:
  // Each is used on one disk lane only.
  struct Cache {
    struct Entry {
      RunId run = 0;
      std::int64_t adopted = 0;
      Digest version = 0;
      std::int64_t bytes = 0;
      std::unique_ptr<StoredRun> stored;
    };
    const StoredRun* open(Files& files, RunId run, std::int64_t adopted = 0);
    std::list<Entry> entries;  // the last used comes first
    std::uint64_t failed_reads = 0;
  };

  struct Reader {
    std::deque<std::pair<RunId, msg::Read>> waiting;
    bool on_disk = false;  // the first of them
  };

  // A message, and what else there is to try if that has no items.
  struct Answer {
    Bytes message;
    ArchivePlace archive;
    msg::Items none;
  };

  void answer_next(Peer client, Reader& reader);
  void send(Peer client, Answer answer);

  Host& host_;
  ReaderJobs& jobs_;
  std::shared_ptr<Cache> cache_ = std::make_shared<Cache>();
  std::shared_ptr<Cache> upkeep_cache_ = std::make_shared<Cache>();
  std::size_t describing_ = 0;
  bool sending_setup_ = false;
  std::map<Peer, Reader> readers_;
  ArchivedReads archive_{host_};
  Lifeline lifeline_;
};

}  // namespace myelin
