// The files of the module log: numbered segments of blocks and checkpoints, of all of a node's modules.
#pragma once

#include <map>
#include <optional>
#include <variant>

#include "platform/files.h"
#include "store/tail.h"

namespace myelin {

using LogRecord = std::variant<BlockPtr, CheckpointPtr>;
using SegmentNumber = std::uint64_t;

std::string segment_path(RunId run, SegmentNumber segment);

// Returns once the records are synced.
void append_to_segment(Files& files, RunId run, SegmentNumber segment, bool is_new,
                       const std::vector<LogRecord>& records);

struct RecoveredLog {
  // For each module, the chain written last, or else the one that reaches furthest.
  std::map<ModuleId, Tail> tails;
  std::vector<SegmentNumber> segments;  // those that could be read
  SegmentNumber next_segment = 0;
  std::vector<std::string> problems;  // anything wrong but a last write that was cut short
};

// With `only_record_from`, the tails have nothing to compute from, and no record before that tick.
RecoveredLog recover_log(Files& files, const Setup& setup, std::optional<Tick> only_record_from = {});

}  // namespace myelin
