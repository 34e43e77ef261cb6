// One disk's log, whole, from which the log can be founded anew with other members.
#pragma once

#include "consensus/messages.h"

namespace myelin {

struct LogCopy {
  std::uint32_t generation = 0;
  std::vector<NodeId> members;
  consensus::Position
      position;  // within a generation, the greatest of two members' has every committed entry
  LogIndex commit = 0;
  LogIndex first = 0;  // the index of entries[0]
  Bytes snapshot;      // the state before it; empty at 0
  std::vector<Bytes> entries;
  std::vector<NodeId> predecessors;        // for seeding: the members of the generation before
  std::vector<std::string> written_off{};  // likewise: see Marks
  Bytes setup_file{};  // likewise, if a new member has none: it could not answer for its log without
  MYELIN_FIELDS(generation, members, position, commit, first, snapshot, entries, predecessors, written_off,
                setup_file)
};

// Of a file that could not be read, and so can be neither copied nor known to be superfluous. It stays.
inline constexpr const char* kUnreadableSuffix = ".unreadable";

std::uint32_t generation_of(const consensus::Epoch& epoch);

// These throw DiskError. Nothing if the disk has no log.
std::optional<LogCopy> read_log_copy(Files& files, const std::string& folder, Digest salt);
// Makes this the disk's log, and sets aside the one that it had. Of a fork's, every entry is committed.
void seed_log(Files& files, const std::string& folder, Digest salt, LogCopy log);
// Into the folder `FOLDER-earlier`, where its files stay until the run is deleted.
void copy_log_aside(Files& files, const std::string& folder);
void set_log_aside(Files& files, const std::string& folder);
std::string earlier_logs(const std::string& folder);  // where they go
void remove_all_but(Files& files, const std::string& folder, const std::string& kept);

}  // namespace myelin
