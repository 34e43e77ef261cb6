#include "platform/posix/tick_loop.h"

#include <spdlog/spdlog.h>

#include <thread>
#include <utility>

namespace myelin::posix {
namespace {

std::unique_ptr<PacketSocket> open_socket(const Endpoint& local) {
  try {
    return std::make_unique<PacketSocket>(local);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot use UDP port {} ({}), so frames go by TCP, which is slower", local.port(),
                 error.code().message());
    return nullptr;
  }
}

// Meanwhile no frame comes or goes and no job begins, since it is called in a turn.
void sit_out_stall(const OrdinaryMachine& machine) {
  const Nanos now = monotonic_now();
  std::this_thread::sleep_for(std::chrono::nanoseconds(machine.stalled_until(now) - now));
}

PacketInbox& this_threads_inbox() {
  thread_local PacketInbox inbox;
  return inbox;
}

}  // namespace

// What a turn leaves to be done once the next may begin.
struct TickLoop::Outcome {
  std::vector<ComputeJob> jobs;
  std::vector<ComputeJob> aside_jobs;
  PacketBatch packets;
  bool posted_back = false;

  static Outcome& of_this_thread() {
    thread_local Outcome outcome;
    return outcome;
  }
};

void TickLoop::turn(const auto& event) {
  Outcome& outcome = Outcome::of_this_thread();
  {
    std::unique_lock lock(mutex_, std::defer_lock);
    lock_soon(lock);
    if (const auto& machine = datagrams_.conditions().machine) sit_out_stall(*machine);
    event();
    end_turn(outcome);
  }
  if (!outcome.jobs.empty()) pool_.submit(outcome.jobs);
  const std::vector<NodeId> narrowed =
      outcome.packets.empty() ? std::vector<NodeId>() : socket_->send(outcome.packets);
  if (outcome.posted_back) node_thread_.wake();
  if (!outcome.aside_jobs.empty()) aside_pool_.submit(outcome.aside_jobs);
  for (const NodeId node : narrowed) with_datagrams([node](Datagrams& datagrams) { datagrams.narrow(node); });
}

// `event` shares the first turn.
void TickLoop::receive_packets(const auto& event) {
  PacketInbox& inbox = this_threads_inbox();
  for (bool first = true; first || inbox.size() == PacketInbox::kSlots; first = false) {
    socket_->receive(inbox);
    turn([&] {
      if (first) event();
      const Nanos time = now();
      for (std::size_t slot = 0; slot < inbox.size(); ++slot) datagrams_.receive(inbox[slot], time);
    });
  }
}

void TickLoop::end_turn(Outcome& outcome) {
  Nanos wake = actor_ ? actor_->poll() : kNever;
  std::vector<Datagrams::Overflow> overflows;
  const Nanos time = now();
  wake = std::min(wake, datagrams_.flush(time, outcome.packets, overflows));
  repeated_packets_.store(datagrams_.repeated_packets(), std::memory_order_relaxed);
  if (!overflows.empty()) {
    post_back([this, overflows = std::move(overflows)]() mutable {
      for (Datagrams::Overflow& overflow : overflows) node_thread_.carry(overflow);
    });
  }
  // An alarm that is too early costs less than setting it in every turn.
  if (wake < alarm_ || alarm_ <= time) pool_.room().set_alarm(alarm_ = wake);
  outcome.jobs.swap(jobs_);
  outcome.aside_jobs.swap(aside_jobs_);
  outcome.posted_back = std::exchange(posted_back_, false);
}

TickLoop::TickLoop(std::size_t threads, const Endpoint& local, std::size_t nodes, std::uint64_t seed,
                   NodeThread node_thread)
    : node_thread_(std::move(node_thread)),
      socket_(open_socket(local)),
      datagrams_(nodes, socket_ != nullptr, seed,
                 [this](Peer from, ByteView datagram) {
                   if (actor_ && actor_->receive(from, datagram)) return;
                   post_back([this, from, kept = Bytes(datagram.begin(), datagram.end())] {
                     node_thread_.receive(from, kept);
                   });
                 }),
      pool_(threads, {.finished =
                          [this](const ComputeJob& job, const JobTimes& times) {
                            const auto end_job = [&] { job.done(times); };
                            job.brief&& socket_ ? receive_packets(end_job) : turn(end_job);
                          },
                      .readable = [this] { receive_packets([] {}); },
                      .alarm = [this] { turn([] {}); }}),
      // A thread of low priority must not hold the mutex.
      aside_pool_(threads,
                  {.finished =
                       [this](const ComputeJob& job, const JobTimes& times) {
                         node_thread_.leave([this, done = job.done, times] { turn([&] { done(times); }); });
                         node_thread_.wake();
                       }},
                  ComputePool::Priority::kLow) {
  if (socket_) pool_.room().watch(socket_->descriptor());
}

void TickLoop::stop() {
  pool_.stop();
  aside_pool_.stop();
}

void TickLoop::with_datagrams(const std::function<void(Datagrams&)>& use) {
  const std::lock_guard lock(mutex_);
  use(datagrams_);
}

void TickLoop::drive(std::shared_ptr<TickActor> actor) {
  turn([&] { actor_ = std::move(actor); });
}

void TickLoop::post_back(std::function<void()> task) {
  node_thread_.leave(std::move(task));
  posted_back_ = true;
}

void TickLoop::compute(ComputeJob job) {
  (job.rank == ComputeJob::kAside ? aside_jobs_ : jobs_).push_back(std::move(job));
}

}  // namespace myelin::posix
