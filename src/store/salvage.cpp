#include "store/salvage.h"

namespace myelin {

std::vector<BlockPtr> trusted_blocks(const Salvage& salvage, Tick from, Tick limit,
                                     std::span<const SavedDigest> saved) {
  Salvage trusted;
  for (const SavedDigest& mark : saved) {
    const auto last = salvage.find(round_down(mark.tick - 1, kBlockTicks));
    if (last == salvage.end()) continue;
    const Block& block = *last->second;
    if (mark.tick <= block.from || mark.tick > block.reach() || block.digest_at(mark.tick) != mark.digest)
      continue;
    // A tick's digest says nothing of the later ticks of its block.
    if (block.tick_digests.empty() || mark.tick >= std::min(limit, block.to())) trusted.insert(*last);
    Digest digest = block.previous;
    for (auto link = salvage.find(block.from - kBlockTicks);
         link != salvage.end() && link->second->digest == digest && trusted.insert(*link).second;
         link = salvage.find(link->first - kBlockTicks))
      digest = link->second->previous;
  }
  std::vector<BlockPtr> blocks;
  const Tick stop = round_down(from, kChunkTicks) + kChunkTicks;
  for (Tick tick = round_down(from, kBlockTicks); tick < stop && trusted.contains(tick); tick += kBlockTicks)
    blocks.push_back(trusted[tick]);
  return blocks;
}

}  // namespace myelin
