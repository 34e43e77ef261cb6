#include "node/copy.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

constexpr Nanos kFetchAgain = 100 * kMillisecond;
// A report is repeated until the saved mark moves, so it names only the next blocks.
constexpr std::size_t kPacedSummaries = 16;
constexpr std::size_t kUnpacedSummaries = 128;
// While it stands still, such as after a failure, long reports would only keep the members from sealing.
constexpr std::size_t kStalledSummaries = 2;
constexpr Nanos kStall = 100 * kMillisecond;
constexpr Tick kMostRecomputed = 512;
constexpr std::size_t kMaxExpected = 64;

}  // namespace

Copy::Copy(RunContext& context, ModuleLog& log, TickPort& port, ModuleId module)
    : context_(context),
      log_(log),
      port_(port),
      module_(module),
      chunk_store_(context, module, tail().start()),
      shipper_(context),
      confirmed_{tail().start()},
      heard_(context.run->options.first_tick) {}

bool Copy::usable() const {
  return starts_early_enough(tail(), context_.run->options.first_tick, context_.progress.saved);
}

bool Copy::all_archived() const {
  return chunk_store_.archived() + kChunkTicks > std::min(context_.progress.saved, confirmed_.tick);
}

void Copy::hear(const msg::Source& source) {
  if (source.newest.tick > heard_) heard_at_ = context_.now;
  heard_ = std::max(heard_, source.newest.tick);
  // An old tail never reaches the newest, yet may have the only other copy of what it was compared for.
  expect(source.compared);
  expect(source.newest);
}

void Copy::expect(const SavedDigest& saved) {
  expected_[saved.tick] = saved.digest;
  confirm();
  // The oldest stay, so that a copy which trails the saved mark reaches some.
  if (expected_.size() > kMaxExpected) expected_.erase(std::prev(expected_.end(), 2));
}

void Copy::confirm() {
  for (; !expected_.empty() && expected_.begin()->first <= tail().reach();
       expected_.erase(expected_.begin())) {
    const SavedDigest saved{expected_.begin()->first, expected_.begin()->second};
    if (saved.tick <= confirmed_.tick) continue;
    if (tail().matches(saved)) {
      confirmed_ = saved;
    } else if (!wrong_ || context_.failure.empty()) {
      wrong_ = true;
      context_.failure =
          fmt::format("the copy of module {} on {} differs from the saved one in ticks {} to {}",
                      context_.run->model.part_name(module_), context_.run->nodes[context_.self].name,
                      confirmed_.tick, saved.tick - 1);
    }
  }
}

bool Copy::needs_blocks() const {
  return held() && (behind() || (!context_.progress.over() && (!computation_ || !computation_->live())));
}

void Copy::poll(Tick paced_limit) {
  const Holder* holder = context_.placement.find(module_, context_.self);
  if (holder == nullptr || !holder->computes || wrong_) {
    computation_.reset();
    lists_.forgo();
  } else if (!computation_ && !context_.progress.over()) {
    if (auto lists = lists_.take()) computation_.emplace(context_, log_, port_, module_, std::move(lists));
  }
  if (held()) lists_.poll();
  confirm();
  keep_record();
  if (computation_) computation_->poll();
  // A copy that keeps up takes nothing from its twin, so that their digests are independent. One that trails
  // takes the twin's blocks, so that the record does not wait for it.
  late_ = computation_ && context_.run->options.paced && computation_->tick() + kBlockTicks < paced_limit;
  if (computation_ && context_.run->options.paced && context_.running() && !late_)
    context_.wake_at(context_.now + (computation_->tick() + kBlockTicks + 1 - paced_limit) * kTickLength);
  if (needs_blocks() || late_) fetch();
  if (!wrong_) shipper_.poll(tail(), confirmed_.tick);
}

void Copy::keep_record() {
  if (!all_archived() && chunk_store_.can_store()) {
    std::vector<BlockPtr> blocks;
    for (Tick tick = 0; tick < kChunkTicks; tick += kBlockTicks)
      blocks.push_back(tail().block_at(chunk_store_.archived() + tick));
    chunk_store_.store([blocks = std::move(blocks)] {
      std::vector<ByteView> items;
      items.reserve(blocks.size());
      for (const BlockPtr& block : blocks) items.emplace_back(block->record);
      return items;
    });
  }
  const Tick needed = snapshots_.poll(tail(), confirmed_.tick);
  tail().prune(std::min(context_.progress.saved - kLongestReach, needed), chunk_store_.archived());
  if (chunk_store_.checked() == chunk_store_.archived() || !held()) return;
  // Old chunks come from the same twin over the same connection, and saving waits only for the tail.
  if (source_ != kNoNode && context_.running() && tail().end() + kLongestReach < context_.progress.saved)
    return;
  std::vector<NodeId> holders;
  for (const Holder& holder : context_.placement.holders[module_]) holders.push_back(holder.node);
  chunk_store_.poll(holders);
}

void Copy::receive(NodeId from, const msg::Fetch& fetch) {
  shipper_.receive(from, fetch);
  // Recomputing from an old checkpoint would take the asker's machine seconds at full load.
  const Holder* asker = context_.placement.find(module_, from);
  const bool stale = tail().checkpoints().back()->tick + kMostRecomputed < tail().end();
  if (stale && fetch.checkpoint < tail().end() && asker != nullptr && asker->computes && computation_ &&
      computation_->live())
    computation_->ask_for_checkpoint();
}

void Copy::fetch_from(NodeId source) {
  lists_.fetch_from(source);
  if (std::exchange(source_, source) != source) fetch_at_ = 0;
}

