#include "realtime/inlets.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Node 0 computes the eye, which has a camera.
class SensorSupplyTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  static constexpr std::uint32_t kPixels = 4096;
  static myelin::Setup with_camera() {
    myelin::Setup setup = testing::example_setup();
    setup.model.sensors[0].channels = kPixels;
    return setup;
  }
  SensorSupplyTest() : LoneNode(with_camera()) { view.phase = Phase::kRunning; }

  void listen(std::vector<NodeId> members) {
    view.members = std::move(members);
    inlets.need_from(0, 0);
    wait(kMillisecond);
  }
  void hear(NodeId from, bool large) {
    Raster sealed(ticks.heard[camera].to());
    sealed.add_floats(std::vector(large ? kPixels : 0, 0.5F));
    sealed.close_tick();
    inlets.receive(from, {{{camera, sealed.from(), sealed.to(), context.run->feeds[camera].encode(sealed)}}});
  }
  void wait(Nanos time, bool starved = false) {
    for (const Nanos since = now; now < since + time;) {
      now += kMillisecond;
      if (starved) inlets.starved(camera, since);
      inlets.poll();
      for (const auto& [node, message] : std::exchange(datagrams, {})) {
        for (const msg::Want& want : std::get<msg::Subscribe>(message).wants) {
          if (want.feed != camera) continue;
          want.from == msg::kCancel ? void(suppliers.erase(node)) : void(suppliers.insert(node));
        }
      }
    }
  }

  const FeedId camera = context.run->feeds.of_sensor(0).front();
  TickContext ticks{context.host.tick_host(), 0, context.run};
  RunView view{context, std::make_shared<Placement>(context.placement)};
  Nanos now = 0;
  Inlets inlets{ticks, view, now};
  std::set<Peer> suppliers;
};

TEST_F(SensorSupplyTest, LargeSamplesComeFromOneMemberUntilTheyAreOverdue) {
  listen({1, 2, 3});
  hear(2, false);
  wait(30 * kMillisecond);
  EXPECT_THAT(suppliers, ElementsAre(1, 2, 3));
  hear(2, true);
  wait(30 * kMillisecond);
  EXPECT_THAT(suppliers, ElementsAre(2));
  wait(21 * kMillisecond, true);
  EXPECT_THAT(suppliers, ElementsAre(1, 2, 3));
  hear(3, true);
  wait(300 * kMillisecond);
  EXPECT_THAT(suppliers, ElementsAre(3));
}

TEST_F(SensorSupplyTest, AMemberGoesByItsOwnLogWhileThatKeepsUp) {
  listen({0, 1, 2});
  ticks.sealed[0].reset(0);
  ticks.sealed[0].pad_to(1);
  hear(1, true);
  wait(30 * kMillisecond);
  EXPECT_THAT(suppliers, IsEmpty());
  wait(21 * kMillisecond, true);
  EXPECT_THAT(suppliers, ElementsAre(1, 2));
  for (int tick = 0; tick < 20; ++tick) hear(2, true);
  wait(300 * kMillisecond);
  EXPECT_THAT(suppliers, ElementsAre(2));
}

}  // namespace
}  // namespace myelin
