#include "fork/sharing.h"

#include "fork/inheritance.h"
#include "store/ancestors.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/node_files.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

class NodesDisk final : public NodeDisk {
 public:
  explicit NodesDisk(Files& files) : files_(files) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    return archive::serve(files_, run, request);
  }
  std::launch launch() const override { return std::launch::deferred; }

 private:
  Files& files_;
};

// More chunks than one call links.
constexpr Tick kChunks = 70;

class SharingTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  SharingTest() {
    for (Tick chunk = 0; chunk < kChunks; ++chunk) {
      write(chunk, 100 + chunk);
      digests.emplace_back(100 + chunk);
    }
    write_setup(files(), parent.id, setup_file(parent));
    ++fork.id;
    fork.options.ancestors = {{parent.id, kChunks * kChunkTicks}};
  }

  void write(Tick chunk, Digest last) {
    std::vector<Bytes> items(items_per_chunk(0), encode_record_block({.digest = 1}));
    items.back() = encode_record_block({.digest = last});
    write_chunk(files(), parent.id, 0, chunk * kChunkTicks, items);
  }

  // The chunks that the fork's home does not link. The parent is read from that node too.
  std::vector<Tick> left_to_copy() {
    const NodeDisks disks(fork.nodes.size(), std::make_shared<NodesDisk>(files()));
    const SharedChunks shared =
        share_chunks(fork, disks, {std::make_shared<myelin::Setup>(parent), disks}, 0, {digests})[0];
    EXPECT_EQ(writer_of(files(), fork.id, 0, 0), parent.id);
    std::vector<Tick> left;
    for (Tick chunk = 0; chunk < kChunks; ++chunk) {
      const bool linked = files().exists(layout::chunk(fork.id, 0, chunk * kChunkTicks));
      EXPECT_EQ(shared.lacking(fork.plan.homes[0], chunk * kChunkTicks).size() < 2, linked);
      if (!linked) left.push_back(chunk);
    }
    return left;
  }

  const myelin::Setup parent = testing::example_setup();
  myelin::Setup fork = parent;
  std::vector<std::optional<Digest>> digests;
};

TEST_F(SharingTest, ChunksThatEndInTheLogsDigestsAreLinked) {
  EXPECT_EQ(left_to_copy(), std::vector<Tick>{});
}

TEST_F(SharingTest, AChunkOfAnotherHistoryIsNotLinked) {
  write(3, 7);
  write(66, 7);
  EXPECT_EQ(left_to_copy(), (std::vector<Tick>{3, 66}));
}

TEST_F(SharingTest, AChunkWhoseEndTheLogHasNoDigestOfIsNotLinked) {
  digests[5].reset();
  EXPECT_EQ(left_to_copy(), std::vector<Tick>{5});
}

TEST_F(SharingTest, ADamagedOrMissingChunkIsNotLinked) {
  const std::string path = layout::chunk(parent.id, 0, 2 * kChunkTicks);
  Bytes file = files().read(path);
  file[file.size() / 2] ^= 1;
  files().replace(path, file);
  files().remove(layout::chunk(parent.id, 0, 4 * kChunkTicks));
  EXPECT_EQ(left_to_copy(), (std::vector<Tick>{2, 4}));
}

TEST_F(SharingTest, AChunkOfAnotherHistoryIsNotCopiedEither) {
  fork.options.forked_at = 3 * kChunkTicks;
  write(1, 7);
  std::vector<Bytes> log;
  for (Tick chunk = 0; chunk < 3; ++chunk) {
    const Digest digest = digests[chunk].value();
    log.push_back(encode_entry(
        entry::Save{.from = chunk * kChunkTicks, .to = (chunk + 1) * kChunkTicks, .digests = {digest, 0}}));
  }
  const auto read = [&](StreamId stream, std::int64_t from, std::int64_t /*to*/) -> ParentRecord::NextChunk {
    if (stream == kLogStream) return [&] { return std::exchange(log, {}); };
    return [&, stream, from]() mutable {
      return read_chunk(files(), parent.id, stream, std::exchange(from, from + kChunkTicks));
    };
  };
  const NodeDisks disks(fork.nodes.size(), std::make_shared<NodesDisk>(files()));
  const Snapshot snapshot{std::make_shared<Checkpoint>(Checkpoint{.tick = 3 * kChunkTicks})};
  EXPECT_THAT(
      [&] {
        inherit(fork, disks, {initial_progress(parent), read},
                {std::make_shared<myelin::Setup>(parent), disks}, {snapshot});
      },
      ::testing::ThrowsMessage<RunError>(::testing::HasSubstr("ticks 4096 to 8191 is not the one")));
}

}  // namespace
}  // namespace myelin
