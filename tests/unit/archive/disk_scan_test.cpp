#include "archive/disk_scan.h"

#include "store/chunks.h"
#include "store/layout.h"
#include "unit/protocol/lone_node.h"

namespace myelin::archive {
namespace {

// Only reads, and notes the most that it has read at once.
struct MeteredFiles final : Files {
  explicit MeteredFiles(Files& metered) : files(metered) {}
  bool exists(const std::string& path) override { return files.exists(path); }
  std::vector<std::string> list(const std::string& folder) override { return files.list(folder); }
  std::int64_t size(const std::string& path) override { return files.size(path); }
  Bytes read(const std::string& path) override { return read_part(path, 0, size(path)); }
  Bytes read_part(const std::string& path, std::size_t offset, std::size_t size) override {
    Bytes part = files.read_part(path, offset, size);
    most_read = std::max(most_read, part.size());
    return part;
  }
  void append(const std::string& /*path*/, ByteView /*bytes*/) override {}
  void sync(const std::string& /*path*/) override {}
  void replace(const std::string& /*path*/, ByteView /*bytes*/) override {}
  void remove(const std::string& /*path*/) override {}

  Files& files;
  std::size_t most_read = 0;
};

class ScrubTest : public ::testing::Test, protected myelin::testing::LoneNode {};

TEST_F(ScrubTest, FindsDamageInALargeChunkWithoutHoldingItWhole) {
  const RunId run = context.run->id;
  for (const Tick start : {Tick{0}, kChunkTicks})
    write_chunk(files(), run, 0, start, std::vector<Bytes>(items_per_chunk(0), Bytes(60'000, 1)));
  Bytes file = files().read(layout::chunk(run, 0, kChunkTicks));
  file.back() ^= 1U;
  files().replace(layout::chunk(run, 0, kChunkTicks), file);

  MeteredFiles metered(files());
  const std::vector<RepairUnit> damaged = find_damaged(metered, run, true);
  ASSERT_EQ(damaged.size(), 1);
  EXPECT_EQ(damaged[0].position, kChunkTicks);
  EXPECT_LT(metered.most_read, file.size() / 3);
}

}  // namespace
}  // namespace myelin::archive
