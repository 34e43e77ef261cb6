#include "platform/posix/posix_host.h"

#include <fcntl.h>
#include <malloc.h>

#include <asio/executor_work_guard.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <fstream>
#include <mutex>

#include "base/errors.h"
#include "platform/posix/arenas.h"
#include "platform/posix/compute_pool.h"
#include "platform/posix/descriptor_budget.h"
#include "platform/posix/disk_watch.h"
#include "platform/posix/machine_meter.h"
#include "platform/posix/network.h"
#include "platform/posix/posix_files.h"
#include "platform/posix/task_thread.h"

namespace myelin {
namespace posix {
namespace {

using Task = std::function<void()>;

constexpr Nanos kLongTurn = kMillisecond;
constexpr Nanos kDiskLookGap = 100 * kMillisecond;
constexpr int kClientMessages = 64;  // one that floods the node gains little from a long turn
constexpr std::array kDiskThreadNames = {"disk-inputs", "disk-modules", "disk-archive",
                                         "disk-upkeep"};  // by DiskLane

std::uint64_t fresh_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

void prepare_node_process() {
  std::signal(SIGPIPE, SIG_IGN);  // sockets never raise it, but a log whose reader has gone would
  raise_descriptor_limit();
}

// Each event asks for a turn, which queues behind the events that are ready: completions, one poll(), and
// then one write to each peer.
class AsioHost final : public PosixHost {
 public:
  explicit AsioHost(const HostOptions& options)
      : memory_limit_(options.memory_limit),
        network_(io_, options, random_(), std::bind_front(&AsioHost::receive, this),
                 std::bind_front(&AsioHost::disconnected, this)) {
    answer_doorbell();
    if (options.self == kNoNode) return;
    prepare_node_process();
    data_lock_ = claim_data_folder(options.data);
    files_ = open_existing_files(options.data);
    const unsigned threads = std::max(options.compute_threads, 1U);
    jobs_.emplace(threads);
    aside_jobs_.emplace(threads, ComputePool::Priority::kLow);
    ticks_.emplace(threads, options.cores, network_.local(), kMaxNodes, random_(),
                   TickLoop::NodeThread{.post = [this](Task task) { deliver(completions_, std::move(task)); },
                                        .carry = std::bind_front(&AsioHost::carry, this),
                                        .receive = std::bind_front(&AsioHost::receive_datagram, this),
                                        .compute = std::bind_front(&AsioHost::submit, this)});
    network_.attach(*ticks_);
    meter_.emplace([this](MachineTimes& times) { ticks().add_times(times); },
                   [this](MachineUse& use) {
                     use.sent_kb += streamed_bytes_ / 1000;
                     ticks().add_traffic(use);
                   });
    for (const char* name : kDiskThreadNames) disk_threads_.emplace_back(name);
    disk_threads_[static_cast<std::size_t>(DiskLane::kUpkeep)].submit(give_way);
    disk_threads_[static_cast<std::size_t>(DiskLane::kInputLog)].submit(wake_promptly);
  }

  Nanos now() override { return monotonic_now(); }
  std::uint64_t random() override { return random_(); }
  Nanos cpu_used() override { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }
  MachineTimes machine_times() override { return meter_ ? meter_->times() : MachineTimes{}; }
  MachineUse machine_use() override { return meter_ ? meter_->use() : MachineUse{}; }
  std::int64_t memory_limit() override { return memory_limit_; }
  // Otherwise each thread's arena keeps the most that it ever had: 40 to 160 MB in all, for a large module.
  void expect_large_buffers() override {
    mallopt(M_MMAP_THRESHOLD, 1'000'000);
    mallopt(M_TRIM_THRESHOLD, 2'000'000);
  }
  void forget_peak_memory() override {
    // Or what an earlier run has freed would still count.
    std::exchange(measured_, true) ? release_free_memory() : void(malloc_trim(0));
    std::ofstream("/proc/self/clear_refs") << "5";
  }
  std::int64_t peak_memory() override {
    // Not getrusage, whose figure begins at that of the process which started this one.
    std::ifstream status("/proc/self/status");
    for (std::string word; status >> word && word != "VmHWM:";) {
    }
    std::int64_t kibibytes = 0;
    status >> kibibytes;
    return kibibytes * 1024;
  }

