#include "control/input_log/input_log_member.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

constexpr LogIndex kEntries = 5 * kChunkPositions;

// Fills the log with notes if it leads, and answers any read with a chunk of them.
struct Founder final : Actor, LogUser {
  Founder(Host& machine, NodeId id, RunId run_id)
      : host(machine),
        run(run_id),
        log(ReplicatedLog::open(host, *this, {id, {0, 1, 2}, layout::input_log(run), run, true})) {}

  void receive(Peer from, ByteView bytes) override {
    const Message message = decode_envelope(bytes).message;
    if (const auto* consensus = std::get_if<msg::Consensus>(&message)) log->receive(from, consensus->message);
    const auto* read = std::get_if<msg::Read>(&message);
    if (read == nullptr) return;
    const msg::Items items{kLogStream, read->from, std::vector(kChunkPositions, note), kEntries};
    host.send(from, Channel::kBulk, encode_envelope({run, items}));
  }
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override {
    for (; log->leadership() != 0 && proposed < std::min(kEntries, applied + 8); ++proposed)
      log->propose(note);
    return log->poll();
  }
  void apply(LogIndex index, const std::shared_ptr<const Bytes>& /*entry*/) override { applied = index + 1; }
  void restore(LogIndex /*next*/, ByteView /*snapshot*/) override { FAIL(); }
  void send(NodeId to, Channel channel, Bytes message) override {
    host.send(to, channel, encode_envelope({run, msg::Consensus{std::move(message)}}));
  }

  Host& host;
  RunId run;
  std::unique_ptr<ReplicatedLog> log;
  Bytes note = encode_entry(entry::Note{});
  LogIndex proposed = 0;
  LogIndex applied = 0;
};

struct Follower final : Actor {
  Follower(Host& host, const Setup& setup) : context(host, 2, std::make_shared<Blueprint>(setup)) {}

  void receive(Peer from, ByteView bytes) override {
    Message message = decode_envelope(bytes).message;
    if (auto* items = std::get_if<msg::Items>(&message)) return member.receive(from, *items);
    member.receive(from, std::get<msg::Consensus>(message));
  }
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override {
    context.begin_poll();
    member.poll();
    return context.wake;
  }

  RunContext context;
  InputLogMember member{context, true};
};

// With three machines nobody can take its place, so this may last for the whole run.
TEST(InputLogMember, WithAFullDiskLetsOldEntriesGoAndCopiesThemOnceItCanWrite) {
  myelin::Setup setup = testing::example_setup();
  setup.nodes.pop_back();
  sim::World world(1, 3);
  for (const NodeId id : {0, 1})
    world[id].start([&](Host& host) { return std::make_unique<Founder>(host, id, setup.id); });
  world[2].files().full = true;
  world[2].start([&](Host& host) { return std::make_unique<Follower>(host, setup); });
  const InputLogMember& member = static_cast<Follower*>(world[2].actor())->member;

  ASSERT_TRUE(world.run_until([&] { return member.entries() == kEntries; }, 60 * kSecond));
  world.run_for(10 * kMillisecond);
  EXPECT_FALSE(member.recent_items(2 * kChunkPositions));

  world[2].files().full = false;
  world.run_for(10 * kSecond);
  EXPECT_TRUE(member.settled());
  for (LogIndex from = 0; from < kEntries; from += kChunkPositions)
    EXPECT_EQ(read_chunk(world[2].files(), setup.id, kLogStream, from).size(), kChunkPositions);
}

TEST(InputLogMember, IsSettledOnlyOnceItsDiskAloneShowsAllThatItApplied) {
  myelin::Setup setup = testing::example_setup();
  setup.nodes.pop_back();
  sim::World world(1, 3);
  for (const NodeId id : {0, 1})
    world[id].start([&](Host& host) { return std::make_unique<Founder>(host, id, setup.id); });
  world[2].start([&](Host& host) { return std::make_unique<Follower>(host, setup); });
  const InputLogMember& member = static_cast<Follower*>(world[2].actor())->member;

  const auto shown_if_settled = [&] {
    if (member.entries() == 0 || !member.settled()) return false;
    Files* const disk = &world[2].files();
    const StoredLog log = read_stored_log({&disk, 1}, layout::input_log(setup.id), setup.id);
    EXPECT_GE(log.first + std::ssize(log.entries), member.entries());
    return member.entries() >= 100 || HasFailure();
  };
  EXPECT_TRUE(world.run_until(shown_if_settled, 60 * kSecond));
}

TEST(InputLogMember, ThatFollowsForgetsTheClockInASuspend) {
  testing::LoneNode node;
  InputLogMember member(node.context, true);
  const auto run = [&] { node.run_for(10 * kMillisecond, [&] { member.poll(); }); };
  run();
  node.context.start_clock({1, 0}, node.context.now);
  run();
  ASSERT_TRUE(node.context.clock.knows(1));
  node.suspended = 2 * kSecond;
  run();
  EXPECT_FALSE(node.context.clock.knows(1));
  node.context.trust_clock();
  run();
  EXPECT_TRUE(node.context.clock.knows(1));
}

TEST(InputLogMember, ThatSleptAndStillLeadsTakesTheTimeFromANodeThatStayedAwake) {
  std::array<testing::LoneNode, 2> nodes;
  RunContext& context = nodes[0].context;
  RunContext followers(nodes[1].context.host, 1, context.run);
  for (testing::LoneNode& node : nodes)
    found_log(node.files(), layout::input_log(context.run->id), context.run->id, context.run->plan.members);
  InputLogMember leader(context, true);
  InputLogMember follower(followers, true);
  const auto deliver = [&](NodeId from, InputLogMember& to) {
    for (auto& [peer, message] : std::exchange(nodes[from].sent, {})) {
      if (auto* consensus = std::get_if<msg::Consensus>(&message); consensus != nullptr && peer == 1 - from)
        to.receive(from, *consensus);
    }
  };
  for (int turn = 0; turn < 100; ++turn) {
    nodes[0].run_for(kMillisecond, [&] { deliver(1, leader), leader.poll(); });
    nodes[1].run_for(kMillisecond, [&] { followers.update_now(), deliver(0, follower), follower.poll(); });
  }
  ASSERT_TRUE(context.has_clock());
  const auto step_at_a_report_that_is_ahead = [&] {
    const Nanos before = context.run_time();
    msg::Reports reports;
    reports.reports.push_back({.reading = {context.progress.clock, before + 2 * kSecond}});
    reports.reports.front().usage.node = 2;
    leader.receive(2, reports);
    return context.run_time() - before;
  };
  EXPECT_EQ(step_at_a_report_that_is_ahead(), 0);
  nodes[0].suspended = 2 * kSecond;
  EXPECT_EQ(step_at_a_report_that_is_ahead(), 2 * kSecond);
}

TEST(InputLogMember, ThatSleptAsLeaderDoubtsTheClockOnlyIfItIsSoonDeposed) {
  const auto knows_it_once_deposed = [](Nanos after) {
    RunClock clock;
    clock.start({1, 0}, 0);
    clock.wake(kSecond);
    clock.keep(kSecond);
    clock.doubt(kSecond + after);
    return clock.knows(1);
  };
  EXPECT_FALSE(knows_it_once_deposed(100 * kMillisecond));
  EXPECT_TRUE(knows_it_once_deposed(5 * kSecond));
}

}  // namespace
}  // namespace myelin
