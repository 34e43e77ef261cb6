#include "node/tail_memory.h"

#include <malloc.h>

#include "placement/memory.h"

namespace myelin {

std::size_t TailMemory::budget(std::size_t usual) {
  if (context_.host.memory_limit() == 0) return SIZE_MAX;
  if (std::exchange(placement_version_, context_.placement.version) != context_.placement.version)
    measure_room();
  return std::max(0.0, std::min(room_ + std::min(static_cast<double>(usual), planned_), ceiling_));
}

bool TailMemory::is_short(std::size_t bytes, std::size_t usual) {
  if (context_.host.memory_limit() == 0) return false;
  const bool lacks = bytes >= budget(usual);
  // The plan has no room for what tails have freed, either.
  constexpr double kNegligibleBytes = 32 << 20;
  most_bytes_ = std::max(most_bytes_, static_cast<double>(bytes));
  if (lacks || most_bytes_ > std::max(room_, kNegligibleBytes)) give_back_what_is_free();
  return lacks;
}

void TailMemory::measure_room() {
  // The rest is for the copies that a repair or a founding makes of them.
  constexpr double kShareOfSpare = 0.25;
  // The process itself, blocks on their way to the disk, and written pages that it has yet to take.
  constexpr double kUnplannedBytes = 48 << 20;
  const Blueprint& run = *context_.run;
  // As in a local run, they may all be under one limit.
  const auto is_here = [&](const NodeSpec& node) { return node.host == run.nodes[context_.self].host; };
  auto spare = static_cast<double>(context_.host.memory_limit());
  planned_ = 0;
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    for (const Holder& holder : context_.placement.holders[module]) {
      if (!holder.computes || !is_here(run.nodes[holder.node])) continue;
      const double bytes = planned_bytes(run.model, run.wiring, run.plan, module);
      spare -= bytes;
      if (holder.node == context_.self) planned_ += bytes;
    }
  }
  const auto sharers = static_cast<double>(std::ranges::count_if(run.nodes, is_here));
  const double own_spare = spare / sharers - model_bytes(run.model);
  room_ = kShareOfSpare * own_spare;
  ceiling_ = planned_ + own_spare - kUnplannedBytes;
}

// Blocks are recovered, fetched and computed by different threads, and each one's arena would keep the most
// that it ever had.
void TailMemory::give_back_what_is_free() {
  constexpr Nanos kGap = 250 * kMillisecond;
  if (context_.now < give_back_at_) return;
  give_back_at_ = kNever;
  context_.host.expect_large_buffers();
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive, [](Files& /*files*/) { return malloc_trim(0); },
      [this](int /*any*/, const std::string& /*error*/) { give_back_at_ = context_.host.now() + kGap; });
}

}  // namespace myelin
