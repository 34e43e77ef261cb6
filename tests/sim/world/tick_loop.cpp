#include "sim/world/tick_loop.h"

#include <utility>

#include "sim/world/network.h"

namespace myelin::sim {

void TickLoop::take(std::function<void()> event) {
  if (!machine_.running()) return;
  events_.push_back(std::move(event));
  wake_receiver();
}

void TickLoop::wake_receiver() {
  if (actor_ || !events_.empty()) turn_at(machine_.timeline_.now());
}

void TickLoop::end_process() {
  next_turn_ = kNever;
  events_.clear();
  actor_.reset();
  threads_.clear();
  jobs_.clear();
}

void TickLoop::drive(std::shared_ptr<TickActor> actor) {
  take([this, actor = std::move(actor)]() mutable {
    actor_ = std::move(actor);
    if (threads_.empty()) threads_.resize(machine_.speed.compute_threads);
    for (unsigned index = 0; Thread & thread : threads_)
      thread.worker = actor_ ? actor_->make_worker(index++) : nullptr;
  });
}

void TickLoop::turn_at(Nanos time) {
  time = std::max(time, busy_until_);
  if (!machine_.running() || time >= next_turn_) return;
  next_turn_ = time;
  machine_.timeline_.at(time, [this] {
    if (next_turn_ != machine_.timeline_.now()) return;
    next_turn_ = kNever;
    if (!machine_.paused()) turn();
  });
}

void TickLoop::turn() {
  busy_until_ = machine_.spend_turn(events_.size());
  Machine::switch_to(&machine_);
  for (const auto& event : std::exchange(events_, {})) event();
  const Nanos next = actor_ ? actor_->poll() : kNever;
  Machine::switch_to(nullptr);
  if (actor_) turn_at(machine_.true_time_of(next));
}

Nanos TickLoop::now() { return machine_.now(); }

void TickLoop::post_back(std::function<void()> task) { machine_.take({.done = std::move(task)}); }

void TickLoop::send(Peer to, Bytes datagram) {
  if (is_client(to)) machine_.send_ahead(to, datagram);
  if (machine_.running()) machine_.network_.send(machine_, to, std::nullopt, std::move(datagram));
}

std::size_t TickLoop::backlog(Peer to) { return machine_.backlog(to, Channel::kUrgent); }

void TickLoop::wake(unsigned threads) {
  for (std::size_t thread = 0; thread < threads_.size() && threads > 0; ++thread) {
    if (std::exchange(threads_[thread].awake, true)) continue;
    --threads;
    // It waits out the rest of a slice that the host has given to another machine.
    const auto delay = static_cast<Nanos>(machine_.speed.stolen * kMillisecond / 2);
    machine_.times_.waking += delay;
    ++machine_.times_.wakings;
    machine_.later(delay, [this, thread] { look_for_task(thread); });
  }
}

void TickLoop::look_for_task(std::size_t thread) {
  Thread& self = threads_[thread];
  self.awake = self.worker && self.worker->take();
  self.busy = self.awake ? self.worker : nullptr;
  if (!self.awake) {
    if (self.worker && self.worker->alarm() != kNever)
      machine_.later(std::max<Nanos>(self.worker->alarm() - now(), kMicrosecond), [this] { wake(1); });
    return;
  }
  const Nanos overhead = machine_.vary(machine_.speed.compute);
  machine_.later(overhead, [this, &self, thread, overhead] {
    spent_ = 0;
    self.busy->work();
    machine_.cpu_ += overhead + spent_;
    machine_.count_awake(overhead + spent_);
    machine_.later(std::exchange(spent_, 0), [this, &self, thread] {
      self.busy->finish();
      look_for_task(thread);
    });
  });
}

void TickLoop::compute(std::int64_t /*rank*/, std::function<void(Parallel&)> work,
                       std::function<void()> done) {
  run_job(std::move(work), [this, done = std::move(done)] { take(done); });
}

void TickLoop::run_job(std::function<void(Parallel&)> work, std::function<void()> done) {
  if (!machine_.running()) return;
  jobs_.try_emplace(jobs_begun_, std::move(work), std::move(done));
  const Nanos time = machine_.vary(machine_.speed.compute);
  machine_.later(time, [this, number = jobs_begun_++, time] {
    auto job = jobs_.extract(number);
    Serial serial;
    std::exchange(job.mapped().first, nullptr)(serial);
    machine_.cpu_ += time;
    job.mapped().second();
  });
}

}  // namespace myelin::sim
