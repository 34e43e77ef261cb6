// A member's one file: a record with the whole log, then one record for each sync.
#pragma once

#include <optional>

#include "consensus/log_state.h"

namespace myelin::consensus {

struct LogRecord {
  Marks marks;
  Suffix suffix;
  // Store formats up to 3 have the file's identity and a time here. Nothing reads them.
  Digest unused_identity = 0;
  Nanos unused_time = 0;
  MYELIN_FIELDS(marks, suffix, unused_identity, unused_time)
};

struct LoadedLog {
  std::optional<LogState> state;  // up to the first damage
  bool damaged = false;           // more is unreadable than a crash explains
  bool spoiled = false;           // more than a write that was cut short explains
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
  // These are durable on return. The first copies no large entry, nor the snapshot.
  void replace(Files& files, const Marks& marks, const LogState& log) const;
  void replace(Files& files, const LogRecord& whole) const;
  void extend(Files& files, const LogRecord& change) const;

 private:
  void frame(Bytes& file, const LogRecord& record) const;

  std::string path_;
  std::string kept_path_;
  Digest salt_;
  Bytes marker_;  // opens every record, so that records beyond a damaged one can be seen
};

}  // namespace myelin::consensus
