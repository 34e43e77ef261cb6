#include "platform/record_file.h"

#include <gmock/gmock.h>

#include <cstring>

#include "base/errors.h"
#include "base/hash.h"

namespace myelin {
namespace {

constexpr Digest kSalt = 77;

struct RecordFile : testing::Test {
  RecordFile() {
    for (const Bytes& record : records) {
      append_record(file, record, kSalt);
      ends.push_back(file.size());
    }
  }

  // Expects the records that end within the first `intact` bytes.
  ScannedFile scan(ByteView bytes, std::size_t intact) const {
    ScannedFile scanned = scan_records(bytes, FileKind::kChunk, kSalt);
    const auto count = std::ranges::upper_bound(ends, intact) - ends.begin();
    EXPECT_TRUE(std::ranges::equal(scanned.records, std::span(records).first(count), std::ranges::equal))
        << intact;
    return scanned;
  }

  std::vector<Bytes> records{{1, 2, 3}, {}, Bytes(300, 9), {4}};
  Bytes file = file_header(FileKind::kChunk, kSalt);
  std::size_t header_size = file.size();
  std::vector<std::size_t> ends;
};

TEST_F(RecordFile, AFileCutAnywhereKeepsItsWholeRecords) {
  for (std::size_t size = 0; size <= file.size(); ++size) {
    const ScannedFile scanned = scan(ByteView(file).first(size), size);
    EXPECT_EQ(scanned.whole, size == header_size || std::ranges::binary_search(ends, size));
    EXPECT_NE(scanned.torn, scanned.whole);
  }
}

TEST_F(RecordFile, EveryFlippedBitIsDamageAndNotATornWrite) {
  for (std::size_t bit = 0; bit < file.size() * 8; ++bit) {
    Bytes damaged = file;
    damaged[bit / 8] ^= 1 << bit % 8;
    const ScannedFile scanned = scan(damaged, bit / 8);
    EXPECT_FALSE(scanned.whole || scanned.torn) << bit;
  }
}

TEST_F(RecordFile, AFlippedBitCostsASalvageOnlyItsOwnRecord) {
  for (std::size_t byte = 0; byte < file.size(); ++byte) {
    Bytes damaged = file;
    damaged[byte] ^= 1;
    std::vector<Bytes> others = records;
    if (byte >= header_size)
      others.erase(others.begin() + (std::ranges::upper_bound(ends, byte) - ends.begin()));
    EXPECT_TRUE(std::ranges::equal(salvage_records(damaged, kSalt), others, std::ranges::equal)) << byte;
  }
}

TEST_F(RecordFile, ATailOfZerosIsNoRecord) {
  file.resize(file.size() + 4096);
  EXPECT_FALSE(scan(file, ends.back()).whole);
}

TEST_F(RecordFile, AFileOfAnotherKindOrRunIsDamaged) {
  for (const ScannedFile& scanned :
       {scan_records(file, FileKind::kSetup, kSalt), scan_records(file, FileKind::kChunk, kSalt + 1)}) {
    EXPECT_TRUE(scanned.records.empty());
    EXPECT_FALSE(scanned.whole || scanned.torn);
  }
}

TEST_F(RecordFile, Formats1To5AreReadAndOthersRefused) {
  EXPECT_EQ(file[4], 5);
  const auto scan_as = [&](std::uint8_t version) {
    file[4] = version;
    const Digest checksum = hash(ByteView(file).first(8), kSalt);
    std::memcpy(&file[8], &checksum, sizeof checksum);
    return scan(file, file.size());
  };
  EXPECT_THROW(scan_as(0), RunError);
  EXPECT_TRUE(scan_as(1).whole);
  EXPECT_TRUE(scan_as(2).whole);
  EXPECT_TRUE(scan_as(3).whole);
  EXPECT_TRUE(scan_as(4).whole);
  EXPECT_TRUE(scan_as(5).whole);
  EXPECT_THROW(scan_as(6), RunError);
}

}  // namespace
}  // namespace myelin