  void send(Peer to, Channel channel, Bytes message) override {
    streamed_bytes_ += message.size();
    network_.send(to, channel, std::move(message));
  }
  void send_ahead(NodeId to, ByteView message) override { network_.send_ahead(to, message); }
  Nanos unread_for() override { return arrived_ ? now() - *arrived_ : 0; }
  std::size_t backlog(Peer to, Channel channel) override { return network_.backlog(to, channel); }
  std::uint64_t bytes_received(Peer from, Channel channel) override {
    return network_.bytes_received(from, channel);
  }
  bool add_peer(const Address& address) override { return network_.add_peer(address); }
  void move_peer(NodeId node, const Address& address) override { network_.move_peer(node, address); }
  void impair_links(const LinkConditions& conditions) override { network_.impair_links(conditions); }
  std::uint64_t repeated_packets() override { return ticks_ ? ticks_->repeated_packets() : 0; }
  std::string connection_error(NodeId node) override { return network_.connection_error(node); }

  std::shared_ptr<TickHost> tick_host() override {
    return {std::shared_ptr<void>(), ticks_ ? &*ticks_ : nullptr};
  }

  void compute(std::int64_t rank, std::function<void(Parallel&)> work, Task done) override {
    submit(rank, [this, work = std::move(work), done = std::move(done)](Parallel& parallel) mutable {
      std::exchange(work, nullptr)(parallel);
      deliver(completions_, std::move(done));
    });
  }

  void disk(DiskLane lane, std::function<void(Files&)> work, Task done) override {
    MYELIN_CHECK(!disk_threads_.empty());
    ++disk_jobs_;
    disk_threads_[static_cast<std::size_t>(lane)].submit(
        [this, lane, work = std::move(work), done = std::move(done)]() mutable {
          disk_watch_.run(lane, *files_, std::exchange(work, nullptr));
          --disk_jobs_;
          deliver(completions_, std::move(done));
        });
  }
  void disk_elsewhere(std::function<void(Files&, const OpenFolder&)> work, Task done) override {
    MYELIN_CHECK(files_ != nullptr);
    start_thread("disk-elsewhere", [way_back = way_back_, files = files_, work = std::move(work),
                                    done = std::move(done)] {
      work(*files, open_existing_files);
      const std::lock_guard lock(way_back->mutex);
      if (way_back->host != nullptr) way_back->host->deliver(way_back->host->completions_, done);
    }).detach();
  }
  Nanos disk_overdue(DiskLane lane) override { return disk_watch_.overdue(lane); }

  void run(Actor& actor) override {
    actor_ = &actor;
    if (ticks_) wake_promptly();
    request_turn();
    try {
      const auto even_when_idle = asio::make_work_guard(io_);
      io_.run();
    } catch (...) {
      wind_down();
      throw;
    }
    wind_down();
  }

  void stop() override {
    stopping_ = true;
    post(nullptr);
  }

  void post(Task task) override { deliver(posted_, std::move(task)); }

 private:
  // For threads that may outlive this.
  struct WayBack {
    explicit WayBack(AsioHost* to) : host(to) {}
    std::mutex mutex;
    AsioHost* host;
  };

  TickLoop& ticks() {
    MYELIN_CHECK(ticks_.has_value());
    return *ticks_;
  }

  void submit(std::int64_t rank, ComputePool::Job job) {
    MYELIN_CHECK(jobs_.has_value());
    (rank == kAside ? aside_jobs_ : jobs_)->submit(rank, std::move(job));
  }

  void receive(Peer from, ByteView message) {
    request_turn();
    if (is_client(from)) ++from_clients_;
    actor_->receive(from, message);
  }

  void disconnected(Peer peer) {
    request_turn();
    if (carried_.contains(peer)) acknowledge(peer);
    actor_->disconnected(peer);
  }

  void receive_datagram(Peer from, ByteView datagram, std::optional<Nanos> arrived) {
    // A packet may trail the end of its connection.
    if (is_client(from) && !network_.has_client(from)) return;
    arrived_ = arrived;
    try {
      actor_->receive(from, datagram);
    } catch (const DecodeError& error) {
      Datagrams::Overflow closing{.peer = from, .fault = error.what()};
      network_.carry(closing);
    }
    arrived_.reset();
  }

  void carry(Datagrams::Overflow& overflow) {
    carried_[overflow.peer] += overflow.messages.bytes();
    streamed_bytes_ += overflow.messages.bytes();
    network_.carry(overflow);
    if (is_client(overflow.peer) && !network_.has_client(overflow.peer)) acknowledge(overflow.peer);
  }

  // The tick path learns in large steps what the connections have taken, so that it is seldom disturbed.
  void acknowledge_carried() {
    constexpr std::size_t kStep = 256 << 10;
    std::vector<Peer> drained;
    for (const auto& [peer, bytes] : carried_) {
      if (bytes >= kStep && network_.backlog(peer, Channel::kUrgent) < kStep) drained.push_back(peer);
    }
    for (const Peer peer : drained) acknowledge(peer);
  }

