#include "node/confirmation.h"

#include <fmt/core.h>

namespace myelin {

Confirmation::Confirmation(RunContext& context, ModuleLog& log, ModuleId module)
    : context_(context),
      log_(log),
      module_(module),
      confirmed_{log.tail(module).start()},
      heard_(context.run->options.first_tick) {}

void Confirmation::hear(const msg::Source& source) {
  if (source.newest.tick > heard_) rhythm_.note_move(context_.now);
  heard_ = std::max(heard_, source.newest.tick);
  // An old tail never reaches the newest, yet may have the only other copy of what it was compared for.
  expect(source.compared);
  expect(source.newest);
}

void Confirmation::expect(const SavedDigest& saved) {
  constexpr std::size_t kMaxExpected = 64;
  // A parent in lock-step saved within blocks, and a fork may not have the digests of those ticks.
  const Tick inherited = round_down(context_.run->options.forked_at.value_or(0), kBlockTicks);
  if (saved.tick < inherited && saved.tick % kBlockTicks != 0) return;
  expected_[saved.tick] = saved.digest;
  poll();
  // The oldest stay, so that a copy which trails the saved mark reaches some.
  if (expected_.size() > kMaxExpected) expected_.erase(std::prev(expected_.end(), 2));
}

void Confirmation::poll() {
  const Tail& tail = log_.tail(module_);
  for (; !expected_.empty() && expected_.begin()->first <= tail.reach(); expected_.erase(expected_.begin())) {
    const SavedDigest saved{expected_.begin()->first, expected_.begin()->second};
    if (saved.tick <= confirmed_.tick) continue;
    if (tail.matches(saved)) {
      confirmed_ = saved;
    } else if (!wrong_ || context_.failure.empty()) {
      wrong_ = true;
      context_.fail(fmt::format("the copy of module {} on {} differs from the saved one in ticks {} to {}",
                                context_.run->model.part_name(module_),
                                context_.run->nodes[context_.self].name, confirmed_.tick, saved.tick - 1));
    }
  }
}

void Confirmation::start_over() {
  confirmed_ = {log_.tail(module_).start()};
  wrong_ = false;
}

}  // namespace myelin
