#include "realtime/runner.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace myelin {

Runner::Runner(TickContext& context, Inlets& inlets, Outlets& outlets, ModuleId module,
               std::shared_ptr<const SynapseLists> lists, std::function<void()> job_ended)
    : context_(context),
      inlets_(inlets),
      outlets_(outlets),
      module_(module),
      job_ended_(std::move(job_ended)),
      stepper_(std::make_shared<Stepper>(context.run, module, context.run->nodes[context.self].threads,
                                         std::move(lists))),
      outgoing_(context.run->wiring.modules[module].outgoing),
      actuators_(context.run->wiring.modules[module].actuators.size()) {
  // A job's ticks all count as finished when it ends, and only then do their frames leave.
  if (context.run->options.paced) stride_ = actuators_.empty() ? 4 : 2;
  for (const FeedId link : outgoing_) stride_ = std::min(stride_, context.run->feeds[link].batch);
  for (const std::uint32_t actuator : context.run->wiring.modules[module].actuators)
    outgoing_.push_back(context.run->feeds.of_actuator(actuator));
}

Runner::~Runner() {
  for (const FeedId feed : outgoing_) outlets_.offer(feed, nullptr);
  inlets_.close(module_);
  // Freeing an engine can take many ticks.
  context_.host->compute({.rank = ComputeJob::kAside,
                          .threads = 1,
                          .work = [stepper = std::move(stepper_)](Parallel&) {},
                          .done = [](const JobTimes&) {}});
}

void Runner::obey(RunnerOrders orders) {
  const bool first = !orders_.output;
  if (orders.output != orders_.output) start_over();
  if (orders.checkpoint) {
    logged_.clear();
  } else {
    orders.checkpoint = std::move(orders_.checkpoint);
    orders.recent = std::move(orders_.recent);
  }
  for (BlockPtr& block : std::exchange(orders.logged, {})) logged_.push_back(std::move(block));
  orders.wants_checkpoint |= orders_.wants_checkpoint;
  orders_ = std::move(orders);
  if (!first) return;
  // Building can take seconds, and cannot be cut into short jobs.
  submit(
      has_twin() && context_.view.phase == Phase::kRunning ? ComputeJob::kAside : 0, ComputeJob::kAllThreads,
      [](Stepper& stepper, Parallel& parallel) { stepper.build(parallel); }, [](const JobTimes&) {});
}

void Runner::start_over() {
  tick_ = stub_reach_ = -1;
  block_complete_ = false;
  orders_.checkpoint.reset();
  logged_.clear();
}

Nanos Runner::poll(Tick limit) {
  if (busy_) return kNever;
  listen();
  if (orders_.checkpoint && orders_.checkpoint->tick <= tick_) {
    orders_.checkpoint.reset();
    orders_.recent.clear();
  }
  while (!logged_.empty() && logged_.front()->to() <= tick_) logged_.pop_front();

  using Gate = RunnerState::Gate;
  RunnerState state{
      .block_complete = block_complete_,
      .active = !context_.view.over() && listening_from_ >= 0,
      .has_checkpoint = orders_.checkpoint != nullptr,
      .loaded = tick_ >= 0,
      .may_prepare =
          context_.pacer.hurried(tick_, context_.now) && context_.effort.affords_preparing(tick_cost()),
      .prepared = prepared_,
      .step_unsaved = context_.view.stepped <= tick_ &&
                      context_.view.stepped > std::max(stub_reach_, round_down(tick_, kBlockTicks))};
  Tick in_hand = 0;
  if (!logged_.empty()) {
    state.gate = Gate::kLogged;
  } else if (state.active && state.loaded && tick_ < std::min(limit, orders_.room_until)) {
    in_hand = std::min(known_until(), limit) - tick_;
    state.gate = in_hand > 0 ? Gate::kOpen : Gate::kStarved;
  }
  Nanos wake = kNever;
  if (state.gate == Gate::kStarved) {
    wake = wait_for_feeds();
  } else {
    orders_.output->waiting_for = kNoFeed;
    waiting_since_ = kNever;
  }
  switch (next_job(state)) {
    case Job::kCloseBlock:
      close_block();
      break;
    case Job::kLoad:
      load();
      break;
    case Job::kReplay:
      replay();
      break;
    case Job::kStep:
      step(in_hand);
      break;
    case Job::kPrepare:
      prepare();
      break;
    case Job::kCutStub:
      cut_stub();
      break;
    case Job::kNone:
      break;
  }
  return wake;
}

void Runner::listen() {
  const Tick from = orders_.logged_end < 0 ? -1 : std::max(tick_, orders_.logged_end);
  if (std::exchange(listening_from_, from) == from) return;
  from >= 0 ? inlets_.need_from(module_, from) : inlets_.close(module_);
}

