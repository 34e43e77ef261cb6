// Modules in tight loops, whose frames share messages. Simulated time is the same in every run, so it can be
// a pass mark.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/engine.h"
#include "model/load.h"
#include "sim/growth/brains.h"

namespace myelin::sim {
namespace {

std::string tight_link(ModuleId source, ModuleId target) {
  return fmt::format(
      "[[projection]]\nfrom = 'm{}'\nto = 'm{}'\nconnect = 'one_to_one'\nweight = 0.1\ndelay = 2\n", source,
      target);
}

// Modules 0 to 3 are on nodes 0 and 1, and in loops with each of 4 to 7 on nodes 2 and 3. In a paced run, 8
// is beside the first four and sends to 9 beside the others. It hears only 10, which is on nodes 4 and 5.
std::shared_ptr<const Setup> tight_setup(std::uint32_t departures, std::optional<Nanos> lead) {
  std::string text;
  for (ModuleId module = 0; module <= 10; ++module) text += module_text(module);
  for (ModuleId near = 0; near < 4; ++near) {
    for (ModuleId far = 4; far < 8; ++far) text += tight_link(near, far) + tight_link(far, near);
  }
  if (lead) text += tight_link(10, 8) + tight_link(8, 9);
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(text)};
  setup.options = {.end = 100'000, .paced = lead.has_value()};
  setup.options.lead = lead.value_or(kDefaultLead);
  for (NodeId node = 0; node < 9; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 3, .machine = node});
  setup.plan.homes.assign(4, {0, 1});
  setup.plan.homes.resize(8, {2, 3});
  setup.plan.homes.insert(setup.plan.homes.end(), {{0, 1}, {2, 3}, {4, 5}});
  setup.plan.work.assign(11, 0.1);
  setup.plan.members = {6, 7, 8};
  setup.plan.departures = departures;
  setup.plan.crowded = true;
  return std::make_shared<Setup>(std::move(setup));
}

class TightLoops : public Brains {
 public:
  TightLoops(std::uint32_t departures, std::optional<Nanos> lead, Nanos one_way)
      : Brains(tight_setup(departures, lead), {.compute = 100 * kMicrosecond, .compute_threads = 3}) {
    world.network().wires.delay = one_way;
    world.network().on_send = [this](NodeId from, NodeId to, ByteView bytes) {
      if (from != 0 || to != 2) return;
      const Envelope envelope = decode_envelope(bytes);
      if (const auto* frames = std::get_if<msg::Frames>(&envelope.message)) see(*frames);
    };
    client().commands().open(true);
    EXPECT_TRUE(world.run_until([&] { return saved() > 100; }, 2 * kSecond));
  }

  // From node 0 to node 2.
  struct Flow {
    Tick ticks = 0;  // of module 0
    std::int64_t messages = 0;
    Nanos longest_gap = 0;  // between its frames
  };
  Flow watch(Nanos time) {
    flow_ = {};
    world.run_for(time);
    return flow_;
  }
  Tick lag_of(ModuleId module) const { return sent_.at(0) - sent_.at(module); }

 private:
  void see(const msg::Frames& message) {
    const Tick before = sent_[0];
    for (const Frame& frame : message.frames) {
      Tick& sent = sent_[wiring_.links[frame.feed].source];
      sent = std::max(sent, frame.to);
    }
    ++flow_.messages;
    if (sent_[0] == before) return;
    flow_.ticks += sent_[0] - before;
    flow_.longest_gap = std::max(flow_.longest_gap, world.now() - std::exchange(last_sent_, world.now()));
  }

