// Prints what the real host's messages, timers and hops cost on this machine.
#include <fmt/core.h>

#include <cmath>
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
    print(name);
    node_.call([&] { node_.on_poll = [] { return kNever; }; });
  }

  // Once the series is full.
  void print(const std::string& name) {
    filled_.get_future().wait();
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

// Answers each datagram from a compute thread, as a module answers a frame.
class Hopper final : public TickActor {
 public:
  Hopper(Process& process, std::function<bool()> goes_on)
      : ticks_(process.host->tick_host()), goes_on_(std::move(goes_on)) {}

  std::unique_ptr<TickWorker> make_worker(unsigned /*thread*/) override {
    return std::make_unique<Answerer>(ticks_, asker_);
  }
  bool receive(Peer from, ByteView /*datagram*/) override {
    if (!goes_on_()) return true;
    *asker_ = from;
    ticks_->wake(1);
    return true;
  }
  Nanos poll() override { return kNever; }

 private:
  struct Answerer final : TickWorker {
    Answerer(std::shared_ptr<TickHost> host, std::shared_ptr<std::atomic<Peer>> waiting)
        : ticks(std::move(host)), asker(std::move(waiting)) {}
    bool take() override { return (to = asker->exchange(kNoNode)) != kNoNode; }
    void work() override { ticks->send(to, Bytes(300)); }
    void finish() override { ticks->flush(); }

    std::shared_ptr<TickHost> ticks;
    std::shared_ptr<std::atomic<Peer>> asker;
    Peer to = kNoNode;
  };

  std::shared_ptr<TickHost> ticks_;
  std::function<bool()> goes_on_;
  std::shared_ptr<std::atomic<Peer>> asker_ = std::make_shared<std::atomic<Peer>>(kNoNode);
};

void hops(Process& node, Process& echo) {
  // Datagrams go in packets only once a probe has got through.
  for (int count = 0; count < 200; ++count) {
    node.send_datagram(1, Bytes(1000));
    echo.send_datagram(0, Bytes(1000));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  Series series(node);
  Nanos sent = 0;
  echo.call([&] { echo.host->tick_host()->drive(std::make_shared<Hopper>(echo, [] { return true; })); });
  node.call([&] {
    node.host->tick_host()->drive(std::make_shared<Hopper>(node, [&] {
      const Nanos before = std::exchange(sent, node.host->now());
      if (before != 0) series.add(sent - before);
      return !series.full();
    }));
  });
  node.send_datagram(1, Bytes(300));
  series.print("two hops: a datagram, an empty task, and back");
  node.call([&] { node.host->tick_host()->drive(nullptr); });
  node.call([&] { node.heard.clear(); });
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
    hops(node, echo);

    timers(node, "lateness of a timer", [] {});
    timers(node, "the same, while sending 16 MB messages", [&] {
      if (node.host->backlog(1, Channel::kBulk) == 0) node.host->send(1, Channel::kBulk, Bytes(16 << 20));
    });

    crowds(node);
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
