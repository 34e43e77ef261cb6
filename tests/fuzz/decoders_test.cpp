// Each decoder alone: it refuses its input, or gives something that keeps its promises.
#include <gtest/gtest.h>

#include <sstream>

#include "base/codec.h"
#include "control/input_log/ledger.h"
#include "engine/lockstep.h"
#include "fuzz/mutate.h"
#include "fuzz/small_run.h"
#include "model/load.h"
#include "model/synapse_file.h"
#include "unit/model/learning_example.h"
#include "unit/protocol/example.h"

namespace myelin::fuzz {
namespace {

using sim::Random;

// Some inputs must pass and some must not, or the mutations test little.
template <class Refusal = DecodeError>
void fuzz(std::uint64_t seeds, const std::function<void(Random&)>& trial) {
  int taken = 0;
  int refused = 0;
  for_each_seed(seeds, [&](Random& random) {
    try {
      trial(random);
      ++taken;
    } catch (const Refusal&) {
      ++refused;
    }
  });
  EXPECT_GT(taken, 0);
  EXPECT_GT(refused, 0);
}

TEST(FuzzDecoders, Spikes) {
  fuzz(20'000, [](Random& random) {
    const auto width = static_cast<NeuronId>(random.spread(1, 1 << 24));
    const Tick ticks = random.spread(1, 40);
    Raster spikes;
    for (Tick tick = 0; tick < ticks; ++tick) {
      std::set<NeuronId> fired;
      for (auto left = random.below(5); left > 0; --left) fired.insert(random.below(width));
      spikes.push(std::vector(fired.begin(), fired.end()));
    }
    const auto encoder = random.chance(0.5) ? encode_spikes : encode_link_spikes;
    decode_spikes(mutate_bytes(encoder(spikes, width), random), 0, ticks, width, spikes);
    ASSERT_EQ(spikes.to(), ticks);
    for (Tick tick = 0; tick < ticks; ++tick) {
      const auto fired = spikes.at(tick);
      EXPECT_EQ(std::ranges::adjacent_find(fired, std::greater_equal()), fired.end());
      EXPECT_TRUE(fired.empty() || fired.back() < width);
    }
  });
}

TEST(FuzzDecoders, Values) {
  fuzz(5000, [](Random& random) {
    Raster values;
    for (int tick = 0; tick < 6; ++tick) values.push(std::vector<std::uint32_t>(random.one_of({0, 3}), 1));
    const Bytes bytes = mutate_bytes(encode_values(values), random);
    decode_values(bytes, 0, 6, 3, values);
    EXPECT_EQ(encode_values(values), bytes);
  });
}

TEST(FuzzDecoders, SynapseFile) {
  const std::string text = "source,target,\"weight\",delay,note\r\n0,1,-0.5,1,\"a,\nb\"\n9, 4 ,1e3,255.0,\n";
  fuzz<InputError>(20'000, [&](Random& random) {
    const Bytes bytes = mutate_bytes({text.begin(), text.end()}, random);
    std::istringstream in({bytes.begin(), bytes.end()});
    const SynapseList list = read_synapse_file(in, "file", {.sources = 10, .targets = 5, .rows = 100});
    for (const NeuronId source : list.sources) EXPECT_LT(source, 10);
    for (const std::uint64_t packed : list.packed) {
      const ListedSynapse synapse = unpacked(packed);
      EXPECT_TRUE(synapse.target < 5 && synapse.delay >= 1 && std::isfinite(synapse.weight));
    }
  });
}

TEST(FuzzDecoders, Checkpoint) {
  const auto run = std::make_shared<Blueprint>(testing::example_setup());
  Serial serial;
  const auto build = [&] { return Engine::build(run->model, run->wiring, 0, {}, serial); };
  const auto step = [&](Engine& engine) {
    TickOutput output;
    for (int tick = 0; tick < 20; ++tick) {
      LinkSpikes link{engine.tick() - run->feeds[1].reach};
      if (link.sent >= 0) link.neurons = {2, 5};
      engine.step({{link}, {{0.5, 1}}}, output, serial);
      EXPECT_TRUE(output.fired.empty() || output.fired.back() < 12);
    }
  };
  const auto original = build();
  step(*original);
  const Bytes state = original->save({});
  std::uint64_t length = 0;
  std::memcpy(&length, state.data(), sizeof length);
  const auto arrays = state.begin() + sizeof length + length;

  fuzz(3000, [&](Random& random) {
    const Bytes header = mutate_value({state.begin() + sizeof length, arrays}, random);
    Bytes mutated;
    append(mutated, bytes_of(std::vector{header.size()}));
    append(mutated, header);
    append(mutated, {arrays, state.end()});
    const auto engine = build();
    engine->load(random.chance(0.5) ? mutated : mutate_bytes(state, random));
    step(*engine);
  });
}

