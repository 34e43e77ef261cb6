#include "base/errors.h"
#include "client/reports/diagnosis.h"
#include "harness.h"
#include "protocol/large_messages.h"

namespace myelin::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Role = msg::Status::Role;
using View = ClientTest;

TEST_F(View, AStaleNodeCannotEndTheRunBeforeTheOthersAnswer) {
  progress.phase = Phase::kFinished;
  from(3, status(Role::kWorker));
  EXPECT_FALSE(client.cluster().ended());
  announce(64);
  EXPECT_TRUE(client.cluster().known());
  EXPECT_FALSE(client.cluster().ended());
}

TEST_F(View, AReaderOfALiveRunAsksOnlyTheMembers) {
  client.cluster().ask_members_first();
  poll();
  for (int round = 0; round < 40; ++round, pass(25 * kMillisecond)) announce(64);
  EXPECT_TRUE(client.cluster().certain());
  EXPECT_THAT(receivers<msg::StatusRequest>(), ::testing::Not(Contains(3)));
}

TEST_F(View, AReaderAsksEveryNodeOnceAMemberSaysThatTheRunIsOver) {
  client.cluster().ask_members_first();
  poll();
  EXPECT_THAT(receivers<msg::StatusRequest>(), ::testing::Not(Contains(3)));
  progress.phase = Phase::kFinished;
  from(1, status(Role::kWorker));
  from(kLeader, status(Role::kLeader));
  EXPECT_THAT(receivers<msg::StatusRequest>(), Contains(3));
  EXPECT_FALSE(client.cluster().certain());
}

TEST_F(View, AReaderAsksEveryNodeIfTheMembersAreSilent) {
  client.cluster().ask_members_first();
  poll();
  pass(250 * kMillisecond);
  EXPECT_THAT(receivers<msg::StatusRequest>(), Contains(3));
}

TEST_F(View, CutFromTheLeaderItGoesByAFollowersClockUnlessThatLags) {
  announce(64);
  pass(3 * kSecond);
  const auto tick_after_a_reading = [&](Nanos ahead) {
    msg::Status relayed = status(Role::kWorker);
    relayed.leader = kLeader;
    relayed.reading.time += ahead;
    from(1, relayed);
    return client.cluster().tick(host.time);
  };
  EXPECT_EQ(tick_after_a_reading(2 * kSecond), 5000);
  EXPECT_EQ(tick_after_a_reading(kSecond), 5000);
}

TEST_F(View, ArchivesAreBelievedOnceEveryoneHasHadASay) {
  progress.phase = Phase::kFinished;
  for (const NodeId node : {0, 1, 2}) from(node, status(Role::kArchive));
  EXPECT_FALSE(client.cluster().known());
  client.disconnected(3);
  poll();
  EXPECT_TRUE(client.cluster().ended());
}

TEST_F(View, AnEntryOnOneOfThreeDisksIsLeftToTheNextLeader) {
  progress.entries = 5;
  const auto answer_after_a_restart = [&](NodeId node, std::int64_t entries) {
    msg::Status restarted = status(Role::kWorker);
    restarted.replica.voting = false;
    restarted.replica.readable = std::get<4>(restarted.replica.position) = entries;
    from(node, restarted);
  };
  for (const NodeId node : {0, 1, 2}) answer_after_a_restart(node, node == 0 ? 6 : 5);
  pass(3 * kSecond);
  EXPECT_FALSE(client.cluster().certain());
  announce(32);
  EXPECT_TRUE(client.cluster().certain());
}

TEST_F(View, LoneEntriesThatNobodyWillCopyPutOnlyWhatTheyHoldInDoubt) {
  progress.entries = 5;
  std::vector<ReplicaState> logs(4, status(Role::kArchive).replica);
  for (ReplicaState& log : logs) log.readable = std::get<4>(log.position) = &log == logs.data() ? 6 : 5;
  ClusterView& view = client.cluster();
  const Placement placed = view.placement();
  logs[0].sealed_at_end = 1000;
  view.turn_to_disks(progress, placed, {0, 1, 2}, logs);
  EXPECT_TRUE(view.certain());
  EXPECT_EQ(view.doubt_of_inputs(progress.sealed[0]), "");
  EXPECT_THAT(view.doubt_of_inputs(kMaxTick), ::testing::HasSubstr("cannot be copied"));
  logs[0].saved_at_end = progress.saved + 10;
  view.turn_to_disks(progress, placed, {0, 1, 2}, logs);
  EXPECT_FALSE(view.certain());
}

TEST_F(View, ADeposedLeaderMovesNothingBack) {
  announce(32);
  const msg::Status old = status(Role::kLeader);
  announce(64);
  from(0, old);
  EXPECT_EQ(client.cluster().progress().saved, 64);
  EXPECT_EQ(client.cluster().leader(), kLeader);
}

TEST_F(View, AsksTheOtherMembersWhenTheLeaderIsSilent) {
  announce(0);
  host.sent.clear();
  pass(60 * kMillisecond);
  EXPECT_THAT(receivers<msg::StatusRequest>(), ElementsAre(kLeader, kLeader));
  pass(100 * kMillisecond);
  EXPECT_THAT(receivers<msg::StatusRequest>(), Contains(0));
}

