#include "realtime/scheduler.h"

#include <algorithm>

#include "protocol/checks.h"

namespace myelin {

Scheduler::Scheduler(std::shared_ptr<TickHost> host, NodeId self, std::shared_ptr<const Blueprint> run,
                     RunView view)
    : context_(std::move(host), self, std::move(run)),
      samples_(context_.run->model.sensors.size(), Raster(context_.run->options.first_tick)) {
  context_.view = std::move(view);
  for (std::uint32_t sensor = 0; sensor < samples_.size(); ++sensor) {
    for (const FeedId feed : context_.run->feeds.of_sensor(sensor)) outlets_.offer(feed, &samples_[sensor]);
  }
}

// Timers are always a little late.
void Scheduler::read_clock() {
  context_.now = context_.host->now();
  if (context_.now - kTickLength > turn_due_)
    context_.figures.stages.stalled.add(context_.now - std::exchange(turn_due_, kNever));
}

void Scheduler::follow(RunView view) {
  const bool moved = view.placement != context_.view.placement;
  context_.view = std::move(view);
  if (moved) outlets_.follow_placement();
  gate_.moves_at = poll_all_at_ = INT64_MIN;
}

void Scheduler::open(ModuleId module, std::shared_ptr<const SynapseLists> lists) {
  runners_.try_emplace(module, context_, inlets_, outlets_, module, std::move(lists), [this, module] {
    read_clock();
    stirred_.push_back(module);
  });
}

void Scheduler::order(ModuleId module, RunnerOrders orders) {
  runners_.at(module).obey(std::move(orders));
  stirred_.push_back(module);
}

void Scheduler::add_samples(std::uint32_t sensor, const Raster& sealed, Tick oldest) {
  read_clock();
  Raster& samples = samples_[sensor];
  if (samples.to() != sealed.from()) samples.reset(sealed.from());
  samples.extend(sealed, sealed.to());
  samples.drop_before(oldest);
  for (const FeedId feed : context_.run->feeds.of_sensor(sensor)) outlets_.moved(feed);
}

bool Scheduler::receive(Peer from, ByteView datagram) {
  const Envelope envelope = decode_envelope(datagram);
  if (envelope.run != context_.run->id) return false;
  check_feeds(*context_.run, envelope.message, false);
  receive(from, envelope.message);
  return true;
}

void Scheduler::receive(Peer from, const Message& message) {
  read_clock();
  if (!is_client(from)) ++context_.figures.usage.received;
  if (const auto* frames = std::get_if<msg::Frames>(&message)) {
    context_.round_trips.heard(from, *frames, context_.now, context_.figures.stages.round_trip);
    inlets_.receive(from, *frames);
  } else {
    outlets_.receive(from, std::get<msg::Subscribe>(message));
  }
}

void Scheduler::disconnected(Peer peer) {
  read_clock();
  is_client(peer) ? outlets_.forget(peer) : inlets_.disconnected(peer);
}

void Scheduler::move_gate() {
  Nanos cost = 0;
  for (const auto& [module, runner] : runners_) cost += runner.tick_cost();
  context_.effort.set_cost(cost, runners_.size());
  // Two ticks at a time halve the wake-ups, for a millisecond of the lead.
  const bool in_pairs = context_.effort.light() && context_.run->options.lead >= 4 * kTickLength;
  gate_ = context_.pacer.gate(context_.now, in_pairs ? 2 : 1);
  poll_all_at_ = INT64_MIN;
}

void Scheduler::pass_on_own_frames() {
  while (outlets_.serve_own([this](FeedId feed, const Raster& ticks) { inlets_.receive_own(feed, ticks); })) {
  }
}

void Scheduler::poll_runners(Tick limit) {
  std::vector<ModuleId>& fed = inlets_.fed();
  stirred_.insert(stirred_.end(), fed.begin(), fed.end());
  fed.clear();
  if (context_.now >= poll_all_at_) {
    poll_all_at_ = kNever;
    for (auto& [module, runner] : runners_) poll_all_at_ = std::min(poll_all_at_, runner.poll(limit));
  } else {
    std::ranges::sort(stirred_);
    stirred_.erase(std::ranges::unique(stirred_).begin(), stirred_.end());
    for (const ModuleId module : stirred_) {
      if (const auto found = runners_.find(module); found != runners_.end())
        poll_all_at_ = std::min(poll_all_at_, found->second.poll(limit));
    }
  }
  stirred_.clear();
}

Nanos Scheduler::poll() {
  read_clock();
  if (context_.now >= gate_.moves_at) move_gate();
  Nanos wake = kNever;
  // A module that turns to this node for a feed may get it at once.
  for (bool asked_itself = true; std::exchange(asked_itself, false);) {
    pass_on_own_frames();
    poll_runners(gate_.limit);
    wake = inlets_.poll();
    for (auto& [node, subscribe] : inlets_.take_wants()) {
      asked_itself |= node == context_.self;
      node == context_.self ? outlets_.receive(node, subscribe) : context_.send(node, std::move(subscribe));
    }
  }
  wake = std::min({wake, outlets_.poll(), gate_.moves_at, poll_all_at_});
  turn_due_ = std::max(wake, context_.now);

  context_.figures.round_trip = context_.round_trips.recent();
  if (const std::unique_lock lock(figures_mutex_, std::try_to_lock); lock) figures_ = context_.figures;
  return wake;
}

TickFigures Scheduler::figures() const {
  const std::lock_guard lock(figures_mutex_);
  return figures_;
}

}  // namespace myelin