// The causal gate: the first tick for which some feed has not said what it sent.
Tick Runner::known_until() const {
  Tick until = INT64_MAX;
  for (const FeedId feed : context_.run->feeds.into(module_))
    until = std::min(until, inlets_.known_until(feed) + context_.run->feeds[feed].reach);
  return until;
}

Nanos Runner::wait_for_feeds() {
  waiting_since_ = std::min(waiting_since_, context_.now);
  Nanos wake = kNever;
  for (const FeedId feed : context_.run->feeds.into(module_)) {
    if (inlets_.known_until(feed) + context_.run->feeds[feed].reach > tick_) continue;
    timekeeper_.waits_for(orders_.output->waiting_for = feed);
    wake = std::min(wake, inlets_.starved(feed, tick_, waiting_since_));
  }
  return wake;
}

bool Runner::has_twin() const {
  return std::ranges::count(context_.holders(module_), true, &Holder::computes) > 1;
}

// It must not hold back the modules that keep time, unless nobody else is computing this one.
Tick Runner::rank_of_catching_up(Tick tick) const { return has_twin() ? kMaxTick + tick : tick; }

// The fewest that do `cost` for each of `ticks` within its allowance. Jobs that share a thread wait for each
// other, so there all of the ticks count, and in a hurry each job that is worth a wake-up gets one.
double Runner::threads_for(Nanos cost, Tick ticks) const {
  const auto share = [&](Nanos time) { return static_cast<double>(cost) / static_cast<double>(time); };
  const Nanos allowance = context_.allowance(tick_);
  if (share(allowance) > 1) return share(allowance);
  const bool hurried = context_.pacer.hurried(tick_, context_.now);
  return std::min(
      share(hurried ? std::min(allowance, Effort::kBrief) : allowance) * static_cast<double>(ticks), 1.0);
}

// With many ticks in hand nobody is waiting for the first of them, and longer jobs cost less.
Tick Runner::ticks_for_a_job(Tick in_hand) const {
  constexpr Nanos kLongestJob = 2 * kTickLength;
  const Tick stride = std::max<Tick>(stride_, Effort::is_brief(timekeeper_.cost()) ? 2 : 1);
  const Tick affordable = kLongestJob / std::max(timekeeper_.duration(), kMicrosecond);
  return std::min(std::max(stride - tick_ % stride, std::min(in_hand / 3, affordable)), in_hand);
}

void Runner::submit(Tick rank, double threads, Work work, Done done) {
  busy_ = true;
  const auto error = std::make_shared<std::string>();
  const auto attempt = [stepper = stepper_, work = std::move(work), error](Parallel& parallel) {
    try {
      work(*stepper, parallel);
    } catch (const DecodeError& malformed) {
      *error = fmt::format("its log cannot be used: {}", malformed.what());
    } catch (const RunError& limit) {
      *error = limit.what();
    }
  };
  const auto ended = [this, output = orders_.output, done = std::move(done), error](const JobTimes& times) {
    busy_ = false;
    job_ended_();
    if (output == orders_.output && error->empty()) return done(times);
    for (const FeedId feed : outgoing_) outlets_.moved(feed);
    if (output != orders_.output) return;
    start_over();
    context_.host->post_back([output, error] {
      if (output->heeded) output->fail(*error);
    });
  };
  const bool brief = threads <= 1 && rank < kMaxTick && Effort::is_brief(timekeeper_.cost());
  context_.host->compute({rank, threads, attempt, lifeline_.guard(ended), brief});
}

void Runner::for_each_source(const auto& visit) {
  visit(projected_, stepper_->projected);
  for (std::size_t index = 0; index < actuators_.size(); ++index)
    visit(actuators_[index], stepper_->actuators[index]);
}

void Runner::load() {
  const CheckpointPtr checkpoint = std::exchange(orders_.checkpoint, nullptr);
  prepared_ = false;
  submit(
      rank_of_catching_up(checkpoint->tick), ComputeJob::kAllThreads,
      [checkpoint, recent = std::exchange(orders_.recent, {})](Stepper& stepper, Parallel& parallel) {
        stepper.load(*checkpoint, parallel);
        stepper.recall(recent);
      },
      [this, tick = checkpoint->tick](const JobTimes&) {
        orders_.output->tick = tick_ = tick;
        for_each_source([](Raster& source, Raster& recalled) { source = std::move(recalled); });
        const std::size_t links = outgoing_.size() - actuators_.size();
        for (std::size_t index = 0; index < outgoing_.size(); ++index)
          outlets_.offer(outgoing_[index], index < links ? &projected_ : &actuators_[index - links]);
      });
}

