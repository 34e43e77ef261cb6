// A member's one file: a record with the whole log, then one record for each sync.
#pragma once

#include <optional>

#include "consensus/log_state.h"

namespace myelin::consensus {

struct LogRecord {
  Marks marks;
  Suffix suffix;
  Digest file = 0;    // in the second record: which file this is, so that a copy shows
  Nanos written = 0;  // from the second on, by the disk's clock, so that a copy over this file shows
  MYELIN_FIELDS(marks, suffix, file, written)
};

struct LoadedLog {
  std::optional<LogState> state;  // up to the first damage
  bool damaged = false;           // more is unreadable than a crash explains
  bool spoiled = false;           // more than a write that was cut short explains
  Digest file = 0;
  Nanos written = 0;
};

// All calls block, and throw DiskError.
class LogFile {
 public:
  LogFile(const std::string& folder, Digest salt);

  const std::string& path() const { return path_; }
  const std::string& kept_path() const { return kept_path_; }  // see kept_log.h
  // A file that names a member from `nodes` up is damaged.
  LoadedLog load(Files& files, NodeId nodes = kNoNode) const;
  LoadedLog parse(ByteView file, NodeId nodes = kNoNode) const;
  Bytes file_of(const LogRecord& whole) const;
  // Both are durable on return.
  void replace(Files& files, const LogRecord& whole) const;
  void extend(Files& files, LogRecord change) const;

 private:
  void frame(Bytes& file, const LogRecord& record) const;

  std::string path_;
  std::string kept_path_;
  Digest salt_;
  Bytes marker_;  // opens every record, so that records beyond a damaged one can be seen
};

}  // namespace myelin::consensus
