#include "base/errors.h"
#include "unit/engine/learning_rig.h"

namespace myelin::learning_rig {
namespace {

Intervention changing(const Model& model, const ProjectionChange& change, std::uint32_t step = 0) {
  return {.kind = Intervention::Kind::kProjection,
          .group = model.projections[change.projection].to,
          .step = step,
          .change = change};
}

// Every kind of change to every projection, in and between bursts, and some within a delay of the last.
Experiment all_changes(const Model& model) {
  Experiment plan;
  for (std::uint32_t index = 0; const Projection& projection : model.projections) {
    const auto add = [&](Tick tick, ProjectionChange change) {
      change.projection = index;
      if (!projection.learns()) change.learning = false;
      plan.emplace(tick, changing(model, change, tick % model.steps_of(projection.to)));
    };
    ProjectionChange some;
    const std::vector<Synapse> synapses = Recording::sorted(synapses_of(model, index));
    for (std::size_t place = 1; place < synapses.size(); place += 2) {
      some.synapses.push_back(
          synapse_key(synapses[place].source, synapses[place].target, twin_at(synapses, place)));
      some.weights.push_back(0.3F + 0.05F * (place % 11));
    }
    add(0, {.scale = 1.1});
    for (Tick tick = 101; tick < 140; tick += 3) add(tick, {.scale = tick % 2 == 0 ? 1.25 : 0.8});
    add(201, some);
    add(311, {.scale = 0.8});
    add(313, {.learning = false});
    add(341, some);
    add(341, {.scale = 1.2});
    add(360, {.learning = true});
    for (Tick tick = 401; tick < 440; tick += 3)
      add(tick, {.learning = tick % 2 == 1, .weights = {tick / 800.0F}});
    add(650, {.learning = false});
    add(2050, {.learning = true});
    ++index;
  }
  return plan;
}

const std::array<std::string, 2> kIntervenedModules = {kTakesInterventions,
                                                       std::string(kTakesInterventions) + "step = 0.5\n"};

TEST_P(EachRule, IsFrozenScaledAndSetAsTheReferenceIs) {
  for (const std::string& keys : kIntervenedModules) {
    SCOPED_TRACE(keys);
    const Model model = small_network(rule(), "", keys);
    Recording recording(model);
    recording.plan = all_changes(model);
    for (const Tick tick : {1, 120, 201, 202, 312, 313, 314, 342, 361, 400, 700, 2300}) {
      while (recording.run.tick() < tick) recording.step();
      if (!model.projections[0].learns()) break;
      ASSERT_LT(recording.worst_error(), 3e-4) << "at " << tick;
    }
    if (model.modules[1].steps > 1)
      expect_the_same_bits(model, 290, 140, 10, kNumericsVersion, recording.plan);
    expect_to_be_relearnt(model, recording.plan);
    const Model summing = summing_network(rule(), 100, "step = 0.2\n", keys);
    expect_the_references_input(summing, all_changes(summing));
  }
}

Model wide_network(const std::string& rule, NeuronId cells, int longest_delay) {
  return seeded(module("a") + population("in", 12, "SpikeSourcePoisson", "rate = 40") + module("b") +
                kTakesInterventions +
                population("t", cells, "IF_curr_exp", "i_offset = {uniform = [0.5, 2.5]}") +
                projection("a.in", "b.t", "{fixed_outdegree = 300}", 0.5,
                           fmt::format("{{uniform = [1, {}]}}", longest_delay)) +
                learns(rule));
}

// Long subrows are streamed, and on one thread short ones are joined past 65,536 targets.
TEST(WideStrips, KeepTheirBitsThroughChangesOnAnyThreads) {
  const std::string soft = "rule = 'stdp', w_max = 1, mu_plus = 1, mu_minus = 1, delay_is = 'axonal'";
  const std::string dopamine =
      "rule = 'dopamine', w_max = 1, delay_is = 'axonal', modulator = {from = 'a.in', delay = 1}";
  for (const Model& model :
       {wide_network(soft, 34'000, 2), wide_network(soft, 70'000, 40), wide_network(dopamine, 70'000, 40)})
    expect_the_same_bits(model, 100, 110, 20, kNumericsVersion, all_changes(model));
}

TEST(StaticProjection, SendsEachSpikeWithTheWeightOfTheStepThatTakesItIn) {
  for (const std::string& keys : kIntervenedModules) {
    const Model summing = summing_network("", 200, "step = 0.2\n", keys);
    expect_the_references_input(summing, all_changes(summing));
    const Model model = small_network("", "", keys);
    expect_the_same_bits(model, 0, 450, 5, kNumericsVersion, all_changes(model));
  }
}

// Several bands and shared windows, with sums that carry. Only some projections of a channel are changed.
TEST(StaticProjection, KeepsItsBitsInLargeModules) {
  const std::string params = "i_offset = {uniform = [0.5, 0.9]}";
  const Model model =
      seeded(module("a") + population("in", 300, "SpikeSourcePoisson", "rate = 300") + module("b") +
             kTakesInterventions + population("late", 33'000, "IF_curr_exp", params) +
             population("soon", 3000, "IF_curr_delta", params) + probe("b.late[0:9000]") +
             projection("a.in", "b", "{fixed_outdegree = 4000}", 0.01, "{uniform = [1, 3]}") +
             projection("a.in", "b.late[0:20]", "{fixed_outdegree = 9000}", "{uniform = [0, 1e-5]}", 2) +
             projection("a.in", "b", "{fixed_outdegree = 20}", 0.01, "{uniform = [1, 30]}") +
             projection("a.in", "b", "{fixed_outdegree = 200}", 0.01, 1) +
             projection("a.in", "b", "{fixed_outdegree = 400}", 0.01, "{uniform = [1, 3]}") +
             learns("rule = 'stdp', w_max = 0.02, mu_plus = 1, delay_is = 'dendritic'"));
  expect_the_same_bits(model, 0, 60, 15, kNumericsVersion,
                       {{10, changing(model, {.projection = 1, .scale = 0.7})},
                        {15, changing(model, {.projection = 2, .scale = 3.3})},
                        {20, changing(model, {.projection = 3, .weights = {-0.013F}})},
                        {40, changing(model, {.projection = 4, .scale = 0.9})},
                        {50, changing(model, {.projection = 4, .learning = false})}});
}

TEST(ChangedProjection, FeedsEachReceptorOfACellOfEquations) {
  const std::string cell =
      "[[cell]]\nname = 'sums'\nequations = \"dv/dt = 0\\ndu/dt = 0\"\nthreshold = 'v > 99'\nreset = 'v = "
      "0'\nreceptors = {one = 'v', other = 'u'}\n";
  for (const char* rule : {"", "rule = 'tsodyks', U = 1, tau_rec = 0.1, tau_psc = 0",
                           "rule = 'stdp', w_max = -8, delay_is = 'axonal'"}) {
    const Model model = seeded(cell + module("a") + kTakesInterventions + firing_at("in", "3, 13, 23") +
                               population("t", 1, "sums") + probe("a.t") + probe("a.t", "u") +
                               projection("a.in", "a.t", "'all_to_all'", -1, 2) +
                               "receptor = {one = 1, other = 0.5}\n" + learns(rule));
    Recording recording(model);
    recording.plan = {{10, changing(model, {.scale = 2})}, {20, changing(model, {.weights = {-4}})}};
    while (recording.run.tick() < 30) recording.step();
    EXPECT_EQ(recording.run.outputs()[0].probes, (std::vector<float>{-7, -3.5})) << rule;
  }
}

// Also with a rule that sends the whole weight.
class ChangedPair : public testing::TestWithParam<const char*> {
 protected:
  // What the two integrators gain from the spike that they take in during the next ten ticks.
  std::vector<float> sent(const std::optional<ProjectionChange>& change = {}) {
    if (change) recording_.plan.emplace(recording_.run.tick(), changing(model_, *change));
    recording_.step();
    const std::vector<float> before = recording_.run.outputs()[0].probes;
    while (recording_.run.tick() % 10 != 0) recording_.step();
    const std::vector<float>& after = recording_.run.outputs()[0].probes;
    return {after[0] - before[0], after[1] - before[1]};
  }

  const Model model_ =
      seeded(module("a") + kTakesInterventions + firing_at("in", "3, 13, 23, 33, 43") + integrator("t", 2) +
             probe("a.t") + projection("a.in", "a.t", "'all_to_all'", 1, 2) + learns(GetParam()) +
             projection("a.in", "a.t", "'all_to_all'", 0.25, 2));
  Recording recording_{model_};
};

TEST_P(ChangedPair, ComesBackFromZero) {
  const float weight = model_.projections[0].plasticity ? 3 : -3;
  EXPECT_EQ(sent(), (std::vector<float>{1.25, 1.25}));
  EXPECT_EQ(sent({{.scale = 0}}), (std::vector<float>{0.25, 0.25}));
  EXPECT_EQ(sent({{.weights = {weight}, .synapses = {synapse_key(0, 1)}}}),
            (std::vector<float>{0.25, weight + 0.25F}));
  EXPECT_EQ(sent({{.scale = 2}}), (std::vector<float>{0.25, 2 * weight + 0.25F}));
}

TEST_P(ChangedPair, SendsASmallWeightAfterAndBesideALargeOne) {
  recording_.plan.emplace(0, changing(model_, {.scale = 1e9}));
  EXPECT_EQ(sent({{.weights = {0.5}}}), (std::vector<float>{0.75, 0.75}));
  EXPECT_EQ(sent({{.weights = {1e8}, .synapses = {synapse_key(0, 1)}}})[0], 0.75);
  EXPECT_EQ(sent({{.scale = 0.5}})[0], 0.5);
}

TEST_P(ChangedPair, SetsEachOfItsRepeatedSynapses) {
  for (const char* rows : {"[0, 0, -2, 2], [0, 0, -0.001, 5]", "[0, 0, 0, 2], [0, 0, -1, 5]"}) {
    const Model model = seeded(module("a") + kTakesInterventions + firing_at("in", "3") + integrator("t", 1) +
                               probe("a.t") + listed("a.in", "a.t", rows) + learns(GetParam()));
    Recording recording(model);
    recording.plan = {
        {1, changing(model, {.weights = {-1, -3}, .synapses = {synapse_key(0, 0), synapse_key(0, 0, 1)}})}};
    for (const auto& [tick, sum] : {std::pair{7, -1}, {10, -4}}) {
      while (recording.run.tick() < tick) recording.step();
      EXPECT_EQ(recording.run.outputs()[0].probes[0], sum) << rows;
    }
  }
}

TEST_P(ChangedPair, SumsAVolleyWithOneRounding) {
  const Model model =
      seeded(module("a") + kTakesInterventions + firing_at("in", "3") + integrator("t", 1) + probe("a.t") +
             projection("a.in", "a.t", "{fixed_outdegree = 200000}", 1, 1) + learns(GetParam()));
  Recording recording(model);
  recording.plan = {{1, changing(model, {.weights = {0.1F}})}};
  while (recording.run.tick() < 6) recording.step();
  EXPECT_NEAR(recording.run.outputs()[0].probes[0], 20'000, 0.02);
}

TEST_P(ChangedPair, AsksForMemoryBeforeItSetsOrLoadsWeights) {
  const auto refuse = [](std::int64_t /*bytes*/) -> std::shared_ptr<void> { throw RunError("no room"); };
  Recording small(model_, {.claim_memory = refuse});
  small.plan = {{0, changing(model_, {.scale = 2})}, {1, changing(model_, {.weights = {7}})}};
  small.step();
  EXPECT_THROW(small.step(), RunError);
  sent({{.weights = {7}}});
  Recording later(model_, {.claim_memory = refuse});
  EXPECT_THROW(later.run.engine(0)->load(recording_.run.engine(0)->save({})), RunError);
}

TEST_P(ChangedPair, IsAsItWasOnceAnEarlierStateIsLoaded) {
  Engine& engine = *recording_.run.engine(0);
  const Bytes first = engine.save({});
  sent({{.weights = {7}}});
  engine.load(first);
  EXPECT_EQ(engine.save({}), first);
  TickOutput output;
  while (engine.tick() < 10) engine.step({.samples = {{}}}, output, recording_.serial);
  EXPECT_EQ(output.probes, (std::vector<float>{1.25, 1.25}));
}

INSTANTIATE_TEST_SUITE_P(Rules, ChangedPair, testing::Values("", "rule = 'tsodyks', U = 1, tau_rec = 0.1"));

}  // namespace
}  // namespace myelin::learning_rig
