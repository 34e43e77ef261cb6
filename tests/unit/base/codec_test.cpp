#include "base/codec.h"

#include <gmock/gmock.h>

#include <random>

namespace myelin {
namespace {

enum class Colour : std::uint8_t { kRed, kBlue };

struct Inner {
  std::string name;
  double weight = 0.5;
  MYELIN_FIELDS(name, weight)
  bool operator==(const Inner&) const = default;
};

struct Outer {
  Tick tick = 0;
  bool flag = false;
  Colour colour = Colour::kRed;
  std::vector<float> numbers;
  std::vector<Inner> list;
  std::map<std::string, Digest> table;
  std::optional<Inner> maybe;
  std::variant<int, Inner> choice;
  MYELIN_FIELDS(tick, flag, colour, numbers, list, table, maybe, choice)
  bool operator==(const Outer&) const = default;
};

Outer example() {
  return {.tick = -(Tick{1} << 40),
          .flag = true,
          .colour = Colour::kBlue,
          .numbers = {1.5F, -2.0F},
          .list = {{std::string("a\0b", 3), 0.1}, {"", 3.0}},
          .table = {{"most", UINT64_MAX}},
          .maybe = Inner{"here"},
          .choice = Inner{"second", -1e300}};
}

TEST(Codec, RoundTripsEveryKindOfMember) {
  EXPECT_EQ(decode<Outer>(encode(example())), example());
  EXPECT_EQ(decode<Outer>(encode(Outer{})), Outer{});
  using Shared = std::shared_ptr<const Inner>;
  EXPECT_EQ(decode<Shared>(encode(Shared())), nullptr);
  EXPECT_EQ(decode<Shared>(encode(std::make_shared<Inner>(Inner{"x"})))->name, "x");
}

TEST(Codec, FloatingPointNumbersAreExact) {
  for (const double value : {0.0, 0.1, 3.0, -3.0, 5e-324, 0x1p63, 0x1p64, -0x1p63, HUGE_VAL}) {
    EXPECT_EQ(std::bit_cast<std::uint64_t>(decode<double>(encode(value))),
              std::bit_cast<std::uint64_t>(value))
        << value;
    const auto single = static_cast<float>(value);
    EXPECT_EQ(std::bit_cast<std::uint32_t>(decode<float>(encode(single))),
              std::bit_cast<std::uint32_t>(single))
        << value;
  }
}

TEST(Codec, WritesTheDocumentedBytes) {
  const std::tuple value(std::variant<bool, int>(7), Colour::kBlue, std::vector<std::uint16_t>{0x0102});
  EXPECT_EQ(encode(value), (Bytes{0x93, 0x92, 1, 7, 1, 0xc4, 2, 2, 1}));
}

TEST(Codec, MissingMembersKeepTheirDefaultsAndUnknownOnesAreRefused) {
  EXPECT_EQ(decode<Inner>(encode(std::tuple(std::string("old")))), (Inner{"old", 0.5}));
  EXPECT_THROW(decode<Inner>(encode(std::tuple(std::string("new"), 2.5, true))), DecodeError);
}

TEST(Codec, RefusesWrongTypesAndRanges) {
  EXPECT_THROW(decode<Inner>(encode(5)), DecodeError);
  EXPECT_THROW(decode<std::uint8_t>(encode(256)), DecodeError);
  EXPECT_THROW(decode<std::uint32_t>(encode(-1)), DecodeError);
  EXPECT_THROW(decode<std::vector<float>>(encode(Bytes(5))), DecodeError);
  EXPECT_THROW((decode<std::variant<int, bool>>(encode(std::pair(2, 0)))), DecodeError);
}

TEST(Codec, RefusesFalseCountsAndDeepNesting) {
  EXPECT_THROW(decode<std::vector<Inner>>(Bytes{0xdd, 0xff, 0xff, 0xff, 0xff}), DecodeError);
  EXPECT_THROW(decode<Bytes>(Bytes{0xc6, 0xff, 0xff, 0xff, 0xff}), DecodeError);
  EXPECT_THROW(decode<Outer>(Bytes(100'000, 0x91)), DecodeError);
}

TEST(Codec, RefusesAnythingShorterOrLonger) {
  Bytes bytes = encode(example());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<Outer>(ByteView(bytes).first(size)), DecodeError) << size;
  }
  bytes.push_back(0);
  EXPECT_THROW(decode<Outer>(bytes), DecodeError);
}

TEST(Codec, DamagedBytesThrowNothingButDecodeError) {
  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    Bytes bytes = encode(example());
    for (int hit = 0; hit <= round % 3; ++hit) bytes[random() % bytes.size()] = random();
    try {
      decode<Outer>(bytes);
    } catch (const DecodeError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace myelin
