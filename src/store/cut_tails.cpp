#include "store/cut_tails.h"

#include <algorithm>

namespace myelin {
namespace {

// Its record keeps the later ticks, which no reader gets.
BlockPtr stub_of(const Block& block, const Feeds& feeds, Tick end) {
  auto stub = std::make_shared<Block>(block);
  stub->digest = block.digest_at(end);
  stub->tick_digests.resize(end - block.from);
  MYELIN_WELL_FORMED(block.intake.size() == feeds.into(block.module).size());
  for (std::size_t index = 0; const FeedId id : feeds.into(block.module)) {
    const Feed& feed = feeds[id];
    Raster intake(block.from - feed.reach);
    Raster taken = intake;
    feed.decode(block.intake[index], intake.from(), block.reach() - feed.reach, intake);
    taken.extend(intake, end - feed.reach);
    stub->intake[index++] = feed.encode(taken);
  }
  return stub;
}

}  // namespace

std::optional<std::map<ModuleId, Tail>> cut_tails(Files& files, const Setup& setup, const RecoveredLog& log,
                                                  Tick end) {
  const auto passes = [&](const auto& module) {
    const auto tail = log.tails.find(module.first);
    const bool in_tail = tail != log.tails.end() && tail->second.reach() > end;
    return in_tail || module.second.lower_bound(end) != module.second.end();
  };
  if (std::ranges::none_of(log.places, passes)) return std::nullopt;
  const Feeds feeds(setup.model, Wiring(setup.model));
  std::map<ModuleId, Tail> tails;
  for (const auto& [module, whole] : log.tails) {
    if (whole.checkpoints().front()->tick > end) continue;
    Tail& tail = tails.try_emplace(module, whole.start(), whole.checkpoints().front()).first->second;
    for (Tick tick = whole.start(); tick < std::min(end, whole.reach()); tick += kBlockTicks) {
      const BlockPtr& block = whole.block_at(tick);
      tail.extend(block->reach() > end && !block->tick_digests.empty()
                      ? stub_of(*unspill(files, block), feeds, end)
                      : block);
    }
    for (const CheckpointPtr& checkpoint : whole.checkpoints()) tail.add(checkpoint);
  }
  return tails;
}

}  // namespace myelin
