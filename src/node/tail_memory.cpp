#include "node/tail_memory.h"

#include <malloc.h>

#include "control/repair/memory_budget.h"
#include "placement/memory.h"

namespace myelin {

std::size_t TailMemory::budget(std::size_t usual) {
  if (context_.host.memory_limit() == 0) return SIZE_MAX;
  const std::pair role(context_.placement.version, std::ranges::count(context_.members, context_.self) > 0);
  if (std::exchange(role_, role) != role) measure_room(role.second);
  const double ceiling = planned_ + unclaimed() - kUnplannedBytes;  // for tails however usual
  return std::max(0.0, std::min(room() + std::min(static_cast<double>(usual), planned_), ceiling));
}

bool TailMemory::is_short(std::size_t bytes, std::size_t usual) {
  if (context_.host.memory_limit() == 0) return false;
  const bool lacks = bytes >= budget(usual);
  // The plan has no room for what tails have freed, either.
  constexpr double kNegligibleBytes = 32 << 20;
  most_bytes_ = std::max(most_bytes_, static_cast<double>(bytes));
  if (lacks || most_bytes_ > std::max(room(), kNegligibleBytes)) give_back_what_is_free();
  return lacks;
}

void TailMemory::measure_room(bool is_member) {
  const Blueprint& run = *context_.run;
  planned_ = 0;
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    const Holder* holder = context_.placement.find(module, context_.self);
    if (holder != nullptr && holder->computes)
      planned_ += planned_bytes(run.model, run.wiring, run.plan, module);
  }
  spare_ = spare_bytes(run, run.wiring, context_.placement, context_.self, context_.host.memory_limit());
  if (is_member) spare_ -= member_bytes(run.model);
  context_.claimed_memory->set_room(static_cast<std::int64_t>(claimable_of(spare_)));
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