  void acknowledge(Peer peer) {
    ticks().with_datagrams(
        [peer, bytes = carried_[peer]](Datagrams& datagrams) { datagrams.acknowledge(peer, bytes); });
    carried_.erase(peer);
  }

  // From any thread. However many tasks come before the next turn, they cost one wake-up.
  void deliver(Mailbox<Task>& mailbox, Task task) {
    if (task) mailbox.leave(std::move(task));
    if (!turn_requested_.exchange(true)) doorbell_.ring();
  }

  void answer_doorbell() {
    door_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code closed) {
      if (closed) return;
      doorbell_.silence();
      answer_doorbell();
      asio::post(io_, [this] { turn(); });
    });
  }

  void request_turn() {
    if (!turn_requested_.exchange(true)) asio::post(io_, [this] { turn(); });
  }

  // A connection moves one slice between two turns. Where turns are long it would starve, and with it the
  // reports and heartbeats behind a large message, so the sockets then get as long as the turn took.
  void serve_sockets() {
    if (last_turn_ < kLongTurn) return;
    const Nanos until = now() + last_turn_;
    while (now() < until && from_clients_ < kClientMessages && io_.poll_one() > 0) {
    }
  }

  void turn() {
    serve_sockets();
    const Nanos began = now();
    from_clients_ = 0;
    turn_requested_ = false;
    disk_watch_.look(began);
    run_all(completions_);
    run_all(posted_);
    Nanos next_poll = actor_->poll();
    // An idle actor would sleep through a hang of its disk.
    if (disk_jobs_ > 0) next_poll = std::min(next_poll, began + kDiskLookGap);
    network_.flush();
    acknowledge_carried();
    last_turn_ = now() - began;
    stopping_ ? io_.stop() : set_alarm(next_poll);
  }

  static void run_all(Mailbox<Task>& mailbox) {
    for (const Task& task : mailbox.take()) task();
  }

  // Asio waits on a timerfd, which the kernel grants no slack.
  void set_alarm(Nanos time) {
    if (time <= now()) {
      request_turn();
      return;
    }
    if (time == std::exchange(alarm_time_, time)) return;
    alarm_.expires_at(Clock::time_point(std::chrono::nanoseconds(time)));
    alarm_.async_wait([this](std::error_code moved) {
      if (!moved) request_turn();
    });
  }

  // Jobs may refer to the actor, so none outlives run().
  void wind_down() {
    meter_.reset();
    if (ticks_) {
      ticks_->stop();
      jobs_->stop();
      aside_jobs_->stop();
    }
    disk_threads_.clear();
    const std::lock_guard lock(way_back_->mutex);
    way_back_->host = nullptr;
    completions_.take();
    stopping_ = false;
    io_.restart();
  }

  const std::int64_t memory_limit_;
  bool measured_ = false;  // a run's peak
  asio::io_context io_{1};
  std::mt19937_64 random_{fresh_seed()};
  Network network_;
  std::map<Peer, std::size_t> carried_;  // bytes of datagrams, not yet acknowledged to the tick path
  Actor* actor_ = nullptr;
  std::optional<Nanos> arrived_;  // the packet that it is receiving
  Timer alarm_{io_};
  Nanos alarm_time_ = kNever;
  int from_clients_ = 0;  // messages, since the last turn
  Nanos last_turn_ = 0;   // how long it took

  std::atomic<bool> turn_requested_ = false;
  std::atomic<bool> stopping_ = false;
  Doorbell doorbell_;
  asio::posix::stream_descriptor door_{io_, ::fcntl(doorbell_.descriptor(), F_DUPFD_CLOEXEC, 0)};
  Mailbox<Task> completions_;
  Mailbox<Task> posted_;
  DiskWatch disk_watch_;
  const std::shared_ptr<WayBack> way_back_ = std::make_shared<WayBack>(this);
  std::atomic<std::size_t> disk_jobs_ = 0;  // waiting or under way
  std::atomic<std::uint64_t> streamed_bytes_ = 0;

  // Last, so that the threads end before anything that they use.
  std::shared_ptr<void> data_lock_;
  std::shared_ptr<Files> files_;
  std::optional<TickLoop> ticks_;
  std::optional<ComputePool> jobs_;
  std::optional<ComputePool> aside_jobs_;
  std::deque<TaskThread> disk_threads_;
  std::optional<MachineMeter> meter_;
};

}  // namespace
}  // namespace posix

std::unique_ptr<PosixHost> PosixHost::open(const HostOptions& options) {
  return std::make_unique<posix::AsioHost>(options);
}

}  // namespace myelin
