#include "client/reports/node_overloads.h"

#include "client/reports/overrun_causes.h"
#include "unit/client/harness.h"

namespace myelin {
namespace {

// Three modules on nodes 0 and 1, which have one thread each.
class NodeOverloadsTest : public ::testing::Test {
 protected:
  NodeOverloadsTest() {
    setup.model = parse_model(R"(
      module = [{ name = "a", population = [{ name = "p", size = 4, cell = "IF_curr_exp" }] },
                { name = "b", population = [{ name = "p", size = 4, cell = "IF_curr_exp" }] },
                { name = "c", population = [{ name = "p", size = 4, cell = "IF_curr_exp" }] }])");
    setup.plan.homes.assign(3, {0, 1});
    setup.plan.work.assign(3, 0.5);
  }

  // In a second of ticks, which the leader has blamed on the first module.
  std::string cause_with(Nanos thread_time, Nanos stalled) const {
    entry::Save save{
        .to = 1000, .usage = {{.incarnation = 1}}, .blames = {{{OverrunCause::Kind::kCompute}, 9}}};
    save.usage[0].stages.thread_time.add(thread_time);
    save.usage[0].stages.stalled.add(stalled);
    OverrunCauses causes(setup);
    causes.add(save);
    nlohmann::ordered_json report;
    causes.describe(report);
    return report["overrun_causes"].at(0).at("cause");
  }

  myelin::Setup setup = testing::small_setup();
};

TEST_F(NodeOverloadsTest, AReportBlamesTheNodeOnlyForTheSumOfItsModules) {
  EXPECT_EQ(cause_with(2 * kSecond, 0), "overloaded_node");
  EXPECT_EQ(cause_with(kSecond / 2, 0), "slow_module");
  EXPECT_EQ(cause_with(3 * kSecond, 5 * kSecond / 2), "slow_module");
  setup.plan.work[0] = 2;
  EXPECT_EQ(cause_with(3 * kSecond, 0), "slow_module");
}

TEST_F(NodeOverloadsTest, AStatusHasOneLineForAllModulesThatTrailThere) {
  std::vector<NodeHealth> nodes(2, {.up = true});
  for (ModuleId module = 0; module < 3; ++module) {
    nodes[0].copies.push_back({.module = module, .computed = 900, .live = true});
    nodes[1].copies.push_back({.module = module, .computed = 500});
  }
  const auto lines = [&] { return describe_lacking_copies(setup, nodes, diagnose(setup, nodes, 0), 5000); };
  EXPECT_THAT(lines(), ::testing::SizeIs(3));
  for (CopyStatus& copy : nodes[1].copies) copy.tick_cost = kTickLength / 2;
  EXPECT_THAT(lines(),
              ::testing::ElementsAre("too much to do on n1: real time takes 1.5 threads in place of 1, "
                                     "which leaves 3 of 3 modules short of computing copies"));
}

}  // namespace
}  // namespace myelin
