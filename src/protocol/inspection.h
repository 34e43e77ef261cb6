// A client asks a node what its disk holds of a run at this moment. No answer comes from memory.
#pragma once

#include <map>

#include "protocol/archive_place.h"
#include "protocol/blocks.h"

namespace myelin {

// Consecutive items of a stream that a disk holds intact.
struct HeldItems {
  StreamId stream = 0;
  std::int64_t from = 0;
  std::vector<Digest> hashes;
  // The items from this position on are not known to be committed, so they may rightly differ from others.
  std::int64_t firm_to = INT64_MAX;
  std::uint64_t bytes = 0;
  MYELIN_FIELDS(stream, from, hashes, firm_to, bytes)

  std::int64_t to() const { return from + std::ssize(hashes) * positions_per_item(stream); }
};

namespace msg {

// To any node, about any run. The logs come first: what leaves them afterwards is in a chunk by then.
struct Inspect {
  static constexpr std::int64_t kLogs = -1;
  // The start of the chunk to read of every module, and that of the input log's.
  Tick tick = kLogs;
  std::int64_t entry = kLogs;
  Tick saved = 0;      // as the asker knows it
  bool brief = false;  // with the logs: other files are not read for damage
  // By a node's name: the modules that it is to look up in the run's archive, after its own disk.
  ArchivePlace archive;
  std::map<std::string, std::vector<ModuleId>> archive_readers;
  MYELIN_FIELDS(tick, entry, saved, brief, archive, archive_readers)
  static constexpr std::size_t kFixedFields = 4;
  bool operator==(const Inspect&) const = default;

  bool of_logs() const { return tick == kLogs; }
};

struct Inspection {
  Inspect request;
  std::vector<HeldItems> held;
  Bytes inventory;                    // an archive::Inventory. That of chunks lists only the damaged ones
  std::vector<std::string> problems;  // with the disk, and not with the run's files
  bool at_work = false;               // this is no answer yet. With a problem, the disk hangs
  bool draining = false;              // or drained, so its copies may go at any time
  std::vector<HeldItems> archived;
  Tick kept_from = 0;  // in a live run with `--keep`, once the disk has been read
  MYELIN_FIELDS(request, held, inventory, problems, at_work, draining, archived, kept_from)
  static constexpr std::size_t kFixedFields = 6;
};

}  // namespace msg
}  // namespace myelin
