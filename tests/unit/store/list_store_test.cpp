#include "store/list_store.h"

#include "model/list_pieces.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::HasSubstr;

Setup with_a_list_of_two_pieces() {
  Setup setup = testing::example_setup();
  const Group first_neuron{0, {{0, 1}}};
  setup.model.projections.push_back(
      {.from = first_neuron,
       .to = first_neuron,
       .rule = Rule::kList,
       .list = sort_by_source({std::vector(kRowsInPiece + 1, ListedRow{0, {0, 1, 0.5}})})});
  setup.lists_apart = true;
  return setup;
}

class ListStoreTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  ListStoreTest() : LoneNode(without_lists(with_a_list_of_two_pieces())) {
    context.progress = {.phase = Phase::kRunning, .clock = 1};
    context.clock.observe({1, 0}, context.now, context.now);
  }

  Bytes file_of(std::uint32_t piece) const { return list_file(pieces.at(piece).record, whole.id, 0, piece); }

  // Only `giver` has the pieces, and `silent` never answers.
  void run(NodeId giver, NodeId silent = kNoNode) {
    run_for(kSecond, [&] {
      if (!taken) taken = store.take();
      store.poll();
      for (const auto& [node, message] : std::exchange(sent, {})) {
        const FileId id = std::get<msg::FileRequest>(message).id;
        msg::FileCopy answer{id, file_of(id.number)};
        if (node != giver) answer.file.clear();
        if (node != silent) store.receive(node, answer);
      }
    });
  }

  const myelin::Setup whole = with_a_list_of_two_pieces();
  const std::vector<msg::ListPiece> pieces = list_pieces_for(whole, 0);
  ListStore store{context, 0};
  std::shared_ptr<const SynapseLists> taken;
};

TEST_F(ListStoreTest, CopiesFromWhicheverNodeHasThem) {
  EXPECT_EQ(store.lacking(), 2U);
  run(3, 1);
  EXPECT_EQ(store.lacking(), 0U);
  ASSERT_TRUE(taken);
  EXPECT_TRUE(taken->rbegin()->second.fields() == whole.model.projections.back().list.fields());

  const std::string path = layout::list_piece(whole.id, 0, 1);
  files().remove(path);
  store.doubt(1);
  EXPECT_EQ(store.lacking(), 1U);
  run(2);
  EXPECT_EQ(files().read(path), file_of(1));
}

TEST_F(ListStoreTest, WaitsForTheCommandUntilATickIsSaved) {
  run(kNoNode);
  EXPECT_EQ(context.failure, "");
  write_list_pieces(files(), whole.id, pieces);
  run(kNoNode);
  EXPECT_TRUE(taken);
}

TEST_F(ListStoreTest, FailsTheRunOnlyOnceEveryNodeHasSaidThatItLacksThem) {
  context.progress.saved = kBlockTicks;
  for (int second = 0; second < 8; ++second) run(1, 1);
  EXPECT_EQ(context.failure, "");
  run(kNoNode);
  EXPECT_EQ(context.failure, "") << "a command may be about to restore them";
  for (int second = 0; second < 8; ++second) {
    context.hear_of_restoring();
    run(kNoNode);
  }
  EXPECT_EQ(context.failure, "");
  for (int second = 0; second < 5; ++second) run(kNoNode);
  EXPECT_THAT(context.failure, HasSubstr("no node has a good copy of the synapse lists"));
  EXPECT_FALSE(taken);
}

}  // namespace
}  // namespace myelin
