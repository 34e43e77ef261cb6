#pragma once

#include "store/file_fetcher.h"
#include "store/snapshots.h"

namespace myelin {

// Finds a recent tick from which some modules can be computed: one at which nodes have a snapshot of each, or
// else the run's first. Those that it fetches stay on this disk, for the next search.
class StartSearch {
 public:
  StartSearch(RunContext& context, std::vector<ModuleId> parts, Tick latest);

  // False if it has not asked for that.
  bool receive(NodeId from, msg::FileCopy& file);
  void poll() { fetcher_.poll(); }

  bool done() const { return number_ < 0 || found_.size() == parts_.size(); }
  Tick tick() const {
    return number_ < 0 ? context_.run->options.first_tick : context_.run->options.snapshots[number_];
  }
  // One for each part, or none at the first tick.
  std::vector<Snapshot> take() { return std::move(found_); }

 private:
  struct Fetched {
    std::optional<Snapshot> snapshot;
    std::vector<Bytes> pages;
  };

  void fetch_next();
  void hear(const FileFetcher::Attempt& attempt);

  RunContext& context_;
  const std::vector<ModuleId> parts_;
  std::int64_t number_;      // of the snapshot in hand
  std::int64_t stride_ = 1;  // back from one that is lacking. Each costs a round of all nodes
  std::vector<Snapshot> found_;
  std::shared_ptr<Fetched> next_ = std::make_shared<Fetched>();
  FileFetcher fetcher_;
};

}  // namespace myelin
