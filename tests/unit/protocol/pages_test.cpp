#include "protocol/pages.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace myelin {
namespace {

TEST(Sweeps, ALittleGoesIntoTheCheckpointAndALotIntoLargerPages) {
  EXPECT_EQ(Sweeps::pages_for({}, 2 << 20), 0U);
  EXPECT_EQ(Sweeps::pages_for({}, (2 << 20) + 1), 3U);
  EXPECT_EQ(Sweeps::pages_for({}, 260'000'000), 248U);
  EXPECT_EQ(Sweeps::pages_for({}, 8'000'000'000), Sweeps::kMostPages);
}

TEST(Sweeps, EachPageComesOnceInAPeriodAndTheLastWithTheCheckpoint) {
  const RunOptions options;
  const Sweeps sweeps(options, 7, 248);
  ASSERT_EQ(sweeps.period(), 12'288);
  const Tick end = sweeps.end_from(100'000);
  std::size_t next = 0;
  for (Tick tick = end - sweeps.period() + kBlockTicks; tick <= end; tick += kBlockTicks) {
    EXPECT_EQ(sweeps.end_from(tick), end);
    if (const auto page = sweeps.page_at(tick)) {
      EXPECT_EQ(*page, next++);
      EXPECT_EQ(sweeps.file(end, *page, 0).number, tick);
    }
  }
  EXPECT_EQ(next, 248U);
  EXPECT_EQ(sweeps.page_at(end), 247U);
}

TEST(Sweeps, ASnapshotKeepsTheLastThatIsEarlyEnough) {
  const auto kept = [](Tick snapshot) {
    const RunOptions options{.snapshots = {snapshot}};
    std::vector<Tick> ends;
    for (const Tick end : {4096, 8192, 12'288}) {
      if (Sweeps(options, 0, 10).file(end, 0, 0).kind == FileId::Kind::kKeptPage) ends.push_back(end);
    }
    return ends;
  };
  EXPECT_EQ(kept(8192 + 224), std::vector<Tick>{4096});
  EXPECT_EQ(kept(8192 + 256), std::vector<Tick>{8192});
}

Bytes joined(const PageFile& page) {
  Bytes file;
  for (const Bytes& part : page.parts) append(file, part);
  return file;
}

TEST(PageFile, PassesForNoOtherAndShowsAnyDamage) {
  const FileId place{FileId::Kind::kPage, 1, 64};
  const PageFile page(place, {.index = 0, .count = 3}, {1, 2}, {3, 4, 5});
  Bytes file = joined(page);
  const PageContent content = open_page_file(file, page.id);
  EXPECT_EQ(Bytes(content.state.begin(), content.state.end()), (Bytes{1, 2}));
  EXPECT_EQ(Bytes(content.synapses.begin(), content.synapses.end()), (Bytes{3, 4, 5}));

  const Bytes other_weights = joined({place, {.index = 0, .count = 3}, {1, 2}, {3, 4, 6}});
  EXPECT_TRUE(is_page_file(other_weights, place));
  EXPECT_THROW(open_page_file(other_weights, page.id), DecodeError);
  EXPECT_FALSE(is_page_file(file, {FileId::Kind::kPage, 1, 96}));
  EXPECT_FALSE(is_page_file(file, {FileId::Kind::kPage, 2, 64}));
  for (std::size_t at = 0; at < file.size(); ++at) {
    EXPECT_FALSE(is_page_file(ByteView(file).first(at), place));
    file[at] ^= 1;
    EXPECT_FALSE(is_page_file(file, place));
    file[at] ^= 1;
  }
}

}  // namespace
}  // namespace myelin
