#include "realtime/pipeline.h"

#include <algorithm>
#include <numeric>

namespace myelin {
namespace {

using Kind = Task::Kind;

// A task's rank is in half ticks. Other machines wait for those that send, so they go before all others.
constexpr std::int64_t kSendersLead = 7;
// A thread would rather go on with neurons that it has in cache, unless others are far behind.
constexpr std::int64_t kLoyalty = 3;
// With no deadline and no network, only the threads' time counts, and a tick takes a third more in another
// cache.
constexpr std::int64_t kUnhurriedLoyalty = 40;
// A module that is most of its node's work has to keep the threads busy by itself. So its tick opens before
// the last one's slices, and threads stay awake between its stages. Among equal modules that was slower: see
// journal/stages-of-a-large-module.md.
constexpr double kDominantShare = 0.6;
constexpr std::int64_t kOpeningLead = 3;
// A hedge may be for nothing, so it waits for a thread that has nothing else to do.
constexpr std::int64_t kRankOfHedges = INT64_MAX - 1;
// Beyond one and a half times its usual cost. Most stalls last a millisecond or more.
constexpr Nanos kSliceGrace = 100 * kMicrosecond;
// A smaller part of a tick is not worth a thread that spins between its rounds.
constexpr Nanos kWorthAHelper = 40 * kMicrosecond;

}  // namespace

Pipeline::Pipeline(TickContext& context, ModuleId module, std::shared_ptr<Stepper> stepper,
                   std::shared_ptr<RunnerOutput> output)
    : context_(context),
      module_(module),
      feeds_(context.run->feeds.into(module)),
      stepper_(std::move(stepper)),
      output_(std::move(output)),
      has_helpers_(context.run->nodes[context.self].threads > 1),
      dominates_(has_helpers_ && stepper_->share() >= kDominantShare),
      allows_hedges_(stepper_->engine().allows_hedges()),
      learns_(stepper_->engine().learnt().bytes() > 0),
      slices_(stepper_->engine().slices()),
      block_end_(round_down(stepper_->tick(), kBlockTicks) + kBlockTicks) {
  if (const auto begun = std::exchange(stepper_->block, nullptr)) timekeeper_.take_times(*begun);
  for (Stage* stage : {&front_, &sending_, &closing_}) stage->release(stepper_->tick());
  for (std::size_t index = 0; Slice & slice : slices_) {
    slice.stage.release(stepper_->tick());
    if (learns_)
      slice.thread = (2 * index + 1) * context.run->nodes[context.self].threads / (2 * slices_.size());
    sends_ |= slice.sends = stepper_->engine().sends(index++);
  }
  if (has_helpers_ && stepper_->engine().has_rounds())
    crew_ = std::make_unique<Crew>(*context.host, context.run->nodes[context.self].threads);
  output_->tick_cost = 0;
  output_->tick = stepper_->tick();
}

std::shared_ptr<Stepper> Pipeline::halt() {
  halted_ = true;
  const Tick tick = closing_.tick();
  if (!front_.take(tick)) return nullptr;
  if (closing_.free_at() && in_slices_ == 0) return std::move(stepper_);
  front_.release(tick);
  return nullptr;
}

Tick Pipeline::known_until(FeedId feed, Tick tick) const {
  const Feed& spec = context_.run->feeds[feed];
  const Tick sent = tick - spec.reach;
  return std::max(context_.heard[feed].end_from(sent), context_.source_of(spec).end_from(sent)) + spec.reach;
}

bool Pipeline::has_input(Tick tick) {
  if (tick < input_until_) return true;
  if (const FeedId feed = awaited_; feed != kNoFeed && known_until(feed, tick) == tick) return false;
  Tick until = kMaxTick;
  for (const FeedId feed : feeds_) {
    until = std::min(until, known_until(feed, tick));
    if (until > tick) continue;
    awaited_ = feed;
    return false;
  }
  input_until_ = until;
  return true;
}

std::optional<Task> Pipeline::task_at_front(Tick tick, Nanos now) {
  if (halted_) return std::nullopt;
  const Tick open_ticks = tick - closing_.tick();
  const Nanos cost = std::clamp<Nanos>(tick_cost(), 1, kShortTask);
  const bool whole = !has_helpers_ || crew_ || cost < kShortTask;
  const bool saves = wants_midway && tick % kBlockTicks != 0;
  if (whole && !closing_.free_at()) return std::nullopt;
  if (open_ticks > (whole || saves || tick == block_end_ || tick == begins_alone_ ? 0 : 1))
    return std::nullopt;
  if (tick == block_end_) return Task{this, Kind::kCloseBlock, tick, 0, cost};
  if (saves) return Task{this, Kind::kSaveMidway, tick, 0, cost};
  if (tick < limit && has_input(tick)) {
    if ((whole || tick == begins_alone_) && in_slices_ > 0) return std::nullopt;
    if (ready_tick_ < tick) {
      ready_at_ = now;
      ready_tick_ = tick;
    }
    return Task{this, whole ? Kind::kWhole : Kind::kOpen, tick, 0, cost};
  }
  const Tick step_end = stepped;
  if (open_ticks > 0 || step_end > tick || step_end <= std::max(stub_reach_.load(), block_end_ - kBlockTicks))
    return std::nullopt;
  return Task{this, Kind::kCutStub, tick, 0, cost};
}

// A copy that is behind its own log leaves the new ticks to its twin. But that one may be gone, or be behind
// the same log. So it gives way only until the other modules have left the log's end well behind.
std::int64_t Pipeline::rank_of_giving_way(Tick tick) const {
  constexpr Tick kMostLead = 8 * kBlockTicks;
  const Tick needed = needed_from;
  if (tick >= needed) return 0;
  return turn > 0 ? 2 * kMaxTick * (1 + turn) : 2 * (needed + kMostLead - tick);
}

// Any task of another module at the same tick goes first, since that needs no waiting.
std::int64_t Pipeline::rank_of_help() const { return 2 * tick() + kLoyalty + 1 + rank_of_giving_way(tick()); }

void Pipeline::help(unsigned thread, const std::function<std::int64_t()>& others) {
  crew_->help(thread, [&] {
    const std::int64_t rank = others();
    return rank != INT64_MAX && rank < rank_of_help();
  });
}

void Pipeline::offer_hedge(std::size_t index, Nanos cost, Choice& choice) {
  const Slice& slice = slices_[index];
  const std::optional<Tick> tick = slice.stage.taken_at();
  if (!tick || !slice.claims.free_band(*tick)) return;
  const Nanos overdue = slice.joined + 3 * tick_cost() / (2 * std::ssize(slices_)) + kSliceGrace;
  if (overdue <= choice.now) {
    choice.offer({this, Kind::kHedge, *tick, index, cost}, kRankOfHedges);
  } else if (front_.tick() < limit) {  // or the pacer will have a look
    choice.hedge_at = std::min(choice.hedge_at, overdue);
  }
}

void Pipeline::offer(Choice& choice) {
  if (crew_ && crew_->vacancies() > 0) choice.offer({this, Kind::kHelp}, rank_of_help(), 0);
  const bool hurries = !crew_ && dominates_ && tick_cost() > 2 * kShortTask;
  const bool unhurried = !context_.run->options.paced && context_.run->plan.one_way_ms == 0;
  const std::int64_t loyalty = unhurried && !crew_ ? kUnhurriedLoyalty : kLoyalty;
  const auto offer = [&](const Task& task, bool sends, bool in_cache, std::size_t count = 1) {
    const Tick lead = (sends ? kSendersLead : 0) + (hurries && task.kind != Kind::kSlice ? kOpeningLead : 0);
    const Tick gives_way = rank_of_giving_way(task.tick);
    choice.offer(task, 2 * task.tick - lead + (in_cache ? 0 : loyalty) + gives_way, count);
  };
  const Tick opened = front_.tick();
  if (has_block_to_encode_) offer({this, Kind::kEncodeBlock, closing_.tick()}, sends_, true);
  if (closing_.tick() < opened) {
    const Nanos cost = std::clamp<Nanos>(tick_cost() / std::ssize(slices_), 1, kShortTask);
    for (std::size_t index = 0; const Slice& slice : slices_) {
      if (const auto tick = slice.stage.free_at(); !tick) {
        offer_hedge(index, cost, choice);
      } else if (*tick < opened) {
        offer({this, Kind::kSlice, *tick, index, cost}, slice.sends, slice.thread == choice.thread);
      }
      ++index;
    }
  }
  if (const std::uint32_t pieces = pieces_.untaken())
    offer({this, Kind::kPiece, opened}, sends_, true, pieces);
  const bool front_is_free = front_.free_at() == opened;
  if (const auto task = front_is_free ? task_at_front(opened, choice.now) : std::nullopt) {
    // After a wait, the others wake while one thread opens the tick.
    const bool rouses = hurries && task->kind == Kind::kOpen && closing_.tick() == opened;
    offer(*task, sends_, task->kind != Kind::kWhole || thread_ == choice.thread,
          rouses ? std::max<Nanos>(tick_cost() / (2 * kShortTask), 1) : 1);
  } else if (hurries && !halted_) {
    choice.more_soon |=
        !front_is_free || (closing_.tick() < opened && opened < std::min(limit.load(), input_until_.load()));
  }
}

bool Pipeline::take_slice(const Task& task, unsigned thread) {
  Slice& slice = slices_[task.index];
  if (task.kind == Kind::kSlice) {
    if (!slice.stage.take(task.tick)) return false;
    ++in_slices_;
    if (!learns_) slice.thread.store(thread, std::memory_order_relaxed);
    slice.joined = task.began;
    if (allows_hedges_) slice.claims.offer(task.tick, 0);
    return true;
  }
  if (slice.joined.exchange(task.began) + kSliceGrace > task.began) return false;
  // It must count before it sees the tick open, or the stepper could be given up in between.
  ++in_slices_;
  if (slice.stage.taken_at() == task.tick) return true;
  --in_slices_;
  return false;
}

bool Pipeline::take(Task& task, unsigned thread) {
  task.began = context_.host->now();
  task.stop = task.tick;
  if (task.kind == Kind::kHelp) return true;
  if (task.kind == Kind::kEncodeBlock) return has_block_to_encode_.exchange(false);
  if (task.is_slice()) return take_slice(task, thread);
  if (task.kind == Kind::kPiece) {
    const std::optional<std::uint32_t> piece = pieces_.take(thread);
    if (!piece) return false;
    task.index = *piece;
    task.tick = front_.tick();
    task.stop = task.tick + 1;
    return true;
  }
  if (!front_.take(task.tick)) return false;
  // Some of the front's tasks leave its tick as it was, so this one may have been done since it was seen.
  if (const auto still = task_at_front(task.tick, task.began); !still || still->kind != task.kind) {
    front_.release(task.tick);
    return false;
  }
  thread_.store(thread, std::memory_order_relaxed);
  return true;
}

// Returns how far the ticks can go: a source on this node may have dropped what it had a moment ago.
Tick Pipeline::take_intake(Tick tick, Tick stop) {
  Tick until = stop;
  stepper_->prefetch_intake();
  for (const FeedId feed : feeds_) __builtin_prefetch(&context_.heard[feed], 1);
  for (std::size_t index = 0; const FeedId feed : feeds_) {
    const Track& own = context_.source_of(context_.run->feeds[feed]);
    until = std::min(until, stepper_->take_intake(index++, context_.heard[feed], own, stop));
  }
  if (until < stop) input_until_ = 0;
  return std::max(until, tick);
}

void Pipeline::begin_timing(const Task& task) {
  Timekeeper::Times& times = times_[task.tick % 2];
  times.waited_for = awaited_.exchange(kNoFeed);
  times.ready = std::min(ready_at_.load(), task.began);
  times.began = task.began;
  times.thread_time = 0;
  times.takes_over = !passed_log_ && task.tick >= logged_end;
  if (times.takes_over) passed_log_ = true;
}

// They all count as finished when it ends. But with many in hand nobody waits for the first, and a module's
// next tick costs less while it is in cache.
Tick Pipeline::ticks_for_a_task(Tick tick, const RunView& view) const {
  constexpr Nanos kLongTask = 2 * kTickLength;
  const Nanos cost = std::max<Nanos>(tick_cost(), 1);
  const Tick in_hand = std::min(limit.load(), input_until_.load()) - tick;
  const Tick end = tick < view.end ? std::min(view.end, block_end_.load()) : block_end_.load();
  const Tick wanted =
      std::max(kShortTask / cost, std::min(in_hand / 3, (turn > 0 ? kShortTask : kLongTask) / cost));
  return std::max<Tick>(std::min({wanted, in_hand, end - tick}), 1);
}

void Pipeline::work(Task& task, const RunView& view) {
  const std::string failure = Stepper::failure_of([&] { compute(task, view); });
  if (failure.empty()) return;
  halted_ = true;
  Tick tick = kMaxTick;
  if (task.is_slice()) {
    tick = task.tick;
    task.stop = tick + 1;
    for (Tick known = failing_; tick < known && !failing_.compare_exchange_weak(known, tick);) {
    }
  } else {
    if (task.kind == Kind::kWhole) tick = stepper_->tick();
    task.kind = Kind::kOpen;
    task.stop = task.tick;
  }
  context_.host->post_back(std::bind_front(&RunnerOutput::report_failure, output_, failure, tick));
}

void Pipeline::run_whole(const Task& task) {
  if (!crew_ || tick_cost() < kShortTask) return stepper_->run(task.stop);
  const auto worth = static_cast<std::size_t>(std::min<Nanos>(tick_cost() / kWorthAHelper, crew_->width()));
  // With nearly a thread for each slice, the odd slices would only move from cache to cache. Learning has
  // pieces for any number of threads.
  const std::size_t slices = learns_ ? worth : slices_.size();
  crew_->begin(worth >= slices ? slices : std::min(worth, (slices + 1) / 2));
  stepper_->run(task.stop, *crew_);
  times_[task.tick % 2].thread_time += crew_->end();
}

// Says whether this thread has ended the slice's tick.
bool Pipeline::advance(const Task& task) {
  if (task.tick >= failing_) return true;
  Engine& engine = stepper_->engine();
  if (allows_hedges_) return engine.advance_hedged(task.tick, task.index, slices_[task.index].claims);
  engine.advance(task.tick, task.index);
  return true;
}

void Pipeline::compute(Task& task, const RunView& view) {
  switch (task.kind) {
    case Kind::kWhole: {
      task.stop = take_intake(task.tick, task.tick + ticks_for_a_task(task.tick, view));
      if (task.stop == task.tick) return;
      begin_timing(task);
      return run_whole(task);
    }
    case Kind::kOpen:
      if (take_intake(task.tick, task.tick + 1) == task.tick) return;
      if (const auto pieces = stepper_->open(task.tick, closing_.tick() < task.tick || in_slices_ > 0)) {
        begin_timing(task);
        task.pieces = *pieces;
        ++task.stop;
      } else {
        begins_alone_ = task.tick;
      }
      return;
    case Kind::kPiece:
      return stepper_->engine().work(task.index);
    case Kind::kSlice:
    case Kind::kHedge:
      if (advance(task)) ++task.stop;
      return;
    case Kind::kCloseBlock:
      for (Bytes& room : checkpoint_rooms_->take()) stepper_->rooms.push_back(std::move(room));
      // In a late run, waiting a block for fresh memory to be touched aside would cost more than it saves.
      if ((limit > task.tick + kBlockTicks || !stepper_->rooms.empty()) && wants_checkpoint_.exchange(false))
        stepper_->add_checkpoint();
      task.encodes_later =
          has_helpers_ && !crew_ && tick_cost() > 2 * kShortTask && stepper_->may_encode_later();
      return task.encodes_later ? stepper_->end_block() : stepper_->close_block();
    case Kind::kEncodeBlock:
      return stepper_->encode_block();
    case Kind::kCutStub:
      return stepper_->cut_stub();
    case Kind::kSaveMidway:
      wants_midway = false;
      stepper_->cut_stub();
      timekeeper_.stamp(*stepper_->block);
      return stepper_->save_midway();
    case Kind::kHelp:
      return;
  }
}

bool Pipeline::finish_slice(const Task& task, const RunView& view) {
  --in_slices_;
  if (task.stop == task.tick) return false;
  times_[task.tick % 2].thread_time += context_.host->now() - task.began;
  return slices_[task.index].stage.pass(task.tick) && settle(view);
}

bool Pipeline::finish(Task& task, const RunView& view) {
  if (task.is_slice()) return finish_slice(task, view);
  if (task.stop > task.tick) times_[task.tick % 2].thread_time += context_.host->now() - task.began;
  if (task.kind == Kind::kEncodeBlock) {
    hand_back_block();
    closing_.release(closing_.tick());
  } else if (task.kind != Kind::kPiece || pieces_.finish_one()) {
    finish_front(task, view);
  }
  return settle(view) || task.kind == Kind::kWhole;
}

void Pipeline::finish_front(Task& task, const RunView& view) {
  if (task.kind == Kind::kPiece) task.pieces = stepper_->engine().proceed();
  if (task.pieces > 0) return pieces_.fill(task.pieces);
  if (task.kind == Kind::kWhole && task.stop > task.tick) {
    send(view);
    closed(task.tick, task.stop, view);
    for (Slice& slice : slices_) slice.stage.release(task.stop);
    // In this order, or a thread that is still settling an earlier task would close the tick again.
    closing_.release(task.stop);
    sending_.release(task.stop);
  }
  if (task.kind == Kind::kCutStub) stub_reach_ = task.tick;
  if (task.kind == Kind::kCloseBlock) block_end_ += kBlockTicks;
  if (task.encodes_later) {
    MYELIN_CHECK(closing_.take(task.tick));
    has_block_to_encode_ = true;
  } else if (task.kind == Kind::kCutStub || task.kind == Kind::kCloseBlock) {
    hand_back_block();
  }
  if (task.kind == Kind::kSaveMidway) {
    context_.host->post_back(
        [output = output_, made = std::move(stepper_->checkpoint)] { output->midway = made; });
  }
  front_.release(task.stop);
}

// Sending and closing take microseconds, so whichever thread makes one possible does it.
bool Pipeline::settle(const RunView& view) {
  const auto can_take = [&](Stage& stage, Tick before, bool only_senders) {
    const auto behind = [&](const Slice& slice) {
      return (slice.sends || !only_senders) && slice.stage.tick() <= stage.tick();
    };
    const std::optional<Tick> tick = stage.free_at();
    return tick && *tick < before && std::ranges::none_of(slices_, behind) && stage.take(*tick);
  };
  for (bool moved = false;; moved = true) {
    if (can_take(sending_, front_.tick(), true)) {
      if (sending_.tick() < failing_) {
        stepper_->gather_sent(sending_.tick());
        send(view);
      }
      sending_.release(sending_.tick() + 1);
    } else if (can_take(closing_, sending_.tick(), false)) {
      const Tick tick = closing_.tick();
      if (tick < failing_) {
        stepper_->close();
        closed(tick, tick + 1, view);
      }
      closing_.release(tick + 1);
    } else {
      return moved;
    }
  }
}

void Pipeline::send(const RunView& view) {
  Track& track = context_.projected[module_];
  track.extend(stepper_->projected);
  track.drop_before(std::min(view.saved - kFeedHistory, track.to()));
}

void Pipeline::closed(Tick from, Tick to, const RunView& view) {
  for (std::size_t index = 0;
       const std::uint32_t actuator : context_.run->wiring.modules[module_].actuators) {
    Track& track = context_.actuated[actuator];
    track.extend(stepper_->actuators[index++]);
    track.drop_before(std::min(view.saved - kFeedHistory, to));
  }
  const auto events = stepper_->events().last(to - from);
  times_[from % 2].events = std::reduce(events.begin(), events.end());
  timekeeper_.finished(from, to, times_[from % 2], view);
  output_->tick = to;
  output_->tick_cost = timekeeper_.cost();
  output_->tick_events = timekeeper_.events();
}

void Pipeline::hand_back_block() {
  const bool is_stub = stepper_->block->is_stub();
  if (!is_stub && wants_checkpoint_.exchange(false) && !stepper_->checkpoint) stepper_->add_checkpoint();
  timekeeper_.stamp(*stepper_->block);
  context_.host->post_back([output = output_, block = BlockPtr(std::move(stepper_->block)),
                            checkpoint = std::move(stepper_->checkpoint), page = std::move(stepper_->page)] {
    if (output->heeded) output->take_block(block, checkpoint, page);
  });
  if (is_stub) return;
  checkpoint_room_ = stepper_->checkpoint_room();
  for (const std::size_t bytes : stepper_->upcoming_rooms()) order_room(bytes);
}

// Touching fresh memory can take 20 times as long as copying the state into it, and both copies of a module
// would stall at the same tick.
void Pipeline::order_room(std::size_t bytes) {
  context_.host->compute(
      kAside, [rooms = checkpoint_rooms_, bytes](Parallel&) { rooms->leave(Bytes(bytes)); }, [] {});
}

void Pipeline::ask_for_checkpoint() {
  if (const std::size_t bytes = checkpoint_room_; bytes > 0 && !wants_checkpoint_.exchange(true))
    order_room(bytes);
}

}  // namespace myelin
