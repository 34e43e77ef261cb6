#include "cli/check_report.h"

#include <gmock/gmock.h>

#include <sstream>

#include "unit/placement/networks.h"

namespace myelin {
namespace {

using testing::HasSubstr;

std::string check_of(const Model& model, std::uint32_t nodes, double round_trip_ms = 0) {
  std::ostringstream out;
  const std::vector<NodeSpec> specs = equal_nodes(nodes);
  const Costs costs = assumed_costs(model);
  const Plan plan = plan_placement(model, Wiring(model), costs, specs, 2, {Fill::kEven});
  print_check({model, specs, {.copies = 2}, {{.costs = costs}, plan}, {round_trip_ms}}, out);
  return out.str();
}

TEST(Check, DescribesALoneModule) {
  const std::string text = check_of(modules_of({12'345}), 3);
  EXPECT_THAT(text, HasSubstr("1 module, 12,345 neurons, 0 synapses"));
  EXPECT_THAT(text, HasSubstr("Tightest loops: none"));
  EXPECT_THAT(text, HasSubstr("Real time: feasible"));
  EXPECT_THAT(text, HasSubstr("this placement tolerates: over 1000"));
}

TEST(Check, NamesTheLoopThatTheNetworkIsTooSlowFor) {
  Model model = equal_modules(2);
  connect(model, 0, 1, 2);
  connect(model, 1, 0, 3);
  const std::string text = check_of(model, 4, 6);
  EXPECT_THAT(text, HasSubstr("2.5 ms  m0 -> m1 -> m0"));
  EXPECT_THAT(text, HasSubstr("Real time: not feasible; the limit is the loop m0 -> m1 -> m0"));
  EXPECT_THAT(text, HasSubstr("falls ever further behind"));
  EXPECT_THAT(text, HasSubstr("this placement tolerates: 4.0 ms"));
}

TEST(Check, StaysShortForALargeModel) {
  Model model = equal_modules(400);
  for (ModuleId module = 0; module < 400; ++module) connect(model, module, (module + 1) % 400, 5);
  const std::string text = check_of(model, 200);
  EXPECT_THAT(text, HasSubstr("and 390 more"));
  EXPECT_THAT(text, HasSubstr("m7 -> (392 more) -> m0"));
  EXPECT_LT(std::ranges::count(text, '\n'), 60);
}

}  // namespace
}  // namespace myelin
