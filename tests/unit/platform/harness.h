// Real hosts on loopback, each driven by a thread of its own.
#pragma once

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "base/errors.h"
#include "platform/posix/posix_host.h"

namespace myelin {

inline constexpr auto kPatience = std::chrono::seconds(60);

inline Bytes text(std::string_view letters) { return {letters.begin(), letters.end()}; }

inline Bytes pattern(std::size_t size, std::size_t seed) {
  Bytes bytes(size);
  for (std::size_t index = 0; index < size; ++index) bytes[index] = (index + seed) % 251;
  return bytes;
}

template <class Condition>
bool eventually(const Condition& condition) {
  const auto end = std::chrono::steady_clock::now() + kPatience;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > end) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

struct TemporaryFolder {
  TemporaryFolder() {
    std::string name = std::filesystem::temp_directory_path() / "myelin-test-XXXXXX";
    MYELIN_CHECK(::mkdtemp(name.data()) != nullptr);
    path = name;
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
};

// A plain blocking socket on loopback.
struct RawSocket {
  explicit RawSocket(int type) : number(::socket(AF_INET, type | SOCK_CLOEXEC, 0)) {}
  RawSocket() : RawSocket(SOCK_STREAM) {}
  RawSocket(const RawSocket&) = delete;
  ~RawSocket() { ::close(number); }

  // Keeps a port from other tests, while a host may still listen on it.
  std::uint16_t reserve_port() const {
    sockaddr_in address = loopback(0);
    socklen_t size = sizeof address;
    const int on = 1;
    MYELIN_CHECK(::bind(number, reinterpret_cast<sockaddr*>(&address), size) == 0);
    ::getsockname(number, reinterpret_cast<sockaddr*>(&address), &size);
    ::setsockopt(number, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    return ntohs(address.sin_port);
  }

  void connect(std::uint16_t port) const {
    const sockaddr_in address = loopback(port);
    const timeval limit{.tv_sec = kPatience.count()};
    ::setsockopt(number, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    MYELIN_CHECK(::connect(number, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  }

  void write(ByteView bytes) const { ::send(number, bytes.data(), bytes.size(), MSG_NOSIGNAL); }

  // Empty at the end of the stream.
  Bytes read() const {
    Bytes bytes(4096);
    const ssize_t size = ::recv(number, bytes.data(), bytes.size(), 0);
    MYELIN_CHECK(size >= 0 || errno == ECONNRESET);
    bytes.resize(std::max<ssize_t>(size, 0));
    return bytes;
  }

  // Throws if the other side keeps the connection open.
  void await_close() const {
    while (!read().empty()) continue;
  }

  static sockaddr_in loopback(std::uint16_t port) {
    return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  }

  int number;
};

inline std::vector<int> open_sockets() {
  std::vector<int> numbers;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::error_code closed; entry.is_socket(closed))
      numbers.push_back(std::stoi(entry.path().filename()));
  }
  return numbers;
}

// While it lives, this process's sockets silently lose all that arrives for them, or a share of it.
struct Partition {
  explicit Partition(double share = 1) {
    const auto threshold = static_cast<std::uint32_t>(share * UINT32_MAX);
    std::array<sock_filter, 4> program{{
        {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
        {BPF_JMP | BPF_JGT | BPF_K, 1, 0, threshold},
        {BPF_RET | BPF_K, 0, 0, 0},
        {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
    }};
    set_on_all(SO_ATTACH_FILTER, sock_fprog{program.size(), program.data()});
  }
  ~Partition() { set_on_all(SO_DETACH_FILTER, {}); }

  static void set_on_all(int option, const sock_fprog& program) {
    for (const int number : open_sockets()) {
      int protocol = 0;
      socklen_t size = sizeof protocol;
      ::getsockopt(number, SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
      if (number > STDERR_FILENO && (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP))
        ::setsockopt(number, SOL_SOCKET, option, &program, sizeof program);
    }
  }
};

// Records what it hears. It refuses the message "malformed".
class Process final : public Actor {
 public:
  explicit Process(const HostOptions& options)
      : host(PosixHost::open(options)), thread_([this] { host->run(*this); }) {}
  ~Process() override {
    host->stop();
    thread_.join();
  }

  // Runs `task` on the actor's thread and waits for its result.
  template <class Task>
  auto call(Task task) {
    const auto packaged = std::make_shared<std::packaged_task<decltype(task())()>>(std::move(task));
    auto result = packaged->get_future();
    host->post([packaged] { (*packaged)(); });
    return result.get();
  }

  void send(Peer to, Bytes message, Channel channel = Channel::kUrgent) {
    call([&] { host->send(to, channel, std::move(message)); });
  }

  void send_datagram(Peer to, Bytes message) {
    on_receiving_thread([&] { host->tick_host()->send(to, std::move(message)); });
    on_receiving_thread([] {});  // by then it has left
  }
  void on_receiving_thread(const std::function<void()>& task) const {
    const auto packaged = std::make_shared<std::packaged_task<void()>>(task);
    auto done = packaged->get_future();
    host->tick_host()->post([packaged] { (*packaged)(); });
    done.get();
  }

  // All that `from` has sent, once that is at least `count` messages.
  std::vector<Bytes> await(Peer from, std::size_t count) {
    EXPECT_TRUE(eventually([&] { return call([&] { return heard[from].size() >= count; }); }));
    return call([&] { return heard[from]; });
  }

  int losses_of(Peer peer) {
    return call([&] { return losses[peer]; });
  }
  bool loses(Peer peer) {
    return eventually([&] { return losses_of(peer) > 0; });
  }

  void receive(Peer from, ByteView message) override {
    MYELIN_WELL_FORMED(!std::ranges::equal(message, std::string_view("malformed")));
    heard[from].emplace_back(message.begin(), message.end());
  }
  void disconnected(Peer peer) override { ++losses[peer]; }
  Nanos poll() override { return on_poll(); }

  std::unique_ptr<PosixHost> host;
  // For the actor's thread only.
  std::map<Peer, std::vector<Bytes>> heard;
  std::map<Peer, int> losses;
  std::function<Nanos()> on_poll = [] { return kNever; };

 private:
  std::thread thread_;
};

// Holds an actor's thread still for as long as it lives.
class Pause {
 public:
  explicit Pause(Process& process) {
    std::promise<void> paused;
    auto reached = paused.get_future();
    process.host->post([paused = std::make_shared<std::promise<void>>(std::move(paused)),
                        resumed = resume_.get_future().share()] {
      paused->set_value();
      resumed.wait();
    });
    reached.wait();
  }
  ~Pause() { resume_.set_value(); }

 private:
  std::promise<void> resume_;
};

// The addresses and folders of three nodes.
class Cluster : public testing::Test {
 protected:
  Cluster() {
    for (const RawSocket& socket : reserved)
      nodes.push_back({"127.0.0.1", socket.reserve_port(), std::to_string(nodes.size())});
  }

  HostOptions options(NodeId self) const {
    return {.nodes = nodes,
            .self = self,
            .key = text("a secret of sixteen bytes or more"),
            .compute_threads = 2,
            .data = folder.path / std::to_string(self)};
  }

  TemporaryFolder folder;
  std::array<RawSocket, 3> reserved;
  std::vector<Address> nodes;
};

}  // namespace myelin
