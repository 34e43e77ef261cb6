#include "trial/miniature.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/load.h"
#include "trial/sampling.h"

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

TEST(Miniature, ASampleOfADenseConnectomeKeepsExcitationInhibitionAndTheStrongestLinks) {
  constexpr int kModules = 200;
  std::string text;
  for (int module = 0; module < kModules; ++module) {
    const double weight = module == 7 ? 50 : (module % 4 == 0 ? -0.2 : 0.01) * (1 + module % 5);
    text += fmt::format(
        "[[module]]\nname = 'm{0}'\npopulation = [{{ name = 'p', size = 100, cell = 'IF_curr_exp' }}]\n"
        "[[projection]]\nfrom = 'm{0}'\nto = 'm0'\nconnect = {{ fixed_indegree = {1} }}\nweight = {2}\n"
        "delay = 2\n",
        module, 1 + module % 7, weight);
  }
  const Model model = parse_model(text);
  EXPECT_TRUE(sample_projections(model, kModules).empty());
  const std::vector<double> factors = sample_projections(model, kModules / 4);
  EXPECT_EQ(factors[0], 1);
  EXPECT_EQ(factors[7], 1);
  const Model small = shrink(model, Segments(model), std::vector(kModules, 1.0), factors).model;
  check_decoded(small);
  EXPECT_LT(small.projections.size(), kModules / 3);
  const auto input = [](const Model& of, double sign) {
    double sum = 0;
    for (const Projection& projection : of.projections)
      sum += std::max(sign * projection.weight.mean(), 0.0) * inputs_of_each(projection);
    return sum;
  };
  for (const double sign : {-1, 1}) EXPECT_NEAR(input(small, sign) / input(model, sign), 1, 0.001);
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
