// Datagrams between real hosts.
#include "platform/posix/packet.h"
#include "unit/platform/harness.h"

namespace myelin {
namespace {

// A UDP port that node 0 takes for node 1's. The test decides what reaches the real one.
class Tap {
 public:
  explicit Tap(std::uint16_t port) {
    const sockaddr_in address = RawSocket::loopback(port);
    MYELIN_CHECK(::bind(socket_.number, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  }

  std::vector<Bytes> take() const {
    std::vector<Bytes> packets;
    Bytes room(posix::kMaxPacketBytes);
    for (ssize_t size = 0; (size = ::recv(socket_.number, room.data(), room.size(), MSG_DONTWAIT)) >= 0;)
      packets.emplace_back(room.begin(), room.begin() + size);
    return packets;
  }

  void send(std::uint16_t port, ByteView packet) const {
    const sockaddr_in address = RawSocket::loopback(port);
    ::sendto(socket_.number, packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof address);
  }

 private:
  RawSocket socket_{SOCK_DGRAM};
};

class Datagrams : public Cluster {
 protected:
  static HostOptions misled(HostOptions options) {
    options.nodes[1].port = options.nodes[2].port;
    return options;
  }

  void start_receiver() {
    const std::size_t greetings = sender.call([&] { return sender.heard[1].size(); });
    receiver = std::make_unique<Process>(options(1));
    receiver->send(0, text("connect"));
    sender.await(1, greetings + 1);
  }

  // Sends `message` until it leaves in a packet, which is returned. Only probes pass the tap.
  Bytes catch_packet(const Bytes& message) {
    Bytes caught;
    EXPECT_TRUE(eventually([&] {
      sender.send_datagram(1, message);
      sender.call([] {});  // the turn that sends it is over
      for (const Bytes& packet : tap.take()) {
        const bool probe = posix::peek_header(packet).value().kind == posix::PacketKind::kProbe;
        probe ? pass(packet) : void(caught = packet);
      }
      return !caught.empty();
    }));
    // Those that went over the connection have arrived once this has.
    const Bytes marker = text("marker " + std::to_string(++markers));
    sender.send(1, marker);
    EXPECT_TRUE(eventually([&] { return times_heard(marker) == 1; }));
    return caught;
  }

  void pass(ByteView packet) const { tap.send(nodes[1].port, packet); }

  // Returns once the receiver has dealt with all packets so far.
  void settle() {
    const Bytes message = text("settled");
    const Bytes packet = catch_packet(message);
    const auto before = times_heard(message);
    pass(packet);
    EXPECT_TRUE(eventually([&] { return times_heard(message) == before + 1; }));
  }

  std::ptrdiff_t times_heard(const Bytes& message) {
    return receiver->call([&] { return std::ranges::count(receiver->heard[0], message); });
  }

  Tap tap{nodes[2].port};
  Process sender{misled(options(0))};
  std::unique_ptr<Process> receiver;
  int markers = 0;
};

TEST_F(Datagrams, AMessageIsOnePacketWhichCountsOnceHoweverOftenItComes) {
  start_receiver();
  for (const Bytes& message : {pattern(100, 1), pattern(40'000, 2)}) {
    const Bytes packet = catch_packet(message);
    EXPECT_EQ(packet.size(), message.size() + 34);
    const auto before = times_heard(message);
    pass(packet);
    pass(packet);
    settle();
    EXPECT_EQ(times_heard(message), before + 1);
  }
}

TEST_F(Datagrams, DamagedReflectedAndOutdatedPacketsHaveNoEffect) {
  const Bytes message = text("frame");
  start_receiver();
  const Bytes outdated = catch_packet(message);
  receiver.reset();
  ASSERT_TRUE(sender.loses(1));
  start_receiver();
  Bytes packet = catch_packet(message);
  const auto before = times_heard(message);
  pass(outdated);
  pass({});
  pass(Bytes(100, 0xFF));
  pass(ByteView(packet).first(packet.size() - 1));
  packet[0] = 1;
  pass(packet);
  tap.send(nodes[0].port, packet);
  settle();
  EXPECT_EQ(times_heard(message), before);
  EXPECT_EQ(receiver->losses_of(0), 0);
  EXPECT_EQ(sender.losses_of(1), 1);
  EXPECT_THAT(sender.await(1, 2), testing::Each(text("connect")));
}

TEST_F(Datagrams, GoOverTheConnectionWhilePacketsDoNotGetThrough) {
  start_receiver();
  for (int count = 0; count < 100; ++count) sender.send_datagram(1, text("blocked"));
  EXPECT_EQ(receiver->await(0, 100).size(), 100);
  settle();
  EXPECT_TRUE(eventually([&] {
    sender.send_datagram(1, text("blocked again"));
    return times_heard(text("blocked again")) > 0;
  }));
  EXPECT_EQ(sender.losses_of(1), 0);
}

TEST_F(Datagrams, ANodeWhoseUdpPortIsTakenUsesItsConnections) {
  const Tap squatter(nodes[1].port);
  start_receiver();
  for (int count = 0; count < 100; ++count) {
    sender.send_datagram(1, text("forth"));
    receiver->send_datagram(0, text("back"));
  }
  EXPECT_EQ(receiver->await(0, 100).size(), 100);
  EXPECT_EQ(sender.await(1, 101).size(), 101);
}

TEST_F(Datagrams, OneThatFitsNoPacketGoesOverTheConnection) {
  start_receiver();
  settle();
  const Bytes large = pattern(posix::kMaxPacketBytes, 0);
  sender.send_datagram(1, large);
  EXPECT_TRUE(eventually([&] { return times_heard(large) == 1; }));
}

TEST_F(Datagrams, ArriveWhileTheThreadsOfBothNodesStandStill) {
  struct Counter final : TickActor {
    std::unique_ptr<TickWorker> make_worker(unsigned /*thread*/) override { return nullptr; }
    bool receive(Peer /*from*/, ByteView /*datagram*/) override { return ++heard > 0; }
    Nanos poll() override { return kNever; }
    std::atomic<int> heard = 0;
  };
  start_receiver();
  settle();
  const auto counter = std::make_shared<Counter>();
  receiver->host->tick_host()->drive(counter);
  receiver->on_receiving_thread([] {});
  const Pause one(sender);
  const Pause other(*receiver);
  const auto ticks = sender.host->tick_host();
  sender.on_receiving_thread([&] {
    // As a compute thread would, while the receiving one stands still too.
    std::jthread([&] {
      ticks->send(1, text("frame"));
      ticks->flush();
    }).join();
    EXPECT_TRUE(eventually([&] {
      for (const Bytes& packet : tap.take()) pass(packet);
      return counter->heard == 1;
    }));
  });
}

TEST_F(Datagrams, ThatTheActorDefersWaitForItsNextPollUnlessTheNodeHasUseForThem) {
  struct Sleeper final : TickActor {
    explicit Sleeper(TickHost& its_host) : host(its_host) {}
    std::unique_ptr<TickWorker> make_worker(unsigned /*thread*/) override { return nullptr; }
    bool receive(Peer /*from*/, ByteView /*datagram*/) override {
      ++(host.deferred_for() > 0 ? deferred : prompt);
      return keeps;
    }
    Nanos poll() override {
      host.defer_datagrams();
      return host.now() + 3 * kMillisecond;
    }
    TickHost& host;
    std::atomic<bool> keeps = true;
    std::atomic<int> deferred = 0;
    std::atomic<int> prompt = 0;
  };
  start_receiver();
  const auto sleeper = std::make_shared<Sleeper>(*receiver->host->tick_host());
  receiver->host->tick_host()->drive(sleeper);
  const auto send_until = [&](const std::atomic<int>& count) {
    return eventually([&, enough = count + 5] {
      sender.send_datagram(1, text("frame"));
      for (const Bytes& packet : tap.take()) pass(packet);
      return count >= enough;
    });
  };
  EXPECT_TRUE(send_until(sleeper->deferred));
  sleeper->keeps = false;
  EXPECT_TRUE(send_until(sleeper->prompt));
}

TEST_F(Datagrams, AMalformedMessageClosesTheConnection) {
  start_receiver();
  settle();
  sender.send_datagram(1, text("malformed"));
  sender.call([] {});
  for (const Bytes& packet : tap.take()) pass(packet);
  EXPECT_TRUE(receiver->loses(0));
}

using LossyLinks = Cluster;

// A node with a name listens on IPv6 too, where the machine has it.
TEST_F(LossyLinks, DelayAndLoseDatagramsAndThePeerAnswersWithRepeats) {
  constexpr Nanos kDelay = 5 * kMillisecond;
  nodes[0].host = nodes[1].host = "127.1";
  Process lossy(options(0));
  Process peer(options(1));
  lossy.call([&] { lossy.host->impair_links({.delay = kDelay, .loss = 0.3}); });
  EXPECT_TRUE(eventually([&] {
    lossy.send_datagram(1, text("forth"));
    peer.send_datagram(0, text("back"));
    return peer.call([&] { return peer.host->repeated_packets(); }) > 100;
  }));
  const Bytes timed = text("timed");
  const Nanos start = lossy.host->now();
  EXPECT_TRUE(eventually([&] {
    lossy.send_datagram(1, timed);
    return peer.call([&] { return std::ranges::count(peer.heard[0], timed) > 0; });
  }));
  EXPECT_GE(lossy.host->now() - start, kDelay);
}

}  // namespace
}  // namespace myelin
