#include "node/copy.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "node/block_summaries.h"
#include "node/skipping.h"
#include "protocol/leads.h"

namespace myelin {
namespace {

constexpr Tick kMostRecomputed = 512;
constexpr std::size_t kLargeBufferBytes = 4 << 20;
constexpr Tick kUsualSavingLag = 4 * kBlockTicks;
// For the time-out, and for a substitute to build its module and catch up.
constexpr Nanos kYouth = 3 * kSecond;
// For a home that was paused or has restarted to get its module back, and a past that is worth that wait.
constexpr Nanos kTimeForHome = 10 * kSecond;
constexpr Tick kLongPast = 8 * kChunkTicks;
constexpr Nanos kTimeForState = kSecond;

}  // namespace

Copy::Copy(RunContext& context, ModuleLog& log, TickPort& port, ModuleId module, std::vector<Tick> pages)
    : context_(context),
      log_(log),
      port_(port),
      module_(module),
      chunk_store_(context, module, tail().start()),
      pages_(context, module, std::move(pages)),
      shipper_(context) {
  begin_youth();
}

void Copy::begin_youth() {
  joined_at_ = context_.running() && context_.run->options.paced ? context_.now : INT64_MIN;
}

Visit Copy::visit() const {
  const Holder* holder = context_.placement.find(module_, context_.self);
  return holder != nullptr ? holder->visit : Visit::kNone;
}

bool Copy::is_lodged() const {
  return stays(role()) &&
         context_.placement.computer(module_, role() == HolderRole::kPrimary ? 0 : 1) != context_.self;
}

// Others only store, and are needed just when one of these is slow. Their node's next report will do for
// that.
bool Copy::is_awaited() const {
  if (visit() != Visit::kNone) return visit() == Visit::kCalled || visit() == Visit::kRelieved;
  return (stays(role()) && !is_lodged()) || stands_in();
}

bool Copy::moves_in() const {
  const Placement& placement = context_.placement;
  return context_.run->options.paced && context_.running() &&
         std::ranges::any_of(std::array<std::size_t, 2>{0, 1}, [&](std::size_t slot) {
           return placement.bound_for(module_, slot) == context_.self &&
                  placement.computer(module_, slot) != context_.self;
         });
}

bool Copy::lacks_fresh_state() const {
  return arrival_ && !learns_ && moves_in() && !arrival_->has_made(Arrival::Step::kStateCame) &&
         !arrival_->has_made(Arrival::Step::kLoaded) && saving_goes_on() &&
         newest().checkpoints().back()->tick + kMostRecomputed / 2 + kUsualSavingLag <
             std::max(newest().end(), context_.progress.saved);
}

bool Copy::awaits_turn() const { return lacks_fresh_state() && !arrival_->has_made(Arrival::Step::kAsked); }

std::size_t Copy::state_bytes_due() const {
  constexpr std::size_t kUsualBytesOfANeuron = 12;
  if (!lacks_fresh_state() || awaits_turn() ||
      context_.now >= arrival_->time_of(Arrival::Step::kAsked) + kTimeForState)
    return 0;
  return pieces_.lacking(source()).value_or(kUsualBytesOfANeuron *
                                            context_.run->model.part(module_).neurons.size());
}

bool Copy::saving_goes_on() const {
  constexpr Nanos kStall = kSecond;
  return context_.running() && context_.now < confirmation_.rhythm().last_move() + kStall;
}

// A fresh checkpoint is of no use to saving until the mark has passed it, which the others must do alone.
bool Copy::is_lean() const {
  const bool computes = visit() == Visit::kCalled || (visit() == Visit::kRelieved && head_start_.is_on());
  return (computes || is_third_disk()) && !learns_ && saving_goes_on();
}

// Until it has computed for a while, others must send the spikes from before its checkpoint.
bool Copy::needs_no_past() const {
  const bool is_worth_it = context_.run->options.first_tick + kMostRecomputed < context_.progress.saved;
  return is_lean() && head_start_.log_is_empty() && (head_start_.is_on() || (moves_in() && is_worth_it));
}

bool Copy::starts_too_late() const {
  return !starts_early_enough(tail(), context_.run->options.first_tick, context_.progress.saved);
}

CopyFacts::Tail Copy::tail_state() const {
  if (pages_.lost(tail())) return CopyFacts::Tail::kUnusable;
  if (needs_no_past())
    return head_start_.is_on() ? reach_of_tail(context_, newest()) : CopyFacts::Tail::kUnusable;
  if (is_lean() && tail().base() != kMaxTick) return reach_of_tail(context_, tail());
  return state_of_tail(context_, tail());
}

bool Copy::young() const { return context_.running() && context_.now < joined_at_ + kYouth; }

bool Copy::awaits_home() const {
  const auto may_return = [&](NodeId home) {
    return home != context_.self && context_.placement.find(module_, home) != nullptr;
  };
  return context_.now < joined_at_ + kTimeForHome &&
         chunk_store_.checked() + kLongPast < chunk_store_.archived() && context_.progress.draining.empty() &&
         std::ranges::all_of(context_.placement.homes(context_.run->plan, module_), may_return);
}

// They come from the same twin over the same wire, and saving waits only for the tail.
bool Copy::old_chunks_wait() const {
  if (!context_.running()) return false;
  const bool level = computation_ && computation_->live() && !late_ && !saving_lags_;
  return (young() && !level) || stands_in() || awaits_home() ||
         (fetcher_.has_source() && tail().end() + kLongestReach < context_.progress.saved);
}

// A command would not wait for as long as old chunks may.
Refill Copy::refill() const {
  const bool waits =
      role() == HolderRole::kPrimary && chunk_store_.checked() < chunk_store_.archived() && old_chunks_wait();
  return waits && chunk_store_.refill() == Refill::kNone ? Refill::kUnderWay : chunk_store_.refill();
}

CopyFacts Copy::facts() const {
  const Holder* holder = context_.placement.find(module_, context_.self);
  const Tick saved = context_.progress.saved;
  // A run that makes up time passes many chunks in a holder's youth.
  const bool outgrows_checkpoint =
      !computation_ && newest().checkpoints().back()->tick + 2 * kChunkTicks < newest().end();
  CopyFacts facts{.role = role(),
                  .computes = holder != nullptr && holder->computes,
                  .run_over = context_.progress.over(),
                  .wrong = confirmation_.wrong(),
                  .tail = tail_state(),
                  .full = !may_grow(needs_no_past() ? newest() : tail()),
                  .unconfirmed = confirmed().tick + kChunkTicks <= std::min(saved, tail().end()),
                  .runner = CopyFacts::Runner::kNone,
                  .late = late_,
                  .blocks_first = young() && !learns_ && !outgrows_checkpoint &&
                                  (saving_lags_ || (role() == HolderRole::kExtra && !holder->computes)),
                  .in_reserve = is_third_disk(),
                  .skips_past = awaits_turn() ? std::nullopt : skips_past_,
                  .lean = is_lean(),
                  .parts = visit() == Visit::kParts,
                  .lodged = is_lodged() && !learns_,
                  .head_start = needs_no_past(),
                  .awaits_turn = awaits_turn(),
                  .spare = (is_third_disk() || is_lodged()) && !learns_ && !memory_is_short_ &&
                           tail().bytes() < kMostTailBytes / 4};
  if (computation_) {
    facts.runner = computation_->live() ? CopyFacts::Runner::kLive : CopyFacts::Runner::kReplaying;
    // A late run may leave this copy no time at all, and one checkpoint after another would only fill the
    // wire.
    // So would they for a guest that cannot catch up.
    const bool just_had_one =
        (context_.progress.lateness_us > 0 && context_.now < given_checkpoint_at_ + kSecond) ||
        (arrival_ && arrival_->has_made(Arrival::Step::kStateCame) && moves_in() &&
         context_.now <
             std::max(given_checkpoint_at_, arrival_->time_of(Arrival::Step::kStateCame)) + 2 * kSecond);
    facts.far_behind = !just_had_one && !facts.awaits_turn &&
                       computation_->tick() + kMostRecomputed < std::max(newest().end(), saved);
    // The twin may have many, of which only the newest is worth its time on the wire.
    const Tick recent = std::max(newest().end(), saved) - kUsualSavingLag;
    if (facts.far_behind && late_ && context_.running() && !facts.blocks_first && !learns_ &&
        newest().checkpoints().back()->tick + kMostRecomputed / 2 < recent)
      facts.skips_past = recent;
  }
  return facts;
}

Computation::Conditions Copy::conditions() const {
  return {.may_grow = may_grow(newest()),
          .moves_in = moves_in(),
          .awaits_state = lacks_fresh_state() && context_.now < arrival_->began() + kTimeForState};
}

// The others have saved ticks without it. Its own tail may be so far ahead that the run ends first.
bool Copy::spent() const {
  return released_at_ && std::min(tail().reach(), *released_at_ + kLongestReach) < context_.progress.saved &&
         all_archived();
}

bool Copy::settled() const {
  if (!all_archived() || !snapshots_.idle() || !pages_.idle()) return false;
  return !keeps_record() || (chunk_store_.idle() && files_lacking() == 0 &&
                             tail_state() == CopyFacts::Tail::kReachesSaved && confirmation_.finished());
}

const std::string& Copy::error() const {
  if (!lists_.error().empty()) return lists_.error();
  if (!snapshots_.error().empty()) return snapshots_.error();
  return pages_.error().empty() ? chunk_store_.error() : pages_.error();
}

std::uint32_t Copy::files_lacking() const {
  std::size_t pages = pages_.lacking(*tail().checkpoints().front());
  if (pages > 0 && pages_.target()) pages = std::max<std::size_t>(pages_.lacking(*pages_.target()), 1);
  return lists_.lacking() + pages;
}

void Copy::receive(NodeId from, msg::FileCopy& file) {
  if (file.id.kind == FileId::Kind::kSnapshot) return snapshots_.receive(from, file);
  // A snapshot's page may be the tail's too, and the snapshots wait until the tail has all of its own.
  if (snapshots_.wants(file.id)) {
    msg::FileCopy same = file;
    snapshots_.receive(from, same);
  }
  file.id.kind == FileId::Kind::kList ? lists_.receive(from, file) : pages_.receive(from, file);
}

void Copy::lend(NodeId to, const FileId& id) {
  if (id.kind == FileId::Kind::kPage) pages_.lend(to, id);
}

void Copy::doubt(const FileId& id) {
  // Two holders that both lack a snapshot must not keep each other asking for it.
  if (id.kind == FileId::Kind::kSnapshot) return;
  id.kind == FileId::Kind::kList ? lists_.doubt(id.number) : pages_.doubt(id);
}

void Copy::doubt_all() {
  chunk_store_.doubt(context_.run->options.first_tick);
  lists_.doubt(0);
  pages_.doubt_all();
  snapshots_.doubt_all();
}

void Copy::discard_files() {
  lists_.discard();
  pages_.discard();
}

std::vector<Tick> Copy::leave_pages() {
  lists_.discard();
  return pages_.release();
}

bool Copy::all_archived() const {
  return chunk_store_.archived() + kChunkTicks > std::min(context_.progress.saved, confirmed().tick);
}

bool Copy::disk_lags() const {
  return !all_archived() && tail().end() >= chunk_store_.archived() + 3 * kChunkTicks / 2;
}

bool Copy::may_grow(const Tail& growing) const {
  const std::size_t for_snapshots = snapshots_.bytes_waiting(tail());
  // Without a pace to keep, nothing is gained by piling those up.
  constexpr std::size_t kMostUnpacedBytes = 16 << 20;
  const bool piles_up = !context_.run->options.paced && for_snapshots > kMostUnpacedBytes;
  if (piles_up && tail().end() >= context_.progress.saved + kUsualSavingLag) return false;
  if (growing.end() >= log_.furthest_worth_writing()) return false;
  const bool is_short = memory_is_short_ || piles_up || for_snapshots > kMostTailBytes;
  // These need only this node's disk, so saving may wait for them.
  if (log_.is_backed_up() || (memory_is_short_ && disk_lags()) ||
      (is_short && snapshots_.lags(confirmed().tick)))
    return false;
  return has_room(growing, context_.progress.saved, learns_, is_short);
}

void Copy::poll(Tick paced_limit, bool memory_is_short) {
  memory_is_short_ = memory_is_short;
  released_at_ = held() ? std::nullopt : std::optional(released_at_.value_or(context_.progress.saved));
  if (std::exchange(was_guest_, visit() != Visit::kNone) && keeps_record()) begin_youth();
  start_or_stop_runner();
  end_head_start();
  if (held()) lists_.poll(tail_state() == CopyFacts::Tail::kReachesSaved);
  confirmation_.poll();
  keep_record();
  if (computation_ && !snapshots_piled_up_ && snapshots_.bytes_waiting(tail()) > kLargeBufferBytes) {
    snapshots_piled_up_ = true;
    context_.host.expect_large_buffers();
  }
  pages_.poll(tail(), held(), computation_ ? std::optional(computation_->bound_for()) : std::nullopt);
  // Saving waits for none of this. Once the run is over, the archive does it.
  if (keeps_record() && !context_.progress.over() && files_lacking() == 0 && !old_chunks_wait())
    snapshots_.complete(awaits_refill(chunk_store_.checked()) ? chunk_store_.checked() : kMaxTick);
  if (computation_) handover_.poll(*computation_);
  if (computation_ && head_start_.orders_base(computation_->tick())) computation_->ask_for_checkpoint();
  if (computation_) computation_->poll(conditions());
  watch_pace(paced_limit);
  fetcher_.poll(fetched(), facts());
  if (!confirmation_.wrong()) shipper_.poll(newest(), confirmed().tick);
}

void Copy::start_or_stop_runner() {
  const RunnerAction action = next_runner_action(facts());
  if (action == RunnerAction::kStop) {
    computation_.reset();
    arrival_.reset();
    moved_in_ = false;
    head_start_.give_up();
    lists_.forgo();
  } else if (action == RunnerAction::kStart) {
    if (!arrival_ && context_.running()) arrival_.emplace(context_, module_);
    if (auto lists = lists_.take())
      computation_.emplace(context_, head_start_, pages_, port_, module_, std::move(lists), conditions());
  }
}

void Copy::replace_tail(Tail next) {
  const Tick start = next.start();
  log_.put(module_, std::move(next));
  chunk_store_.restart_at(start);
  confirmation_.start_over();
}

void Copy::end_head_start() {
  if (std::optional<Tail> whole = head_start_.take_whole()) {
    replace_tail(std::move(*whole));
  } else if (head_start_.is_overtaken()) {
    // Receivers may be waiting for spikes from before its checkpoint, which the log now has.
    const bool lacks_spikes = newest().start() + kLongestReach > context_.progress.saved;
    if (!head_start_.rejoin()) fail_by_difference("another holder");
    if (computation_ && lacks_spikes) computation_->start_over();
  } else {
    return;
  }
  if (arrival_) arrival_->note(Arrival::Step::kCounts, tail().end());
}

void Copy::fail_by_difference(const std::string& other) {
  context_.fail(fmt::format("the copies of module {} on {} and {} differ before tick {}",
                            context_.run->model.part_name(module_), context_.run->nodes[context_.self].name,
                            other, tail().end()));
}

// In a late run it is on time once it is no later than the run.
void Copy::watch_arrival(bool is_on_time) {
  const Tick tick = computation_->tick();
  if (computation_->built()) arrival_->note(Arrival::Step::kBuilt);
  if (tick >= 0) arrival_->note(Arrival::Step::kLoaded);
  const bool took_over = std::exchange(moved_in_, moves_in()) && !moved_in_ && context_.running();
  if ((is_on_time && tick >= 0) || took_over) arrival_->note(Arrival::Step::kOnTime, tick);
  if (took_over) arrival_->note(Arrival::Step::kTookOver, tick);
}

void Copy::watch_pace(Tick paced_limit) {
  // The ticks that a late run has yet to compute wait for no holder.
  const Tick lateness = std::max<Tick>(context_.progress.lateness_us, 0) / (kTickLength / kMicrosecond);
  saving_lags_ = context_.progress.saved + kUsualSavingLag + lateness < paced_limit;
  late_ = false;
  skips_past_.reset();
  if (!computation_ || !context_.run->options.paced) return;
  const Tick to_spare = computation_->tick() + kBlockTicks - paced_limit;
  late_ = to_spare < 0;
  if (arrival_) watch_arrival(to_spare + lateness >= kBlockTicks - context_.run->options.lead / kTickLength);
  if (late_ && context_.running() && !learns_) skips_past_ = worth_skipping();
  if (context_.running() && !late_) context_.wake_at(context_.now + (to_spare + 1) * kTickLength);
}

std::optional<Tick> Copy::worth_skipping() const {
  const Tick from = std::max(computation_->bound_for(), newest().checkpoints().back()->tick);
  const auto leader = context_.placement.leaders.find(module_);
  if (leader != context_.placement.leaders.end() && leader->second == context_.self) {
    // It recomputes what costs no more than that many calm ticks. Its twin has gone on while the last
    // checkpoint was under way, and a second would come no sooner.
    const double surge = surge_of(context_.run->plan, module_, computation_->tick_cost());
    const Tick least = context_.now < given_checkpoint_at_ + kSecond / 4 ? 2 * kBlockTicks : kBlockTicks / 4;
    const Tick margin = std::max(least, static_cast<Tick>(kFreshTicks / std::max(surge, 1.0)));
    return std::max(from + margin, context_.progress.saved - kFreshTicks / 2);
  }
  return end_of_burst(newest(), std::max(from, newest().end() - kMostRecomputed));
}

void Copy::prune() {
  Tick settled =
      std::min(context_.progress.saved - kLongestReach, snapshots_.write_from(tail(), confirmed().tick));
  // Older pages go at once, and not with a write of the log. So the new base must be on disk, all of it.
  if (has_pages()) {
    const CheckpointPtr base = pages_.whole_by(tail(), std::min(settled, log_.durable_checkpoint(module_)));
    settled = base ? base->tick : -1;
  }
  tail().prune(settled, chunk_store_.archived());
}

// A guest writes a chunk only if the keepers are slow to say that they both have it.
bool Copy::leaves_chunk_to_keepers() {
  constexpr Nanos kTimeForKeepers = kSecond;
  while (!keeps_record() && !all_archived() && chunk_store_.can_store() &&
         chunk_store_.archived() + kChunkTicks <= kept_) {
    chunk_store_.restart_at(chunk_store_.archived() + kChunkTicks);
    chunk_due_since_ = kNever;
  }
  chunk_due_since_ = all_archived() ? kNever : std::min(chunk_due_since_, context_.now);
  return visit() != Visit::kNone && !all_archived() && !disk_lags() &&
         !context_.reached(chunk_due_since_ + kTimeForKeepers);
}

void Copy::keep_record() {
  if (!leaves_chunk_to_keepers() && !all_archived() && chunk_store_.can_store()) {
    std::vector<BlockPtr> blocks;
    for (Tick tick = 0; tick < kChunkTicks; tick += kBlockTicks)
      blocks.push_back(tail().block_at(chunk_store_.archived() + tick));
    chunk_store_.store(std::move(blocks));
  }
  prune();
  if (chunk_store_.checked() == chunk_store_.archived() || !keeps_record() || old_chunks_wait()) return;
  std::vector<NodeId> holders;
  for (const Holder& holder : context_.placement.holders[module_]) holders.push_back(holder.node);
  chunk_store_.poll(holders);
}

void Copy::receive(NodeId from, const msg::Fetch& fetch) {
  // Two holders that have both lost their pages would take each other's tails, and lose blocks by it.
  if (fetch.from < 0 && pages_.lacking(*tail().checkpoints().front()) > 0) return;
  shipper_.receive(from, fetch);
  reserve_.receive(from, fetch);
  handover_.receive(from, fetch);
  // Recomputing from an old checkpoint would take the asker's machine seconds at full load.
  const Holder* asker = context_.placement.find(module_, from);
  if (asker == nullptr || !asker->computes || !computation_ || !computation_->live() ||
      handover_.serves(from, *computation_))
    return;
  if (fetch.lean && fetch.from < newest().start()) {
    if (shipper_.await_fresh_checkpoint(from, newest())) computation_->ask_for_checkpoint();
    return;
  }
  const Tick last = newest().checkpoints().back()->tick;
  if (fetch.skips ? last <= fetch.checkpoint && fetch.checkpoint < computation_->tick()
                  : last + kMostRecomputed < newest().end() && fetch.checkpoint < newest().end())
    computation_->ask_for_checkpoint();
}

void Copy::fetch_from(NodeId source) {
  lists_.fetch_from(source);
  pages_.fetch_from(source);
  fetcher_.fetch_from(source);
}

void Copy::receive(NodeId from, const msg::StatePiece& piece) {
  if (is_receipt(piece)) return shipper_.receive(from, piece);
  if (LeadHandover::takes(piece)) {
    if (computation_ && handover_.receive(from, piece, *computation_)) given_checkpoint_at_ = context_.now;
    return;
  }
  if (const auto receipt = pieces_.add(from, piece)) context_.send(from, *receipt, Channel::kBulk);
}

void Copy::receive(NodeId from, msg::Shipment& shipment) {
  context_.learn_saved(shipment.saved);
  confirmation_.expect(shipment.confirmed);
  const CopyState state = state_of(facts());
  if (!pieces_.complete(from, shipment) || !takes_shipments(state)) return;
  if (arrival_) arrival_->count(shipment);
  if (!shipment.checkpoints.empty() &&
      shipment.checkpoints.back()->tick + kMostRecomputed > context_.progress.saved) {
    given_checkpoint_at_ = context_.now;
    if (arrival_) arrival_->note(Arrival::Step::kStateCame);
  }
  if (shipment.blocks.empty()) {
    if (needs_no_past() && head_start_.begin(shipment.checkpoints.front()) && computation_)
      computation_->start_over();
    return;
  }
  const Tick start = shipment.blocks.front()->from;
  if (shipment.afresh && (tail().end() < start || state == CopyState::kStranded)) {
    // The old tail may hold the only other copy of a chunk.
    if (confirmation_.heard() < std::min(start, tail().end()) || !all_archived()) return;
    replace_tail(Tail(start, shipment.checkpoints.front()));
    if (computation_ && !head_start_.is_on()) computation_->start_over();
  }
  if (!unpack_shipment(shipment, shipment.afresh ? tail() : fetched()))
    fail_by_difference(context_.run->nodes[from].name);
  log_.splice(module_);
  confirmation_.expect(shipment.confirmed);
}

msg::CopyReport Copy::report(std::size_t most_blocks) const {
  const bool has_base = !pages_.lost(tail()) && !(visit() != Visit::kNone && starts_too_late());
  msg::CopyReport report{{.module = module_,
                          .computed = computation_ ? computation_->tick() : -1,
                          .live = computation_ && computation_->live() &&
                                  newest().end() + kLongestReach >= context_.progress.saved,
                          .waiting_for = computation_ ? computation_->waiting_for() : kNoFeed,
                          .base = has_base ? tail().base() : kMaxTick,
                          .durable = log_.durable(module_),
                          .gap_from = chunk_store_.checked(),
                          .gap_to = chunk_store_.gap_end(),
                          .held = tail().reach(),
                          .lists_lacking = files_lacking(),
                          .tick_cost = computation_ ? computation_->tick_cost() : 0,
                          .unread = log_.awaits_unread(),
                          .tick_events = computation_ ? computation_->tick_events() : 0,
                          .follows = computation_ && computation_->follows(),
                          .head_start = head_start_.is_on() ? newest().start() : kMaxTick,
                          .ticks_on_time = computation_ ? computation_->ticks_on_time() : 0}};
  report.status.refill = refill();
  if (log_.error().empty() && !confirmation_.wrong() && files_lacking() == 0) {
    // Two other disks may save a block before this one has it, and its digest is still to be compared.
    const bool has_others =
        computation_ && std::ranges::any_of(context_.placement.extras(module_), &Holder::is_guest);
    report.blocks = summarize_unsaved(
        context_, newest(), std::min(has_others ? newest().reach() : report.status.durable, reserve_.limit()),
        confirmation_.rhythm(), most_blocks);
  }
  return report;
}

std::optional<std::vector<BlockPtr>> Copy::recent_blocks(Tick from, const SavedDigest& vouched) const {
  if (!has_tick(from)) {
    std::vector<BlockPtr> salvaged = log_.salvaged_blocks(module_, from, vouched);
    return salvaged.empty() ? std::nullopt : std::optional(std::move(salvaged));
  }
  return tail().blocks(from, served_until(from, vouched));
}

Tick Copy::served_until(Tick from, const SavedDigest& vouched) const {
  if (!has_tick(from)) return vouched.tick;
  return std::max(std::min(context_.progress.saved, confirmed().tick),
                  tail().matches(vouched) ? vouched.tick : 0);
}

}  // namespace myelin