TEST(FuzzDecoders, LedgerSnapshotAndEntries) {
  const myelin::Setup setup = testing::example_setup();
  const std::vector<Entry> history{
      entry::Prepare{1, 100},
      entry::Start{5, 6},
      entry::Seal{0, 0, 8, {{1, {1, 2}}, {4, {3, 4}}}},
      entry::Seal{0, 8, 30, {{9, {1, 2}}}, {{2, {0, 0}}}},
      entry::Save{0, 32, {}, {}, {{1, 1, 7}}, 50, {{1, 9, {1, 2, 3}}}, {5, 6}, {{1, 2}}},
      entry::Place{{{1, {{3, true}, {2, true}}}}},
      entry::Seal{0, 30, 31},
      entry::Stop{}};
  fuzz(10'000, [&](Random& random) {
    Ledger ledger(setup);
    const std::size_t chosen = random.below(history.size());
    const bool in_snapshot = random.chance(0.5);
    for (std::size_t index = 0; index < history.size(); ++index) {
      const Bytes entry = encode_entry(history[index]);
      if (index == chosen && in_snapshot) ledger.restore(mutate_value(ledger.snapshot(), random));
      ledger.apply(decode_entry(index == chosen && !in_snapshot ? mutate_value(entry, random) : entry));
    }
    const Raster samples = ledger.samples(0).since(0);
    ASSERT_EQ(samples.to(), ledger.progress().sealed.at(0));
    for (Tick tick = samples.from(); tick < samples.to(); ++tick) {
      EXPECT_TRUE(samples.at(tick).empty() || samples.at(tick).size() == 2);
    }
    for (const auto& holders : ledger.placement().holders) EXPECT_LT(holders.at(1).node, 4);
  });
}

// A node stores a setup before it acts on it, so one that it cannot run would end it at every start.
TEST(FuzzDecoders, NodesCanRunAnySetupThatTheyTake) {
  myelin::Setup original = testing::example_setup();
  original.options.end = 40;
  fuzz(1500, [&](Random& random) {
    myelin::Setup setup = original;
    const auto mutate = [&]<class Part>(Part& part) {
      part = decode<Part>(mutate_value(encode(part), random));
    };
    const auto part = random.below(8);
    if (part == 0) mutate(setup.options);
    if (part == 1) mutate(setup.plan);
    if (part == 2) mutate(setup.nodes);
    if (part > 2) mutate(setup.model);
    read_setup_file(setup_file(setup));
    const auto is_large = [](const Projection& projection) { return projection.synapses() > 1e4; };
    if (std::ranges::any_of(setup.model.projections, is_large)) return;

    SmallRun run(setup, random.next());
    run.start_all();
    run.command(msg::Open{setup_file(setup), true});
    EXPECT_NO_THROW(run.finish(200 * kMillisecond));
  });
}

TEST(FuzzDecoders, EnginesCanRunAnyPlasticityThatPassesTheChecks) {
  const Model original = parse_model(kLearningExample);
  fuzz(3000, [&](Random& random) {
    Model model = original;
    auto& plasticity = model.projections[random.below(model.projections.size())].plasticity;
    plasticity = decode<std::optional<Plasticity>>(mutate_value(encode(plasticity), random));
    check_decoded(model);
    Serial serial;
    Lockstep engines(model, {}, serial, serial);
    engines.samples(0).at(0) = {1, -1};
    while (engines.tick() < 70) EXPECT_NO_THROW(engines.step());
  });
}

}  // namespace
}  // namespace myelin::fuzz