// A checkpoint is as large as many blocks, and saving waits for the blocks behind it. A copy that trails by
// little makes its own, and a holder on its way out needs only enough of them to prune.
Tick Copy::checkpoints_wanted_after() const {
  const Tick newest = tail().checkpoints().back()->tick;
  if (computation_) {
    const bool near =
        computation_->tick() + kMostRecomputed >= std::max(tail().end(), context_.progress.saved);
    return near ? kMaxTick : newest;
  }
  const auto staying = std::span(context_.placement.holders[module_]).first(2);
  return std::ranges::count(staying, context_.self, &Holder::node) > 0 ? newest : newest + kChunkTicks - 1;
}

void Copy::fetch() {
  if (std::exchange(fetched_from_, tail().reach()) != tail().reach()) fetch_at_ = 0;
  const Tick saved = context_.progress.saved;
  // A tail is pruned only once it is confirmed, and after a restart only a shipment may be able to do that.
  const bool unconfirmed = confirmed_.tick + kChunkTicks <= std::min(saved, tail().end());
  const bool full = usable() && !has_room(tail(), saved) && !unconfirmed;
  if (source_ == kNoNode || full || !context_.reached(fetch_at_)) return;
  context_.wake_at(fetch_at_ = context_.now + kFetchAgain);
  context_.send(source_,
                msg::Fetch{module_, usable() ? tail().end() : -1, checkpoints_wanted_after(), !needs_blocks(),
                           usable() ? tail().reach() : 0},
                Channel::kBulk);
}

void Copy::receive(NodeId from, msg::Shipment& shipment) {
  context_.progress.saved = std::max(context_.progress.saved, shipment.saved);
  expect(shipment.confirmed);
  if (!pieces_.complete(from, shipment) || (!needs_blocks() && !late_)) return;
  const Tick start = shipment.blocks.front()->from;
  if (shipment.afresh && (tail().end() < start || !usable())) {
    // The old tail may hold the only other copy of a chunk.
    if (heard_ < std::min(start, tail().end()) || !all_archived()) return;
    log_.put(module_, Tail(start, shipment.checkpoints.front()));
    chunk_store_.restart_at(start);
    confirmed_ = {start};
    wrong_ = false;
    if (computation_) computation_->start_over();
  }
  if (!unpack_shipment(shipment, tail())) {
    const std::vector<NodeSpec>& nodes = context_.run->nodes;
    context_.failure = fmt::format("the copies of module {} on {} and {} differ before tick {}",
                                   context_.run->model.part_name(module_), nodes[context_.self].name,
                                   nodes[from].name, tail().end());
  }
  log_.splice(module_);
  expect(shipment.confirmed);
}

BlockSummary Copy::summarize(Tick from, Tick to) const {
  const Block& block = *tail().block_at(from);
  BlockSummary summary{.from = from, .to = to, .digest = block.digest_at(to)};
  if (block.clock == context_.progress.clock) summary.finished = block.finished;
  for (Tick index = from - block.from; index < to - block.from; ++index) {
    summary.activity += {block.spikes[index], block.link_spikes[index], block.synaptic_events[index]};
    if (!context_.run->options.paced) continue;
    summary.lateness_us.push_back(block.lateness_us[index]);
    if (!block.holdups.empty()) summary.holdups.append(block.holdups, index);
  }
  return summary;
}

msg::CopyReport Copy::report(std::size_t most_blocks) const {
  msg::CopyReport report{{.module = module_,
                          .computed = computation_ ? computation_->tick() : -1,
                          .live = computation_ && computation_->live() &&
                                  tail().end() + kLongestReach >= context_.progress.saved,
                          .waiting_for = computation_ ? computation_->waiting_for() : kNoFeed,
                          .base = tail().base(),
                          .durable = log_.durable(module_),
                          .gap_from = chunk_store_.checked(),
                          .gap_to = chunk_store_.archived(),
                          .held = tail().reach(),
                          .lists_lacking = lists_.lacking(),
                          .tick_cost = computation_ ? computation_->tick_cost() : 0}};
  const std::size_t when_paced = context_.now > heard_at_ + kStall ? kStalledSummaries : kPacedSummaries;
  const std::size_t most =
      std::min(most_blocks, context_.run->options.paced ? when_paced : kUnpacedSummaries);
  const Tick stop =
      log_.error().empty() && !wrong_ && lists_.lacking() == 0
          ? std::min(report.status.durable, saving_end(context_.run->options, context_.progress))
          : 0;
  for (Tick from = std::max(context_.progress.saved, tail().base());
       from < stop && report.blocks.size() < most;) {
    from = report.blocks
               .emplace_back(summarize(from, std::min(round_down(from, kBlockTicks) + kBlockTicks, stop)))
               .to;
  }
  return report;
}

std::optional<std::vector<Bytes>> Copy::recent_items(Tick from, const SavedDigest& vouched) const {
  if (!has_tick(from)) {
    std::vector<Bytes> salvaged = log_.salvaged_items(module_, from, vouched);
    return salvaged.empty() ? std::nullopt : std::optional(std::move(salvaged));
  }
  return tail().items(from, served_until(from, vouched));
}

Tick Copy::served_until(Tick from, const SavedDigest& vouched) const {
  if (!has_tick(from)) return vouched.tick;
  return std::max(std::min(context_.progress.saved, confirmed_.tick),
                  tail().matches(vouched) ? vouched.tick : 0);
}

}  // namespace myelin
