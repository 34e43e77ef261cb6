#pragma once

#include "store/page_store.h"

namespace myelin {

// Reads a checkpoint's pages for a runner, in order, as they reach the disk. Only a few are in memory at
// once.
class PageLoader {
 public:
  PageLoader(const RunOptions& options, PageStore& store, CheckpointPtr checkpoint)
      : options_(options), store_(store), checkpoint_(std::move(checkpoint)) {}

  const CheckpointPtr& checkpoint() const { return checkpoint_; }
  // Gives those that have been read since the last call.
  std::vector<std::pair<FileId, Bytes>> poll();
  // The runner has finished with one.
  void absorbed() { ++absorbed_; }
  bool finished() const { return absorbed_ == checkpoint_->pages.size(); }

 private:
  const RunOptions& options_;
  PageStore& store_;
  const CheckpointPtr checkpoint_;
  std::size_t next_ = 0;
  std::size_t absorbed_ = 0;
  bool reading_ = false;
  std::vector<std::pair<FileId, Bytes>> read_;
  Lifeline lifeline_;
};

}  // namespace myelin
