// A node's crew without the node. A pool's threads sleep between loops and keep no data in their caches, so
// with those a tick takes twice as long as in a real run.
#pragma once

#include <chrono>
#include <thread>

#include "platform/posix/thread.h"
#include "realtime/crew.h"

namespace myelin {

class BenchCrew final : private TickHost {
 public:
  explicit BenchCrew(unsigned threads) : crew_(*this, threads) {
    crew_.begin(threads);
    for (unsigned thread = 1; thread < threads; ++thread) {
      helpers_.emplace_back([this, thread](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::yield())
          crew_.help(thread, [&] { return stop.stop_requested(); });
      });
    }
  }

  Parallel& parallel() { return crew_; }

 private:
  void drive(std::shared_ptr<TickActor> /*actor*/) override {}
  void post(std::function<void()> /*task*/) override {}
  void post_back(std::function<void()> /*task*/) override {}
  void compute(std::int64_t /*rank*/, std::function<void(Parallel&)> /*work*/,
               std::function<void()> /*done*/) override {}
  Nanos now() override { return std::chrono::steady_clock::now().time_since_epoch().count(); }
  void wake(unsigned /*threads*/) override {}
  std::optional<unsigned> core() override { return posix::present_core(); }
  bool move_off(std::span<const unsigned> cores) override { return posix::leave_cores(cores); }
  void send(Peer /*to*/, Bytes /*datagram*/) override {}
  void flush() override {}
  std::size_t backlog(Peer /*to*/) override { return 0; }

  Crew crew_;
  std::vector<std::jthread> helpers_;
};

}  // namespace myelin
