#include "node/computation.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/leads.h"
#include "store/inherited_blocks.h"

namespace myelin {

bool has_room(const Tail& tail, Tick saved, bool learns, bool memory_is_short) {
  constexpr Tick kMaxTicks = 8 * kChunkTicks;
  // It must always get to a checkpoint behind which it can be pruned. Those of a module that learns may be
  // further apart than that, and a holder that does not compute is given them only along with new blocks.
  const CheckpointPtr newest = tail.checkpoint_by(tail.end() - kLongestReach);
  const bool prunable = !learns && newest && newest->tick >= tail.start() + kChunkTicks;
  const Tick start = prunable ? tail.start() : std::max(tail.start(), saved);
  const bool fits = !memory_is_short && tail.bytes() < kMostTailBytes;
  return tail.end() - start < kMaxTicks && (fits || tail.end() < saved + kFeedHistory);
}

Computation::Computation(RunContext& context, HeadStart& tails, PageStore& pages, TickPort& port,
                         ModuleId module, std::shared_ptr<const SynapseLists> lists, Conditions conditions)
    : context_(context), tails_(tails), pages_(pages), port_(port), module_(module) {
  port.post([module, lists = std::move(lists)](Scheduler& scheduler) { scheduler.open(module, lists); });
  start_over();
  poll(conditions);
}

Computation::~Computation() {
  output_->heeded = false;
  port_.post([module = module_](Scheduler& scheduler) { scheduler.close(module); });
}

void Computation::start_over() {
  if (output_) output_->heeded = false;
  output_ = std::make_shared<RunnerOutput>();
  output_->take_block = std::bind_front(&Computation::take, this);
  output_->absorbed_page = [this] {
    if (loader_) loader_->absorbed();
  };
  output_->fail = [this](const std::string& cause) { fail(": " + cause); };
  checkpoint_ = handed_until_ = taken_until_ = -1;
  ticks_on_time_ = 0;
  sent_.clear();
  unsaved_spikes_ = 0;
  loader_.reset();
  limits_.reset();
}

void Computation::poll(Conditions conditions) {
  const Tail& tail = tails_.tail();
  for (; !sent_.empty() && sent_.front().first <= context_.progress.saved; sent_.pop_front())
    unsaved_spikes_ -= sent_.front().second;
  RunnerOrders orders{.room_until = conditions.may_grow ? room_until() : tail.end(),
                      .wants_checkpoint = std::exchange(checkpoint_wanted_, false),
                      .wants_midway = std::exchange(midway_wanted_, false),
                      .moves_in = conditions.moves_in};
  // It would only fail there again, and never get to save the ticks before.
  orders.room_until = std::min(orders.room_until, context_.failing);
  // The log has only the tick, so a new copy has to meet the failure itself once the ticks before are saved.
  if (context_.progress.saved < context_.progress.failing)
    orders.room_until = std::min(orders.room_until, context_.progress.failing);
  // Neither its own log nor the senders can carry an older tail forward. Its twin will replace it.
  if (!conditions.awaits_state &&
      tail.end() >= std::max(tail.base(), context_.progress.saved - kLongestReach))
    offer_tail(orders);
  if (learns_) {
    const Tick room = static_cast<Tick>(PageStore::kMostWaiting) - static_cast<Tick>(pages_.waiting());
    orders.pages_room_until = std::max(taken_until_, checkpoint_) + room * kBlockTicks;
  }
  const std::array told{orders.logged_end, orders.room_until, orders.pages_room_until, Tick{orders.moves_in}};
  if (std::exchange(limits_, told) == told && !orders.checkpoint && !orders.wants_checkpoint &&
      !orders.wants_midway && orders.pages.empty() && orders.logged.empty())
    return;
  orders.output = output_;
  port_.post([module = module_, orders = std::move(orders)](Scheduler& scheduler) mutable {
    scheduler.order(module, std::move(orders));
  });
}

// Null if the runner had best go on as it is, or there is none to go on from.
CheckpointPtr Computation::checkpoint_to_load() const {
  const Tail& tail = tails_.tail();
  const CheckpointPtr whole = pages_.whole_by(tail, tail.end());
  if (loader_) {
    const CheckpointPtr& begun = loader_->checkpoint();
    const bool in_tail = std::ranges::count(tail.checkpoints(), begun) > 0;
    if (in_tail && (pages_.lacking(*begun) == 0 || (!whole && pages_.target() == begun))) return begun;
  } else if (bound_for() >= tail.start()) {
    // Pages take about as long to load as their sweep takes to compute.
    const double surge = learns_ ? 1 : std::max(surge_of(context_.run->plan, module_, tick_cost()), 1.0);
    const auto not_worth_it = static_cast<Tick>(2 * kBlockTicks / surge);
    return whole && bound_for() + not_worth_it < sweep_start(*whole) ? whole : nullptr;
  }
  // They are loaded as they come.
  return whole || !pages_.target() || pages_.target()->tick > tail.end() ? whole : pages_.target();
}

void Computation::go_on_from_midway(Tick tick, Bytes state) {
  if (!learns_)
    midway_ =
        std::make_shared<Checkpoint>(Checkpoint{.module = module_, .tick = tick, .state = std::move(state)});
}

CheckpointPtr Computation::midway_to_load() {
  const Tail& tail = tails_.tail();
  if (!midway_ || midway_->tick >= tail.end() + kBlockTicks) return nullptr;
  if (midway_->tick <= std::max(bound_for(), tail.start() + kBlockTicks)) return midway_ = nullptr;
  midway_->digest = tail.digest_at(round_down(midway_->tick, kBlockTicks));
  return midway_;
}

void Computation::offer_tail(RunnerOrders& orders) {
  const Tail& tail = tails_.tail();
  const CheckpointPtr checkpoint = checkpoint_to_load();
  if (loader_ ? loader_->checkpoint() != checkpoint : checkpoint && !checkpoint->pages.empty()) {
    start_over();
    if (checkpoint && !checkpoint->pages.empty()) {
      loader_.emplace(context_.run->options, pages_, checkpoint);
      checkpoint_ = checkpoint->tick;
    }
  }
  if (loader_ && !loader_->finished()) {
    orders.pages = loader_->poll();
    return;
  }
  const CheckpointPtr midway = midway_to_load();
  if ((midway || checkpoint) && !offer_checkpoint(midway ? midway : checkpoint, orders)) return;
  if (midway) midway_.reset();
  intake_.forget_recalled();
  if (bound_for() < tail.start()) return;
  handed_until_ = std::max(handed_until_, round_down(bound_for(), kBlockTicks));
  for (; handed_until_ < tail.end(); handed_until_ += kBlockTicks) {
    BlockPtr block = intake_.take(tail, handed_until_, std::max(bound_for(), taken_until_));
    if (!block) break;
    orders.logged.push_back(std::move(block));
  }
  orders.logged_end = tail.end();
}

bool Computation::offer_checkpoint(const CheckpointPtr& checkpoint, RunnerOrders& orders) {
  const Tail& tail = tails_.tail();
  const Tick first = round_down(checkpoint->tick, kBlockTicks);
  const Tick needed =
      std::max(first_whole_block(context_.run->options, tail), context_.progress.saved - kFeedHistory);
  auto recent = intake_.recall(tail, round_down(needed, kBlockTicks), first);
  if (!recent) return false;
  loader_.reset();
  orders.recent = std::move(*recent);
  orders.checkpoint = checkpoint;
  checkpoint_ = checkpoint->tick;
  handed_until_ = first;
  return true;
}

// Far enough that no tick waits while this thread is held up, unless blocks are large, or the checkpoints of
// snapshots.
Tick Computation::room_until() const {
  constexpr std::size_t kMostBytesAhead = 8 << 20;
  constexpr std::size_t kMostBlocksAhead = 32;
  const Tail& tail = tails_.tail();
  const std::size_t fitting =
      tail.end() > tail.start() ? kMostBytesAhead / tail.block_at(tail.end() - 1)->bytes() : 0;
  const Tick until =
      tail.end() + static_cast<Tick>(std::clamp<std::size_t>(fitting, 2, kMostBlocksAhead)) * kBlockTicks;
  const std::vector<Tick>& snapshots = context_.run->options.snapshots;
  const std::size_t state = tail.checkpoints().back()->state.size();
  const std::size_t last = std::ranges::upper_bound(snapshots, tail.end() + kLongestReach) -
                           snapshots.begin() + 1 + (state > 0 ? kMostBytesAhead / state : 0);
  return last < snapshots.size() ? std::min(until, snapshots[last] - kLongestReach) : until;
}

void Computation::take(const BlockPtr& block, const CheckpointPtr& checkpoint, const PageFilePtr& page) {
  Tail& tail = tails_.tail();
  if (!block->is_stub()) {
    taken_until_ = block->to();
    // A spike counts once for each link that it takes.
    const std::size_t sent = std::min(std::reduce(block->spikes.begin(), block->spikes.end(), std::size_t{0}),
                                      std::reduce(block->link_spikes.begin(), block->link_spikes.end()));
    unsaved_spikes_ += sent_.emplace_back(taken_until_, sent).second;
  }
  for (const std::int64_t lateness_us : block->lateness_us)
    ticks_on_time_ = lateness_us > 0 ? 0 : ticks_on_time_ + 1;
  if (block->from < tail.start()) return;
  const bool is_new = block->from == tail.end();
  if (is_new ? !tail.continues_with(*block) : !tail.matches({block->reach(), block->digest}))
    return fail(fmt::format(" differs from its log in ticks {} to {}", block->from, block->reach() - 1));
  if (is_new) tail.extend(block);
  if (page) pages_.write(page);
  if (checkpoint) tail.add(checkpoint);
}

void Computation::fail(const std::string& failure) {
  context_.fail(fmt::format("module {} on {}{}", context_.run->model.part_name(module_),
                            context_.run->nodes[context_.self].name, failure),
                context_.run->options.lockstep ? output_->failing : kMaxTick);
  start_over();
}

}  // namespace myelin
