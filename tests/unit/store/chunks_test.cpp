#include "store/chunks.h"

#include "store/ancestors.h"
#include "store/chunk_store.h"
#include "store/layout.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

std::vector<Bytes> chunk_items(StreamId stream = 0) {
  std::vector<Bytes> items(items_per_chunk(stream));
  for (std::size_t index = 0; index < items.size(); ++index) items[index].resize(index % 7, index);
  return items;
}

class ChunksTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  std::vector<Bytes> read(StreamId stream, std::int64_t from) {
    return read_chunk(files(), run, stream, from);
  }

  const RunId run = context.run->id;
};

TEST_F(ChunksTest, OfAnAncestorCountOnlyUpToTheFork) {
  const RunId fork = run + 1;
  for (const Tick start : {Tick{0}, kChunkTicks}) {
    write_chunk(files(), run, 0, start, chunk_items());
    files().replace(layout::chunk(fork, 0, start), files().read(layout::chunk(run, 0, start)));
  }
  EXPECT_TRUE(read_chunk(files(), fork, 0, 0).empty());
  write_chunk(files(), fork, 1, 0, chunk_items());
  note_ancestors(files(), fork, std::vector<Ancestor>{{run, kChunkTicks}});
  EXPECT_EQ(read_chunk(files(), fork, 0, 0), chunk_items());
  EXPECT_TRUE(read_chunk(files(), fork, 0, kChunkTicks).empty());
  // What the disk wrote without the note stays good, and from now on it writes the bytes that others have.
  EXPECT_TRUE(check_chunk(files(), layout::chunk(fork, 1, 0), fork, 1, 0));
  write_chunk(files(), fork, 0, 0, chunk_items());
  EXPECT_EQ(files().read(layout::chunk(fork, 0, 0)), files().read(layout::chunk(run, 0, 0)));
}

TEST_F(ChunksTest, AreReadFromTheItemThatHoldsAPosition) {
  for (const StreamId stream : {StreamId{0}, kLogStream}) {
    const std::vector<Bytes> items = chunk_items(stream);
    write_chunk(files(), run, stream, kChunkPositions, items);
    EXPECT_EQ(read(stream, kChunkPositions), items);
    EXPECT_EQ(read(stream, 2 * kChunkPositions - 1), std::vector<Bytes>{items.back()});
    EXPECT_TRUE(read(stream, 0).empty());
  }
}

TEST_F(ChunksTest, AreReadInPartsThatFitAMessage) {
  std::vector<Bytes> items = chunk_items();
  items[5].resize(kAnswerBytesFromDisk);
  write_chunk(files(), run, 0, 0, items);
  EXPECT_EQ(read(0, 0).size(), 6);
  EXPECT_EQ(read(0, 6 * kBlockTicks).size(), items.size() - 6);
}

TEST_F(ChunksTest, APartOfALargeOneIsRightOrEmptyWhateverIsDamaged) {
  const std::vector<Bytes> items = chunk_items();
  write_chunk(files(), run, 0, 0, items);
  const auto part = [&] { return read_chunk(files(), run, 0, 3 * kBlockTicks, 12); };
  const std::vector<Bytes> right(items.begin() + 3, items.begin() + 6);
  EXPECT_EQ(part(), right);
  const std::string path = layout::chunk(run, 0, 0);
  const Bytes intact = files().read(path);
  for (std::size_t at = 0; at < 200; ++at) {
    Bytes flipped = intact;
    flipped[at] ^= 1U << (at % 8);
    for (const ByteView file : {ByteView(flipped), ByteView(intact).first(at)}) {
      files().replace(path, file);
      ASSERT_TRUE(part().empty() || part() == right) << at;
    }
  }
}

TEST_F(ChunksTest, GiveNothingIfAnyPartIsDamaged) {
  write_chunk(files(), run, 0, 0, chunk_items());
  const std::string path = layout::chunk(run, 0, 0);
  const Bytes intact = files().read(path);
  for (std::size_t at = 0; at < intact.size(); ++at) {
    Bytes flipped = intact;
    flipped[at] ^= 1U << (at % 8);
    for (const ByteView file : {ByteView(flipped), ByteView(intact).first(at)}) {
      files().replace(path, file);
      ASSERT_TRUE(read(0, 0).empty()) << at;
    }
  }
}

