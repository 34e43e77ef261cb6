#include "node/file_server.h"

#include "store/module_files.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Node 1 asks for pages over a link that takes nothing.
class SlowLink : public ::testing::Test, protected testing::LoneNode {
 protected:
  SlowLink() { stuck.emplace(); }

  void ask_for_page(Tick tick) {
    const PageFile page({FileId::Kind::kPage, 0, tick}, {.index = 0, .count = 3}, {}, Bytes(1 << 20));
    files().replace_with_parts(path_of(context.run->id, page.id),
                               std::vector<ByteView>(page.parts.begin(), page.parts.end()));
    server.receive(1, {page.id});
    run_for(100 * kMillisecond, [] {});
  }

  std::map<ModuleId, Copy> copies;
  FileServer server{context, copies};
};

TEST_F(SlowLink, PagesKeepNoBlockWaiting) {
  for (const Tick tick : {32, 64, 96}) ask_for_page(tick);
  ASSERT_EQ(sent.size(), 3);
  Tail tail = Tail::at_first_tick(0, 0);
  tail.extend(testing::block_at(0));
  Shipper shipper(context);
  shipper.receive(1, {.module = 0, .from = 0});
  shipper.poll(tail, 0);
  EXPECT_TRUE(std::holds_alternative<msg::Shipment>(sent.back().second));
}

TEST_F(SlowLink, APageIsSentAgainOnlyOnceItHasLeft) {
  for (const Tick tick : {32, 64, 32, 64}) ask_for_page(tick);
  EXPECT_EQ(sent.size(), 2);
  stuck->clear();
  ask_for_page(32);
  EXPECT_EQ(sent.size(), 3);
}

TEST_F(SlowLink, APageThatWasLostGoesInPiecesAndSoDoTheNext) {
  for (const Tick tick : {32, 32, 64}) {
    ask_for_page(tick);
    stuck->clear();
  }
  ASSERT_EQ(sent.size(), 3);
  for (const int answer : {1, 2})
    EXPECT_GT(std::get<msg::FileCopy>(sent[answer].second).piece.parcel.size, 0);
}

}  // namespace
}  // namespace myelin
