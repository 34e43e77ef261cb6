#pragma once

#include <list>

#include "archive/service.h"
#include "control/stored_run.h"
#include "platform/lifeline.h"

namespace myelin {

// Answers clients about runs that this node has left, from its disk.
class PastRuns {
 public:
  PastRuns(Host& host, const archive::Service& archive) : host_(host), archive_(archive) {}

  // `status` says who this node is.
  void describe(Peer client, RunId run, msg::Status status);
  void read(Peer client, RunId run, const msg::Read& read);
  // The node is about to change that run's files.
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
    const StoredRun* open(Files& files, RunId run, Digest version);
    std::list<Entry> entries;  // the last used comes first
  };

  void answer(Peer client, RunId run, std::function<std::optional<Message>(const StoredRun*)> make);

  Host& host_;
  const archive::Service& archive_;
  std::shared_ptr<Cache> cache_ = std::make_shared<Cache>();
  std::size_t queued_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
