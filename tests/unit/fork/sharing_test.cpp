#include "fork/sharing.h"

#include "store/ancestors.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/node_files.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Without an address, it is a folder that the command reads itself.
class DiskAt final : public NodeDisk {
 public:
  DiskAt(Files& files, std::string address) : files_(files), address_(std::move(address)) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    return archive::serve(files_, run, request);
  }
  std::string address() const override { return address_; }
  std::launch launch() const override { return std::launch::deferred; }

 private:
  Files& files_;
  std::string address_;
};

class SharingTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  SharingTest() {
    write_chunk(files(), parent.id, 0, 0, std::vector<Bytes>(items_per_chunk(0), Bytes(8, 1)));
    write_setup(files(), parent.id, setup_file(parent));
    ++fork.id;
    fork.options.ancestors = {{parent.id, kChunkTicks}};
  }

  // Whether the fork's home, "node:1", links the chunk that it has under the parent's id.
  bool links_if_parent_is_at(const std::string& address) {
    const NodeDisks disks(fork.nodes.size(), std::make_shared<DiskAt>(files(), "node:1"));
    const ParentDisks kin{std::make_shared<myelin::Setup>(parent),
                          {std::make_shared<DiskAt>(files(), address)}};
    const Homes lacking =
        share_chunks(fork, disks, kin, 0, std::array{kChunkTicks})[0].lacking(fork.plan.homes[0], 0);
    EXPECT_EQ(writer_of(files(), fork.id, 0, 0), parent.id);
    const bool linked = files().exists(layout::chunk(fork.id, 0, 0));
    EXPECT_EQ(lacking.size() < 2, linked);
    return linked;
  }

  const myelin::Setup parent = testing::example_setup();
  myelin::Setup fork = parent;
};

TEST_F(SharingTest, ANodeThatTheParentIsReadFromLinks) { EXPECT_TRUE(links_if_parent_is_at("node:1")); }

TEST_F(SharingTest, ANodeLinksNothingForAGatheredCopyOfItsRun) { EXPECT_FALSE(links_if_parent_is_at("")); }

TEST_F(SharingTest, ANodeLinksNothingForARunWithThatIdElsewhere) {
  EXPECT_FALSE(links_if_parent_is_at("other:1"));
}

TEST_F(SharingTest, ANodeInALaterGenerationLinksNothing) {
  myelin::Setup later = parent;
  later.generation = 1;
  files().replace(layout::setup(parent.id), setup_file(later));
  EXPECT_FALSE(links_if_parent_is_at("node:1"));
}

}  // namespace
}  // namespace myelin
