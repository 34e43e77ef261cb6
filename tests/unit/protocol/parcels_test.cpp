#include "protocol/parcels.h"

#include <gtest/gtest.h>

#include <numeric>

namespace myelin {
namespace {

Bytes counting(std::size_t size) {
  Bytes bytes(size);
  std::iota(bytes.begin(), bytes.end(), 0);
  for (std::size_t at = 0; at < size; at += kParcelPieceBytes) bytes[at] = at / kParcelPieceBytes;
  return bytes;
}

TEST(Parcel, LeavesAloneWhatFitsInOnePiece) {
  Bytes bytes = counting(kParcelPieceBytes);
  EXPECT_EQ(Parcel(bytes).name().size, 0U);
  EXPECT_EQ(bytes, counting(kParcelPieceBytes));
}

TEST(Parcel, ArrivesThoughPiecesAreLostOrRepeated) {
  const Bytes original = counting(100 * kParcelPieceBytes + 5);
  Bytes bytes = original;
  const Parcel parcel(bytes);
  ParcelAssembly assembly(parcel.name());
  int sent = 0;
  for (Nanos now = 0; !assembly.whole(); now += 100 * kMillisecond) {
    ASSERT_LT(sent, 200) << "it begins again";
    for (const msg::ParcelRequest& request : assembly.requests(now)) {
      const std::optional<msg::ParcelPiece> piece = parcel.answer(request);
      if (!piece || ++sent % 30 == 0) continue;
      assembly.add(*piece, now);
      EXPECT_FALSE(assembly.add(*piece, now));
    }
  }
  EXPECT_EQ(assembly.bytes(), original);
}

TEST(Parcel, GivesNoPieceForAnother) {
  Bytes one = counting(2 * kParcelPieceBytes);
  Bytes other = one;
  ++other.back();
  const Parcel parcel(one);
  ParcelAssembly assembly(Parcel(other).name());
  const msg::ParcelPiece none = parcel.answer(assembly.requests(0).at(0)).value();
  EXPECT_TRUE(none.bytes.empty());
  EXPECT_FALSE(assembly.add(none, 0));
  EXPECT_FALSE(assembly.add(parcel.answer({parcel.name(), 0}).value(), 0));
}

}  // namespace
}  // namespace myelin
