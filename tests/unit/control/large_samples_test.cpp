#include "protocol/large_samples.h"

#include "unit/control/sealer_fixture.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

struct LargeSampleTest : SampleSealerTest {
  static constexpr std::size_t kPixels = 1 << 18;  // a mebibyte
  static myelin::Setup with_camera() {
    myelin::Setup setup = with_mode(SensorMode::kLive);
    setup.model.sensors[0].channels = kPixels;
    return setup;
  }
  LargeSampleTest() : SampleSealerTest(with_camera()) {}

  static std::vector<float> frame(float value = 0.5F) { return std::vector(kPixels, value); }
  void hear(Peer from, msg::Offers offers) {
    offers.clock = 1;
    sealer.receive(from, offers);
    sealer.poll(true);
  }
  void hear_mention(Tick tick) { hear(1, {.witnessed = true, .mentions = {{tick, fingerprint(frame())}}}); }
  // All that other members were told since the last call, as one message.
  msg::Offers told() {
    msg::Offers all;
    for (const auto& [peer, message] : std::exchange(sent, {})) {
      const auto* offers = std::get_if<msg::Offers>(&message);
      if (offers == nullptr) continue;
      std::ranges::copy(offers->offers, std::back_inserter(all.offers));
      std::ranges::copy(offers->mentions, std::back_inserter(all.mentions));
      std::ranges::copy(offers->wanted, std::back_inserter(all.wanted));
      all.witnessed |= offers->witnessed;
    }
    return all;
  }
};

TEST_F(LargeSampleTest, AWitnessOnlyNamesItUntilTheLeaderWantsIt) {
  log.reign = 0;
  stuck.emplace();
  offer(2, frame());
  wait(12);
  const msg::Offers testimony = told();
  EXPECT_THAT(testimony.offers, IsEmpty());
  ASSERT_EQ(testimony.mentions.size(), 1);
  EXPECT_EQ(testimony.mentions[0].fingerprint, fingerprint(frame()));

  hear(1, {.wanted = {2}});
  const msg::Offers whole = told();
  EXPECT_TRUE(whole.witnessed);
  EXPECT_EQ(whole.offers.at(0).sample.values.unpacked(), frame());
  EXPECT_LT(stuck.value()[Channel::kUrgent], 1000);
}

TEST_F(LargeSampleTest, AMentionSavesTheLeadersLateCopy) {
  wait(9);
  offer(2, frame());
  hear_mention(2);
  EXPECT_THAT(told().wanted, IsEmpty());
  wait(10);
  commit();
  EXPECT_THAT(answers(), ElementsAre("2 accepted"));
}

TEST_F(LargeSampleTest, TheLeaderKeepsATickOpenForBytesThatAWitnessHas) {
  wait(9);
  hear_mention(2);
  EXPECT_THAT(told().wanted, ElementsAre(2));
  wait(30);
  commit();
  EXPECT_EQ(sealed(), 0);
  offer(2, frame());
  wait(1);
  commit();
  EXPECT_THAT(answers(), ElementsAre("2 accepted"));
}

TEST_F(LargeSampleTest, ButNotForGoodAndNotForOtherBytes) {
  wait(9);
  hear_mention(2);
  offer(2, frame(1.5F));
  wait(60);
  commit();
  EXPECT_THAT(answers(), ElementsAre("2 late"));
}

TEST_F(LargeSampleTest, AnOutlineIsSmallAndGivesTheSameEntry) {
  const PackedFloats values = frame();
  const entry::Seal seal{0, 4, 8, {{4, {1, 2}}, {5, values}}, {{1, values}}};
  const Bytes outline = outline_of(context.host, seal);
  EXPECT_LT(outline.size(), 100);
  EXPECT_EQ(fill_in_seal(outline, [&](std::uint32_t, Tick) { return &values; }), encode_entry(seal));
  EXPECT_FALSE(
      fill_in_seal(outline, [&](std::uint32_t, Tick tick) { return tick == 5 ? &values : nullptr; }));
}

struct CrampedMemberTest : LargeSampleTest {
  CrampedMemberTest() { memory = 64 << 20; }

  bool holds_frame(Tick tick) {
    offer(tick, frame());
    return sealer.held_values(tick) != nullptr;
  }
};

TEST_F(CrampedMemberTest, EarlyFramesLeaveHalfOfTheRoomToThoseThatAreDue) {
  ASSERT_EQ(budget.share(), 16 << 20);
  for (Tick tick = 1000; tick < 1020; ++tick) EXPECT_EQ(holds_frame(tick), tick < 1008);
  for (Tick tick = 20; tick < 40; ++tick) EXPECT_EQ(holds_frame(tick), tick < 28);
  EXPECT_TRUE(holds_frame(0));
  wait(50);
  commit();
  EXPECT_TRUE(holds_frame(60));
}

TEST_F(CrampedMemberTest, ItAcceptsOneShareInTheTicksThatItMustKeep) {
  std::vector<Tick> accepted;
  for (Tick tick = 0; tick < 280; tick += 8) {
    offer(tick, frame());
    wait(8);
    for (const Entry& entry : log.proposals) {
      const auto* seal = std::get_if<entry::Seal>(&entry);
      if (seal == nullptr) continue;
      budget.note(*seal);
      for (const PackedSample& sample : seal->accepted) accepted.push_back(sample.tick);
    }
    commit();
  }
  const auto first_share = std::ranges::count_if(accepted, [](Tick tick) { return tick < 256; });
  EXPECT_GE(first_share, 16);
  EXPECT_LE(first_share, 17);  // one may be under way
  EXPECT_GE(accepted.back(), 256);
}

TEST_F(CrampedMemberTest, ItsWindowKeepsWhatSavingNeeds) {
  const PackedFloats values = frame();
  ledger.keep_within(budget.share());
  for (Tick tick = 0; tick < 800; tick += 8) {
    ledger.apply(entry::Seal{0, tick, tick + 8, {{tick, values}}});
    if (tick == 400) ledger.apply(entry::Save{.from = 0, .to = 96, .digests = {1, 2}});
  }
  const SampleWindow& window = ledger.samples(0);
  EXPECT_LE(window.from(), 96 - context.run->model.sensors[0].delay);
  EXPECT_GE(window.to(), 96 + kBlockTicks);
  EXPECT_LE(window.count(), 21 * kPixels);
  EXPECT_EQ(ledger.backlogs().size(), 1);
}

}  // namespace
}  // namespace myelin
