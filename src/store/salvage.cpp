#include "store/salvage.h"

namespace myelin {

std::vector<BlockPtr> trusted_blocks(const Salvage& salvage, Tick from, std::span<const SavedDigest> saved) {
  Salvage trusted;
  for (const SavedDigest& mark : saved) {
    Digest digest = mark.digest;
    for (auto link = salvage.find(round_down(mark.tick - 1, kBlockTicks));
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
