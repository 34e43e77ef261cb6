#include "sim/life_cycle/terminal.h"

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "cli/delete_command.h"
#include "cli/fork_command.h"
#include "cli/gather_command.h"
#include "cli/run_commands.h"
#include "cli/verify_command.h"
#include "protocol/messages.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

constexpr Nanos kUptime = 1000 * kSecond;  // when the world begins

// No RunError, so that the command does nothing more about it.
struct Killed : std::runtime_error {
  Killed() : runtime_error("killed") {}
};

}  // namespace

// A session runs its host on a thread of its own. That thread only sleeps here, while the command's thread
// drives the actor, so nothing depends on the scheduler.
class Terminal::Connections final : public PosixHost {
 public:
  Connections(Terminal& terminal, Machine& machine, const std::vector<Address>& nodes)
      : terminal_(terminal), machine_(machine) {
    for (const Address& node : nodes)
      machines_.push_back(node.port == 0 ? kNoNode : terminal.directory_(node.name));
    machine.clock().set(terminal.now());
    machine.start([this](Host& /*host*/) { return std::make_unique<Process>(*this); });
    machine.pause();
    terminal.open_.push_back(this);
  }
  ~Connections() override {
    machine_.kill();
    terminal_.open_.remove(this);
    terminal_.idle_.push_back(&machine_);
  }

  void run(Actor& actor) override {
    if (std::this_thread::get_id() != owner_) return park(actor);
    terminal_.check_alive();
    ever_ran_ = true;
    attach(actor);
    terminal_.advance([this] { return stopped_; }, kNever);
    machine_.pause();
    stopped_ = false;
    terminal_.check_alive();
  }
  void stop() override {
    require(!of_session_ || Terminal::current() != nullptr, "a session looks for another host");
    stopped_ = true;
    release();
    // Its thread ends and takes the client along, though the session may stay while the command goes on.
    if (of_session_) machine_.pause();
  }
  void post(std::function<void()> task) override {
    posted_.push_back(std::move(task));
    machine_.wake();
  }
  std::string connection_error(NodeId /*node*/) override { return {}; }

  // Whoever opens a host and then waits without running it has given it to a thread.
  void meet_session() {
    if (std::exchange(ever_ran_, true)) return;
    attach(*parked_.get_future().get());
    of_session_ = true;
    if (released_) machine_.pause();
  }
  // Returns once its session knows.
  void cut_off() {
    meet_session();
    machine_.kill();
    if (of_session_ && release()) thread_ended_.get_future().wait();
  }

  Nanos now() override { return terminal_.now(); }
  std::uint64_t random() override { return machine_.random(); }
  Nanos cpu_used() override { return 0; }
  void send(Peer to, Channel channel, Bytes message) override {
    if (machines_[to] == kNoNode) {
      unreachable_.insert(to);
    } else if (terminal_.lets_out(machines_[to], message)) {
      machine_.send(machines_[to], channel, std::move(message));
    }
  }
  std::size_t backlog(Peer to, Channel channel) override {
    return machines_[to] == kNoNode ? 0 : machine_.backlog(machines_[to], channel);
  }
  bool add_peer(const Address& address) override {
    machines_.push_back(terminal_.directory_(address.name));
    return true;
  }
  void impair_links(const LinkConditions& /*conditions*/) override {}
  void compute(std::int64_t /*rank*/, std::function<void(Parallel&)> /*work*/,
               std::function<void()> /*done*/) override {
    MYELIN_CHECK(false);
  }
  void disk(DiskLane /*lane*/, std::function<void(Files&)> /*work*/,
            std::function<void()> /*done*/) override {
    MYELIN_CHECK(false);
  }

 private:
  struct Process final : Actor {
    explicit Process(Connections& of) : host(of) {}

    Peer peer_of(Peer machine) const {
      return std::ranges::find(host.machines_, machine) - host.machines_.begin();
    }
    void receive(Peer from, ByteView message) override { host.actor_->receive(peer_of(from), message); }
    void disconnected(Peer lost) override { host.actor_->disconnected(peer_of(lost)); }
    Nanos poll() override {
      for (const auto& task : std::exchange(host.posted_, {})) task();
      for (const Peer peer : std::exchange(host.unreachable_, {})) host.actor_->disconnected(peer);
      host.terminal_.polled_ = true;
      const Nanos wake = host.actor_->poll();
      return host.unreachable_.empty() ? wake : std::min(wake, host.now() + kMillisecond);
    }
    Connections& host;
  };

