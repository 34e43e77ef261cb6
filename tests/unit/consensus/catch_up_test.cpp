#include "consensus/catch_up.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace myelin::consensus {
namespace {

struct CatchUp : testing::Test {
  CatchUp() { grow(200); }

  void grow(int entries) {
    for (; entries > 0; --entries) log.add(Bytes(50'000, log.end()));
  }
  // Calls `between` after each piece, which it may lose by returning false.
  std::optional<Suffix> transfer(LogIndex from, const std::function<bool(int)>& between) {
    CatchUpSender sender(log, from, ++now);
    for (int count = 0;; ++count) {
      const SuffixPart piece = sender.next(log, ++now);
      EXPECT_LT(encode(piece).size(), 400'000);
      if (piece.last) return receiver.add({}, piece);
      if (between(count)) {
        EXPECT_FALSE(receiver.add({}, piece));
      }
    }
  }

  LogState log;
  CatchUpReceiver receiver;
  Nanos now = 0;
};

TEST_F(CatchUp, ReachesTheEndOfALogThatGrows) {
  const auto suffix = transfer(3, [&](int) { return grow(1), true; });
  EXPECT_EQ(encode(suffix), encode(log.suffix(3)));
}

TEST_F(CatchUp, ExtendsALogOfTheSameLeaderPieceByPiece) {
  LogState follower;
  const auto rest = transfer(0, [&](int count) {
    if (count > 0) {
      EXPECT_TRUE(follower.adopt({}, receiver.take_part().value()));
    }
    return true;
  });
  EXPECT_LT(rest.value().entries.size(), 20);
  EXPECT_TRUE(follower.adopt({}, *rest));
  EXPECT_EQ(encode(follower.suffix(0)), encode(log.suffix(0)));
}

TEST_F(CatchUp, TurnsToTheSnapshotIfItsEntriesAreForgotten) {
  const auto suffix = transfer(3, [&](int count) {
    if (count == 2) log.compact(150, Bytes(3'000'000, 9));
    return true;
  });
  EXPECT_EQ(encode(suffix), encode(log.suffix(3)));
  EXPECT_EQ(log.suffix(3).from, 150);
}

TEST_F(CatchUp, GivesNothingIfAPieceIsLostNorMixesTwoAttempts) {
  EXPECT_FALSE(transfer(3, [](int count) { return count != 5; }));
  EXPECT_FALSE(transfer(4, [](int count) { return count >= 5; }));
  EXPECT_TRUE(transfer(4, [](int) { return true; }));
}

TEST_F(CatchUp, GoesOnFromTheLastPieceThatArrived) {
  log.compact(150, Bytes(3'000'000, 9));
  CatchUpSender sender(log, 3, ++now);
  std::optional<Suffix> suffix;
  for (int count = 0; !suffix; ++count) {
    ASSERT_LT(count, 60);  // it has 22 pieces, and two in four are wasted
    const SuffixPart piece = sender.next(log, ++now);
    if (count % 4 != 0) suffix = receiver.add(log.accepted, piece, now);
    const std::optional<CatchUpPlace> place = receiver.place();
    if (place && (place->gap == now || piece.last) && sender.hear(*place, log)) sender.rewind(*place);
  }
  EXPECT_EQ(encode(suffix), encode(log.suffix(3)));
}

}  // namespace
}  // namespace myelin::consensus
