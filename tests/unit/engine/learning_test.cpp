#include <numbers>

#include "base/hash.h"
#include "unit/engine/learning_rig.h"

namespace myelin::learning_rig {
namespace {

// The `plasticity` of each case, for weights of about 0.5.
const std::map<std::string, std::string> kRules = {
    {"Additive", "rule = 'stdp', w_max = 1, A_plus = 0.1, A_minus = 0.08, delay_is = 'axonal'"},
    {"AdditiveDendritic",
     "rule = 'stdp', w_max = 1, w_min = 0.2, A_plus = 0.1, A_minus = 0.1, delay_is = 'dendritic'"},
    {"Multiplicative",
     "rule = 'stdp', w_max = 1, w_min = 0.1, A_plus = 0.3, A_minus = 0.3, mu_plus = 1, mu_minus = 1, "
     "tau_plus = 7, tau_minus = 35, delay_is = 'axonal'"},
    {"Mixed",
     "rule = 'stdp', w_max = 1, mu_minus = 1, tau_plus = 100, tau_minus = 2, delay_is = 'dendritic'"},
    {"Brief",
     "rule = 'stdp', w_max = 1, A_plus = 0.9, A_minus = 1, mu_plus = 1, tau_plus = 0.5, tau_minus = 0.1, "
     "delay_is = 'dendritic'"},
    {"Guetig",
     "rule = 'stdp', w_max = 1, A_plus = 0.05, A_minus = 0.05, mu_plus = 0.5, mu_minus = 0.4, delay_is = "
     "'axonal'"},
    {"Dopamine",
     "rule = 'dopamine', w_max = 1, A_plus = 0.3, A_minus = 0.3, b = 0.02, tau_n = 50, tau_c = 300, "
     "delay_is = 'dendritic', modulator = {from = 'a.third', delay = 3, channels = 2}"},
    {"DopamineLevel",
     "rule = 'dopamine', w_max = 1, w_min = 0.2, A_plus = 0.2, A_minus = 0.1, tau_c = 20, delay_is = "
     "'axonal', "
     "modulator = {sensor = 'reward'}"},
    {"Teacher",
     "rule = 'teacher', w_max = 1, A_plus = 0.02, A_minus = 0.03, teacher = {from = 'a.third', delay = 2, "
     "channels = 2}"},
    {"Tsodyks", "rule = 'tsodyks', U = 0.2, tau_rec = 80, tau_facil = 150, tau_psc = 3"},
};

// Those that earlier numerics have no pinned digest for.
const std::map<std::string, std::string> kLaterRules = {
    {"Vogels",
     "rule = 'stdp', w_max = 1, A_plus = 0.01, A_minus = -0.01, pre_offset = -0.02, delay_is = 'axonal'"},
    {"AntiHebbian",
     "rule = 'stdp', w_max = 1, w_min = 0.1, A_plus = -0.02, A_minus = -0.02, mu_plus = 1, delay_is = "
     "'dendritic'"},
    {"BothLobesDepress",
     "rule = 'dopamine', w_max = 1, w_min = 0.1, A_plus = -0.1, A_minus = 0.1, tau_c = 40, tau_n = 20, "
     "delay_is = "
     "'axonal', modulator = {from = 'a.third', delay = 1}"},
    {"ManyTeachers",
     "rule = 'teacher', w_max = 1, A_plus = 0.02, A_minus = 0.0005, teacher = {from = 'a', delay = 2, "
     "channels = 1}"},
    {"TsodyksBySynapse",
     "rule = 'tsodyks', U = {uniform = [0.2, 0.2]}, tau_rec = 80, tau_facil = {normal = [150, 0]}, tau_psc = "
     "3"},
};

TEST_P(EachRule, GivesTheReferencesWeightsAtAnyTick) {
  const Model model = small_network(rule());
  Recording recording(model);
  for (const Tick tick : {0, 1, 2, 3, 50, 333, 334, 335, 701, 960, 1200, 1999, 2301, 2600}) {
    while (recording.run.tick() < tick) recording.step();
    ASSERT_LT(recording.worst_error(), 3e-4) << "at " << tick;
  }
  EXPECT_EQ(recording.moved > 1000, !GetParam().first.starts_with("Tsodyks")) << recording.moved;
}

TEST_P(EachRule, SendsTheReferencesWeightsInTheirTicks) {
  expect_the_references_input(summing_network(rule()));
}

TEST_P(EachRule, GivesTheSameBitsHoweverItIsComputed) {
  expect_the_same_bits(small_network(rule()), 0, 2200, 20);
  expect_the_same_bits(small_network(rule()), (Tick{1} << 50) / 2000 * 2000 + 100, 600, 20);
}

TEST_P(EachRule, HoldsAtStepsWithinTheTick) {
  for (const auto& [of_a, of_b] : {std::pair{"", "step = 0.2\n"}, {"step = 0.2\n", "step = 0.5\n"}}) {
    const Model model = small_network(rule(), of_a, of_b);
    Recording recording(model);
    for (const Tick tick : {0, 1, 333, 334, 900}) {
      while (recording.run.tick() < tick) recording.step();
      ASSERT_LT(recording.worst_error(), 3e-4) << of_b << "at " << tick;
    }
    expect_the_references_input(summing_network(rule(), 40, of_a, of_b));
    expect_the_same_bits(model, 280, 40, 10);
    expect_to_be_relearnt(model);
  }
}

TEST_P(EachRule, CountsEachOfASourcesSpikesInOneStep) {
  const Model model = summing_network(rule(), 300, "step = 0.1\n");
  expect_the_references_input(model);
  expect_the_same_bits(model, 0, 150, 10);
  Recording recording(model);
  while (recording.run.tick() < 100) {
    recording.step();
    ASSERT_LT(recording.worst_error(), 3e-4) << "at " << recording.run.tick();
  }
}

TEST(Dopamine, TakesOneSensorsLevelInSeveralModules) {
  const std::string rule = kRules.at("DopamineLevel");
  const Model model = seeded(module("a") + cells(6) + module("b") + cells(12) + drive("a") + drive("b") +
                             reward_for(rule) + projection("a", "b", "{fixed_outdegree = 9}", 0.5, 2) +
                             learns(rule) + projection("b", "a.late", "'all_to_all'", 0.5, 2) + learns(rule));
  Recording recording(model);
  while (recording.run.tick() < 500) recording.step();
  EXPECT_LT(recording.worst_error(), 3e-4);
  EXPECT_LT(std::ranges::count(recording.synapses(1), 0.5F, &Synapse::weight), 30);
  expect_the_same_bits(model, 0, 400, 20);
}

TEST(OlderRuns, CountAPartsEventsInTheTickThatTheyAlwaysDid) {
  const Model model =
      seeded(module("a") + population("in", 5, "SpikeSourcePoisson", "rate = 1000") + module("b") +
             population("soon", 640, "IF_curr_delta", "") + population("late", 640, "IF_curr_exp", "") +
             projection("a.in", "b", "'all_to_all'", 0.001, 2) + learns(kRules.at("Additive")));
  const Model cut = in_parts(model);
  const auto first_events = [&](std::uint32_t numerics) {
    Recording split(cut, {.numerics = numerics});
    for (int tick = 0; tick < 10 && events_of(split.run) == 0; ++tick) split.step();
    return events_of(split.run);
  };
  EXPECT_EQ(first_events(2), 5 * 1280);
  EXPECT_GT(first_events(1), 0);
  EXPECT_LE(first_events(1), 5 * 640);
}

// Several strips, of one band and of more, and work for several threads.
Model large_network(const std::string& rule) {
  const std::string params = "tau_refrac = 1, i_offset = {uniform = [0.5, 0.9]}";
  return seeded(
      module("a") + population("in", 300, "SpikeSourcePoisson", "rate = 30") +
      population("third", 4, "SpikeSourcePoisson", "rate = 8") + module("b") +
      population("late", 33'000, "IF_curr_exp", params, "v = {uniform = [-65, -50]}") +
      population("soon", 3000, "IF_curr_delta", params) + reward_for(rule) + synapse_table_for(rule) +
      projection("a.in", "b", "{fixed_outdegree = 400}", 0.5, "{uniform = [1, 3]}") + learns(rule) +
      projection("b.late[0:2000]", "b.late[101:32001]", "{fixed_outdegree = 20}", 0.3, 2) + learns(rule) +
      projection("a.in[0:50]", "b.late", "{probability = 0.01}", 0.3, 4) + learns(rule));
}

TEST_P(EachRule, HoldsInLargeModules) {
  const Model model = large_network(rule());
  for (const std::uint32_t numerics : {1U, kNumericsVersion})
    expect_the_same_bits(model, 0, 120, 40, numerics);
  // Codes that count ticks are raised on the way.
  Recording recording(model, {15'000});
  while (recording.run.tick() < 16'200) recording.step();
  EXPECT_LT(recording.worst_error(197), 3e-4);
}

TEST_P(EachRule, IsRelearntFromKnownSpikes) { expect_to_be_relearnt(small_network(rule())); }

INSTANTIATE_TEST_SUITE_P(Learning, EachRule, testing::ValuesIn(kRules),
                         [](const auto& test) { return test.param.first; });
INSTANTIATE_TEST_SUITE_P(LaterLearning, EachRule, testing::ValuesIn(kLaterRules),
                         [](const auto& test) { return test.param.first; });

// So many synapses that their weights have 16 bits under numerics 1, if the rule allows it.
Model dense_network(const std::string& rule, double weight) {
  return seeded(module("a") + population("in", 4200, "SpikeSourcePoisson", "rate = 10") + module("b") +
                population("t", 2000, "IF_curr_exp", "i_offset = {uniform = [0.7, 1]}") +
                projection("a.in", "b.t", "{fixed_outdegree = 1000}", weight, "{uniform = [1, 2]}") +
                learns(rule));
}

TEST(NarrowWeights, FollowTheReferenceWhenInhibitoryToo) {
  const Model model = dense_network(
      "rule = 'stdp', w_max = -2e-4, w_min = -1e-5, mu_plus = 1, mu_minus = 1, delay_is = 'axonal'", -1e-4);
  for (const std::uint32_t numerics : {1U, kNumericsVersion}) {
    expect_the_same_bits(model, 0, 60, 30, numerics);
    Recording recording(model, {.numerics = numerics});
    while (recording.run.tick() < 1500) recording.step();
    EXPECT_LT(recording.worst_error(4001), 3e-4);
    EXPECT_GT(recording.moved, 500U);
  }
}

// Every cell of `a.in` and of `b.t` fires once in each period, and `b.t` so much later than it takes that in.
std::string in_turn(NeuronId sources, NeuronId targets, Tick period, Tick later) {
  const auto pulses = [&](const char* to, Tick start) {
    return stimulus(
        to, fmt::format("current = 100\nstart = {}\nstop = {}\nevery = {}", start, start + 1, period));
  };
  return module("a") + population("in", sources, "IF_curr_delta", "tau_refrac = 0") +
         population("third", 1, "SpikeSourceArray", "spike_ticks = [[]]") + module("b") +
         population("t", targets, "IF_curr_delta", "tau_refrac = 0") + pulses("a.in", 0) +
         pulses("b.t", 1 + later);
}

// With 16 bits, and with 26.
TEST(Rounding, LosesNoChangeThatIsSmallerThanTheUnit) {
  for (const auto& [numerics, unit, later] :
       {std::tuple{1U, 1e-9 / UINT16_MAX, 8}, {kNumericsVersion, 1e-9 / (1 << 26), 15}}) {
    const Model model =
        seeded(in_turn(2048, 2048, 40, later) + projection("a.in", "b.t", "'all_to_all'", 0, 1) +
               learns("rule = 'stdp', w_max = 1e-9, A_plus = 0.005, A_minus = 0.005, tau_plus = 1, "
                      "tau_minus = 1, mu_plus = 1, mu_minus = 1, delay_is = 'axonal'"));
    Recording recording(model, {.numerics = numerics});
    while (recording.run.tick() < 5 * 40 + 2) recording.step();
    const double expected = recording.fate(0, {.delay = 1}).weight;
    EXPECT_LT(expected / 5, unit / 4) << "of each pair";
    double sum = 0;
    for (const Synapse& synapse : recording.synapses(0)) sum += synapse.weight;
    EXPECT_NEAR(sum / (2048 * 2048) / expected, 1, 0.01);
  }
}

// Gains and losses cancel, so that no bound ever ends an error that each pair repeats.
TEST(AdditiveWeights, DoNotDriftOnRegularTrains) {
  // The first halves in a whole number of ticks, so that codes repeat their error.
  for (const double tau : {4 / std::numbers::ln2, 20.0, 3.1}) {
    const Model model = seeded(in_turn(1, 1, 4, 2) + projection("a.in", "b.t", "'all_to_all'", 0.5, 1) +
                               learns(fmt::format("rule = 'stdp', w_max = 1, A_plus = 0.02, A_minus = 0.02, "
                                                  "tau_plus = {0}, tau_minus = {0}, delay_is = 'axonal'",
                                                  tau)));
    Recording recording(model);
    while (recording.run.tick() < 100'000) recording.step();
    EXPECT_LT(recording.worst_error(), 3e-4) << tau;
  }
}

TEST(Dopamine, FollowsTheReferenceAtHighRatesAndGains) {
  for (const auto& [rate, current, keys] :
       {std::tuple{214, 2.7, "A_plus = 0.004, A_minus = 0.004, tau_plus = 59, tau_minus = 59, tau_c = 3e4"},
        {346, 1.0, "A_plus = 1, A_minus = 1, tau_plus = 126, tau_minus = 126, tau_c = 1600"},
        {973, 1.4, "A_plus = 0.012, A_minus = 0.012, tau_plus = 905, tau_minus = 905, tau_c = 1e5"}}) {
    const Model model = seeded(
        module("a") + population("in", 100, "SpikeSourcePoisson", fmt::format("rate = {}", rate)) +
        population("third", 2, "SpikeSourcePoisson", "rate = 5") + module("b") +
        population("t", 100, "IF_curr_exp",
                   fmt::format("tau_refrac = 1, i_offset = {{uniform = [{}, {}]}}", current, 1.5 * current)) +
        projection("a.in", "b.t", "'all_to_all'", 5e-4, "{uniform = [1, 2]}") +
        learns(fmt::format("rule = 'dopamine', w_max = 1e-3, b = 0.01, delay_is = 'axonal', {}, modulator = "
                           "{{from = 'a.third', delay = 1}}",
                           keys)));
    Recording recording(model);
    while (recording.run.tick() < 3000) recording.step();
    EXPECT_LT(recording.worst_error(23), 1e-5) << keys;
  }
}

// A long burst leaves so large a trace that it still counts after 13 time constants.
TEST(Stdp, KeepsWhatIsLeftOfALargeTrace) {
  const Model model = seeded(
      module("a") + population("in", 1, "SpikeSourcePoisson", "rate = 1000, duration = 600") + module("b") +
      population("t", 1, "IF_curr_delta", "tau_refrac = 0") + stimulus("b.t", "current = 100\nstart = 3300") +
      projection("a.in", "b.t", "'one_to_one'", 0, 1) +
      learns("rule = 'stdp', w_max = 1, A_plus = 1, tau_plus = 200, delay_is = 'axonal'"));
  Recording recording(model);
  while (recording.run.tick() < 5000) recording.step();
  EXPECT_LT(recording.worst_error(), 1e-5);
  EXPECT_EQ(recording.moved, 1U);
}

// All of the state and of what is sent, after so many ticks.
Digest digest_of(const Model& model, Tick ticks, std::uint32_t numerics, Digest digest) {
  Recording recording(model, {.numerics = numerics});
  while (recording.run.tick() < ticks) recording.step();
  Bytes state = recording.run.engine(1)->save({});
  // A checkpoint holds its version. With 2 in place of a later one, equal digests show equal arithmetic.
  EXPECT_EQ(std::exchange(state.at(9), std::min(numerics, 2U)), numerics);
  return hash(state, hash(bytes_of(recording.run.digests()), digest));
}

TEST(Numerics, OfLearningChangeOnlyWithTheirVersion) {
  const std::array<Digest, kNumericsVersion> pinned = {0x34c07720e514ef23, 0xecc30e773f590601,
                                                       0x78367bdea2cea991, 0x78367bdea2cea991};
  for (std::uint32_t numerics = 1; numerics <= kNumericsVersion; ++numerics) {
    Digest digest = 0;
    for (const auto& [name, rule] : kRules) {
      digest = digest_of(small_network(rule), 2600, numerics, digest);
      digest = digest_of(large_network(rule), 150, numerics, digest);
    }
    for (const char* name : {"Multiplicative", "Tsodyks"})
      digest = digest_of(dense_network(kRules.at(name), 0.5), 20, numerics, digest);
    EXPECT_EQ(digest, pinned[numerics - 1]) << fmt::format("numerics {} gives {:#x}", numerics, digest);
  }
}

TEST(ManyAdditiveWeights, DoNotDriftAndLoseNoSmallChange) {
  const Model model =
      dense_network("rule = 'stdp', w_max = 2e-6, A_plus = 2e-6, A_minus = 0, delay_is = 'axonal'", 1e-6);
  Recording recording(model);
  const std::vector<Synapse> before = recording.synapses(0);
  while (recording.run.tick() < 1000) recording.step();
  const std::vector<Synapse> after = recording.synapses(0);
  double gained = 0;
  double expected = 0;
  for (std::size_t place = 0; place < after.size(); place += 201) {
    gained += after[place].weight - before[place].weight;
    expected += recording.fate(0, before[place]).weight - before[place].weight;
  }
  EXPECT_GT(expected, 0);
  EXPECT_NEAR(gained / expected, 1, 0.04);
  EXPECT_LT(recording.worst_error(4001), 1e-6) << "a unit of 16 bits is 1.5e-5";
}

TEST(Learning, ShowsInTheDigestWhenAWeightDiffers) {
  const Model model =
      seeded(module("a") + firing_at("in", "5") + integrator("t", 1) +
             projection("a.in", "a.t", "'one_to_one'", 0.5, 1) + learns(kRules.at("Additive")));
  std::vector<Digest> digests;
  for (const std::uint8_t flipped : {0, 1}) {
    Recording recording(model);
    while (recording.run.tick() < 20) recording.step();
    Bytes saved = recording.run.engine(0)->save({});
    saved[saved.size() - 4] ^= flipped;
    recording.run.engine(0)->load(saved);
    // It is settled, and never sent.
    while (recording.run.tick() < 1200) recording.step();
    digests.push_back(recording.run.digests()[0]);
  }
  EXPECT_NE(digests[0], digests[1]);
}

TEST(Tsodyks, SendsAListedWeightWhateverOthersThereAre) {
  const std::string text =
      module("a") + firing_at("in", "10") + integrator("t", 4) + probe("a.t") +
      listed("a.in", "a.t", "[0, 0, 1.234e-15, 3], [0, 1, 3.3e-6, 3], [0, 2, 0.7, 3], [0, 3, 1e5, 3]") +
      learns("rule = 'tsodyks', U = 1");
  const Trace trace = simulate(text, 14);
  const std::vector<Synapse> synapses = synapses_of(seeded(text));
  ASSERT_EQ(synapses.size(), 4U);
  for (const Synapse& synapse : synapses) EXPECT_EQ(trace.probed(13, synapse.target), synapse.weight);
  expect_the_same_bits(seeded(module("z") + integrator("t", 5) + text), 0, 20, 3);
}

// The first spike shows a synapse's U, and the second its tau_rec. They must then explain the third.
TEST(Tsodyks, DrawsItsParametersForEachSynapse) {
  constexpr NeuronId kTargets = 4000;
  const Trace trace =
      simulate(module("a") + firing_at("in", "0, 40, 110") + integrator("t", kTargets) + probe("a.t") +
                   projection("a.in", "a.t", "'all_to_all'", 1, 1) +
                   learns("rule = 'tsodyks', U = {uniform = [0.2, 0.8]}, tau_rec = {normal = [100, 15]}"),
               112);
  std::array<double, 6> moments{};
  for (NeuronId target = 0; target < kTargets; ++target) {
    const auto sent = [&](Tick tick) -> double {
      return trace.probed(tick + 1, target) - trace.probed(tick, target);
    };
    const double u = sent(0);
    const double tau = -40 / std::log((1 - sent(40) / u) / u);
    ASSERT_NEAR(sent(110), u * (1 - (1 - sent(40) / u + sent(40)) * std::exp(-70 / tau)), 1e-5);
    const double x = (u - 0.5) / std::sqrt(0.03);
    const double y = (tau - 100) / 15;
    const double next = (trace.probed(1, (target + 1) % kTargets) - 0.5) / std::sqrt(0.03);
    for (std::size_t index = 0; const double term : {x, y, x * x - 1, y * y - 1, x * y, x * next})
      moments[index++] += term / kTargets;
  }
  for (const double moment : moments) EXPECT_NEAR(moment, 0, 0.08);
  const Model model = small_network(
      "rule = 'tsodyks', U = {normal = [0.5, 0.25]}, tau_facil = {lognormal = [50, 25]}, tau_psc = 3");
  expect_the_same_bits(model, 0, 400, 20);
  expect_to_be_relearnt(model);
}

TEST(Tsodyks, FacilitatesSlowlyAtAHighRate) {
  const Model model =
      seeded(module("a") + population("in", 1, "SpikeSourcePoisson", "rate = 1000") + module("b") +
             population("t", 1, "IF_curr_delta", "tau_m = 1e-6, v_rest = 0, v_thresh = 9") + probe("b.t") +
             projection("a.in", "b.t", "'one_to_one'", 1, 1) +
             learns("rule = 'tsodyks', U = 1e-5, tau_rec = 0.1, tau_facil = 1e5"));
  Recording recording(model);
  while (recording.run.tick() < 400'000) recording.step();
  EXPECT_NEAR(recording.run.outputs()[1].probes[0],
              recording.fate(0, synapses_of(model)[0]).sent.rbegin()->second, 1e-6);
}

TEST(Tsodyks, ScalesInhibitoryListedWeightsOfAnySize) {
  const Trace trace =
      simulate(module("a") + firing_at("in", "10, 30, 50") + integrator("t", 2) + probe("a.t") +
                   listed("a.in", "a.t", "[0, 0, -0.001, 3], [0, 1, -2, 3], [0, 1, 0, 3]") +
                   learns("rule = 'tsodyks', tau_rec = 800, tau_psc = 3"),
               60);
  // NEST 3.10 sends these.
  for (const auto& [tick, sent] : {std::pair{13, 0.5}, {33, 0.255256}, {53, 0.136353}}) {
    EXPECT_NEAR(trace.probed(tick, 0) - trace.probed(tick - 1, 0), -0.001 * sent, 1e-7);
    EXPECT_NEAR(trace.probed(tick, 1) - trace.probed(tick - 1, 1), -2 * sent, 2e-6);
  }
}

}  // namespace
}  // namespace myelin::learning_rig
