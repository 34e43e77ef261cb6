#include "node/computation.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "store/inherited_blocks.h"

namespace myelin {

bool has_room(const Tail& tail, Tick saved) {
  constexpr Tick kMaxTicks = 8 * kChunkTicks;
  constexpr std::size_t kMaxBytes = 256 << 20;
  return tail.end() - tail.start() < kMaxTicks &&
         (tail.bytes() < kMaxBytes || tail.end() < saved + kFeedHistory);
}

Computation::Computation(RunContext& context, ModuleLog& log, TickPort& port, ModuleId module,
                         std::shared_ptr<const SynapseLists> lists)
    : context_(context), log_(log), port_(port), module_(module) {
  port.post([module, lists = std::move(lists)](Scheduler& scheduler) { scheduler.open(module, lists); });
  start_over();
  poll();
}

Computation::~Computation() {
  output_->heeded = false;
  port_.post([module = module_](Scheduler& scheduler) { scheduler.close(module); });
}

void Computation::start_over() {
  if (output_) output_->heeded = false;
  output_ = std::make_shared<RunnerOutput>();
  output_->take_block = [this](const BlockPtr& block, const CheckpointPtr& checkpoint) {
    take(block, checkpoint);
  };
  output_->fail = [this](const std::string& cause) { fail(": " + cause); };
  checkpoint_ = handed_until_ = -1;
  logged_end_and_room_.reset();
}

void Computation::poll() {
  const Tail& tail = log_.tail(module_);
  RunnerOrders orders{.room_until = room_until(),
                      .wants_checkpoint = std::exchange(checkpoint_wanted_, false)};
  // Neither its own log nor the senders can carry an older tail forward. Its twin will replace it.
  if (tail.end() >= std::max(tail.base(), context_.progress.saved - kLongestReach)) offer_tail(orders);
  const std::pair told(orders.logged_end, orders.room_until);
  if (std::exchange(logged_end_and_room_, told) == told && !orders.checkpoint && !orders.wants_checkpoint)
    return;
  orders.output = output_;
  port_.post([module = module_, orders = std::move(orders)](Scheduler& scheduler) mutable {
    scheduler.order(module, std::move(orders));
  });
}

void Computation::offer_tail(RunnerOrders& orders) {
  const Tail& tail = log_.tail(module_);
  const Tick reached = std::max(tick(), checkpoint_);
  const CheckpointPtr newest = tail.checkpoint_by(tail.end());
  if (reached < tail.start() || reached + 2 * kBlockTicks < newest->tick) {
    orders.checkpoint = newest;
    checkpoint_ = handed_until_ = newest->tick;
    const Tick needed =
        std::max(first_whole_block(context_.run->options, tail), context_.progress.saved - kFeedHistory);
    for (Tick from = round_down(needed, kBlockTicks); from < newest->tick; from += kBlockTicks)
      orders.recent.push_back(tail.block_at(from));
  }
  handed_until_ = std::max(handed_until_, round_down(reached, kBlockTicks));
  for (; handed_until_ < tail.end(); handed_until_ += kBlockTicks)
    orders.logged.push_back(tail.block_at(handed_until_));
  orders.logged_end = tail.end();
}

// Far enough that no tick waits while this thread is held up, unless blocks are large.
Tick Computation::room_until() const {
  constexpr std::size_t kMostBytesAhead = 8 << 20;
  constexpr std::size_t kMostBlocksAhead = 32;
  const Tail& tail = log_.tail(module_);
  if (!has_room(tail, context_.progress.saved)) return tail.end();
  const std::size_t fitting =
      tail.end() > tail.start() ? kMostBytesAhead / tail.block_at(tail.end() - 1)->bytes() : 0;
  return tail.end() + static_cast<Tick>(std::clamp<std::size_t>(fitting, 2, kMostBlocksAhead)) * kBlockTicks;
}

void Computation::take(const BlockPtr& block, const CheckpointPtr& checkpoint) {
  Tail& tail = log_.tail(module_);
  if (block->from < tail.start()) return;
  const bool is_new = block->from == tail.end();
  if (is_new ? !tail.continues_with(*block) : !tail.matches({block->reach(), block->digest}))
    return fail(fmt::format(" differs from its log in ticks {} to {}", block->from, block->reach() - 1));
  if (is_new) tail.extend(block);
  if (checkpoint) tail.add(checkpoint);
}

void Computation::fail(const std::string& failure) {
  context_.fail(fmt::format("module {} on {}{}", context_.run->model.part_name(module_),
                            context_.run->nodes[context_.self].name, failure));
  start_over();
}

}  // namespace myelin
