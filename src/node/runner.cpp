#include "node/runner.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace myelin {

bool has_room(const Tail& tail, Tick saved) {
  constexpr Tick kMaxTicks = 8 * kChunkTicks;
  constexpr std::size_t kMaxBytes = 256 << 20;
  return tail.end() - tail.start() < kMaxTicks &&
         (tail.bytes() < kMaxBytes || tail.end() < saved + kFeedHistory);
}

Runner::Runner(RunContext& context, ModuleLog& log, Inlets& inlets, Outlets& outlets, ModuleId module,
               std::shared_ptr<const SynapseLists> lists)
    : context_(context),
      log_(log),
      inlets_(inlets),
      outlets_(outlets),
      module_(module),
      stepper_(std::make_shared<Stepper>(context.run, module, context.run->nodes[context.self].threads,
                                         std::move(lists))),
      actuators_(context.run->wiring.modules[module].actuators.size()) {
  const ModuleWiring& wiring = context.run->wiring.modules[module];
  // A job's ticks all count as finished when it ends, and only then do their frames leave.
  if (context.run->options.paced) stride_ = wiring.actuators.empty() ? 4 : 2;
  for (const LinkId link : wiring.outgoing) stride_ = std::min(stride_, context.run->feeds[link].batch);
  constexpr double kShortTick = 0.1;
  if (context.run->plan.work[module] < kShortTick) stride_ = std::max<Tick>(stride_, 2);
  // Building can take seconds, and cannot be cut into short jobs.
  const bool aside = has_twin() && context.progress.phase == Phase::kRunning;
  submit(
      aside ? Host::kAside : 0, [](Stepper& stepper, Parallel& parallel) { stepper.build(parallel); }, [] {});
}

Runner::~Runner() {
  offer_feeds(false);
  inlets_.close(module_);
}

void Runner::offer_feeds(bool offered) {
  const ModuleWiring& wiring = context_.run->wiring.modules[module_];
  for (const LinkId link : wiring.outgoing) outlets_.offer(link, offered ? &projected_ : nullptr);
  for (std::size_t index = 0; index < actuators_.size(); ++index) {
    outlets_.offer(context_.run->feeds.of_actuator(wiring.actuators[index]),
                   offered ? &actuators_[index] : nullptr);
  }
}

void Runner::for_each_source(const auto& visit) {
  visit(projected_.ticks, stepper_->projected);
  for (std::size_t index = 0; index < actuators_.size(); ++index)
    visit(actuators_[index].ticks, stepper_->actuators[index]);
}

bool Runner::has_twin() const {
  return std::ranges::count(context_.placement.holders[module_], true, &Holder::computes) > 1;
}

// It must not hold back the modules that keep time, unless nobody else is computing this one.
Tick Runner::rank_of_catching_up(Tick tick) const { return has_twin() ? kMaxTick + tick : tick; }

void Runner::submit(Tick rank, std::function<void(Stepper&, Parallel&)> work, std::function<void()> done) {
  busy_ = true;
  if (!checkpoint_room_.empty()) stepper_->checkpoint_room = std::exchange(checkpoint_room_, {});
  context_.host.compute(
      rank,
      [stepper = stepper_, work = std::move(work), error = error_](Parallel& parallel) {
        try {
          work(*stepper, parallel);
        } catch (const DecodeError& malformed) {
          *error = fmt::format("its log cannot be used: {}", malformed.what());
        } catch (const RunError& limit) {
          *error = limit.what();
        }
      },
      lifeline_.guard([this, generation = generation_, done = std::move(done)] {
        busy_ = false;
        context_.now = context_.host.now();
        projected_.computing_to = 0;
        outlets_.touch();
        if (!error_->empty()) {
          context_.failure = fmt::format("module {} on {}: {}", context_.run->model.part_name(module_),
                                         context_.run->nodes[context_.self].name, std::exchange(*error_, {}));
          start_over();
        }
        if (generation == generation_) done();
        stepper_->block.reset();
        stepper_->checkpoint.reset();
      }));
}

void Runner::poll(Tick limit) {
  if (busy_ || context_.progress.over()) return;
  const Tail& tail = log_.tail(module_);
  listen();
  // Neither its own log nor the senders can carry a tail this old forward. Its twin will replace it.
  if (listening_from_ < 0) return;

  const CheckpointPtr newest = tail.checkpoint_by(tail.end());
  if (newest && (tick_ < tail.start() || tick_ + 2 * kBlockTicks < newest->tick)) return load(newest);
  if (tick_ < 0) return;

  const Tick block_end = round_down(tick_, kBlockTicks) + kBlockTicks;
  if (!live()) return compute(block_end, tail.block_at(tick_));

  if (tick_ >= limit || !has_room(tail, context_.progress.saved)) {
    waiting_for_ = kNoFeed;
    waiting_since_ = kNever;
    return;
  }
  const Tick end = tick_ < context_.progress.end ? std::min(context_.progress.end, block_end) : block_end;
  const Tick in_hand = std::min(known_until(), limit) - tick_;
  // With many ticks in hand nobody is waiting for the first of them, and longer jobs cost less.
  constexpr Nanos kLongestJob = 2 * kMillisecond;
  const Tick affordable = kLongestJob / std::max(timekeeper_.tick_cost(), kMicrosecond);
  const Tick ticks = std::max(stride_ - tick_ % stride_, std::min(in_hand / 3, affordable));
  if (in_hand > 0) compute(std::min(tick_ + std::min(ticks, in_hand), end), nullptr);
}

