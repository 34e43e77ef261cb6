#include "protocol/checks.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "unit/protocol/example.h"

namespace myelin {
namespace {

using testing::example_setup;

TEST(SetupFile, RoundTripsAndRefusesDamage) {
  Bytes file = setup_file(example_setup());
  EXPECT_EQ(setup_file(read_setup_file(file)), file);
  file[file.size() / 2] ^= 1;
  EXPECT_THROW(read_setup_file(file), DecodeError);
}

TEST(SetupFile, RefusesPartsThatDoNotFit) {
  using myelin::Setup;
  const std::vector<void (*)(Setup&)> faults{[](Setup& setup) { setup.plan.members = {0, 1, 1}; },
                                             [](Setup& setup) { setup.plan.homes[0] = {0, 4}; },
                                             [](Setup& setup) { setup.nodes[1].machine = 0; },
                                             [](Setup& setup) { setup.nodes[1].threads = 0; },
                                             [](Setup& setup) { setup.nodes[1].name = "../elsewhere"; },
                                             [](Setup& setup) { setup.options.copies = 0; },
                                             [](Setup& setup) { setup.options.link_jitter = -kSecond; },
                                             [](Setup& setup) { setup.options.link_loss = 2; },
                                             [](Setup& setup) { setup.options.first_tick = kBlockTicks; },
                                             [](Setup& setup) { setup.options.sensor_modes.clear(); }};
  for (std::size_t fault = 0; fault < faults.size(); ++fault) {
    Setup setup = example_setup();
    faults[fault](setup);
    EXPECT_THROW(read_setup_file(setup_file(setup)), DecodeError) << fault;
  }
}

TEST(Envelope, LimitsItsValuesAndNotItsBytes) {
  const Bytes many = encode_envelope({1, msg::Subscribe{std::vector<msg::Want>(kMaxClientValues / 2)}});
  EXPECT_THROW(decode_envelope(many, kMaxClientValues), DecodeError);
  EXPECT_EQ(std::get<msg::Subscribe>(decode_envelope(many).message).wants.size(), kMaxClientValues / 2);

  const Bytes large = encode_envelope({1, msg::Open{Bytes(8 * kMaxClientValues)}});
  EXPECT_EQ(std::get<msg::Open>(decode_envelope(large, kMaxClientValues).message).setup_file.size(),
            8 * kMaxClientValues);
}

TEST(Checks, RefuseMessagesThatNameWhatTheRunLacks) {
  const Blueprint run(example_setup());
  const msg::Bulletin good{.progress = initial_progress(run), .members = {3, 1, 2}};
  EXPECT_NO_THROW(check_message(run, good));
  const auto pair = [](const msg::Pair& paired) { return msg::Reports{.reports = {{}}, .pairs = {paired}}; };
  check_message(run, pair({.other = {1}, .modules = {1}, .quiet = true}));
  const auto bulletin = [&](void (*change)(msg::Bulletin&)) {
    msg::Bulletin changed = good;
    change(changed);
    return changed;
  };
  const std::vector<Message> bad{
      msg::Read{2, 0},
      msg::Read{0, -1},
      msg::Offers{.sensor = 1},
      msg::Resume{.end = INT64_MAX},
      msg::Fetch{0, 5},
      msg::Shipment{.blocks = {nullptr}},
      msg::Shipment{.blocks = {testing::block_at(0)}},  // without its intake
      msg::Reports{},
      msg::Reports{{{.usage = {.node = 4}}}},
      msg::Reports{{{.copies = {{{.module = 1}}, {{.module = 0}}}}}},
      msg::Reports{{{.copies = {{{.held = INT64_MAX}}}}}},
      msg::Reports{{{.round_trip = INT64_MIN}}},
      bulletin([](msg::Bulletin& changed) { changed.notices = {{.relay = 4}}; }),
      bulletin([](msg::Bulletin& changed) { changed.members[0] = 4; }),
      bulletin([](msg::Bulletin& changed) { changed.progress.saved = INT64_MAX; }),
      bulletin([](msg::Bulletin& changed) { changed.progress.origin = INT64_MIN; }),
      bulletin([](msg::Bulletin& changed) { changed.placement.moves = {{1, {.module = 1}}}; }),
      bulletin([](msg::Bulletin& changed) { changed.notices = {{.mirror = 1, .modules = {0}}}; }),
      pair({.one = {1}, .other = {1}, .quiet = true}),
      pair({.other = {4}, .quiet = true}),
      pair({.other = {1}}),
      pair({.other = {1}, .reports = {{}, {}}}),
      pair({.other = {1}, .modules = {2}, .quiet = true}),
      pair({.other = {1}, .modules = {0}, .blocks = {{.to = 1, .lateness_us = {0}}}, .quiet = true})};
  for (std::size_t index = 0; index < bad.size(); ++index)
    EXPECT_THROW(check_message(run, bad[index]), DecodeError) << index;
}

TEST(Feeds, ALinkCarriesOnlyTheSpikesOfItsSenders) {
  const Blueprint run(example_setup());
  const Feed& link = run.feeds[run.feeds.into(0).front()];
  ASSERT_EQ(describe(link, run.model), "link leg -> eye");
  const auto carry = [&](const std::vector<NeuronId>& fired) {
    Raster spikes;
    spikes.push(fired);
    link.decode(link.encode(spikes), 0, 1, spikes);
    return spikes.count();
  };
  EXPECT_EQ(carry({2, 5}), 2);
  EXPECT_THROW(carry({1, 2}), DecodeError);
  EXPECT_THROW(carry({5, 6}), DecodeError);
}

}  // namespace
}  // namespace myelin
