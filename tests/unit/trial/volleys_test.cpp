#include "trial/volleys.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "model/load.h"

namespace myelin::trial {
namespace {

TEST(Volleys, OnlyExcitationFromOneCircuitToAnotherIsSpread) {
  std::string text = "[[module]]\nname = 'm'\n";
  for (const char* name : {"e1", "i1", "e2", "i2", "input"})
    text += fmt::format("[[module.population]]\nname = '{}'\nsize = 100\ncell = 'IF_curr_exp'\n", name);
  const auto connect = [&](const char* from, const char* to, int weight, int inputs = 50) {
    text += fmt::format(
        "[[projection]]\nfrom = 'm.{}'\nto = 'm.{}'\nweight = {}\ndelay = 2\nconnect.fixed_indegree = {}\n",
        from, to, weight, inputs);
  };
  connect("i1", "e1", -1);
  connect("i2", "e2", -1);
  connect("e1", "i1", 1);
  connect("input", "e1", 1);
  connect("e2", "e1", 1, 1);
  connect("e1", "e2", 1);
  Model model = parse_model(text);
  spread_volleys(model);
  std::vector<int> longest;
  longest.reserve(model.projections.size());
  for (const Projection& projection : model.projections) longest.push_back(projection.max_delay);
  EXPECT_THAT(longest, ::testing::ElementsAre(2, 2, 2, 2, 2, 32));
}

}  // namespace
}  // namespace myelin::trial