  void attach(Actor& actor) {
    actor_ = &actor;
    machine_.resume();
  }
  void park(Actor& actor) {
    thread_ended_.set_value_at_thread_exit();
    parked_.set_value(&actor);
    released_.wait(false);
    if (terminal_.killed_) throw Killed();
  }
  bool release() {
    const bool first = !released_.exchange(true);
    released_.notify_one();
    return first;
  }

  Terminal& terminal_;
  Machine& machine_;
  const std::thread::id owner_ = std::this_thread::get_id();
  std::vector<NodeId> machines_;  // by peer
  Actor* actor_ = nullptr;
  std::vector<std::function<void()>> posted_;
  std::set<Peer> unreachable_;
  bool ever_ran_ = false;
  bool stopped_ = false;
  bool of_session_ = false;
  std::promise<Actor*> parked_;
  std::atomic<bool> released_ = false;
  std::promise<void> thread_ended_;
};

Nanos Terminal::now() const { return kUptime + world_.now(); }

bool Terminal::lets_out(NodeId to, ByteView message) {
  if (orders_left_ == INT_MAX || !std::holds_alternative<msg::Refound>(decode_envelope(message).message))
    return true;
  if (orders_left_-- > 0) {
    last_ordered_ = to;
    return true;
  }
  // What it has sent arrives first.
  kill_within(20 * kMillisecond);
  return false;
}

void Terminal::check_alive() const {
  if (killed_) throw Killed();
}

std::unique_ptr<PosixHost> Terminal::open(const HostOptions& options) {
  check_alive();
  if (idle_.empty()) idle_.push_back(&world_.add_client());
  Machine& machine = *idle_.back();
  idle_.pop_back();
  return std::make_unique<Connections>(*this, machine, options.nodes);
}

void Terminal::kill() noexcept {
  killed_ = true;
  for (Connections* connections : open_) connections->cut_off();
  if (on_kill_) on_kill_();
}

void Terminal::advance(const std::function<bool()>& done, Nanos limit) noexcept {
  if (killed_) return;
  for (Connections* connections : open_) connections->meet_session();
  current_ = nullptr;
  try {
    world_.run_until([&] { return done() || world_.now() >= kill_at_; },
                     std::min(limit, kill_at_ - world_.now()));
  } catch (...) {
    thrown_ = std::current_exception();
  }
  current_ = this;
  if (thrown_ || world_.now() >= kill_at_) kill();
}

void Terminal::sleep(Nanos time) {
  advance([] { return false; }, time);
  check_alive();
}

void Terminal::await_session(Nanos until) noexcept {
  polled_ = false;
  advance([this] { return polled_; }, until - now());
}

Terminal::Exit Terminal::run(const std::function<void()>& command, const Interruptions& interruptions) {
  const auto from_now = [&](Nanos time) { return time == kNever ? kNever : world_.now() + time; };
  ctrl_c_at_ = from_now(interruptions.ctrl_c);
  kill_at_ = from_now(interruptions.kill);
  on_kill_ = interruptions.on_kill;
  orders_left_ = interruptions.orders;
  last_ordered_ = kNoNode;
  killed_ = false;
  printed.clear();
  checked_entries = 0;
  Exit exit;
  current_ = this;
  try {
    command();
  } catch (const InputError& error) {
    exit = {Exit::Status::kBadInput, error.what()};
  } catch (const RunError& error) {
    exit = {Exit::Status::kFailed, error.what()};
  } catch (const CLI::RuntimeError&) {
    exit = {Exit::Status::kFailed, "it did not get to its end"};
  } catch (const Killed&) {
    exit.status = Exit::Status::kKilled;
  } catch (...) {
    if (!thrown_) thrown_ = std::current_exception();
  }
  current_ = nullptr;
  if (thrown_) std::rethrow_exception(thrown_);
  return killed_ ? Exit{Exit::Status::kKilled, "killed"} : exit;
}

Terminal::Exit Terminal::run(std::vector<std::string> words, const Interruptions& interruptions) {
  CLI::App app;
  for (const auto add : {add_run_command, add_resume_command, add_stop_command, add_verify_command,
                         add_gather_command, add_fork_command, add_delete_command})
    add(app);
  std::ranges::reverse(words);
  return run([&] { app.parse(words); }, interruptions);
}

}  // namespace myelin::sim
