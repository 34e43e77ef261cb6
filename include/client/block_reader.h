#pragma once

#include "client/stream_reader.h"

namespace myelin {

// Ticks [from, to) of some modules, within one block.
struct BlockRow {
  Tick from = 0;
  Tick to = 0;
  std::vector<RecordBlock> blocks;                              // one for each of BlockReader::modules
  Tick first() const { return round_down(from, kBlockTicks); }  // the tick that the blocks begin with
};

// Steps through the records of several modules, or parts of them, side by side.
class BlockReader {
 public:
  // Reads `modules` over the selection's ticks.
  BlockReader(const RunFolder& folder, std::vector<ModuleId> modules, const Selection& selection);
  // Ticks [from, to), which that reader knows to be saved.
  BlockReader(StreamReader reader, std::vector<ModuleId> modules, Tick from, Tick to);

  const std::vector<ModuleId>& modules() const { return modules_; }
  // Overwrites `row`. False at the end. Throws RunError.
  bool next(BlockRow& row);
  // The same, and gives the row to `use`. If that throws, so does every later call: the rest would leave a
  // gap.
  bool use_next(BlockRow& row, const std::function<void()>& use);
  // Whether next() would return within that time.
  bool wait(Nanos timeout);

 private:
  struct Cursor {
    StreamReader::Handle stream;
    ItemRange piece;
  };

  StreamReader reader_;
  std::vector<ModuleId> modules_;
  std::vector<Cursor> cursors_;
  Tick next_;
  bool half_used_ = false;
};

}  // namespace myelin
