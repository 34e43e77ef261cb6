#include "model/list_pieces.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace myelin {
namespace {

constexpr NeuronId kNeurons = 1000;

void add_list(Model& model, ModuleId target, std::size_t size, NeuronId sources) {
  std::vector<ListedRow> rows;
  rows.reserve(size);
  for (std::uint32_t row = 0; row < size; ++row)
    rows.push_back({row % sources * 3, {row % kNeurons, 1, static_cast<float>(row)}});
  model.projections.push_back({.from = {0, {{0, kNeurons}}},
                               .to = {target, {{0, kNeurons}}},
                               .rule = Rule::kList,
                               .list = sort_by_source({rows})});
}

// Cuts fall between two sources, within one and between two projections.
Model example() {
  Model model;
  add_list(model, 0, 2 * kRowsInPiece, 2);
  add_list(model, 1, 10, 5);
  add_list(model, 0, 0, 1);
  add_list(model, 0, 7, 300);
  add_list(model, 0, 2 * kRowsInPiece, 1);
  add_list(model, 0, kRowsInPiece, 300);
  return model;
}

TEST(ListPieces, JoinToTheListsIntoOneModule) {
  const Model model = example();
  EXPECT_EQ(count_pieces(model, 1), 1U);
  EXPECT_EQ(count_pieces(model, 2), 0U);
  ASSERT_EQ(count_pieces(model, 0), 6U);
  SynapseLists lists;
  for (std::uint32_t piece = 0; piece < 6; ++piece)
    join_piece(model, 0, piece, cut_piece(model, 0, piece), lists);
  EXPECT_EQ(lists.size(), 4U);
  for (const std::uint32_t index : {0, 3, 4, 5})
    EXPECT_TRUE(lists[index].fields() == model.projections[index].list.fields()) << index;
}

TEST(ListPieces, OneThatDoesNotFitIsRefused) {
  Model model = example();
  const auto join = [&](std::uint32_t index, const SynapseLists& piece) {
    SynapseLists lists;
    join_piece(model, 0, index, piece, lists);
  };
  EXPECT_THROW(join(1, cut_piece(model, 0, 1)), DecodeError);
  EXPECT_THROW(join(0, cut_piece(model, 1, 0)), DecodeError);
  model.projections[0].to.ranges[0].last = 5;
  EXPECT_THROW(join(0, cut_piece(model, 0, 0)), DecodeError);
}

}  // namespace
}  // namespace myelin
