#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "model/wiring.h"
#include "unit/model/example.h"

namespace myelin {
namespace {

std::string regions(int count) {
  std::string text;
  for (int index = 0; index < count; ++index) {
    text += fmt::format(
        "[[module]]\nname = 'r{}'\npopulation = [{{name = 'exc', size = 8, cell = 'IF_curr_exp'}}, "
        "{{name = 'inh', size = 2, cell = 'IF_curr_exp'}}]\n",
        index);
  }
  return text;
}

std::string connectome_refusal(std::string_view keys) {
  return refusal_by([&] { parse_model(regions(2) + "[[connectome]]\n" + std::string(keys)); });
}

TEST(Connectome, IsItsProjectionsRowByRowAfterAllOthers) {
  const Model matrix = parse_model(regions(3) + R"(
[[connectome]]
from = ["r0.exc", "r2.exc[0:4]"]
to = "*"
connect = { fixed_indegree = [[0, 3, 0], [5, 0, 7]] }
weight = { normal = [[[9, 0.1, 9], [0, 9, -0.3]], 0.01] }
delay = [[0, 2, 0], [20, 0, 1]]
[[projection]]
from = "r1"
to = "r1"
connect = "all_to_all"
weight = 1
delay = 1
)");
  const Model written = parse_model(R"(projection = [
{from = "r1", to = "r1", connect = "all_to_all", weight = 1, delay = 1},
{from = "r0.exc", to = "r1", connect = {fixed_indegree = 3}, weight = {normal = [0.1, 0.01]}, delay = 2},
{from = "r2.exc[0:4]", to = "r0", connect = {fixed_indegree = 5}, weight = {normal = [0, 0.01]}, delay = 20},
{from = "r2.exc[0:4]", to = "r2", connect = {fixed_indegree = 7}, weight = {normal = [-0.3, 0.01]}, delay = 1}]
)" + regions(3));
  EXPECT_EQ(encode(matrix), encode(written));
}

TEST(Connectome, ARefusalNamesItsLineAndItsPair) {
  using ::testing::HasSubstr;
  const std::string ends = "from = '*.exc'\nto = '*'\nconnect = 'all_to_all'\n";
  EXPECT_THAT(connectome_refusal(ends + "weight = [[0, 1], [1, 0]]\ndelay = [[1, 2], [0, 1]]"),
              HasSubstr(R"(model.toml:7: from "r1.exc" to "r0": delay must be)"));
  EXPECT_THAT(connectome_refusal(ends + "weight = [[0, 1]]\ndelay = 2"),
              HasSubstr("model.toml:11: weight must be 2 rows"));
  EXPECT_THAT(connectome_refusal(ends + "weight = [[0, 1], [1]]\ndelay = 2"), HasSubstr("must be 2 numbers"));
  EXPECT_THAT(connectome_refusal(ends + "weight = [[0, 0], [0, 0]]\ndelay = 2"), HasSubstr("links no pair"));
  EXPECT_THAT(connectome_refusal(ends + "weight = [[0, nan], [0, 0]]\ndelay = 2"),
              HasSubstr("model.toml:11: "));
  EXPECT_THAT(connectome_refusal(ends + "weight = 1\ndelay = 2\nseed = 1"), HasSubstr("seed"));
  EXPECT_THAT(connectome_refusal("from = '*.ex'\nto = '*'\nconnect = 'all_to_all'"),
              HasSubstr(R"(model.toml:8: in module "r0")"));
  EXPECT_THAT(connectome_refusal("from = '*'\nto = '*'\nconnect = {file = 'a.csv'}"),
              HasSubstr("no list of synapses"));
}

class ManyProjections : public ::testing::Test {
 protected:
  ManyProjections() {
    // More distinct weights than a column can have codes for.
    for (int index = 0; Projection & projection : plain.projections) {
      projection.weight.a = 1e-6 * ++index;
      projection.min_delay = projection.max_delay = 2 + index % 200;
      if (index % 1000 == 0) projection.seed = index;
    }
    packed = plain;
    packed.projections.pack();
  }

  Model plain = parse_model(regions(260) + R"([[connectome]]
from = "*.exc"
to = "*"
connect = { probability = 0.1 }
weight = 1
delay = 2
)");
  Model packed;
};

TEST_F(ManyProjections, AreSentAsASmallTableThatGivesEachBackUnchanged) {
  const Bytes bytes = encode(packed);
  EXPECT_LT(encoded_size(packed.projections.table), 16 * plain.projections.size());
  const auto got = decode<Model>(bytes);
  check_decoded(got);
  ASSERT_EQ(got.projections.size(), 260 * 260);
  for (const std::size_t index : {0, 999, 1000, 67'599}) {
    EXPECT_EQ(encode(got.projections[index]), encode(plain.projections[index]));
    EXPECT_EQ(got.projections.index_of(got.projections[index]), index);
  }
  EXPECT_EQ(Wiring(got).modules[7].projections, Wiring(plain).modules[7].projections);
  EXPECT_THROW(got.projections.at(260 * 260), std::out_of_range);
  Model edited = got;
  edited.projections.edit();
  EXPECT_EQ(encode(edited), encode(plain));
}

TEST_F(ManyProjections, ADamagedTableIsRefusedOrHarmless) {
  plain.projections.edit().resize(1100);
  plain.projections.pack();
  const Bytes bytes = encode(plain);
  const std::size_t table = encoded_size(plain.projections.table);
  int refused = 0;
  for (std::size_t at = bytes.size() - table; at < bytes.size(); at += 37) {
    Bytes damaged = bytes;
    damaged[at] ^= 0xa5U;
    try {
      const auto got = decode<Model>(damaged);
      check_decoded(got);
      EXPECT_EQ(Wiring(got).modules.size(), 260);
    } catch (const DecodeError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace myelin
