#include "control/input_log/ledger.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using entry::Save;
using entry::Seal;

Save saved(Tick from, Tick to) { return {.from = from, .to = to, .digests = {1, 2}}; }

class LedgerTest : public ::testing::Test {
 protected:
  LedgerTest() { apply({entry::Prepare{1, 100'000}, entry::Start{0, 1000}}); }
  void apply(const std::vector<Entry>& entries) {
    for (const Entry& entry : entries) ledger.apply(decode_entry(encode_entry(entry)));
  }

  const myelin::Setup setup = testing::example_setup();
  Ledger ledger{setup};
  const Progress& progress = ledger.progress();
  const std::vector<float> values{0.5, 2};
};

TEST_F(LedgerTest, ALateSampleIsMarkedAndNeverFed) {
  apply({Seal{0, 0, 3, {{1, values}}}, Seal{0, 3, 3, {}, {{2, values}}}});
  EXPECT_EQ(ledger.outcome(0, 0), kNoSample);
  EXPECT_EQ(ledger.outcome(0, 1), fingerprint(values));
  EXPECT_EQ(ledger.outcome(0, 2), kLateSample);
  EXPECT_EQ(ledger.samples(0).since(0).floats_at(1), values);
  EXPECT_TRUE(ledger.samples(0).since(0).at(2).empty());
  EXPECT_EQ(std::tuple(progress.totals.inputs_accepted, progress.totals.inputs_late), std::tuple(1, 1));
}

TEST(Ledger, OneSealStandsForManySilentSensorsWhichTakeNoRoomUntilTheySpeak) {
  myelin::Setup setup = testing::example_setup();
  setup.model.sensors.resize(100, setup.model.sensors[0]);
  Ledger ledger(setup);
  ledger.apply(entry::Prepare{1, 100'000});
  ledger.apply(decode_entry(encode_entry(Seal{.sensor = 0, .to = 400, .silent = {{1, 7}, {8, 100}}})));
  EXPECT_EQ(std::ranges::count(ledger.progress().sealed, 400), 99);
  EXPECT_EQ(ledger.progress().sealed[7], 0);
  EXPECT_LT(ledger.snapshot().size(), 100 * 400 * 2);

  const std::vector<float> values{0.5, 2};
  ledger.apply(Seal{9, 400, 404, {{401, values}}, {{3, values}}});
  Ledger restored(setup);
  restored.restore(ledger.snapshot());
  EXPECT_EQ(restored.outcome(9, 401), fingerprint(values));
  EXPECT_EQ(restored.outcome(9, 3), kLateSample);
  EXPECT_EQ(restored.outcome(9, 4), kNoSample);
  EXPECT_EQ(restored.outcome(10, 3), kNoSample);
  EXPECT_EQ(restored.samples(10).to(), 400);

  EXPECT_THROW(ledger.apply(Seal{.sensor = 0, .from = 400, .to = 404, .silent = {{99, 101}}}), DecodeError);
  EXPECT_THROW(ledger.apply(Seal{.from = 400, .to = 404, .accepted = {{401, values}}, .silent = {{1, 2}}}),
               DecodeError);
}

TEST_F(LedgerTest, WhatFollowsTheEndJoinsTheRecordOnlyOnceTheRunGoesOn) {
  apply({saved(0, 32), entry::Note{}, entry::Stop{}});
  const std::int64_t end = progress.entries;
  EXPECT_EQ(progress.recorded(), end);
  apply({entry::Note{}, entry::Prepare{2, 1000}, entry::Stop{}, entry::Prepare{3, 1000}, entry::Note{}});
  EXPECT_EQ(progress.recorded(), end);
  Ledger restored(setup);
  restored.restore(ledger.snapshot());
  EXPECT_EQ(restored.progress().recorded(), end);
  apply({entry::Start{0, 2000}, entry::Note{}});
  EXPECT_EQ(progress.recorded(), end + 7);
}

TEST_F(LedgerTest, ChangesBringAnyPlacementThatIsNewEnoughUpToDate) {
  testing::LoneNode behind;
  const Placement& placement = behind.context.placement;
  const std::vector<Holder> original = ledger.placement().holders[0];
  apply({entry::Place{{{0, {{3, true}, {1, true}}}}}});
  const std::int64_t first = ledger.placement().version;
  const msg::PlacementChanges to_first = ledger.placement_since(0);
  apply({entry::Place{{{1, {{3, true}, {2, true}}, {3, 2}}}}});
  EXPECT_EQ(ledger.placement_since(first).moves.size(), 1);
  behind.context.adopt(ledger.placement_since(first));
  EXPECT_EQ(placement.version, 0);
  behind.context.adopt(to_first);

  // A snapshot does not say that the module has been away.
  apply({entry::Place{{{0, original}}}});
  Ledger restored(setup);
  restored.restore(ledger.snapshot());
  behind.context.adopt(restored.placement_since(first));
  behind.context.adopt(to_first);
  EXPECT_EQ(placement.fields(), ledger.placement().fields());
}

TEST_F(LedgerTest, RefusesAnEntryThatContradictsTheOnesBefore) {
  apply({Seal{0, 0, 40, {{1, values}}}, saved(0, 32)});
  const Bytes before = ledger.snapshot();
  const std::vector<Entry> contradictions{Seal{0, 39, 50},
                                          Seal{0, 41, 50},
                                          Seal{0, 40, 40, {}, {{1, values}}},
                                          Seal{0, 40, 50, {{45, {1}}}},
                                          Seal{0, 40, 50, {{45, values}, {45, values}}},
                                          saved(0, 64),
                                          saved(32, 0),
                                          saved(32, 100'001),
                                          entry::Place{{{0, {{0}, {4}}}}}};
  for (std::size_t index = 0; index < contradictions.size(); ++index) {
    ledger.restore(before);
    EXPECT_THROW(ledger.apply(contradictions[index]), DecodeError) << index;
  }
}

TEST_F(LedgerTest, RemembersTheLastDigestForWhichAnAbsentHolderWasCompared) {
  apply({saved(0, 32), entry::Place{{{1, {{3, true}, {2, true}, {1}}}}},
         Save{.from = 32, .to = 64, .digests = {3, 4}, .absent = {{1, 1}}}});
  ledger.restore(ledger.snapshot());
  EXPECT_EQ(ledger.digests_for(1, 1).compared.fields(), std::tuple(32, 2));
  EXPECT_EQ(ledger.digests_for(1, 1).newest.fields(), std::tuple(64, 4));
  EXPECT_EQ(ledger.digests_for(1, 3).compared.fields(), std::tuple(64, 4));
}

TEST_F(LedgerTest, FinishesOnceEveryTickIsSavedAndSealed) {
  apply({entry::Prepare{2, 40}, entry::Start{}, Seal{0, 0, 39}, saved(0, 40)});
  EXPECT_EQ(progress.phase, Phase::kRunning);
  apply({Seal{0, 39, 44}});
  EXPECT_EQ(progress.phase, Phase::kFinished);
}

TEST_F(LedgerTest, AResumePlaysTheSealedTicksBeforeItTakesLiveInput) {
  apply({Seal{0, 0, 70}, saved(0, 32), entry::Stop{}});
  EXPECT_EQ(std::tuple(progress.phase, progress.end), std::tuple(Phase::kFinished, 32));
  apply({entry::Prepare{2, 500}});
  EXPECT_EQ(std::tuple(progress.phase, progress.hold, progress.end), std::tuple(Phase::kPreparing, 70, 500));
  apply({entry::Prepare{3, 10}});
  EXPECT_EQ(std::tuple(progress.saved, progress.end), std::tuple(32, 32));
}

TEST_F(LedgerTest, KnowsWhichTicksWereOverdueThroughAStopAndAShorterResume) {
  apply({saved(0, 32), entry::Prepare{2, 1000}, entry::Start{0, 1000}});
  EXPECT_EQ(progress.overdue, Overdue());
  Save late = saved(32, 64);
  late.lateness_us = MostlyNarrow(32, 2'000'000);
  apply({late, entry::Stop{}, entry::Prepare{3, 100}});
  EXPECT_EQ(progress.overdue, (Overdue{1000, 2064}));  // the old clock had no later ticks to pace
}

TEST_F(LedgerTest, ItsClocksOutlastASnapshot) {
  apply({entry::Stop{}, entry::Prepare{2, 500}});
  Ledger restored(setup);
  restored.restore(ledger.snapshot());
  EXPECT_EQ(restored.clocks().starts, (std::vector<ClockHistory::Start>{{0, 1}, {3, 2}}));
  EXPECT_EQ(restored.clocks().entries, 4);
}

TEST_F(LedgerTest, AResumedClockBeginsWhereEverySensorIsOpenIfTheDelaysAllow) {
  myelin::Setup two = setup;
  two.model.sensors.push_back(two.model.sensors[0]);  // with a delay of 20
  for (const auto& [further, hold] : {std::pair(80, 80), {100, 90}}) {
    Ledger resumed(two);
    for (const Entry& entry : std::vector<Entry>{Seal{0, 0, 70}, Seal{1, 0, further}, entry::Prepare{2, 500}})
      resumed.apply(entry);
    EXPECT_EQ(resumed.progress().hold, hold);
  }
}

TEST_F(LedgerTest, TotalsCountEachProcessOnceAndLeaveOutThePauseBeforeAResume) {
  apply({Save{.from = 0,
              .to = 2,
              .lateness_us = {0, 5},
              .finished = 3000,
              .usage = {{1, 7, {.cpu = 10}}},
              .digests = {1, 2}},
         Save{.from = 2, .to = 4, .usage = {{1, 7, {.cpu = 15}}}, .digests = {1, 2}}, entry::Stop{},
         entry::Prepare{2, 500}, entry::Start{0, 50'000},
         Save{.from = 4, .to = 6, .finished = 50'500, .usage = {{1, 8, {.cpu = 3}}}, .digests = {1, 2}}});
  EXPECT_EQ(progress.totals.usage.cpu, 18);
  EXPECT_EQ(progress.totals.wall, 2500);
  EXPECT_EQ(progress.totals.overrun_ticks, 1);
}

TEST_F(LedgerTest, TheWallTimeHasTheSealedTicksThatAResumePlays) {
  const auto finished = [](Tick from, Nanos time) {
    return Save{.from = from, .to = from + 32, .finished = time, .digests = {1, 2}};
  };
  apply({Seal{0, 0, 400}, finished(0, 3000), entry::Stop{}, entry::Prepare{2, 500}, finished(32, 0),
         finished(64, 70'000), finished(96, 70'400)});
  EXPECT_EQ(progress.totals.wall, 2400);
}

TEST_F(LedgerTest, GoesOnFromASnapshotAsIfItHadNeverStoppedAndDoesNotGrow) {
  Ledger restored(setup);
  apply({entry::Prepare{2, kMaxTick}, entry::Place{{{1, {{3, true}, {2, true}, {1}}}}}});
  std::size_t full_size = 0;
  for (Tick from = 0; from < 3 * msg::kMaxTicksBehind; from += 4096) {
    restored.restore(ledger.snapshot());
    for (const Entry& entry : std::vector<Entry>{Seal{0, from, from + 4096, {{from + from % 5, values}}},
                                                 saved(from, from + 4096)}) {
      ledger.apply(entry);
      restored.apply(entry);
    }
    ASSERT_EQ(restored.snapshot(), ledger.snapshot());
    if (from == msg::kMaxTicksBehind) full_size = ledger.snapshot().size();
  }
  // But for where the 32 oldest samples lie, of which OldOutcomes keeps a bounded number.
  EXPECT_LE(ledger.snapshot().size(), full_size + 32 * 12);
  EXPECT_EQ(restored.placement().holders[1].size(), 3);
  // Its slot last held the sample of tick 65,537.
  EXPECT_EQ(restored.outcome(0, 2 * msg::kMaxTicksBehind + 1), kNoSample);
  EXPECT_EQ(restored.outcome(0, 2 * msg::kMaxTicksBehind + 2), fingerprint(values));
}

TEST_F(LedgerTest, DoesNotGrowWithASampleInEveryTick) {
  apply({entry::Prepare{2, kMaxTick}});
  std::size_t full_size = 0;
  for (Tick from = 0; from < 4 * msg::kMaxTicksBehind; from += 4096) {
    Seal seal{0, from, from + 4096};
    for (Tick tick = seal.from; tick < seal.to; ++tick) seal.accepted.push_back({tick, values});
    apply({seal, saved(seal.from, seal.to)});
    if (from == msg::kMaxTicksBehind) full_size = ledger.snapshot().size();
  }
  EXPECT_LE(ledger.snapshot().size(), full_size + 16);
}

TEST_F(LedgerTest, StopsGrowingWithGapsBetweenTheSamples) {
  apply({entry::Prepare{2, kMaxTick}});
  Tick from = 0;
  const auto largest_until = [&](Tick to) {
    std::size_t largest = 0;
    for (; from < to; from += 4096) {
      Seal seal{0, from, from + 4096};
      for (Tick tick = seal.from; tick < seal.to; tick += 4) seal.accepted.push_back({tick, values});
      apply({seal, saved(seal.from, seal.to)});
      largest = std::max(largest, ledger.snapshot().size());
    }
    return largest;
  };
  const std::size_t full_size = largest_until(4 * msg::kMaxTicksBehind);
  EXPECT_LE(largest_until(8 * msg::kMaxTicksBehind), full_size + 16);
}

TEST_F(LedgerTest, KeepsNoMoreSamplesForAnHourOfLatenessThanForMinutesAndRereadsThemAll) {
  constexpr Tick kHour = 3'600'000;
  constexpr Tick kStride = 1000;
  apply({entry::Prepare{2, kMaxTick}});
  const LogIndex first = progress.entries;
  const auto seal_at = [](LogIndex place) {
    Seal seal{0, place * kStride, (place + 1) * kStride};
    for (Tick tick = seal.from; tick < seal.to; tick += 2) seal.accepted.push_back({tick, {1, 1.0F * tick}});
    return seal;
  };
  std::size_t after_minutes = 0;
  for (LogIndex place = 0; place < kHour / kStride; ++place) {
    ledger.apply(seal_at(place));
    if (place == 300) after_minutes = ledger.snapshot().size();
  }
  EXPECT_LT(ledger.snapshot().size(), after_minutes + 64);
  EXPECT_FALSE(ledger.next_to_reread());

  for (Tick from = 0; from < kHour; from += kStride) {
    if (from % (500 * kStride) == 0) ledger.restore(ledger.snapshot());
    while (const auto index = ledger.next_to_reread()) ledger.reread(*index, seal_at(*index - first));
    const Raster samples = ledger.samples(0).since(0);
    ASSERT_LE(samples.to() - samples.from(), kFeedHistory + kMaxUnsavedTicks + kStride);
    ASSERT_EQ(samples.floats_at(from + 2), (std::vector<float>{1, 1.0F * (from + 2)}));
    ASSERT_TRUE(samples.at(from + 3).empty());
    ledger.apply(saved(from, from + kStride));
  }
  EXPECT_TRUE(ledger.backlogs().empty());
}

TEST_F(LedgerTest, KnowsTheOutcomesOfUnsavedTicksHoweverOldUntilThereAreTooMany) {
  const auto seal_until = [&](Tick end, bool with_samples) {
    while (progress.sealed[0] < end) {
      Seal seal{0, progress.sealed[0], progress.sealed[0] + 1000};
      for (Tick tick = seal.from; with_samples && tick < seal.to; ++tick)
        seal.accepted.push_back({tick, values});
      ledger.apply(seal);
    }
  };
  apply({entry::Prepare{2, kMaxTick}, Seal{0, 0, 1000, {{1, values}}}});
  seal_until(1'000'000, false);
  apply({Seal{0, 1'000'000, 1'000'000, {}, {{2, values}}}});
  ledger.restore(ledger.snapshot());
  EXPECT_LE(ledger.oldest_known(0), 0);
  EXPECT_EQ(ledger.outcome(0, 1), fingerprint(values));
  EXPECT_EQ(ledger.outcome(0, 2), kLateSample);
  EXPECT_EQ(ledger.outcome(0, 3), kNoSample);
  seal_until(1'200'000, true);
  EXPECT_EQ(ledger.oldest_known(0), 1'200'000 - 2 * msg::kMaxTicksBehind);
}

}  // namespace
}  // namespace myelin
