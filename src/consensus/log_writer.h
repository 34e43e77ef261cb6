// Keeps a member's file in step with its LogState, one disk job at a time.
#pragma once

#include "consensus/log_file.h"
#include "platform/lifeline.h"

namespace myelin::consensus {

class LogWriter {
 public:
  // Starts reading the file. What `loaded` is given may not be on disk until the first write.
  LogWriter(Host& host, const LogOptions& options, std::function<void(LoadedLog)> loaded);

  // Writes what has changed, if the disk is free. Returns when it next needs a call.
  Nanos poll(LogState& state, Nanos now);
  // Marks changed that must be synced. A new commit mark alone needs no call.
  void touch() { touched_ = true; }
  // Drops compacted entries from the file at `time`, or sooner.
  void rewrite_by(Nanos time) { rewrite_at_ = std::min(rewrite_at_, time); }

  const Marks& synced() const { return synced_; }
  bool owes_commit_mark(const LogState& state) const {
    return state.commit_mark() > synced_.commit && !failed();
  }
  // Even behind a write that is under way, so nothing may follow it.
  void store_commit_mark(LogState& state) {
    if (owes_commit_mark(state)) write(state, true);
  }
  bool failed() const { return !error_.empty() || hangs_; }
  const std::string& error() const { return error_; }

 private:
  void load();
  void write(LogState& state, bool whole);
  // Ends a disk job. True if it succeeded.
  bool finish(const std::string& error);

  Host& host_;
  NodeId self_;
  NodeId nodes_;
  LogFile file_;
  std::function<void(LoadedLog)> loaded_;  // empty once called
  Lifeline lifeline_;

  Marks synced_;
  bool busy_ = false;
  bool hangs_ = false;
  bool touched_ = false;
  bool appendable_ = false;  // this process wrote the file, and no write to it has failed
  std::string error_;
  Nanos retry_at_ = 0;
  Nanos rewrite_at_ = kNever;
  Nanos commit_due_at_ = kNever;
};

}  // namespace myelin::consensus
