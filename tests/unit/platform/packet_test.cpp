// Packets and their path, with no socket.
#include <random>

#include "platform/posix/packet_path.h"
#include "unit/platform/harness.h"

namespace myelin::posix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr PacketKey kOneKey{1};
constexpr PacketKey kOtherKey{2};

Bytes seal(PacketSealer& sealer, const Bytes& body) {
  Bytes packet(body.size() + kPacketOverhead);
  sealer.seal(PacketKind::kMessages, body, packet);
  return packet;
}

bool opens(PacketOpener& opener, Bytes packet) { return opener.open(packet).has_value(); }

TEST(Packet, HidesItsBodyAndOpensOnlyUnchangedAndUnderItsKey) {
  PacketSealer sealer(kOneKey, 3);
  PacketOpener opener(kOneKey);
  PacketOpener stranger(kOtherKey);
  const Bytes body = text("the spikes of four ticks");
  Bytes packet = seal(sealer, body);
  EXPECT_TRUE(std::ranges::search(packet, body).empty());
  EXPECT_FALSE(opens(stranger, packet));
  for (std::size_t bit = 0; bit < 8 * packet.size(); ++bit) {
    Bytes damaged = packet;
    damaged[bit / 8] ^= 1U << bit % 8;
    ASSERT_FALSE(opens(opener, damaged)) << bit;
    ASSERT_FALSE(opens(opener, Bytes(packet.begin(), packet.begin() + bit / 8))) << bit;
  }
  EXPECT_TRUE(std::ranges::equal(opener.open(packet).value_or(ByteView()), body));
}

TEST(Packet, OpensOnceInAnyOrderWithinTheWindow) {
  PacketSealer sealer(kOneKey, 0);
  PacketOpener opener(kOneKey);
  std::vector<Bytes> packets(PacketOpener::kWindow + 1);
  for (Bytes& packet : packets) packet = seal(sealer, {});
  for (std::size_t index = packets.size() - 1; index > 0; --index) ASSERT_TRUE(opens(opener, packets[index]));
  for (const Bytes& packet : packets) ASSERT_FALSE(opens(opener, packet));
  EXPECT_TRUE(opens(opener, seal(sealer, {})));
  for (const Bytes& packet : packets) ASSERT_FALSE(opens(opener, packet));
}

TEST(Packet, OneThatIsOvertakenIsNoLoss) {
  PacketSealer sealer(kOneKey, 0);
  PacketOpener opener(kOneKey);
  for (int pair = 0; pair < 100; ++pair) {
    const Bytes first = seal(sealer, {});
    ASSERT_TRUE(opens(opener, seal(sealer, {})) && opens(opener, first));
  }
  EXPECT_FALSE(opener.take_loss());
}

// One direction of a path, over a wire that silently drops packets above `passes`.
class Path : public testing::Test {
 protected:
  static constexpr std::size_t kLargest = 1472;

  // Sends `messages` once a millisecond. Afterwards the members tell what happened during this call.
  void run_for(Nanos time, const std::vector<Bytes>& messages) {
    packets_sent = streamed = notices = 0;
    delivered.clear();
    for (const Nanos end = now + time; now < end; now += kMillisecond) {
      SendQueue forth;
      SendQueue back;
      send(messages, forth);
      drain(forth, [&](ByteView) { ++streamed; });
      for (Bytes& packet : std::exchange(in_flight, {})) {
        ++packets_sent;
        if (packet.size() <= passes && !lost(packets_sent)) receiver.receive(packet, back, now);
      }
      if (now % PacketPath::kListenTime == 0) receiver.check_arrivals(back);
      drain(back, [&](ByteView notice) {
        ++notices;
        sender.receive_notice(notice);
      });
    }
  }

  void send(const std::vector<Bytes>& messages, SendQueue& stream) {
    const auto add_packet = [this](std::size_t bytes) { return std::span(in_flight.emplace_back(bytes)); };
    for (const Bytes& message : messages) {
      if (!sender.try_to_send(message, now, add_packet)) sender.send(message, stream, now, add_packet);
    }
  }

  static void drain(SendQueue& queue, const std::function<void(ByteView)>& take) {
    for (MessageReader reader; !queue.empty(); queue.pop(queue.front(kMaxMessageBytes).size())) {
      ByteView stream = queue.front(kMaxMessageBytes);
      while (const auto message = reader.next(stream, kMaxMessageBytes)) take(*message);
    }
  }

  Nanos now = 0;
  std::size_t passes = kLargest;
  std::function<bool(int packet)> lost = [](int) { return false; };
  Repetition repetition;  // shared, as if the way back lost as much
  std::vector<Bytes> in_flight;
  std::vector<Bytes> delivered;
  int packets_sent = 0;
  int streamed = 0;
  int notices = 0;
  PacketPath sender{0, kOneKey, kOtherKey, kLargest, repetition, nullptr};
  PacketPath receiver{
      1,          kOtherKey,
      kOneKey,    kLargest,
      repetition, [this](ByteView message) { delivered.emplace_back(message.begin(), message.end()); }};
};

