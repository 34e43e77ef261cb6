// The files of the module log: numbered segments of blocks and checkpoints, of all of a node's modules.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <variant>

#include "platform/record_file.h"
#include "store/salvage.h"
#include "store/spill.h"
#include "store/tail.h"

namespace myelin {

using LogRecord = std::variant<BlockPtr, CheckpointPtr>;
using SegmentNumber = std::uint64_t;

// Good records with the same key are interchangeable.
struct RecordKey {
  ModuleId module = 0;
  Tick tick = 0;
  Tick reach = -1;  // of a block
  bool is_block() const { return reach >= 0; }
  auto operator<=>(const RecordKey&) const = default;
};
RecordKey key_of(const LogRecord& record);

std::string segment_path(RunId run, SegmentNumber segment);
// Also true of a file of kept tails or of fragments, and of one that was set aside.
bool is_segment_name(const std::string& name);

struct SegmentRecord {
  ByteView bytes;
  std::size_t end = 0;  // in the file
  bool beyond_damage = false;
};

// Visits every intact record, reading a part at a time, since a segment may have hundreds of megabytes. False
// unless it is whole or torn.
bool read_segment(Files& files, const std::string& path, RunId run,
                  const std::function<void(const SegmentRecord&)>& visit);

// A spilled block is read for this.
Bytes encode_logged(Files& files, const LogRecord& record);
// Returns once the records are synced, and says where they are.
std::vector<FileExtent> append_to_segment(Files& files, RunId run, SegmentNumber segment, bool is_new,
                                          const std::vector<LogRecord>& records);

// Null if it is no longer there, or is damaged. Throws DiskError if it cannot be read.
BlockPtr read_block(Files& files, RunId run, const FileExtent& place);

// Of a block's item in the record.
struct ItemSummary {
  Digest hash = 0;
  std::size_t bytes = 0;
};

struct RecoveredLog {
  // For each module, the chain written last, or else the one that reaches furthest.
  std::map<ModuleId, Tail> tails;
  // Where damage has left one of those too late a start to go on from: the chain before the damage.
  std::map<ModuleId, Tail> to_mend;
  std::vector<SegmentNumber> segments;  // those that could be read
  SegmentNumber next_segment = 0;
  std::vector<std::string> problems;          // anything wrong but a last write that was cut short
  std::map<std::string, std::string> unread;  // by path, those of the problems that are errors and may pass
  std::map<ModuleId, std::map<Tick, FileExtent>> places;  // of the blocks
  std::map<ModuleId, Digest> fragments;     // of the keys of all intact records, in a chain or not
  std::map<ModuleId, Salvage> salvage;      // with problems, or records that are in no tail
  std::map<BlockPtr, ItemSummary> items;    // with `only_record_from`
  std::map<LogRecord, FileExtent> origins;  // likewise: where the whole records are
  std::vector<std::shared_ptr<const SpillFile>> spill_files;
};

// How much of a record is kept in memory.
enum class Load : std::uint8_t {
  kNothing,  // it is left on the disk, as empty salvage
  kLink,     // what holds the chain together: nothing to read or to compute from
  kSpilled,  // see spill.h. Stubs and checkpoints are loaded all the same
  kAll
};
using ChooseLoad = std::function<Load(const RecordKey&)>;

// With `only_record_from`, the tails have nothing to compute from, and no record before that tick.
// `only_modules`, if there are any, are in order.
RecoveredLog recover_log(Files& files, const Setup& setup, std::optional<Tick> only_record_from = {},
                         std::span<const ModuleId> only_modules = {}, const ChooseLoad& choose = {});

}  // namespace myelin
