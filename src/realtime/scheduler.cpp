#include "realtime/scheduler.h"

#include <algorithm>

#include "protocol/checks.h"
#include "realtime/worker.h"

namespace myelin {

Scheduler::Scheduler(std::shared_ptr<TickHost> host, NodeId self, std::shared_ptr<const Blueprint> run,
                     RunView view, std::shared_ptr<ClaimedMemory> claims)
    : context_(std::make_shared<TickContext>(std::move(host), self, std::move(run), std::move(claims))),
      agenda_{std::move(view)} {}

std::unique_ptr<TickWorker> Scheduler::make_worker(unsigned thread) {
  return std::make_unique<Worker>(context_, thread);
}

void Scheduler::read_clock() {
  now_ = context_->host->now();
  const Nanos uncounted = context_->stalled_by(now_) - static_cast<Nanos>(context_->figures.stalled.nanos);
  if (uncounted == 0) return;
  context_->figures.stalled.add(uncounted);
  context_->expect_poll(kNever);
}

void Scheduler::follow(RunView view) {
  const bool moved = view.placement != agenda_.view.placement;
  agenda_.view = std::move(view);
  agenda_changed_ = true;
  if (moved) outlets_.follow_placement();
}

Runner& Scheduler::runner_of(ModuleId module) {
  return runners_.try_emplace(module, *context_, agenda_.view, inlets_, outlets_, module).first->second;
}

void Scheduler::open(ModuleId module, std::shared_ptr<const SynapseLists> lists) {
  runner_of(module).open(std::move(lists));
}

void Scheduler::keep_built(const std::vector<ModuleId>& modules) {
  for (const ModuleId module : modules) runner_of(module);
  for (auto& [module, runner] : runners_) runner.keep_built(std::ranges::count(modules, module) > 0);
}

void Scheduler::add_samples(std::uint32_t sensor, const Raster& sealed, Tick oldest) {
  Track& samples = context_->sealed[sensor];
  if (samples.to() != sealed.from()) samples.reset(sealed.from());
  samples.extend(sealed);
  samples.drop_before(oldest);
  outlets_.moved();
}

bool Scheduler::receive(Peer from, ByteView datagram) {
  const Envelope envelope = decode_envelope(datagram);
  if (envelope.run != context_->run->id) return false;
  if (!is_client(from) && envelope.generation != context_->run->generation) return false;
  check_feeds(*context_->run, envelope.message, false);
  receive(from, envelope.message);
  return true;
}

void Scheduler::receive(Peer from, const Message& message) {
  read_clock();
  if (!is_client(from)) ++context_->figures.received;
  if (const auto* frames = std::get_if<msg::Frames>(&message)) {
    const Nanos arrived = now_ - context_->host->deferred_for();
    if (const auto round_trip = context_->round_trips.heard(from, *frames, arrived))
      context_->figures.round_trip.add(*round_trip);
    inlets_.receive(from, *frames);
    precedence_.receive(from, *frames, now_);
  } else {
    outlets_.receive(from, std::get<msg::Subscribe>(message));
  }
}

// Where waking threads and sending are much of what a node does, a second tick shares that for a
// millisecond of the lead.
Tick Scheduler::ticks_at_a_time() const {
  Nanos dearest = 0;
  for (const auto& pipeline : agenda_.pipelines) dearest = std::max(dearest, pipeline->tick_cost());
  return context_->run->options.lead >= 4 * kTickLength && 2 * dearest < kShortTask ? 2 : 1;
}

Nanos Scheduler::poll_runners(Tick limit) {
  std::vector<std::shared_ptr<Pipeline>>& pipelines = agenda_.pipelines;
  copies_.clear();
  for (const auto& pipeline : pipelines)
    copies_.push_back({pipeline->module(), pipeline->tick(), pipeline->tick_cost()});
  Nanos wake = precedence_.poll(copies_, limit, now_);
  std::size_t count = 0;
  for (auto& [module, runner] : runners_) {
    inlets_.note_giving_way(module, precedence_.gives_way(module));
    outlets_.note_twin(module, !precedence_.goes_alone(module, now_));
    wake = std::min(wake, runner.poll(limit, precedence_.turn(module), now_));
    if (!runner.pipeline()) continue;
    if (count == pipelines.size()) pipelines.emplace_back();
    if (pipelines[count++] == runner.pipeline()) continue;
    pipelines[count - 1] = runner.pipeline();
    agenda_changed_ = true;
  }
  agenda_changed_ |= count < pipelines.size();
  pipelines.resize(count);
  std::erase_if(runners_, [](const auto& runner) { return runner.second.spent(); });
  return wake;
}

// Whether all copies keep time, and have their inputs up to the gate.
bool Scheduler::is_supplied(Pacer::Gate gate) const {
  const auto has_inputs = [&](const auto& pipeline) {
    const Tick tick = pipeline->tick();
    return tick + step_ >= gate.limit && std::max(tick, pipeline->input_until()) >= gate.limit;
  };
  return gate.moves_at <= now_ + step_ * kTickLength && std::ranges::all_of(agenda_.pipelines, has_inputs);
}

Nanos Scheduler::poll() {
  read_clock();
  step_ = ticks_at_a_time();
  Pacer::Gate gate = Pacer(context_->run->options, agenda_.view).gate(now_, step_);
  Nanos look_again = poll_runners(gate.limit);
  if (agenda_.pipelines.empty()) gate.moves_at = kNever;
  const std::shared_ptr<const Audience>& audience = outlets_.audience();
  if (std::exchange(agenda_changed_, false) || audience != agenda_.audience) {
    agenda_.audience = audience;
    context_->publish(agenda_);
  }
  const unsigned threads = survey(agenda_, UINT_MAX, now_).threads_wanted();
  outlets_.expect(agenda_.pipelines);
  if (threads > 0) context_->host->wake(threads);
  // Waking for a datagram costs several times as much as reading it.
  if (is_supplied(gate)) {
    context_->host->defer_datagrams();
    look_again = kNever;
  }
  const Nanos wake = outlets_.poll(now_, std::min({gate.moves_at, look_again, inlets_.poll()}));
  context_->expect_poll(std::max(wake, now_));
  return wake;
}

}  // namespace myelin