TEST_F(Path, ASteadyFlowCostsOnePacketForEachMessageAndNothingElse) {
  const Bytes fullest = pattern(kLargest - kPacketOverhead - sizeof(PacketLength), 0);
  run_for(10 * kMillisecond, {fullest});
  run_for(10 * kSecond, {fullest});
  EXPECT_EQ(delivered, std::vector(10'000, fullest));
  EXPECT_EQ(packets_sent, 10'000);
  EXPECT_EQ(streamed + notices, 0);
}

TEST_F(Path, AMessageTooLargeForPiecesIsStreamed) {
  const std::vector messages{pattern(700, 1), Bytes(), pattern(PacketPath::kMostPiecedBytes + 1, 2),
                             pattern(400, 3), pattern(400, 4)};
  run_for(kSecond, {pattern(kLargest, 0)});
  run_for(kMillisecond, messages);
  EXPECT_THAT(delivered, ElementsAre(messages[0], messages[1], messages[3], messages[4]));
  EXPECT_EQ(packets_sent, 4);
  EXPECT_EQ(streamed, 1);
}

TEST_F(Path, ALargerMessageGoesInPiecesAndCountsOnlyOnceAllHaveCome) {
  const std::vector messages{pattern(kLargest, 1), pattern(PacketPath::kMostPiecedBytes, 2)};
  run_for(kSecond, messages);
  run_for(kMillisecond, messages);
  EXPECT_EQ(delivered, messages);
  EXPECT_EQ(packets_sent, 2 + 23);
  EXPECT_EQ(streamed, 0);

  SendQueue unused;
  send(messages, unused);
  std::ranges::reverse(in_flight);
  in_flight.pop_back();
  run_for(kMillisecond, {});
  EXPECT_THAT(delivered, ElementsAre(messages[1]));
}

TEST_F(Path, ASizeThatIsSilentlyDroppedIsNeverUsed) {
  passes = 1300;
  run_for(10 * kSecond, {Bytes(1400), Bytes(100)});
  EXPECT_EQ(streamed + delivered.size(), 20'000);
  EXPECT_THAT(delivered, SizeIs(testing::Gt(19'990)));
  EXPECT_FALSE(sender.blocked());
  EXPECT_EQ(repetition.packets, 0);
}

TEST_F(Path, TurnsToTheStreamWhilePacketsAreDroppedAndBackAfterwards) {
  run_for(kSecond, {Bytes(100)});
  passes = 0;
  run_for(2 * PacketPath::kListenTime + kMillisecond, {Bytes(100)});
  run_for(20 * kSecond, {Bytes(100)});
  EXPECT_EQ(streamed, 20'000);
  EXPECT_LT(packets_sent, 15);
  EXPECT_TRUE(sender.blocked());
  passes = kLargest;
  run_for(4 * kSecond, {Bytes(100)});
  run_for(kSecond, {Bytes(100)});
  EXPECT_THAT(delivered, SizeIs(1000));
}

TEST_F(Path, SteadyLossIsHiddenByRepeatsThatEndAfterIt) {
  lost = [](int packet) { return packet % 1001 == 0; };
  run_for(2 * kSecond, {Bytes(100)});
  run_for(60 * kSecond, {Bytes(100)});
  EXPECT_THAT(delivered, SizeIs(60'000));
  EXPECT_EQ(packets_sent, 120'000);
  lost = [](int) { return false; };
  run_for(31 * kSecond, {Bytes(100)});
  run_for(kSecond, {Bytes(100)});
  EXPECT_EQ(packets_sent, 1000);
}

TEST_F(Path, AStrayLossCausesRepeatsForThreeSeconds) {
  lost = [](int packet) { return packet == 100; };
  run_for(10 * kSecond, {Bytes(100)});
  EXPECT_NEAR(repetition.packets.load(), 3000, 2);
}

TEST_F(Path, LargePacketsThatBeginToBeDroppedAreGivenUpHoweverManySmallOnesFlow) {
  std::vector messages(20, Bytes(100));
  const Bytes large(1400);
  messages.push_back(large);
  for (const std::size_t narrowed : {1300, 600}) {
    run_for(kSecond, messages);
    passes = narrowed;
    run_for(kSecond, messages);
    run_for(kSecond, messages);
    EXPECT_EQ(streamed + delivered.size(), 1000 * messages.size());
  }
}

TEST_F(Path, MessagesTakeTheStreamWhileMostOfThemAreLostAndPacketsAfterwards) {
  std::mt19937 random(1);
  for (const auto& [bytes, percent] : {std::pair(100, 80U), {12'000, 50U}, {30'000, 30U}}) {
    const Bytes message(bytes);
    lost = [&, share = percent](int) { return random() % 100 < share; };
    run_for(10 * kSecond, {message});
    EXPECT_GT(streamed + delivered.size(), 9000) << bytes;
    lost = [](int) { return false; };
    run_for(9 * kSecond, {message});
    run_for(100 * kMillisecond, {message});
    EXPECT_THAT(delivered, SizeIs(100));
  }
}

TEST_F(Path, RareMessagesCauseNoProbes) {
  for (int round = 0; round < 5; ++round) {
    run_for(kMillisecond, {Bytes(100)});
    EXPECT_EQ(packets_sent, 0);
    EXPECT_EQ(streamed, 1);
    run_for(PacketPath::kListenTime, {});
  }
  EXPECT_THAT(delivered, IsEmpty());
}

}  // namespace
}  // namespace myelin::posix
