// `verify` must not pass while a founding that died halfway makes one disk indispensable.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "control/founding/generation_files.h"
#include "sim/life_cycle/site.h"
#include "store/layout.h"

namespace myelin::sim {
namespace {

// A halted run, whose resume gave a member up and died after its first seed. All machines are off.
class LoneSeed : public testing::TestWithParam<int> {
 protected:
  static constexpr Tick kEnd = 900;

  LoneSeed() {
    spdlog::set_level(spdlog::level::off);
    site.found(100);
    // The members then agree. Otherwise `verify` would first complain of an entry that is on one disk.
    restart_all();
    EXPECT_EQ(site.verify(), "");
    site.world().run_for(kSecond);
    const std::vector<NodeId> members = site.view().members();
    seeded = members[0];
    given_up = members[1];
    site.end_command();
    for (const NodeId machine : site.listed()) site.world()[machine].lose_power();
    store_first_seed();
  }

  // With one more node, which can take a seat.
  static Scenario draw(std::uint64_t seed) {
    Scenario scenario = draw_scenario(seed, Mode::kStorm);
    myelin::Setup setup = *scenario.setup;
    setup.options.end = kEnd;
    setup.options.paced = true;
    std::ranges::fill(setup.options.sensor_modes, SensorMode::kLive);
    setup.nodes.push_back(setup.nodes.back());
    setup.nodes.back().name = Site::name_of(setup.nodes.size() - 1);
    for (NodeId node = 0; NodeSpec & spec : setup.nodes) spec.machine = node++;
    scenario.setup = std::make_shared<const myelin::Setup>(std::move(setup));
    return scenario;
  }

  void store_first_seed() {
    myelin::Setup setup = site.folder();
    setup.nodes[given_up].retired = true;
    std::vector<std::optional<msg::Holdings>> holdings(setup.nodes.size());
    for (const NodeId machine : site.listed()) {
      if (machine != given_up) holdings[machine] = read_holdings(site.world()[machine].files(), setup.id);
    }
    const Refounding plan = plan_refounding(setup, holdings, {}, Intent::kResumeWithWhatIsLeft, 1);
    msg::Refound order = plan.order.value();
    auto log = decode<LogCopy>(order.log);
    log.commit = plan.committed;
    order.log = encode(log);
    obey_founding(site.world()[seeded].files(), setup.id, order);
  }

  void empty(NodeId machine) {
    site.world()[machine].lose_power();
    site.world()[machine].files() = Disk(site.world());
  }

  void restart_all() {
    site.cut_power();
    site.world().run_for(8 * kSecond);
  }

  Site site{static_cast<std::uint64_t>(GetParam()), draw(GetParam())};
  NodeId seeded = kNoNode;
  NodeId given_up = kNoNode;
};

TEST_P(LoneSeed, VerifyFailsBesideAPredecessorWithoutItsLogUntilTheRunIsResumed) {
  const std::string log = layout::input_log(site.folder().id) + "/input.log";
  site.world()[given_up].files().damage(log, Disk::Damage::kRemove);
  restart_all();
  EXPECT_THAT(site.verify(), testing::HasSubstr("could not go on after"));
  site.resume(kEnd, kEnd);
  site.world().run_for(30 * kSecond);
  EXPECT_EQ(site.verify(), "");
}

TEST_P(LoneSeed, VerifyPassesWhileTheOldMembersCanDoWithoutIt) {
  restart_all();
  EXPECT_EQ(site.verify(), "");
  empty(seeded);
  restart_all();
  site.resume(kEnd, kEnd);
  site.read_everything();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoneSeed, testing::Range(0, 4));

}  // namespace
}  // namespace myelin::sim
