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

std::optional<std::vector<BlockPtr>> IntakeLoader::recall(const Tail& tail, Tick from, Tick to) {
  std::vector<BlockPtr> blocks;
  for (Tick tick = from; tick < to; tick += kBlockTicks) {
    const BlockPtr& wanted = tail.block_at(tick);
    const auto known = recalled_.find(tick);
    blocks.push_back(known != recalled_.end() && known->second->digest == wanted->digest ? known->second
                                                                                         : wanted);
  }
  if (std::ranges::none_of(blocks, is_spilled)) return blocks;
  if (std::exchange(reading_, true)) return std::nullopt;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [blocks = std::move(blocks)](Files& files) {
        std::map<Tick, BlockPtr> recalled;
        for (const BlockPtr& block : blocks) recalled[block->from] = with_spikes(files, block);
        return recalled;
      },
      [this](std::map<Tick, BlockPtr> recalled, const std::string& error) {
        reading_ = !error.empty();
        recalled_ = std::move(recalled);
      });
  return std::nullopt;
}

}  // namespace myelin
