#include <gtest/gtest.h>
#include <xmmintrin.h>

#include <cmath>
#include <random>
#include <set>

#include "base/errors.h"
#include "base/hash.h"
#include "engine/delivery/sum_ring.h"
#include "engine/isa.h"
#include "unit/engine/random_model.h"
#include "unit/engine/reference.h"
#include "unit/engine/simulation.h"

namespace myelin::engine {
namespace {

constexpr Tick kComparedTicks = 30;

std::vector<float> sample_for(Tick tick, ModuleId module) {
  if (tick % 3 != module) return {};
  return {0.1F * static_cast<float>(tick % 11), -1, 2};
}

// The models have one sensor in each module.
void step_with_samples(Lockstep& run) {
  for (ModuleId module = 0; module < run.outputs().size(); ++module) {
    run.samples(module)[0] = sample_for(run.tick(), module);
  }
  run.step();
}

std::vector<std::vector<TickOutput>> expected_of(const Model& model, Tick first_tick) {
  Reference reference(model, first_tick);
  std::vector<std::vector<TickOutput>> ticks;
  for (Tick tick = first_tick; tick < first_tick + kComparedTicks; ++tick) {
    for (ModuleId module = 0; module < model.sensors.size(); ++module) {
      if (const auto sample = sample_for(tick, module); !sample.empty()) reference.sense(module, sample);
    }
    ticks.push_back(reference.step());
  }
  return ticks;
}

// As many threads as a test chooses.
struct SomeThreads final : Parallel {
  void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override {
    EXPECT_TRUE(count <= threads || takes_slices) << count;
    Threads().for_each(count, body);
  }
  unsigned width() const override { return threads; }
  unsigned threads = 64;
  bool takes_slices = false;  // as it must for modules with several steps
};

// Against plain steps on one thread, with chance deciding the number of threads in each step, and
// whether a checkpoint is loaded before it.
void expect_same_bits_however_divided(const Model& model, Tick first_tick, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Serial serial;
  SomeThreads some;
  some.takes_slices = std::ranges::max(model.modules, {}, &ModuleSpec::steps).steps > 1;
  Lockstep plain(model, {first_tick, 1}, serial, serial);
  Lockstep divided(model, {first_tick, 7}, serial, some);
  const auto step_with_any_samples = [&](Lockstep& run) {
    model.sensors.empty() ? run.step() : step_with_samples(run);
  };
  for (Tick tick = 0; tick < 2 * kComparedTicks; ++tick) {
    SCOPED_TRACE(fmt::format("tick {}", tick));
    ASSERT_EQ(divided.digests(), plain.digests());
    const ModuleId module = random() % model.modules.size();
    const Bytes saved = divided.engine(module)->save({});
    ASSERT_EQ(saved, plain.engine(module)->save({}));
    if (random() % 8 == 0) divided.engine(module)->load(saved);
    some.threads = 1 + random() % 8;
    step_with_any_samples(plain);
    step_with_any_samples(divided);
    for (ModuleId id = 0; id < model.modules.size(); ++id) {
      ASSERT_EQ(divided.outputs()[id].fired, plain.outputs()[id].fired);
      ASSERT_EQ(divided.outputs()[id].synaptic_events, plain.outputs()[id].synaptic_events);
    }
  }
}

struct Case {
  std::uint64_t seed;
  NeuronId largest;
  Tick first_tick;
  bool alpha = false;
};

class SameBits : public testing::TestWithParam<Case> {
  void TearDown() override { limit_instruction_set("avx512-vaes"); }
};

TEST_P(SameBits, AsTheReferenceOnEveryInstructionSetAndThreadCount) {
  const auto [seed, largest, first_tick, alpha] = GetParam();
  const Model model = random_model(seed, largest, first_tick, alpha);
  const auto expected = expected_of(model, first_tick);
  Serial serial;
  Threads threads;
  std::set<std::tuple<Bytes, std::vector<Digest>, std::uint64_t>> endings;
  unsigned count = 0;
  for (const std::string& set : instruction_sets()) {
    limit_instruction_set(set);
    Lockstep run(model, {first_tick, std::array{3U, 1U, 2U, 64U, 4U, 1U}[count++]}, serial, threads);
    std::uint64_t events = 0;
    for (const std::vector<TickOutput>& tick : expected) {
      step_with_samples(run);
      for (ModuleId module = 0; module < tick.size(); ++module) {
        SCOPED_TRACE(fmt::format("{}, tick {}, module {}", set, run.tick() - 1, module));
        ASSERT_EQ(run.outputs()[module].probes, tick[module].probes);
        ASSERT_EQ(run.outputs()[module].fired, tick[module].fired);
        ASSERT_EQ(run.outputs()[module].actuators, tick[module].actuators);
        events += run.outputs()[module].synaptic_events;
      }
    }
    EXPECT_GT(events, 50'000U);
    endings.emplace(run.engine(0)->save({}), run.digests(), events);
  }
  EXPECT_EQ(endings.size(), 1U);
}

TEST_P(SameBits, AfterLoadingACheckpointIntoAnyEngine) {
  const auto [seed, largest, first_tick, alpha] = GetParam();
  const Model model = random_model(seed, largest, first_tick, alpha);
  Serial serial;
  Lockstep unbroken(model, {first_tick, 1}, serial, serial);
  Lockstep restarted(model, {first_tick, 2}, serial, serial);
  for (Tick tick = 0; tick < kComparedTicks; ++tick) {
    const ModuleId module = tick % model.modules.size();
    const Bytes saved = restarted.engine(module)->save({});
    ASSERT_EQ(saved, unbroken.engine(module)->save({}));
    if (tick < 12)
      restarted.engine(module) = Engine::build(model, restarted.wiring(), module, {0, 3}, serial);
    restarted.engine(module)->load(saved);
    ASSERT_EQ(restarted.engine(module)->tick(), first_tick + tick);
    step_with_samples(unbroken);
    step_with_samples(restarted);
    ASSERT_EQ(restarted.digests(), unbroken.digests());
  }
}

TEST_P(SameBits, HoweverAStepIsDivided) {
  const auto [seed, largest, first_tick, alpha] = GetParam();
  expect_same_bits_however_divided(random_model(seed, largest, first_tick, alpha), first_tick, seed);
}

TEST_P(SameBits, AtFineStepsOnEveryInstructionSetAndAfterACheckpoint) {
  const auto [seed, largest, first_tick, alpha] = GetParam();
  const Model model = in_finer_steps(random_model(seed, largest, first_tick, alpha),
                                     {largest > 3000 ? 2U : 10U, 1, 40}, true);
  Serial serial;
  std::set<std::vector<Digest>> endings;
  for (unsigned count = 1; const std::string& set : instruction_sets()) {
    limit_instruction_set(set);
    Lockstep run(model, {first_tick, count++}, serial, serial);
    std::vector<Digest> outputs;
    for (Tick tick = 0; tick < 12; ++tick) {
      for (ModuleId module = 0; tick == count + 2 && module < model.modules.size(); ++module) {
        const Bytes saved = run.engine(module)->save({});
        run.engine(module) = Engine::build(model, run.wiring(), module, {}, serial);
        run.engine(module)->load(saved);
      }
      step_with_samples(run);
      for (const TickOutput& output : run.outputs())
        outputs.push_back(
            hash(bytes_of(output.fired), hash(bytes_of(output.probes), output.synaptic_events)));
    }
    EXPECT_GT(run.outputs()[0].synaptic_events, 0U);
    outputs.push_back(hash(bytes_of(run.digests())));
    endings.insert(outputs);
  }
  EXPECT_EQ(endings.size(), 1U);
}

TEST(FineSteps, GiveTheSameBitsOnAnyNumberOfThreads) {
  expect_same_bits_however_divided(in_finer_steps(random_model(6, 70'000, 0), {4, 3, 1}, true), 0, 6);
}

TEST_P(SameBits, InTheListedSynapsesAsInTheReference) {
  const Model model = random_model(GetParam().seed, GetParam().largest, 0);
  Serial serial;
  for (std::uint32_t index = 0; index < model.projections.size(); ++index) {
    const SlotLayout layout(model.modules[model.projections[index].to.module]);
    std::vector<std::tuple<NeuronId, NeuronId, float, int>> expected;
    for (const Bundle& bundle : build_bundles(model, index, layout, serial)) {
      for (NeuronId source = 0; source < bundle.sources.size(); ++source) {
        for (const auto [slot, weight, delay] : reference_synapses(bundle, source)) {
          const float size = std::ldexp(static_cast<float>(weight), bundle.weights.exponent);
          expected.emplace_back(source, slot - bundle.targets.first, bundle.weights.inhibitory ? -size : size,
                                delay);
        }
      }
    }
    decltype(expected) actual;
    for (const Synapse& s : synapses_of(model, index))
      actual.emplace_back(s.source, s.target, s.weight, s.delay);
    std::ranges::sort(expected);
    std::ranges::sort(actual);
    ASSERT_EQ(actual, expected) << "projection " << index;
  }
}

INSTANTIATE_TEST_SUITE_P(RandomModels, SameBits,
                         testing::Values(Case{1, 100, 0}, Case{2, 1000, (Tick{1} << 32) - 10},
                                         Case{3, 3000, 0}, Case{4, 500, Tick{1} << 50}, Case{5, 20'000, 5},
                                         Case{6, 40'000, 0}, Case{7, 70'000, 0}, Case{8, 200, 0, true},
                                         Case{9, 18'000, 3, true}),
                         [](const auto& test) { return fmt::format("{}Neurons", test.param.largest); });

// Each has work enough for several threads in one strip, from a link whose newest spikes are due at once.
TEST(SharedStrips, GiveTheSameBitsHoweverAStepIsDivided) {
  struct Shape {
    NeuronId targets;
    const char* rule;
    const char* weight;
    int longest_delay;
  };
  const char* const drawn = "{normal = [0.01, 0.001]}";
  for (const auto [targets, rule, weight, longest_delay] : {
           Shape{40, "{fixed_outdegree = 400}", "0.01", 3},  // sums that carry, also when they are joined
           {300, "{probability = 0.3}", drawn, 3},
           {9000, "{fixed_outdegree = 60}", drawn, 60},  // queued
           {40'000, "{fixed_indegree = 9}", drawn, 2},
           {70'000, "{fixed_outdegree = 300}", drawn, 100},  // one strip, whose table's words are kept
       }) {
    SCOPED_TRACE(rule);
    const std::string delays = fmt::format("{{uniform = [1, {}]}}", longest_delay);
    const Model model =
        seeded(module("a") + population("s", 5000, "SpikeSourcePoisson", "rate = 300, duration = 45") +
               module("b") + integrator("t", targets + 3) + population("u", targets / 2, "IF_curr_exp") +
               projection("a.s", "b", rule, weight, delays) +
               projection("a.s[0:900]", "b.u", "{fixed_outdegree = 50}", -0.01, 1));
    expect_same_bits_however_divided(model, 0, targets);
  }
}

// Threads look the due rows up together. Here those are 10,000 or more in every tick.
TEST(SharedSteps, GiveTheSameBitsInABurst) {
  const std::string delays = "{uniform = [1, 3]}";
  const Model model =
      seeded(module("m") + population("s", 4001, "SpikeSourcePoisson", "rate = 400") +
             population("t", 270'000, "IF_curr_exp") +
             projection("m.s", "m.t", "{fixed_outdegree = 1600}", "{normal = [0.1, 0.01]}", delays) +
             projection("m.s", "m.t[5:99000]", "{fixed_indegree = 20}", -0.1, delays) +
             projection("m.s", "m.t[0:9000]", "{fixed_outdegree = 2}", 0.1, delays) +
             projection("m.s[0:3]", "m.t", "{fixed_outdegree = 9}", 0.1, 1));
  Serial serial;
  Threads threads;
  Lockstep alone(model, {0, 1}, serial, serial);
  Lockstep together(model, {0, 6}, serial, threads);
  for (Tick tick = 0; tick < 10; ++tick) {
    alone.step();
    together.step();
    ASSERT_EQ(together.outputs()[0].synaptic_events, alone.outputs()[0].synaptic_events);
    ASSERT_EQ(together.digests(), alone.digests());
  }
  EXPECT_GT(alone.outputs()[0].synaptic_events, 2'000'000U);
}

// Few synapses in each row widen the strips to a quarter, half or all of the module, and routes then keep
// the table's words from tick to tick. Every synapse here makes its target fire.
TEST(SparseRows, ArriveAsInTheReferenceAlsoAfterACheckpoint) {
  std::string text = module("m") + population("s", 40, "SpikeSourcePoisson", "rate = 100") +
                     population("t", 140'000, "IF_curr_delta", "tau_refrac = 0");
  for (const auto& [degree, delays] : {std::pair(30, 17), {60, 17}, {300, 40}, {300, 255}, {20, 30}}) {
    text += projection("m.s", "m.t", fmt::format("{{fixed_outdegree = {}}}", degree), "{normal = [50, 5]}",
                       fmt::format("{{uniform = [1, {}]}}", delays));
  }
  const Model model = seeded(text);
  Reference reference(model, 0);
  Serial serial;
  Threads threads;
  std::array runs = {Lockstep(model, {0, 1}, serial, serial), Lockstep(model, {0, 3}, serial, threads)};
  std::size_t spikes = 0;
  for (Tick tick = 0; tick < 50; ++tick) {
    if (tick % 13 == 12) runs[1].engine(0)->load(runs[0].engine(0)->save({}));
    const std::vector<NeuronId> fired = reference.step()[0].fired;
    for (Lockstep& run : runs) {
      run.step();
      ASSERT_EQ(run.outputs()[0].fired, fired) << "tick " << tick;
    }
    spikes += fired.size();
  }
  EXPECT_GT(spikes, 40'000U);
}

// Such input is summed ahead of its tick. The second projection's sums carry, and the third is a list.
TEST(FewCellsWithManyInputs, HaveThemAsInTheReferenceHoweverAStepIsDivided) {
  std::string rows;
  for (int row = 0; row < 30'000; ++row)
    rows += fmt::format("[{}, {}, {}, {}],", row % 5999, row % 4, 0.01 + 1e-6 * row, 2 + row % 7 % 3);
  const Model model = seeded(
      module("a") + population("s", 30'000, "SpikeSourcePoisson", "rate = 100, duration = 45") + module("m") +
      integrator("before", 21) + integrator("t", 90) + population("u", 45, "IF_curr_exp") + probe("m.t") +
      probe("m.u") +
      projection("a.s", "m.t", "{probability = 0.5}", "{lognormal = [0.01, 0.007]}", "{uniform = [1, 6]}") +
      projection("a.s", "m", "'all_to_all'", -0.003, "{uniform = [2, 3]}") +
      listed("a.s[0:6000]", "m.u[3:7]", rows));
  Serial serial;
  for (std::uint32_t index = 0; index < model.projections.size(); ++index) {
    const std::vector<Bundle> bundles = build_bundles(model, index, SlotLayout(model.modules[1]), serial);
    EXPECT_TRUE(index < 2 ? bundles.at(0).converges : SumRing::suits(bundles.at(0)));
  }
  Reference reference(model, 0);
  Lockstep run(model, {}, serial, serial);
  for (Tick tick = 0; tick < 12; ++tick) {
    run.step();
    ASSERT_EQ(run.outputs()[1].probes, reference.step()[1].probes) << "tick " << tick;
  }
  expect_same_bits_however_divided(model, 0, 1);
}

// Shuffled subrows of thousands, of few and queued, and converging bundles across the edge of a band.
TEST(ShuffledAndConverging, AreAsInTheReferenceOnEveryInstructionSet) {
  std::string text = module("a") + population("s", 4200, "SpikeSourcePoisson", "rate = 20, duration = 45") +
                     module("m") + integrator("t", 10'050) + population("u", 10'000, "IF_curr_exp") +
                     probe("m.t[9800:10050]") + probe("m.u[0:200]");
  for (const auto& [from, to, rule, delays] : {std::tuple("a.s[0:50]", "m", "{probability = 0.3}", 2),
                                               {"a.s", "m", "{probability = 0.004}", 3},
                                               {"a.s", "m", "{probability = 0.001}", 40},
                                               {"a.s", "m.t[9530:10050]", "{probability = 0.3}", 5},
                                               {"a.s", "m.t[9530:10050]", "{fixed_total = 200000}", 4},
                                               {"a.s", "m.t[9530:10050]", "{fixed_indegree = 900}", 3}}) {
    text += projection(from, to, rule, "{lognormal = [0.01, 0.007]}",
                       fmt::format("{{uniform = [1, {}]}}", delays));
  }
  const Model model = seeded(text);
  const auto expected = expected_of(model, 0);
  Serial serial;
  for (const std::string& set : instruction_sets()) {
    limit_instruction_set(set);
    Lockstep run(model, {}, serial, serial);
    for (Tick tick = 0; tick < 12; ++tick) {
      run.step();
      EXPECT_TRUE(run.outputs()[1].probes == expected[tick][1].probes) << set << ", tick " << tick;
    }
  }
  limit_instruction_set("avx512-vaes");
  expect_same_bits_however_divided(model, 0, 1);
}

// Cells add coarse sums and a large drive themselves. Not so `b`, once it has a second drive, nor those of
// the last projection's bands, whose sums must be joined first.
TEST(LastInput, IsAddedAsInTheReferenceByEveryCell) {
  for (const std::string_view cell : {"IF_curr_exp", "IF_curr_alpha", "IF_curr_delta", "Izhikevich",
                                      "IF_cond_exp", "IF_cond_alpha", "EIF_cond_exp_isfa_ista"}) {
    const double weight = cell.find("cond") != std::string_view::npos ? 0.004
                          : cell.ends_with("exp")                     ? 0.2
                                                                      : 1;
    const auto normal = [&](double factor) {
      return fmt::format("{{normal = [{}, {}]}}", factor * weight, std::abs(factor) * weight / 10);
    };
    const std::string drive = fmt::format("poisson = {{rate = 4000, weight = {}}}\n", weight);
    const Model model =
        seeded(module("a") + population("s", 700, "SpikeSourcePoisson", "rate = 60, duration = 45") +
               module("m") + population("a", 9003, cell) + population("b", 2001, cell) +
               population("c", 6000, cell,
                          cell == "Izhikevich" ? "d = {uniform = [2, 8]}" : "cm = {uniform = [0.3, 1]}") +
               probe("m.a[0:9000]") + probe("m.b") + probe("m.c[0:5000]") + stimulus("m", drive) +
               stimulus("m.b", drive + "start = 5") +
               projection("a.s", "m", "{fixed_outdegree = 200}", normal(1), 1) +
               projection("a.s", "m.a[10:9003]", "{fixed_outdegree = 100}", normal(-2), 2) +
               projection("a.s[0:3]", "m.c", "{fixed_outdegree = 100}", weight, 1));
    Reference reference(model, 0);
    std::vector<TickOutput> expected(9);
    for (TickOutput& tick : expected) tick = reference.step()[1];
    Serial serial;
    for (unsigned threads = 1; const std::string& set : instruction_sets()) {
      limit_instruction_set(set);
      Lockstep run(model, {0, threads++}, serial, serial);
      for (const TickOutput& tick : expected) {
        run.step();
        EXPECT_TRUE(run.outputs()[1].probes == tick.probes && run.outputs()[1].fired == tick.fired)
            << cell << ", " << set << ", tick " << run.tick() - 1;
      }
    }
    limit_instruction_set("avx512-vaes");
    expect_same_bits_however_divided(model, 0, 1);
  }
}

// A thread takes over the bands of those that have not begun.
TEST(SharedSteps, GiveTheSameBitsInWhateverOrderTheyRun) {
  struct Backwards final : Parallel {
    void for_each(std::size_t count, const std::function<void(std::size_t)>& body) override {
      while (count > 0) body(--count);
    }
    unsigned width() const override { return 4; }
  };
  const std::string drive = "i_offset = {uniform = [0, 0.8]}";
  const std::string start = "v = {uniform = [-65, -49.9]}";
  const Model model = seeded(module("m") + population("a", 90'001, "IF_curr_exp", drive, start) +
                             population("b", 50'000, "IF_curr_delta", drive, start) +
                             projection("m.a[0:9000]", "m", "{fixed_outdegree = 900}",
                                        "{normal = [0.1, 0.01]}", "{uniform = [1, 3]}") +
                             projection("m.b[0:5000]", "m.a", "{fixed_indegree = 20}", -0.1, 1));
  Serial serial;
  Threads threads;
  Backwards backwards;
  std::array runs = {Lockstep(model, {0, 1}, serial, serial), Lockstep(model, {0, 5}, serial, threads),
                     Lockstep(model, {0, 4}, serial, backwards)};
  std::uint64_t events = 0;
  for (Tick tick = 0; tick < kComparedTicks; ++tick) {
    for (Lockstep& run : runs) {
      run.step();
      ASSERT_EQ(run.outputs()[0].fired, runs[0].outputs()[0].fired);
      ASSERT_EQ(run.outputs()[0].synaptic_events, runs[0].outputs()[0].synaptic_events);
      ASSERT_EQ(run.digests(), runs[0].digests());
    }
    events += runs[0].outputs()[0].synaptic_events;
  }
  EXPECT_GT(events, 10'000U);
}

Digest digest_after_a_while(std::uint32_t numerics = kNumericsVersion) {
  const Model model = random_model(11, 40'000, 0);
  Serial serial;
  Lockstep run(model, {.numerics = numerics}, serial, serial);
  for (Tick tick = 0; tick < kComparedTicks; ++tick) step_with_samples(run);
  Bytes state = run.engine(0)->save({});
  // The version follows the header's length and the start of its array.
  EXPECT_EQ(std::exchange(state.at(9), 1), numerics);
  return hash(state, hash(bytes_of(run.digests())));
}

TEST(Numerics, OfAStaticModelStayAsTheyWereInEachVersion) {
  for (const std::uint32_t numerics : {1, 2})
    EXPECT_EQ(digest_after_a_while(numerics), Digest{0x00d50f6673ffe369}) << numerics;
  EXPECT_EQ(digest_after_a_while(3), Digest{0x3bd0fd854cbcebb7});
  EXPECT_EQ(digest_after_a_while(4), Digest{0x94de4fd08b45ad61});
}

TEST(Numerics, IgnoreAndKeepTheCallersFloatingPointMode) {
  const Model model = random_model(12, 500, 0);
  const auto digests_under = [&](unsigned mode) {
    const unsigned before = _mm_getcsr();
    _mm_setcsr(mode);
    Serial serial;
    Lockstep run(model, {}, serial, serial);
    for (Tick tick = 0; tick < kComparedTicks; ++tick) run.step();
    const unsigned after = _mm_getcsr();
    _mm_setcsr(before);
    EXPECT_EQ(after & ~_MM_EXCEPT_MASK, mode);
    return run.digests();
  };
  EXPECT_EQ(digests_under(_MM_MASK_MASK), digests_under(_MM_MASK_MASK | _MM_ROUND_UP | _MM_FLUSH_ZERO_ON));
}

TEST(Numerics, RefuseAnUnknownInstructionSet) { EXPECT_THROW(limit_instruction_set("mmx"), InputError); }

class Checkpoints : public testing::Test {
 protected:
  Checkpoints() {
    for (Tick tick = 0; tick < 5; ++tick) step_with_samples(run);
  }
  Model model = random_model(13, 200, 0);
  Serial serial;
  Lockstep run{model, {}, serial, serial};
  Engine& engine = *run.engine(0);
};

TEST_F(Checkpoints, TakeAnEngineBack) {
  const Bytes saved = engine.save({});
  const Digest digest = engine.digest();
  for (Tick tick = 0; tick < 20; ++tick) step_with_samples(run);
  EXPECT_NE(engine.digest(), digest);
  engine.load(saved);
  EXPECT_EQ(engine.digest(), digest);
  EXPECT_EQ(engine.save({}), saved);
}

TEST_F(Checkpoints, ThatAreCutShortOrOfAnotherModuleAreRefusedAndChangeNothing) {
  const Bytes saved = engine.save({});
  for (std::size_t size = 0; size < saved.size(); ++size) {
    ASSERT_THROW(engine.load(ByteView(saved).first(size)), DecodeError);
  }
  EXPECT_THROW(engine.load(run.engine(1)->save({})), DecodeError);
  EXPECT_EQ(engine.save({}), saved);
}

TEST_F(Checkpoints, ThatAreDamagedAreRefusedOrShowInTheDigest) {
  const Bytes saved = engine.save({});
  const Digest digest = engine.digest();
  for (std::size_t place = 0; place < saved.size(); ++place) {
    Bytes damaged = saved;
    damaged[place] ^= 1;
    try {
      engine.load(damaged);
    } catch (const DecodeError&) {
      continue;
    }
    ASSERT_NE(engine.digest(), digest) << "byte " << place;
  }
}

}  // namespace
}  // namespace myelin::engine
