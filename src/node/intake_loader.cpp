#include "node/intake_loader.h"

#include "store/spill.h"

namespace myelin {

BlockPtr IntakeLoader::take(const Tail& tail, Tick from, Tick runner) {
  constexpr std::size_t kBytesAtOnce = 4 << 20;
  const BlockPtr& wanted = tail.block_at(from);
  if (!is_spilled(wanted)) return wanted;
  if (const auto loaded = loaded_.extract(from); loaded && loaded.mapped()->digest == wanted->digest)
    return loaded.mapped();
  const Tick span = static_cast<Tick>(1 + kBytesAtOnce / wanted->bytes()) * kBlockTicks;
  if (from > runner + span || std::exchange(reading_, true)) return nullptr;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [spilled = tail.blocks(from, std::min(from + span, tail.end()))](Files& files) {
        std::map<Tick, BlockPtr> blocks;
        for (const BlockPtr& block : spilled) blocks[block->from] = unspill(files, block);
        return blocks;
      },
      [this](std::map<Tick, BlockPtr> blocks, const std::string& error) {
        reading_ = !error.empty();
        loaded_ = std::move(blocks);
      });
  return nullptr;
}

}  // namespace myelin
