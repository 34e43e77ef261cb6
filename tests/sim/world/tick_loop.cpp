#include "sim/world/tick_loop.h"

#include <cmath>
#include <utility>

#include "sim/world/network.h"

namespace myelin::sim {

void TickLoop::take(std::function<void()> event) {
  if (!machine_.running()) return;
  events_.push_back(std::move(event));
  wake();
}

void TickLoop::wake() {
  if (actor_ || !events_.empty()) turn_at(machine_.timeline_.now());
}

void TickLoop::end_process() {
  next_turn_ = kNever;
  events_.clear();
  actor_.reset();
  waiting_.clear();
  computing_.clear();
  busy_threads_ = 0;
}

void TickLoop::drive(std::shared_ptr<TickActor> actor) {
  take([this, actor = std::move(actor)]() mutable { actor_ = std::move(actor); });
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
  Machine::current_ = &machine_;
  for (const auto& event : std::exchange(events_, {})) event();
  const Nanos next = actor_ ? actor_->poll() : kNever;
  Machine::current_ = nullptr;
  if (actor_) turn_at(machine_.true_time_of(next));
}

Nanos TickLoop::now() { return machine_.now(); }

void TickLoop::post_back(std::function<void()> task) { machine_.take({.done = std::move(task)}); }

void TickLoop::send(Peer to, Bytes datagram) {
  if (machine_.running()) machine_.network_.send(machine_, to, std::nullopt, std::move(datagram));
}

std::size_t TickLoop::backlog(Peer to) { return machine_.backlog(to, Channel::kUrgent); }

void TickLoop::compute(ComputeJob job) {
  job.done = [this, done = std::move(job.done)](const JobTimes& times) {
    take([done, times] { done(times); });
  };
  run_job(std::move(job));
}

void TickLoop::run_job(ComputeJob job) {
  if (!machine_.running()) return;
  waiting_.emplace(job.rank, std::move(job));
  start_job();
}

Nanos TickLoop::spend(Nanos time) {
  if (width_ == 1) return spent_ += time;
  return spent_ +=
         std::llround(static_cast<double>(time) * machine_.speed.cost_of_sharing.value_or(1) / width_);
}

void TickLoop::start_job() {
  const Speed& speed = machine_.speed;
  if (waiting_.empty() || busy_threads_ >= speed.compute_threads) return;
  const std::uint64_t number = jobs_++;
  const ComputeJob& job =
      computing_.emplace(number, std::move(waiting_.extract(waiting_.begin()).mapped())).first->second;
  const double most = speed.cost_of_sharing ? speed.compute_threads - busy_threads_ : 1;
  const auto width = static_cast<unsigned>(std::clamp(std::ceil(job.threads), 1.0, most));
  busy_threads_ += width;
  JobTimes times{now(), machine_.vary(speed.compute)};
  machine_.later(times.thread_time, [this, number, width, times]() mutable {
    Serial serial;
    width_ = width;
    std::exchange(computing_.at(number).work, nullptr)(serial);
    times.thread_time += spent_ * width;
    machine_.cpu_ += times.thread_time;
    machine_.later(std::exchange(spent_, 0), [this, number, width, times] {
      busy_threads_ -= width;
      computing_.extract(number).mapped().done(times);
      for (unsigned freed = 0; freed < width; ++freed) start_job();
    });
  });
}

}  // namespace myelin::sim
