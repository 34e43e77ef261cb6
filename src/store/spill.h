// A node that is short of memory spills blocks: it keeps their digests and counts, and reads the rest
// from the module log when it is needed.
#pragma once

#include <atomic>

#include "platform/record_file.h"
#include "protocol/blocks.h"

namespace myelin {

// A file of the module log, which stays for as long as a spilled block refers to it.
struct SpillFile {
  SpillFile(RunId id, std::string name) : run(id), path(std::move(name)) {}

  const RunId run;
  const std::string path;
  mutable std::atomic<bool> failed = false;  // to give a block back
};

struct SpilledBlock {
  std::shared_ptr<const SpillFile> file;
  std::size_t offset = 0;  // of its record, with the framing
  std::size_t size = 0;
};

// Smaller ones are not worth a read.
inline constexpr std::size_t kLeastSpilledBytes = 8 << 10;

BlockPtr spill(const Block& block, SpilledBlock place);
inline bool is_spilled(const BlockPtr& block) { return block->spilled != nullptr; }

// The rest take blocks of either kind. They throw DiskError.
BlockPtr unspill(Files& files, const BlockPtr& block);
void unspill(Files& files, std::vector<BlockPtr>& blocks);
// Of a spilled one it leaves out the probes and actuator values, and the intake unless asked.
BlockPtr with_spikes(Files& files, const BlockPtr& block, bool with_intake = false);

}  // namespace myelin
