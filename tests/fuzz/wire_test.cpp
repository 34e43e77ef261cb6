// Damaged and forged messages, into running nodes.
#include <gtest/gtest.h>

#include "fuzz/mutate.h"
#include "fuzz/small_run.h"
#include "unit/protocol/example.h"

namespace myelin::fuzz {
namespace {

using sim::Random;

Setup short_setup(std::uint32_t copies = 2) {
  Setup setup = testing::example_setup();
  setup.options.end = 400;
  setup.options.copies = copies;
  return setup;
}

std::vector<std::vector<Bytes>> record_of(SmallRun& run, const Setup& setup) {
  const StoredRun stored(std::make_shared<Setup>(setup), run.disks());
  EXPECT_EQ(stored.progress().phase, Phase::kFinished) << stored.progress().failure;
  EXPECT_EQ(stored.progress().saved, setup.options.end);
  return {stored.read(1, {0, 0}).items, stored.read(1, {1, 0}).items};
}

// One of each kind that a node takes from a client, and some that it must not.
std::vector<Message> client_messages(const Setup& setup) {
  Setup other = setup;
  other.id += 1;
  return {msg::Subscribe{{{3, msg::kFromNow}, {3, 100}}},
          msg::Offers{0, {{{3, {0.5, 0.5}}}, {{300, {1, 2}}}}},
          msg::Read{1, 64},
          msg::Read{kLogStream, 5},
          msg::Resume{1, 200, true},
          msg::StatusRequest{1, 0, true},
          msg::SetupRequest{},
          msg::Open{setup_file(other), true},
          msg::Invite{true},
          msg::Frames{{{0, 0, 4, {}}}},
          msg::Reports{{{.failure = "made up"}}},
          msg::Bulletin{.progress = initial_progress(setup), .members = {0, 1, 2}}};
}

// A client has the right to stop the run, and to give a sample for a tick that has none.
bool may_change_the_run(const Bytes& bytes) {
  try {
    const Message message = decode_envelope(bytes).message;
    const auto is_new = [](const msg::Offer& offer) {
      return offer.sample.tick % 3 != 0 && offer.sample.values.size() == 2;
    };
    const auto* offers = std::get_if<msg::Offers>(&message);
    return std::holds_alternative<msg::Stop>(message) ||
           (offers != nullptr && std::ranges::any_of(offers->offers, is_new));
  } catch (const DecodeError&) {
    return false;
  }
}

TEST(FuzzWire, NothingThatAClientSendsHarmsTheRun) {
  const myelin::Setup setup = short_setup();
  SmallRun calm(setup, 0);
  calm.begin();
  ASSERT_TRUE(calm.finish());
  const auto expected = record_of(calm, setup);
  ASSERT_EQ(expected[0].size(), 13);

  const std::vector<Message> messages = client_messages(setup);
  for_each_seed(10, [&](Random& random) {
    SmallRun run(setup, random.next());
    run.begin();
    int refused = 0;
    for (int sent = 0; sent < 5000; ++sent) {
      run.world().run_for(80 * kMicrosecond);
      const Bytes message = mutate_value(encode_envelope({setup.id, random.pick(messages)}), random);
      if (may_change_the_run(message)) continue;
      refused += run.deliver(random.below(4), SmallRun::kClient + 1 + refused, message) ? 0 : 1;
    }
    EXPECT_GT(refused, 0);
    ASSERT_TRUE(run.finish());
    EXPECT_EQ(record_of(run, setup), expected);
  });
}

TEST(FuzzWire, AResumeFromBeforeTheEndDoesNotRestartTheRun) {
  const auto setup = std::make_shared<myelin::Setup>(short_setup());
  SmallRun run(*setup, 0);
  run.begin();
  ASSERT_TRUE(run.finish());
  const std::uint64_t clock = StoredRun(setup, run.disks()).progress().clock;
  const auto saved_after = [&](const msg::Resume& resume) {
    run.command(resume);
    run.world().run_for(5 * kSecond);
    return StoredRun(setup, run.disks()).progress().saved;
  };
  EXPECT_EQ(saved_after({.after_clock = clock, .end = 600, .even_if_over = false}), setup->options.end);
  EXPECT_EQ(saved_after({.after_clock = clock, .end = 600, .even_if_over = true}), 600);
}

using Seen = std::map<std::size_t, std::size_t>;  // how many messages of each kind

void forge_traffic(SmallRun& run, Random& random, bool consensus, Seen& seen) {
  run.on_message = [&, consensus](NodeId to, Peer from, ByteView message) {
    const Message original = decode_envelope(message).message;
    if (std::holds_alternative<msg::Consensus>(original) != consensus) return;
    // Rare kinds get their share.
    if (!random.chance(0.02 + 1.0 / static_cast<double>(++seen[original.index()]))) return;
    run.deliver(to, from, mutate_value({message.begin(), message.end()}, random));
  };
}

void forge_a_short_run(Random& random, bool consensus) {
  SmallRun run(short_setup(random.between(1, 2)), random.next());
  run.begin();
  Seen seen;
  forge_traffic(run, random, consensus, seen);
  run.world().run_for(250 * kMillisecond);
  const NodeId emptied = random.below(3);
  run.world()[emptied].kill();
  run.world()[emptied].files() = sim::Disk(run.world());
  run.start(emptied);
  run.finish(600 * kMillisecond);
  EXPECT_FALSE(seen.empty());
}

// Nodes believe each other, so a well-formed lie may stall or fail the run.
TEST(FuzzWire, NothingThatANodeSendsEndsAProcess) {
  for_each_seed(150, [](Random& random) { forge_a_short_run(random, false); });
}

TEST(FuzzWire, NoForgedCheckpointOrChunkEndsAProcess) {
  myelin::Setup setup = testing::example_setup();
  setup.options.end = 2 * kChunkTicks + 400;
  SmallRun original(setup, 0);
  original.begin();
  ASSERT_TRUE(original.finish());
  const std::uint64_t clock =
      StoredRun(std::make_shared<myelin::Setup>(setup), original.disks()).progress().clock;
  std::size_t chunks = 0;
  for_each_seed(40, [&](Random& random) {
    SmallRun run(setup, random.next());
    // Node 1 has lost its disk, and with it a copy of both modules.
    for (const NodeId node : {0, 2, 3}) run.world()[node].files() = original.world()[node].files();
    Seen seen;
    forge_traffic(run, random, false, seen);
    run.resume(clock, setup.options.end + 100);
    chunks += seen[Message(msg::Items{}).index()];
  });
  EXPECT_GT(chunks, 0);
}

TEST(FuzzWire, AForgedVoteAtWorstEndsAMemberAtOneOfItsChecks) {
  for_each_seed(60, [](Random& random) { let_members_stop([&] { forge_a_short_run(random, true); }); });
}

}  // namespace
}  // namespace myelin::fuzz
