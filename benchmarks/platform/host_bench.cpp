// Prints what the real host's messages, timers, jobs and parallel loops cost on this machine.
#include <fmt/core.h>

#include <cmath>
#include <cstring>
#include <deque>

#include "unit/platform/harness.h"

namespace myelin {
namespace {

constexpr std::size_t kSamples = 3000;

// Collects times on a node's thread, and prints their spread and the whole process's CPU time for each.
class Series {
 public:
  explicit Series(Process& node) : node_(node), cpu_(node.host->cpu_used()) {}

  void add(Nanos time) {
    if (full()) return;
    times_.push_back(time);
    if (full()) filled_.set_value();
  }
  bool full() const { return times_.size() == kSamples; }

  // Makes `step` the node's poll() until the series is full.
  void run(const std::string& name, const std::function<Nanos()>& step) {
    node_.call([&] { node_.on_poll = [&] { return full() ? kNever : step(); }; });
    filled_.get_future().wait();
    node_.call([&] { node_.on_poll = [] { return kNever; }; });
    std::ranges::sort(times_);
    const auto at = [&](double percent) { return times_[std::lround((kSamples - 1) * percent / 100)] / 1e3; };
    fmt::print("{:46} p50 {:7.1f}  p99 {:7.1f}  p99.9 {:7.1f}  max {:7.1f}  CPU {:7.1f} us\n", name, at(50),
               at(99), at(99.9), at(100), (node_.host->cpu_used() - cpu_) / 1e3 / kSamples);
  }

 private:
  Process& node_;
  Nanos cpu_;
  std::vector<Nanos> times_;
  std::promise<void> filled_;
};

// Once a tick calls `start`, which returns at once and later calls its argument.
void each_tick(Process& node, const std::string& name,
               const std::function<void(std::function<void()>)>& start) {
  Series series(node);
  Nanos due = 0;
  series.run(name, [&] {
    const Nanos now = node.host->now();
    if (now < due) return due;
    due = kNever;
    start([&, now] {
      series.add(node.host->now() - now);
      due = now + kTickLength;
    });
    return due;
  });
}

void busy(Host& host, Nanos time) {
  for (const Nanos end = host.now() + time; host.now() < end;) continue;
}

void timers(Process& node, const std::string& name, const std::function<void()>& load) {
  Series series(node);
  Nanos due = node.host->now() + kTickLength;
  series.run(name, [&] {
    if (const Nanos now = node.host->now(); now >= due) {
      series.add(now - due);
      load();
      due = node.host->now() + kTickLength;
    }
    return due;
  });
}

void round_trips(Process& node, const std::string& name, Channel channel) {
  Series series(node);
  Nanos sent = 0;
  series.run(name, [&] {
    if (sent != 0) {
      if (std::exchange(node.heard[1], {}).empty()) return kNever;
      series.add(node.host->now() - sent);
    }
    sent = node.host->now();
    if (!series.full()) node.host->send(1, channel, Bytes(300, static_cast<std::uint8_t>(channel)));
    return kNever;
  });
}

// Sends the time every `period`, and takes how old each is when it, or a later one, comes back.
void lossy_echoes(Process& node, const std::string& name, Channel channel, Nanos period) {
  const Partition lossy(0.01);
  Series series(node);
  std::deque<Nanos> unanswered;
  Nanos due = 0;
  series.run(name, [&] {
    const Nanos now = node.host->now();
    for (const Bytes& echo : std::exchange(node.heard[1], {})) {
      Nanos sent = 0;
      std::memcpy(&sent, &echo[1], sizeof sent);
      for (; !unanswered.empty() && unanswered.front() <= sent; unanswered.pop_front())
        series.add(now - unanswered.front());
    }
    if (now < due) return due;
    Bytes message(300, static_cast<std::uint8_t>(channel));
    std::memcpy(&message[1], &unanswered.emplace_back(now), sizeof now);
    node.host->send(1, channel, std::move(message));
    return due = now + period;
  });
}

void jobs(Process& node, int count, Nanos length, std::size_t pieces) {
  Host& host = *node.host;
  const auto work = [&](Parallel& parallel) {
    parallel.for_each(pieces, [&](std::size_t) { busy(host, length / pieces); });
  };
  int unfinished = 0;
  each_tick(node,
            fmt::format("a tick of {} jobs of {} us in {} pieces", count, length / kMicrosecond, pieces),
            [&](const std::function<void()>& finished) {
              for (unfinished = 0; unfinished < count; ++unfinished) {
                host.compute(0, work, [&, finished] { --unfinished == 0 ? finished() : void(); });
              }
            });
}

void empty_loops(Process& node, std::size_t pieces) {
  each_tick(node, fmt::format("1,000 empty loops of {} pieces", pieces), [&](std::function<void()> finished) {
    const auto work = [&](Parallel& parallel) {
      for (int loop = 0; loop < 1000; ++loop) parallel.for_each(pieces, [](std::size_t) {});
    };
    node.host->compute(0, work, std::move(finished));
  });
}

struct Bench : Cluster {
  void TestBody() override {
    HostOptions wide = options(0);
    wide.compute_threads = std::min(8U, std::thread::hardware_concurrency());
    Process node(wide);
    Process echo(options(1));
    echo.call([&] {
      echo.on_poll = [&] {
        for (Bytes& message : std::exchange(echo.heard[0], {})) {
          const auto channel = Channel{message[0]};
          if (message.size() < 1000) echo.host->send(0, channel, std::move(message));
        }
        return kNever;
      };
    });
    round_trips(node, "round trip of 300 bytes", Channel::kUrgent);
    round_trips(node, "the same as a datagram", Channel::kDatagram);
    node.call([&] { node.host->impair_links({.delay = 300 * kMicrosecond}); });
    round_trips(node, "the same, delayed by 300 us", Channel::kDatagram);
    node.call([&] { node.host->impair_links({}); });

    timers(node, "lateness of a timer", [] {});
    timers(node, "the same, while sending 16 MB messages", [&] {
      if (node.host->backlog(1, Channel::kBulk) == 0) node.host->send(1, Channel::kBulk, Bytes(16 << 20));
    });

    crowds(node);

    jobs(node, 16, 10 * kMicrosecond, 1);
    jobs(node, 8, 400 * kMicrosecond, 1);
    jobs(node, 1, 800 * kMicrosecond, wide.compute_threads);
    empty_loops(node, wide.compute_threads);

    lossy_echoes(node, "round trip each 1 ms, with 1% lost each way", Channel::kUrgent, kMillisecond);
    lossy_echoes(node, "the same each 8 ms", Channel::kUrgent, 8 * kMillisecond);
    lossy_echoes(node, "the same as a datagram", Channel::kDatagram, 8 * kMillisecond);
  }

  void crowds(Process& node) {
    const std::jthread callers([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        std::deque<Process> clients;
        for (int count = 0; count < 20; ++count) clients.emplace_back(options(kNoNode));
        for (Process& client : clients) client.send(0, {});
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
      }
    });
    timers(node, "the same, while 20 callers at a time connect", [] {});
  }
};

}  // namespace
}  // namespace myelin

int main() { myelin::Bench().TestBody(); }