TEST_F(View, OverALongTripOnlyALiveClientAsksAgainBeforeTheAnswer) {
  announce(0);
  for (const bool surveying : {false, true}) {
    client.cluster().survey(surveying);
    msg::Status late = status(Role::kLeader);
    late.request_sent -= 200 * kMillisecond;
    from(kLeader, late);
    host.sent.clear();
    pass(500 * kMillisecond);
    const auto asked = std::ranges::count(receivers<msg::StatusRequest>(), kLeader);
    EXPECT_TRUE(surveying ? asked <= 1 : asked >= 19) << asked;
  }
  pass(500 * kMillisecond);
  EXPECT_THAT(receivers<msg::StatusRequest>(), Contains(kLeader)) << "it may have been lost";
}

TEST_F(View, TheTickFollowsTheRunsClockUpToTheEnd) {
  announce(0);
  EXPECT_EQ(client.cluster().tick(host.time + 41'500 * kMicrosecond), 41);
  EXPECT_EQ(client.cluster().tick(host.time + 1000 * kSecond), setup->options.end);
}

TEST_F(View, TheTickKeepsItsPlaceWhileNewMembersReadTheirLog) {
  const Progress running = progress;
  announce(640, Phase::kFinished);
  pass(3 * kSecond);
  progress = running;
  msg::Status reading = status(Role::kWorker);
  reading.reading = {};
  reading.replica.generation = 1;
  for (const NodeId node : {0, 1}) from(node, reading);
  ASSERT_EQ(client.cluster().generation(), 1);
  EXPECT_EQ(client.cluster().time(host.time), std::nullopt);
  EXPECT_EQ(client.cluster().tick(host.time), 640);
}

TEST_F(View, RefusesAStatusThatNamesUnknownNodes) {
  msg::Status wrong = status(Role::kLeader);
  wrong.placement = Placement{1, {{{99, true}}}};
  EXPECT_THROW(from(kLeader, wrong), DecodeError);
}

TEST_F(View, ANodeThatMayHaveRestartedDoesNotFoundTheRun) {
  client.commands().open(true);
  from(0, status(Role::kStranger));
  EXPECT_TRUE(take_sent<msg::Open>().at(0).second.founding);
  client.disconnected(0);
  from(0, status(Role::kStranger));
  EXPECT_FALSE(take_sent<msg::Open>().at(0).second.founding);
  from(0, msg::Opened{});
  pass(5 * kSecond);
  EXPECT_THAT(take_sent<msg::Open>(), IsEmpty());
}

TEST_F(View, ARestartedFounderIsOpenedOnceTheOnlyOtherHasSaidThatTheLogHasNotBegun) {
  msg::Status opening = status(Role::kStranger);
  opening.replica = {};
  client.commands().open(true);
  for (const NodeId node : {0, 1}) from(node, opening);
  EXPECT_THAT(receivers<msg::Open>(), ElementsAre(0, 1));
  host.sent.clear();
  client.disconnected(1);
  from(1, opening);
  EXPECT_THAT(take_sent<msg::Open>(), IsEmpty());
  msg::Status founded = status(Role::kWorker);
  founded.replica.voting = true;
  founded.replica.position = {};
  from(0, founded);
  const auto opens = take_sent<msg::Open>();
  ASSERT_EQ(opens.size(), 1);
  EXPECT_EQ(opens[0].first, 1);
  EXPECT_TRUE(opens[0].second.founding);
}

// Plays nodes that fetch at once what they get notice of, and returns those that then have an Open.
std::vector<NodeId> fetch_opens(ScriptedHost& host, Client& sender, RunId run) {
  ScriptedHost node;
  LargeMessages large(node);
  std::vector<NodeId> opened;
  while (!host.sent.empty()) {
    for (const auto& [to, message] : std::exchange(host.sent, {})) {
      const auto* piece = std::get_if<msg::ParcelPiece>(&message);
      if (piece == nullptr) continue;
      const std::optional<Bytes> whole = large.receive(to, run, *piece);
      if (whole && std::holds_alternative<msg::Open>(decode_envelope(*whole).message)) opened.push_back(to);
    }
    large.poll();
    for (const auto& [from, request] : std::exchange(node.sent, {}))
      sender.receive(from, encode_envelope({run, request}));
    sender.poll();
  }
  return opened;
}

TEST_F(View, ALargeOpenForAFounderIsServedOnlyOverTheFirstConnection) {
  myelin::Setup large = small_setup();
  large.model.projections.emplace_back().list.packed.resize(500'000);
  Client sender(host, std::make_shared<myelin::Setup>(large));
  sender.commands().open(true);
  sender.receive(0, encode_envelope({large.id, status(Role::kStranger)}));
  sender.poll();
  const msg::ParcelName first = take_sent<msg::ParcelPiece>().at(0).second.parcel;
  sender.disconnected(0);
  sender.receive(0, encode_envelope({large.id, msg::ParcelRequest{first}}));
  sender.poll();
  const auto pieces = take_sent<msg::ParcelPiece>();
  ASSERT_EQ(pieces.size(), 1);
  EXPECT_NE(pieces[0].second.parcel, first);
}

TEST_F(View, NodesThatStopFetchingALargeSetupKeepItFromNoOther) {
  myelin::Setup large = small_setup();
  large.model.projections.emplace_back().list.packed.resize(500'000);
  ASSERT_GT(large.nodes.size(), 3);
  Client sender(host, std::make_shared<myelin::Setup>(large));
  sender.commands().open(true);
  const auto offered_to_the_fourth = [&] {
    host.time += 3 * kSecond;
    for (const NodeId node : {0, 1, 2, 3})
      sender.receive(node, encode_envelope({large.id, status(Role::kStranger)}));
    sender.poll();
    return std::ranges::any_of(take_sent<msg::ParcelPiece>(), [](const auto& to) { return to.first == 3; });
  };
  EXPECT_FALSE(offered_to_the_fourth());
  EXPECT_FALSE(offered_to_the_fourth());
  EXPECT_TRUE(offered_to_the_fourth());
}

TEST_F(View, ALargeSetupIsNotQueuedBehindItself) {
  myelin::Setup large = small_setup();
  large.model.projections.emplace_back().list.packed.resize(500'000);
  Client sender(host, std::make_shared<myelin::Setup>(large));
  const auto opens_a_while_later = [&] {
    host.time += 2 * kSecond;
    sender.receive(0, encode_envelope({large.id, status(Role::kStranger)}));
    sender.poll();
    return fetch_opens(host, sender, large.id);
  };
  sender.commands().open(true);
  EXPECT_THAT(opens_a_while_later(), ElementsAre(0));
  host.unsent_bytes = 1'000'000;
  EXPECT_THAT(opens_a_while_later(), IsEmpty());
  host.unsent_bytes = 0;
  EXPECT_THAT(opens_a_while_later(), ElementsAre(0));
}

TEST_F(View, ALargeSetupGetsTimeToBeStored) {
  myelin::Setup large = small_setup();
  large.model.projections.emplace_back().list.packed.resize(2'500'000);
  Client sender(host, std::make_shared<myelin::Setup>(large));
  sender.commands().open(true);
  for (const std::size_t opens : {1, 0, 1}) {
    host.time += 2 * kSecond;
    sender.receive(0, encode_envelope({large.id, status(Role::kStranger)}));
    sender.poll();
    EXPECT_EQ(fetch_opens(host, sender, large.id).size(), opens);
  }
}

TEST_F(View, ANewcomerBelievesTheEndOfTwoMembersOnceTheOthersHaveHadTheirTime) {
  progress.phase = Phase::kFinished;
  progress.end = 0;
  from(1, status(Role::kWorker));
  from(kLeader, status(Role::kLeader));
  pass(1900 * kMillisecond);
  EXPECT_FALSE(client.cluster().ended());
  pass(200 * kMillisecond);
  EXPECT_TRUE(client.cluster().ended());
}

TEST_F(View, TheLeadersWordAloneIsNeverCertain) {
  from(kLeader, status(Role::kLeader));
  pass(10 * kSecond);
  EXPECT_FALSE(client.cluster().certain());
  from(1, status(Role::kWorker));
  EXPECT_TRUE(client.cluster().certain());
}

TEST_F(View, StopIsRepeatedUntilTheRunIsOver) {
  announce(0);
  client.commands().stop();
  poll();
  pass(30 * kMillisecond);
  EXPECT_THAT(receivers<msg::Stop>(), ElementsAre(0, 1, 2, 0, 1, 2));
  announce(0, Phase::kFinished);
  pass(kSecond);
  EXPECT_THAT(receivers<msg::Stop>(), IsEmpty());
}

TEST_F(View, AStopNamesItsClockAndALaterResumeEndsIt) {
  announce(0);
  client.commands().stop();
  poll();
  EXPECT_EQ(take_sent<msg::Stop>().at(0).second.clock, progress.clock);
  client.commands().resume({.after_clock = progress.clock, .end = 100});
  pass(kSecond);
  EXPECT_THAT(receivers<msg::Stop>(), IsEmpty());
}

TEST(Diagnosis, CountsOnlySoundCopiesOfEachRange) {
  const std::vector<NodeHealth> nodes{
      {.up = true, .trouble = "disk failed", .copies = {{.computed = 9999, .live = true, .durable = 9000}}},
      {.up = true, .copies = {{.computed = 9100, .live = true, .waiting_for = 0, .durable = 9024}}},
      {.up = true, .copies = {{.durable = 8992, .gap_from = 0, .gap_to = 4096}}},
      {}};
  const ModuleHealth health = diagnose(small_setup(), nodes, 9000).at(0);
  EXPECT_THAT(health.thin, ElementsAre(ThinRange{0, 0, 4096, 1}, ThinRange{0, 8992, 9000, 1}));
  EXPECT_EQ(health.computing, 1);
  EXPECT_EQ(health.computed, 9100);
  EXPECT_EQ(health.synced_twice, 8992);
}

}  // namespace
}  // namespace myelin::testing
