#pragma once

#include <set>

#include "archive/fork_calls.h"

namespace myelin::archive {

// One call of a command, in steps. A snapshot's pages are checked one in each, since a module that learns
// stops when its own pages wait on the same disk lane.
class ForkJob {
 public:
  ForkJob(RunId run, ByteView request);

  // The answer, after the last one. Throws RunError.
  std::optional<ForkAnswer> step(Files& files);

 private:
  RunId run_;
  ForkRequest request_;
  std::optional<ForkAnswer> answer_;  // which stands if these pages are sound:
  std::vector<FileId> unchecked_;
  std::set<FileId> sound_;
  std::set<FileId> unsound_;
};

}  // namespace myelin::archive
