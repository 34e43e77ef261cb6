#include "store/salvage.h"

#include <map>

#include "base/codec.h"
#include "base/errors.h"
#include "platform/record_file.h"
#include "store/layout.h"
#include "store/log_segments.h"

namespace myelin {
namespace {

// By their first tick and their digest.
using Blocks = std::map<std::pair<Tick, Digest>, BlockPtr>;

void collect(ByteView segment, RunId run, ModuleId module, Blocks& blocks) {
  for (const ByteView bytes : salvage_records(segment, run)) {
    const auto record = decode<LogRecord>(bytes);
    const auto* block = std::get_if<BlockPtr>(&record);
    if (block != nullptr && *block && (*block)->module == module)
      blocks[{(*block)->from, (*block)->digest}] = *block;
  }
}

}  // namespace

std::vector<Bytes> salvage_items(Files& files, RunId run, ModuleId module, Tick from,
                                 std::span<const SavedDigest> saved) {
  Blocks blocks;
  for (const std::string& name : files.list(layout::module_log(run))) {
    try {
      collect(files.read(layout::module_log(run) + '/' + name), run, module, blocks);
    } catch (const RunError&) {
      continue;  // the other segments may do
    }
  }
  std::map<Tick, BlockPtr> trusted;
  for (const SavedDigest& mark : saved) {
    for (auto link = blocks.find({round_down(mark.tick - 1, kBlockTicks), mark.digest});
         link != blocks.end() && trusted.emplace(link->second->from, link->second).second;)
      link = blocks.find({link->second->from - kBlockTicks, link->second->previous});
  }
  std::vector<Bytes> items;
  std::size_t bytes = 0;
  const Tick stop = round_down(from, kChunkTicks) + kChunkTicks;
  for (Tick tick = round_down(from, kBlockTicks);
       tick < stop && trusted.contains(tick) && bytes < kAnswerBytesFromDisk; tick += kBlockTicks)
    bytes += items.emplace_back(trusted[tick]->record).size();
  return items;
}

}  // namespace myelin
