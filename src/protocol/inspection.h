// A client asks a node what its disk holds of a run at this moment. No answer comes from memory.
#pragma once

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

// Positions [from, to) of a stream.
struct StreamRange {
  StreamId stream = 0;
  std::int64_t from = 0;
  std::int64_t to = 0;
  MYELIN_FIELDS(stream, from, to)
};

namespace msg {

// To any node, about any run. The logs come first: what leaves them afterwards is in a chunk by then.
struct Inspect {
  static constexpr std::int64_t kLogs = -1;
  // The start of the chunk to read of every module, and that of the input log's.
  Tick tick = kLogs;
  std::int64_t entry = kLogs;
  Tick saved = 0;  // as the asker knows it
  MYELIN_FIELDS(tick, entry, saved)
  bool operator==(const Inspect&) const = default;

  bool of_logs() const { return tick == kLogs; }
};

struct Inspection {
  Inspect request;
  std::vector<HeldItems> held;
  std::vector<StreamId> damaged_chunks;
  std::vector<std::string> problems;  // any other damage
  // The rest comes with the logs.
  std::vector<StreamRange> states;  // to which a module can be rebuilt, with its synapse lists intact
  std::vector<StreamRange> listed;  // chunks that have a file
  bool module_log_damaged = false;
  bool input_log_damaged = false;
  bool has_setup = false;
  bool has_outcome = false;
  MYELIN_FIELDS(request, held, damaged_chunks, problems, states, listed, module_log_damaged,
                input_log_damaged, has_setup, has_outcome)
};

}  // namespace msg
}  // namespace myelin
