#include "trial/miniature.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/load.h"

namespace myelin::trial {
namespace {

Model joined_by(std::string_view rule, std::string_view more = "") {
  return parse_model(fmt::format(R"(
    [[module]]
    name = 'a'
    population = [{{ name = 'p', size = 10000, cell = 'IF_curr_exp' }}]
    [[module]]
    name = 'b'
    population = [{{ name = 'p', size = 10000, cell = 'IF_curr_exp' }}]
    [[projection]]
    from = 'a'
    to = 'b'
    connect = {}
    weight = 1
    delay = 1
    {})",
                                 rule, more));
}

Model tenth_of(const Model& model) {
  Model small = shrink(model, Segments(model), std::vector(model.modules.size(), 0.1)).model;
  check_decoded(small);
  return small;
}

double inputs_of_each(const Projection& projection) { return projection.synapses() / projection.to.size(); }

TEST(Miniature, EveryRuleKeepsItsInputs) {
  for (const char* rule :
       {"'one_to_one'", "'all_to_all'", "{ fixed_outdegree = 30 }", "{ fixed_indegree = 30 }",
        "{ fixed_total = 70000 }", "{ probability = 0.01 }", "{ probability = 0.5 }"}) {
    const Model model = joined_by(rule);
    const Model small = tenth_of(model);
    EXPECT_EQ(small.modules[1].size(), 1000);
    ASSERT_EQ(small.projections.size(), 1);
    EXPECT_NEAR(inputs_of_each(small.projections[0]), inputs_of_each(model.projections[0]), 1e-6) << rule;
  }
}

TEST(Miniature, AFewDrivenSourcesKeepTheirShareOfTheInputs) {
  const Model small =
      tenth_of(joined_by("{ fixed_indegree = 1000 }", "[[stimulus]]\nto = 'a.p[0:50]'\ncurrent = 5"));
  ASSERT_EQ(small.projections.size(), 2);
  EXPECT_EQ(small.projections[0].from.size(), 50);
  EXPECT_EQ(small.stimuli[0].to.size(), 50);
  EXPECT_NEAR(inputs_of_each(small.projections[0]), 5, 0.01);
  EXPECT_NEAR(inputs_of_each(small.projections[1]), 995, 0.01);
}

TEST(Miniature, KeepsAListedDelayOfManySteps) {
  Model model = joined_by("'one_to_one'");
  model.projections[0].rule = Rule::kList;
  model.modules[model.projections[0].to.module].steps = 10;
  model.projections[0].max_delay = 2000;
  model.projections[0].min_delay = 2000;
  model.projections[0].list = sort_by_source({{ListedRow(0, 0, 0.5, 2000)}});
  const SynapseList list = tenth_of(model).projections.at(0).list;
  EXPECT_EQ(list.delay(list.packed.at(0)), 2000);
}

TEST(Miniature, AListedTargetKeepsAllItsSynapses) {
  Model model = joined_by("'one_to_one'");
  std::vector<ListedRow> rows;
  for (NeuronId target = 0; target < 10'000; ++target) {
    for (const NeuronId source : {target, 9999 - target, 17U}) rows.push_back({source, {target, 1, 0.5}});
  }
  model.projections[0].rule = Rule::kList;
  model.projections[0].list = sort_by_source({rows});
  std::vector<int> inputs(1000);
  const Model small = tenth_of(model);
  for (const std::uint64_t packed : small.projections[0].list.packed) ++inputs.at(unpacked(packed).target);
  EXPECT_EQ(inputs, std::vector(1000, 3));
}

}  // namespace
}  // namespace myelin::trial