  Wiring wiring_{setup->model};
  std::map<ModuleId, Tick> sent_;
  Nanos last_sent_ = 0;
  Flow flow_;
};

TEST(Timetable, EveryHopGainsItsWholeReachWithOneMessageForEachDeparture) {
  for (const std::uint32_t departures : {1, 2, 3}) {
    const TightLoops::Flow flow =
        TightLoops(departures, std::nullopt, 2 * kMillisecond).watch(300 * kMillisecond);
    // Two ticks a hop would be fewer than 290.
    EXPECT_GT(flow.ticks, 320) << departures;
    EXPECT_LE(3 * flow.messages, flow.ticks * departures * 11 / 10) << departures;
  }
}

TEST(Timetable, ANeighbourThatStopsAndCatchesUpIsWaitedForOnceAndBriefly) {
  for (const auto& [departures, lead] : {std::pair(1U, 3), {2U, 3}, {3U, 3}, {2U, 8}}) {
    TightLoops run(departures, lead * kMillisecond, kMillisecond);
    const TightLoops::Flow sound = run.watch(200 * kMillisecond);
    for (const bool stops : {true, false}) {
      for (const NodeId holder : {4, 5}) stops ? run.world[holder].pause() : run.world[holder].resume();
      const TightLoops::Flow flow = run.watch(600 * kMillisecond);
      EXPECT_NEAR(flow.ticks, 600, 6);
      EXPECT_LE(flow.longest_gap, sound.longest_gap + 2 * kMillisecond) << departures;
      EXPECT_EQ(run.lag_of(8) > 500, stops);
    }
  }
}

// The lab's links on ten pairs of nodes.
class LabOfTwins : public Brains {
 public:
  LabOfTwins()
      : Brains(std::make_shared<myelin::Setup>(brains_setup(1, 20)),
               {.compute = 100 * kMicrosecond, .compute_threads = 3}) {
    world.network().wires = {.delay = kMillisecond, .jitter = kMillisecond / 2, .datagram_bytes = 32 << 10};
    world.network().on_send = [this](NodeId from, NodeId to, ByteView bytes) {
      const Envelope envelope = decode_envelope(bytes);
      const auto* message = std::get_if<msg::Frames>(&envelope.message);
      if (message == nullptr || message->frames.empty() || message->frames[0].feed >= wiring.links.size())
        return;
      ++messages[{from, to}];
      for (const Frame& frame : message->frames) ends[{frame.feed, from, to}].insert(frame.to);
    };
    client().commands().open(true);
    EXPECT_TRUE(world.run_until([&] { return saved() > 100; }, 2 * kSecond));
    messages.clear();
    ends.clear();
  }

  const Wiring wiring{setup->model};
  std::map<std::pair<NodeId, NodeId>, int> messages;
  std::map<std::tuple<FeedId, NodeId, NodeId>, std::set<Tick>> ends;  // of frames
};

TEST(Turns, TwinsSendFewerMessagesAndSeldomAtTheSameTick) {
  constexpr Tick kTicks = 600;
  LabOfTwins run;
  run.world.run_for(kTicks * kTickLength);
  std::map<std::pair<NodeId, NodeId>, Tick> shortest;
  for (const Link& link : run.wiring.links) {
    Tick& reach =
        shortest
            .try_emplace({run.setup->plan.homes[link.source][0], run.setup->plan.homes[link.target][0]},
                         kMaxTick)
            .first->second;
    reach = std::min(reach, link.reach);
  }
  int lines = 0;
  for (LinkId id = 0; id < run.wiring.links.size(); ++id) {
    const Link& link = run.wiring.links[id];
    const Homes& senders = run.setup->plan.homes[link.source];
    const NodeId to = run.setup->plan.homes[link.target][0];
    if (senders[0] == to || link.reach < 7 || link.reach > 17 || shortest[{senders[0], to}] != link.reach)
      continue;
    ++lines;
    // Two thirds of the reach at a time would take a third more, or over.
    for (const NodeId from : senders) {
      const int sent = run.messages[{from, to}];
      EXPECT_GE(sent, kTicks / (link.reach - 1) - 3) << id;
      EXPECT_LT(sent, 1.2 * kTicks / (link.reach - 1)) << id;
    }
    std::vector<Tick> shared;
    std::ranges::set_intersection(run.ends[{id, senders[0], to}], run.ends[{id, senders[1], to}],
                                  std::back_inserter(shared));
    EXPECT_LE(shared.size(), 2) << id;
  }
  EXPECT_GT(lines, 10);
  EXPECT_EQ(run.view().progress().totals.overrun_ticks, 0);
}

TEST(Turns, NoTickIsLateWhenTwinsOnDifferentSidesMissTheirs) {
  LabOfTwins run;
  run.world[6].pause();
  run.world[11].lose_power();
  run.world.run_for(100 * kMillisecond);
  run.world[6].resume();
  const Tick begun = run.saved() + run.unsaved_ticks();
  ASSERT_TRUE(run.world.run_until([&] { return run.saved() >= begun + 500; }, 5 * kSecond));
  EXPECT_EQ(run.view().progress().totals.overrun_ticks, 0);
}

}  // namespace
}  // namespace myelin::sim