// Has one file, and notes the most that was read at once.
struct OneFile final : Files {
  explicit OneFile(ByteView content) : bytes(content) {}
  bool exists(const std::string& /*path*/) override { return true; }
  std::vector<std::string> list(const std::string& /*folder*/) override { return {}; }
  std::int64_t size(const std::string& /*path*/) override { return std::ssize(bytes); }
  Bytes read(const std::string& path) override { return read_part(path, 0, bytes.size()); }
  Bytes read_part(const std::string& /*path*/, std::size_t offset, std::size_t size) override {
    const ByteView part = bytes.subspan(offset, std::min(size, bytes.size() - offset));
    most_read = std::max(most_read, part.size());
    return {part.begin(), part.end()};
  }
  void append(const std::string& /*path*/, ByteView /*bytes*/) override {}
  void sync(const std::string& /*path*/) override {}
  void replace(const std::string& /*path*/, ByteView /*bytes*/) override {}
  void remove(const std::string& /*path*/) override {}

  ByteView bytes;
  std::size_t most_read = 0;
};

TEST_F(ChunksTest, ALargeOneIsCheckedToItsEndWithoutBeingHeldWhole) {
  std::vector<Bytes> items = chunk_items();
  for (Bytes& item : items) item.resize(60'000, 1);
  items[50].resize(3 << 20, 2);
  write_chunk(files(), run, 0, 0, items);
  Bytes file = files().read(layout::chunk(run, 0, 0));
  OneFile intact(file);
  EXPECT_TRUE(read_chunk(intact, run, 0, 0, 1) == std::vector<Bytes>{items[0]});
  EXPECT_LT(intact.most_read, file.size() / 3);

  const auto passes = [&](ByteView bytes) {
    OneFile damaged(bytes);
    return !read_chunk(damaged, run, 0, 0, 1).empty();
  };
  for (std::size_t at = 5; at < file.size(); at += (file.size() - 6) / 20) {
    file[at] ^= 1U;
    EXPECT_FALSE(passes(file)) << at;
    file[at] ^= 1U;
  }
  for (const std::size_t cut : {1, 60'000, 60'008, 60'016, 6'000'000})
    EXPECT_FALSE(passes(ByteView(file).first(file.size() - cut))) << cut;
  file.push_back(0);
  EXPECT_FALSE(passes(file));
}

TEST_F(ChunksTest, EveryItemIsVisitedWithoutALargeOneBeingHeldWhole) {
  for (const std::size_t size : {100, 60'000}) {
    std::vector<Bytes> items = chunk_items();
    for (Bytes& item : items) item.resize(size, 1);
    items.back().clear();
    write_chunk(files(), run, 0, 0, items);
    Bytes file = files().read(layout::chunk(run, 0, 0));
    OneFile disk(file);
    std::vector<Bytes> visited;
    const auto note = [&](ByteView item) { visited.emplace_back(item.begin(), item.end()); };
    EXPECT_TRUE(visit_chunk(disk, run, 0, 0, note));
    EXPECT_TRUE(visited == items);
    EXPECT_LE(disk.most_read, kAnswerBytesOverNetwork);
    file[file.size() - 50] ^= 1U;
    EXPECT_FALSE(visit_chunk(disk, run, 0, 0, note));
    EXPECT_FALSE(visit_chunk(files(), run, 0, kChunkTicks, note));
  }
}

TEST_F(ChunksTest, TwoCopiesThatAreDamagedInDifferentPlacesMakeAWholeOne) {
  std::vector<Bytes> items = chunk_items();
  items[3].assign(1000, 1);
  write_chunk(files(), run, 0, 0, items);
  const Bytes intact = files().read(layout::chunk(run, 0, 0));
  constexpr std::size_t kHit = 100;
  for (std::size_t at = 0; at + 3 * kHit < intact.size(); at += 7) {
    Bytes one = intact;
    std::fill_n(one.begin() + static_cast<std::ptrdiff_t>(at), kHit, 0xEE);
    Bytes other = intact;
    other[at + 2 * kHit] ^= 1U;
    ASSERT_EQ(mend_chunk(files(), one, other, run, 0, 0), intact) << at;
    ASSERT_EQ(mend_chunk(files(), ByteView(intact).first(at + 2 * kHit), one, run, 0, 0), intact) << at;
    ASSERT_FALSE(is_whole_chunk(files(), mend_chunk(files(), one, one, run, 0, 0), run, 0, 0)) << at;
  }
}

TEST_F(ChunksTest, CannotPassForAnother) {
  write_chunk(files(), run, 0, 0, chunk_items());
  const Bytes file = files().read(layout::chunk(run, 0, 0));
  files().replace(layout::chunk(run, 1, 0), file);
  files().replace(layout::chunk(run, 0, kChunkTicks), file);
  EXPECT_TRUE(read(1, 0).empty());
  EXPECT_TRUE(read(0, kChunkTicks).empty());
}

// It has the first chunk of module 0, and lacks the second.
class ChunkStoreTest : public ChunksTest {
 protected:
  ChunkStoreTest() { write_chunk(files(), run, 0, 0, chunk_items()); }

  void wait(Nanos time = 30 * kMillisecond) {
    run_for(time, [&] { chunk_store.poll({0, 2}); });
  }
  // Returns the node that was asked.
  NodeId answer(std::vector<Bytes> items, Tick limit = 2 * kChunkTicks) {
    wait();
    const auto [node, request] = sent.back();
    msg::Items reply{0, std::get<msg::Read>(request).from, std::move(items), limit};
    chunk_store.receive(node, reply);
    return node;
  }

  ChunkStore chunk_store{context, 0, 2 * kChunkTicks};
};

TEST_F(ChunkStoreTest, CopiesAMissingChunkFromWhoeverHasIt) {
  EXPECT_EQ(answer({}), 2);
  EXPECT_EQ(chunk_store.checked(), kChunkTicks);
  EXPECT_EQ(answer(chunk_items()), 1);
  wait();
  EXPECT_TRUE(chunk_store.idle());
  EXPECT_EQ(read(0, kChunkTicks), chunk_items());
}

TEST_F(ChunkStoreTest, AsksTheSameNodeForTheRestOfAChunkThatComesInParts) {
  const std::vector<Bytes> items = chunk_items();
  EXPECT_EQ(answer({items.begin(), items.begin() + 100}), 2);
  EXPECT_EQ(answer({items.begin() + 100, items.end()}), 2);
  EXPECT_EQ(std::get<msg::Read>(sent.back().second).from, kChunkTicks + 100 * kBlockTicks);
  wait();
  EXPECT_EQ(read(0, kChunkTicks), items);
}

TEST_F(ChunkStoreTest, NamesTheLostTicksOnlyOnceEveryNodeIsSureThatItLacksThem) {
  for (int node = 0; node < 3; ++node) answer({});
  wait(6 * kSecond);  // for a command to say that it recomputes them
  answer({}, kChunkTicks);
  answer({});
  answer({});
  EXPECT_EQ(context.failure, "");
  answer({});
  EXPECT_EQ(context.failure, "no good copy is left of ticks 4096 to 8191 of module eye");
}

TEST_F(ChunkStoreTest, AChunkThatCannotBeReadIsNotLostAndIsReadAgain) {
  write_chunk(files(), run, 0, kChunkTicks, chunk_items());
  files().unreadable = {layout::chunk(run, 0, kChunkTicks)};
  for (int asks = 0; asks < 30; ++asks) answer({});
  EXPECT_EQ(context.failure, "");
  files().unreadable.clear();
  wait(10 * kSecond);
  EXPECT_TRUE(chunk_store.idle());
}

TEST_F(ChunkStoreTest, AChunkThatStaysUnreadableIsCopied) {
  write_chunk(files(), run, 0, kChunkTicks, chunk_items());
  files().unreadable = {layout::chunk(run, 0, kChunkTicks)};
  answer(chunk_items());
  wait();
  EXPECT_EQ(read(0, kChunkTicks), chunk_items());
}

TEST_F(ChunkStoreTest, ANodeThatCannotReadItsCopyDoesNotLackIt) {
  for (int asks = 0; asks < 6; ++asks) {
    wait();
    msg::Items reply{.from = kChunkTicks, .limit = 2 * kChunkTicks, .error = "too many open files"};
    chunk_store.receive(sent.back().first, reply);
  }
  EXPECT_EQ(context.failure, "");
}

TEST_F(ChunkStoreTest, AChunkThatCouldNotBeWrittenIsNotArchived) {
  files().full = true;
  chunk_store.store([items = chunk_items()] { return std::vector<ByteView>(items.begin(), items.end()); });
  wait();
  EXPECT_NE(chunk_store.error(), "");
  EXPECT_EQ(chunk_store.archived(), 2 * kChunkTicks);

  files().full = false;
  wait(3 * kSecond);
  ASSERT_TRUE(chunk_store.can_store());
  chunk_store.store([items = chunk_items()] { return std::vector<ByteView>(items.begin(), items.end()); });
  wait();
  EXPECT_EQ(chunk_store.error(), "");
  EXPECT_EQ(chunk_store.archived(), 3 * kChunkTicks);
}

TEST_F(ChunksTest, LargeItemsAmongSmallOnesReadBackInOrder) {
  std::vector<Bytes> items = chunk_items();
  for (const std::size_t index : {0, 5, 6, 127}) items.at(index).assign(100'000, index);
  write_chunk(files(), run, 0, 0, items);
  EXPECT_TRUE(read(0, 0) == items);
}

}  // namespace
}  // namespace myelin