void Runner::listen() {
  const Tail& tail = log_.tail(module_);
  const bool servable = tail.end() >= std::max(tail.base(), context_.progress.saved - kLongestReach);
  const Tick from = servable ? std::max(tick_, tail.end()) : -1;
  if (from == listening_from_) return;
  listening_from_ = from;
  servable ? inlets_.need_from(module_, from) : inlets_.close(module_);
}

// The causal gate: the first tick for which some feed has not said what it sent.
Tick Runner::known_until() {
  Tick until = INT64_MAX;
  waiting_for_ = kNoFeed;
  for (const FeedId feed : context_.run->feeds.into(module_)) {
    const Tick known = inlets_.known_until(feed) + context_.run->feeds[feed].reach;
    until = std::min(until, known);
    if (known > tick_) continue;
    timekeeper_.waits_for(waiting_for_ = feed);
    waiting_since_ = std::min(waiting_since_, context_.now);
    inlets_.starved(feed, tick_, waiting_since_);
  }
  return until;
}

void Runner::load(const CheckpointPtr& checkpoint) {
  const Tail& tail = log_.tail(module_);
  std::vector<BlockPtr> recent;
  const Tick needed = std::max(tail.start(), context_.progress.saved - kFeedHistory);
  for (Tick tick = round_down(needed, kBlockTicks); tick < checkpoint->tick; tick += kBlockTicks) {
    recent.push_back(tail.block_at(tick));
  }
  submit(
      rank_of_catching_up(checkpoint->tick),
      [checkpoint, recent = std::move(recent)](Stepper& stepper, Parallel& parallel) {
        stepper.load(*checkpoint, parallel);
        stepper.recall(recent);
      },
      [this, tick = checkpoint->tick] {
        tick_ = tick;
        for_each_source([](Raster& source, Raster& recalled) { source = std::move(recalled); });
        offer_feeds(true);
      });
}

void Runner::compute(Tick stop, BlockPtr logged) {
  waiting_for_ = kNoFeed;
  waiting_since_ = kNever;
  timekeeper_.begins();
  const bool is_logged = logged != nullptr;
  if (!is_logged) {
    for (std::size_t index = 0; const FeedId feed : context_.run->feeds.into(module_)) {
      inlets_.hand_over(feed, stepper_->intake()[index++], stop - context_.run->feeds[feed].reach);
    }
    projected_.computing_to = stop;
  }
  // Such jobs are short, so that they never occupy a thread for long.
  if (is_logged && has_twin()) stop = std::min(stop, round_down(tick_, 4) + 4);
  const bool decodes = is_logged && (tick_ == logged->from || !has_logged_intake_);
  has_logged_intake_ = is_logged;
  submit(
      is_logged ? rank_of_catching_up(tick_) : tick_,
      [stop, logged = decodes ? std::move(logged) : nullptr](Stepper& stepper, Parallel& parallel) {
        if (logged) stepper.take_logged(*logged);
        stepper.run(stop, parallel);
      },
      [this, stop] { computed(stop); });
}

void Runner::computed(Tick stop) {
  timekeeper_.finished(std::exchange(tick_, stop), stop);
  const Tick forget = std::min(context_.progress.saved - kFeedHistory, stop);
  for_each_source([&](Raster& source, const Raster& fresh) {
    source.extend(fresh, stop);
    source.drop_before(forget);
  });
  if (!stepper_->block) return;
  take_block();
  make_checkpoint_room();
}

// Touching fresh memory can take 20 times as long as copying the state into it, and both copies of a module
// would stall at the same tick. The archive's thread does it, since no tick waits for that one.
void Runner::make_checkpoint_room() {
  if (std::exchange(checkpoint_wanted_, false) && !stepper_->checkpoint) stepper_->add_checkpoint();
  const std::size_t bytes = stepper_->upcoming_checkpoint_bytes();
  if (bytes == 0) return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive, [bytes](Files& /*unused*/) { return Bytes(bytes); },
      [this](Bytes room, const std::string& /*error*/) { checkpoint_room_ = std::move(room); });
}

void Runner::take_block() {
  Tail& tail = log_.tail(module_);
  Block& block = *stepper_->block;
  if (block.from < tail.start()) return;
  const bool is_new = block.from == tail.end();
  if (is_new ? !tail.continues_with(block) : tail.block_at(block.from)->digest != block.digest) {
    context_.failure = fmt::format("module {} on {} differs from its log in ticks {} to {}",
                                   context_.run->model.part_name(module_),
                                   context_.run->nodes[context_.self].name, block.from, block.to() - 1);
    return start_over();
  }
  if (is_new) {
    timekeeper_.stamp(block);
    tail.extend(stepper_->block);
  }
  if (stepper_->checkpoint) tail.add(stepper_->checkpoint);
}

}  // namespace myelin