void Runner::replay() {
  const BlockPtr& block = logged_.front();
  MYELIN_CHECK(block->from <= tick_);
  // Such jobs are short, so that they never occupy a thread for long.
  const Tick stop = has_twin() ? round_down(tick_, 4) + 4 : block->to();
  const bool decodes = !std::exchange(has_logged_intake_, true) || tick_ == block->from;
  timekeeper_.submitted();
  submit(
      rank_of_catching_up(tick_), threads_for(timekeeper_.cost(), stop - tick_),
      [stop, logged = decodes ? block : nullptr](Stepper& stepper, Parallel& parallel) {
        if (logged) stepper.take_logged(*logged);
        stepper.run(stop, parallel);
      },
      std::bind_front(&Runner::stepped, this, stop));
}

void Runner::prepare() {
  prepared_ = true;
  for (std::size_t index = 0; const FeedId feed : context_.run->feeds.into(module_)) {
    const Tick needed = tick_ + 1 - context_.run->feeds[feed].reach;
    inlets_.hand_over(feed, stepper_->intake()[index++], std::min(needed, inlets_.known_until(feed)));
  }
  // After the steps of this tick and the next, whose frames others may be waiting for.
  submit(
      tick_ + 2, threads_for(timekeeper_.cost() - timekeeper_.late_cost(), 1),
      [](Stepper& stepper, Parallel& parallel) { stepper.prepare(parallel); },
      std::bind_front(&Timekeeper::prepared, &timekeeper_));
}

void Runner::step(Tick in_hand) {
  const Tick block_end = round_down(tick_, kBlockTicks) + kBlockTicks;
  const Tick end = tick_ < context_.view.end ? std::min(context_.view.end, block_end) : block_end;
  const Tick stop = std::min(tick_ + ticks_for_a_job(in_hand), end);
  has_logged_intake_ = false;
  for (std::size_t index = 0; const FeedId feed : context_.run->feeds.into(module_))
    inlets_.hand_over(feed, stepper_->intake()[index++], stop - context_.run->feeds[feed].reach);
  for (const FeedId feed : outgoing_) outlets_.expect(feed, stop);
  const Nanos cost = prepared_ && stop == tick_ + 1 ? timekeeper_.late_cost() : timekeeper_.cost();
  timekeeper_.submitted();
  submit(
      tick_, threads_for(cost, stop - tick_),
      [stop](Stepper& stepper, Parallel& parallel) { stepper.run(stop, parallel); },
      std::bind_front(&Runner::stepped, this, stop));
}

void Runner::stepped(Tick stop, const JobTimes& times) {
  timekeeper_.finished(std::exchange(tick_, stop), stop, times);
  orders_.output->tick = stop;
  orders_.output->tick_cost = timekeeper_.cost();
  prepared_ = false;
  block_complete_ = stop % kBlockTicks == 0;
  const Tick forget = std::min(context_.view.saved - kFeedHistory, stop);
  for_each_source([&](Raster& source, const Raster& fresh) {
    source.extend(fresh, stop);
    source.drop_before(forget);
  });
  for (const FeedId feed : outgoing_) outlets_.moved(feed);
}

void Runner::cut_stub() {
  stub_reach_ = tick_;
  submit(
      tick_, 1, [](Stepper& stepper, Parallel&) { stepper.cut_stub(); },
      [this](const JobTimes&) { hand_back_block(); });
}

void Runner::hand_back_block() {
  timekeeper_.stamp(*stepper_->block);
  context_.host->post_back([output = orders_.output, block = BlockPtr(std::move(stepper_->block)),
                            checkpoint = std::move(stepper_->checkpoint)] {
    if (output->heeded) output->take_block(block, checkpoint);
  });
}

// A job of its own, so that the block's last frames need not wait for it.
void Runner::close_block() {
  block_complete_ = false;
  if (!checkpoint_room_.empty()) stepper_->checkpoint_room = std::exchange(checkpoint_room_, {});
  submit(
      has_logged_intake_ ? rank_of_catching_up(tick_) : tick_, threads_for(timekeeper_.cost(), 1),
      [](Stepper& stepper, Parallel& parallel) { stepper.close_block(parallel); },
      [this](const JobTimes&) {
        if (std::exchange(orders_.wants_checkpoint, false) && !stepper_->checkpoint)
          stepper_->add_checkpoint();
        hand_back_block();
        make_checkpoint_room();
      });
}

// Touching fresh memory can take 20 times as long as copying the state into it, and both copies of a module
// would stall at the same tick.
void Runner::make_checkpoint_room() {
  const std::size_t bytes = stepper_->upcoming_checkpoint_bytes();
  if (bytes == 0) return;
  const auto room = std::make_shared<Bytes>();
  context_.host->compute(
      {ComputeJob::kAside, 1, [room, bytes](Parallel&) { room->resize(bytes); },
       lifeline_.guard([this, room](const JobTimes&) { checkpoint_room_ = std::move(*room); })});
}

}  // namespace myelin
