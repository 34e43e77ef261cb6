// Damaged and forged UDP packets, into the path that opens them.
#include <gtest/gtest.h>

#include <set>

#include "base/errors.h"
#include "fuzz/mutate.h"
#include "platform/posix/packet_path.h"

namespace myelin::fuzz {
namespace {

using namespace posix;
using sim::Random;

struct Ends {
  Bytes seal(PacketKind kind, ByteView body) {
    Bytes packet(body.size() + kPacketOverhead);
    sealer.seal(kind, body, packet);
    return packet;
  }
  void receive(Bytes packet) { path.receive(packet, notices, 0); }

  std::multiset<Bytes> heard;
  SendQueue notices;
  PacketSealer sealer{{1}, 0};
  Repetition repetition;
  PacketPath path{1, {2},        {1},
                  0, repetition, [this](ByteView got) { heard.emplace(got.begin(), got.end()); }};
};

Bytes random_body(Random& random, std::multiset<Bytes>& messages) {
  Bytes body;
  for (auto left = random.between(1, 3); left > 0; --left) {
    append_message(body, *messages.emplace(random.between(0, 300), static_cast<std::uint8_t>(random.next())));
  }
  return body;
}

TEST(FuzzPacket, WithoutTheKeyNothingIsAddedRepeatedOrKeptOut) {
  for_each_seed(20, [](Random& random) {
    Ends ends;
    std::multiset<Bytes> sent;
    std::vector<Bytes> packets;
    for (int round = 0; round < 2000; ++round) {
      packets.push_back(ends.seal(PacketKind::kMessages, random_body(random, sent)));
      ends.receive(mutate_bytes(packets.back(), random));
      ends.receive(packets.back());
      ends.receive(random.pick(packets));
      ends.receive(mutate_bytes(random.pick(packets), random));
    }
    EXPECT_EQ(ends.heard, sent);
    EXPECT_TRUE(ends.notices.empty());
  });
}

TEST(FuzzPacket, WithTheKeyAMalformedBodyIsRefusedAndNeverOverrun) {
  for_each_seed(20, [](Random& random) {
    Ends ends;
    int refused = 0;
    for (int round = 0; round < 2000; ++round) {
      std::multiset<Bytes> unused;
      const Bytes body = mutate_bytes(random_body(random, unused), random);
      try {
        ends.receive(ends.seal(static_cast<PacketKind>(random.one_of({0, 1, 7})), body));
      } catch (const DecodeError&) {
        ++refused;
      }
      std::size_t bytes = 0;
      for (const Bytes& message : std::exchange(ends.heard, {}))
        bytes += sizeof(PacketLength) + message.size();
      ASSERT_LE(bytes, body.size());
    }
    EXPECT_GT(refused, 0);
  });
}

}  // namespace
}  // namespace myelin::fuzz
