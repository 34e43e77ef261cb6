#include "realtime/runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/leads.h"
#include "realtime/precedence.h"

namespace myelin {

Runner::~Runner() {
  if (pipeline_) pipeline_->halt();
}

void Runner::make_stepper(std::shared_ptr<const SynapseLists> lists) {
  const Placement& placement = *view_.placement;
  // A reserve cannot know what else it will compute, so it goes by a holder.
  const NodeId node =
      placement.find(module_, context_.self) != nullptr ? context_.self : placement.staying(module_)[0];
  const std::vector<double>& work = context_.run->plan.work;
  double all = 0;
  for (ModuleId module = 0; module < work.size(); ++module) {
    const Holder* holder = placement.find(module, node);
    if (holder != nullptr && holder->computes) all += work[module];
  }
  stepper_ =
      std::make_shared<Stepper>(context_.run, module_, context_.run->nodes[context_.self].threads,
                                std::move(lists), std::fmax(std::fmin(work[module_] / all, 1), 0),
                                std::bind_front(&ClaimedMemory::claim, context_.claimed_memory, module_));
  built_ = false;
}

void Runner::open(std::shared_ptr<const SynapseLists> lists) {
  open_ = true;
  if (!stepper_) make_stepper(std::move(lists));
}

void Runner::close() {
  open_ = false;
  obey({});
  keep_built(kept_);
  inlets_.close(module_);
  listening_from_ = -1;
}

void Runner::keep_built(bool kept) {
  kept_ = kept;
  if (kept && !stepper_) make_stepper(nullptr);
  if (!kept && !open_ && stepper_) free_aside(std::move(stepper_));
}

// Freeing an engine can take many ticks.
void Runner::free_aside(std::shared_ptr<Stepper> stepper) {
  context_.host->compute(kAside, [freed = std::move(stepper)](Parallel&) {}, [] {});
}

void Runner::obey(RunnerOrders orders) {
  const bool starts_over = orders.output != orders_.output;
  halting_ |= starts_over && pipeline_;
  if (starts_over || orders.checkpoint) {
    logged_.clear();
  } else {
    orders.checkpoint = std::move(orders_.checkpoint);
    orders.recent = std::move(orders_.recent);
  }
  if (starts_over) pages_.clear();
  for (auto& page : std::exchange(orders.pages, {})) pages_.push_back(std::move(page));
  for (BlockPtr& block : std::exchange(orders.logged, {})) logged_.push_back(std::move(block));
  orders.wants_checkpoint |= orders_.wants_checkpoint;
  orders.wants_midway |= orders_.wants_midway;
  orders_ = std::move(orders);
}

Nanos Runner::poll(Tick paced_limit, std::uint32_t turn, Nanos now) {
  if (pipeline_ && !halting_ && orders_.checkpoint) {
    halting_ = pipeline_->tick() < orders_.checkpoint->tick;
    if (!halting_) orders_.checkpoint.reset();
  }
  if (halting_) {
    std::shared_ptr<Stepper> stepper = pipeline_->halt();
    if (!stepper) return now + kShortTask;
    if (stepper != stepper_) free_aside(std::move(stepper));
    pipeline_.reset();
    halting_ = false;
    context_.projected[module_].close();
    inlets_.review_suppliers();
    for (const std::uint32_t actuator : context_.run->wiring.modules[module_].actuators)
      context_.actuated[actuator].close();
  }
  if (pipeline_) return steer(paced_limit, turn, now);
  if (busy_ || !stepper_) return kNever;
  if (!std::exchange(built_, true)) {
    build();
    return kNever;
  }
  if (orders_.output) orders_.output->built = true;
  if (!pages_.empty() && !view_.over()) {
    absorb_page();
  } else if (orders_.checkpoint && orders_.logged_end >= 0 && !view_.over() && !awaits_fresh_checkpoint()) {
    load();
  }
  return kNever;
}

void Runner::build() {
  const auto note = [this] { spdlog::debug("module {} is built", module_); };
  // Building can take seconds, and must not hold back the modules that keep time.
  if (open_) return submit(has_twin() && view_.phase == Phase::kRunning ? kAside : 0, &Stepper::build, note);
  const auto on_one_thread = [](Stepper& stepper, Parallel& /*parallel*/) {
    Serial serial;
    stepper.build(serial);
  };
  submit(kAside, on_one_thread, note);
}

// Recomputing from an old one would only take a helper's time from the modules that it leads already.
bool Runner::awaits_fresh_checkpoint() const {
  const Holder* own = view_.placement->find(module_, context_.self);
  return own != nullptr && own->helps && orders_.checkpoint->tick + kFreshTicks < view_.saved;
}

bool Runner::has_twin() const {
  return std::ranges::count(view_.placement->holders[module_], true, &Holder::computes) > 1;
}

void Runner::submit(std::int64_t rank, std::function<void(Stepper&, Parallel&)> work,
                    std::function<void()> done) {
  busy_ = true;
  const auto failure = std::make_shared<std::string>();
  context_.host->compute(
      rank,
      [stepper = stepper_, work = std::move(work), failure](Parallel& parallel) {
        *failure = Stepper::failure_of([&] { work(*stepper, parallel); });
      },
      lifeline_.guard([this, output = orders_.output, done = std::move(done), failure] {
        busy_ = false;
        if (output == orders_.output) failure->empty() ? done() : fail(*failure);
      }));
}

// The copy answers with new orders.
void Runner::fail(const std::string& failure) {
  // One that could not be built ahead of a call is built again when it is loaded.
  if (!orders_.output) return;
  context_.host->post_back(std::bind_front(&RunnerOutput::report_failure, orders_.output, failure, kMaxTick));
  halting_ = pipeline_ != nullptr;
  orders_.checkpoint.reset();
  pages_.clear();
  logged_.clear();
}

void Runner::absorb_page() {
  submit(
      has_twin() && view_.phase == Phase::kRunning ? kAside : 0,
      [page = std::move(pages_.front())](Stepper& stepper, Parallel& parallel) {
        stepper.absorb(page.first, page.second, parallel);
      },
      [this] {
        context_.host->post_back([output = orders_.output] {
          if (output->heeded) output->absorbed_page();
        });
      });
  pages_.pop_front();
}

void Runner::load() {
  spdlog::debug("module {} loads its checkpoint of tick {}", module_, orders_.checkpoint->tick);
  // Until the clock starts there is time to touch memory, which would otherwise slow the first 600 ticks.
  const bool has_time = context_.run->options.paced && view_.phase == Phase::kPreparing;
  const auto stock = std::make_shared<Track::Stock>();
  submit((has_twin() ? kMaxTick : 0) + orders_.checkpoint->tick,
         [has_time, stock, checkpoint = orders_.checkpoint, recent = std::exchange(orders_.recent, {})](
             Stepper& stepper, Parallel& parallel) {
           stepper.load(*checkpoint, parallel);
           stepper.recall(recent);
           if (has_time) *stock = Track::stock_for(stepper.projecting_neurons());
         },
         [this, stock] {
           start_pipeline();
           context_.projected[module_].take(std::move(*stock));
         });
  orders_.checkpoint.reset();
}

void Runner::start_pipeline() {
  Track& projected = context_.projected[module_];
  projected.reset(stepper_->projected.from());
  projected.extend(stepper_->projected);
  stepper_->projected = Raster();
  for (const std::uint32_t actuator : context_.run->wiring.modules[module_].actuators)
    context_.actuated[actuator].reset(stepper_->tick());
  outlets_.moved();
  pipeline_ = std::make_shared<Pipeline>(context_, module_, stepper_, orders_.output);
  listening_from_ = fed_until_ = -1;
}

Nanos Runner::steer(Tick paced_limit, std::uint32_t turn, Nanos now) {
  Pipeline& pipeline = *pipeline_;
  // Neither its own log nor the senders can carry such a tail forward.
  const bool stranded = orders_.logged_end < 0;
  const bool active = !stranded && !view_.over();
  const auto set = [](std::atomic<Tick>& control, Tick value) {
    if (control != value) control = value;
  };
  const Tick tick = pipeline.tick();
  if (stranded) {
    if (listening_from_ >= 0) inlets_.close(module_);
    listening_from_ = fed_until_ = -1;
  } else if (listening_from_ < round_down(tick, kBlockTicks)) {
    inlets_.need_from(module_, listening_from_ = tick);
  }
  const Tick limit = std::max(std::min(paced_limit, orders_.room_until), orders_.logged_end);
  set(pipeline.logged_end, orders_.logged_end);
  set(pipeline.limit, active && turn != Precedence::kSkips ? std::min(limit, orders_.pages_room_until) : 0);
  set(pipeline.turn, turn);
  if (orders_.output->follows != (turn > 0)) orders_.output->follows = turn > 0;
  const Tick new_from = std::max(orders_.logged_end, orders_.moves_in ? paced_limit - kBlockTicks / 4 : 0);
  set(pipeline.needed_from, turn > 0 ? kMaxTick : has_twin() ? new_from : 0);
  set(pipeline.stepped, active ? view_.stepped : 0);
  if (std::exchange(orders_.wants_checkpoint, false)) pipeline.ask_for_checkpoint();
  if (std::exchange(orders_.wants_midway, false)) pipeline.wants_midway = true;
  if (!active) return kNever;

  const Nanos feed_again = feed_from_log(tick, now);
  return std::min(feed_again, watch_feeds(tick, now));
}

// A few blocks ahead, since decoding them holds up all frames. They are kept until they have been computed,
// in case the inlets close meanwhile.
Nanos Runner::feed_from_log(Tick tick, Nanos now) {
  while (!logged_.empty() && logged_.front()->to() <= tick) logged_.pop_front();
  for (const BlockPtr& block : logged_) {
    if (block->to() <= fed_until_) continue;
    // The pipeline hands a block over before it shows its new tick, so the one that follows may come first.
    if (block->from > std::min(std::max(tick, fed_until_), tick + 2 * kBlockTicks)) return now + kTickLength;
    if (listening_from_ < tick) inlets_.need_from(module_, listening_from_ = tick);
    if (const std::string failure = Stepper::failure_of([&] { inlets_.take_logged(*block); });
        !failure.empty()) {
      fail(failure);
      return now;
    }
    fed_until_ = block->to();
  }
  return kNever;
}

// The compute threads do not say when they run out of frames, so this looks whether they still get on.
Nanos Runner::watch_feeds(Tick tick, Nanos now) {
  constexpr Nanos kGlance = 2 * kTickLength;
  const bool held = tick >= pipeline_->limit;
  if (std::exchange(waiting_at_, held ? -1 : tick) != tick) waiting_since_ = now;
  FeedId awaited = kNoFeed;
  Nanos next_ask = kNever;
  if (now >= waiting_since_ + kGlance) {
    if (listening_from_ < tick) inlets_.need_from(module_, listening_from_ = tick);
    for (const FeedId feed : context_.run->feeds.into(module_)) {
      if (pipeline_->known_until(feed, tick) == tick)
        next_ask = std::min(next_ask, inlets_.starved(awaited = feed, waiting_since_));
    }
  }
  if (orders_.output->waiting_for != awaited) orders_.output->waiting_for = awaited;
  return held || awaited != kNoFeed ? next_ask : now + kGlance;
}

}  // namespace myelin
