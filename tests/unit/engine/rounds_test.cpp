// Bands that take several steps without hearing of each other, against the plainest way to the same spikes.
#include <gtest/gtest.h>

#include "engine/isa.h"
#include "engine/random/poisson.h"
#include "engine/wiring/delay_draw.h"
#include "unit/engine/simulation.h"
#include "unit/engine/statistics.h"

namespace myelin {
namespace {

struct Recurrence {
  const char* from;
  const char* to;
  const char* rule;
  double weight;  // a power of two, so that sums are exact however they are grouped
  const char* delay;
};

// Several bands, one of which has cells that take their input at once beside cells that take it a step later.
std::string mixed_bands() {
  const char* const drive = "i_offset = {uniform = [0, 1.2]}";
  const char* const spread = "v = {uniform = [-65, -50]}";
  return "step = 0.1\n" + module("m") + population("a", 5000, "IF_curr_exp", drive, spread) +
         population("s", 20, "SpikeSourcePoisson", "rate = 300") +
         population("b", 4100, "IF_curr_delta", drive, spread) + probe("m.a[4000:5000]") +
         probe("m.b[0:1000]");
}

std::string as_list(const Recurrence& spec, const std::vector<Synapse>& synapses) {
  std::string rows;
  for (const auto [source, target, weight, delay] : synapses)
    rows += fmt::format("[{}, {}, {}, {}],\n", source, target, weight, in_ms(delay, 10));
  return listed(spec.from, spec.to, rows);
}

TEST(Rounds, OfRedrawnSynapsesGiveTheSpikesOfTheirListInSingleSteps) {
  // It brings nothing, but lets no band go a step without the others.
  const std::string meeting = listed("m.b", "m.b", "[0, 0, 0, 0.1]");
  for (const Recurrence& spec : {
           Recurrence{"m.s", "m", "{fixed_total = 60000}", 0.125, "{normal = [1.5, 0.75], min = 0.05}"},
           {"m.s", "m.a", "{fixed_outdegree = 2000}", 0.25, "{uniform = [0.1, 0.3]}"},
           {"m.s", "m.a[4500:4502]", "{fixed_outdegree = 4500}", 0x1p-10, "0.3"},  // sums that carry
           {"m", "m.a[4400:4700]", "{fixed_outdegree = 24}", 0x1p-6, "{uniform = [0.1, 3]}"},  // many tiles
           {"m.a", "m", "{fixed_outdegree = 8}", 2, "{normal = [3, 1.5], min = 0.3}"},
           {"m", "m.b[50:4000]", "{fixed_total = 40000}", -1, "{uniform = [1, 12]}"},
       }) {
    SCOPED_TRACE(spec.rule);
    const Model drawn =
        seeded(mixed_bands() + projection(spec.from, spec.to, spec.rule, spec.weight, spec.delay));
    const Trace expected = simulate(mixed_bands() + as_list(spec, synapses_of(drawn)) + meeting, 30);
    EXPECT_NE(expected.ticks.back().probes, simulate(mixed_bands(), 30).ticks.back().probes);
    for (const unsigned threads : {1, 3}) {
      Serial serial;
      Threads parallel;
      Lockstep run(drawn, {.threads = threads}, serial, parallel);
      for (const TickOutput& tick : expected.ticks) {
        if (run.tick() % 7 == 6) run.engine(0)->load(run.engine(0)->save({}));
        run.step();
        ASSERT_EQ(run.outputs()[0].fired, tick.fired) << run.tick();
        ASSERT_TRUE(run.outputs()[0].probes == tick.probes) << run.tick();
      }
    }
  }
}

// About as many in a step as it takes for the history to cut them by their sources, so only some steps are.
TEST(BandedSynapses, FindTheirSourcesAmongManySpikes) {
  const std::string cells = "step = 0.1\n" + module("far") +
                            population("s", 1600, "SpikeSourcePoisson", "rate = 400") + module("m") +
                            population("s", 1600, "SpikeSourcePoisson", "rate = 400") + integrator("a", 300) +
                            probe("m.a");
  std::string drawn = cells;
  std::string as_lists = cells;
  const std::array sources = {"m.s", "m.s[0:700]", "m.s[500:501]", "far.s[1:1599]", "far.s[700:1600]"};
  for (const char* from : sources)
    drawn += projection(from, "m.a", "{fixed_outdegree = 4}", 0.125, "{uniform = [1, 1.3]}");
  const Model model = seeded(drawn);
  for (std::uint32_t index = 0; index < sources.size(); ++index)
    as_lists += as_list({sources[index], "m.a"}, synapses_of(model, index));
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  const Model lists = seeded(as_lists);
  Lockstep expected(lists, {}, serial, serial);
  while (run.tick() < 20) {
    if (run.tick() % 7 == 6) run.engine(1)->load(run.engine(1)->save({}));
    run.step();
    expected.step();
    ASSERT_TRUE(run.outputs()[1].probes == expected.outputs()[1].probes) << run.tick();
  }
  EXPECT_GT(run.outputs()[1].probes.at(0), 0);
}

// So many that they wait as subrows, in one band and in several.
TEST(BandedSynapses, DeliverTheSameIfTheyArePlastic) {
  for (const char* to : {"m.a[4500:4550]", "m"}) {
    const std::string text =
        mixed_bands() + projection("m.s", to, "{fixed_outdegree = 2000}", 0x1p-6, "{uniform = [0.1, 0.3]}");
    const Trace expected = simulate(text, 10);
    const Trace plastic = simulate(
        text + "plasticity = {rule = 'stdp', w_max = 1, A_plus = 0, A_minus = 0, delay_is = 'axonal'}\n", 10);
    for (std::size_t tick = 0; tick < expected.ticks.size(); ++tick)
      ASSERT_TRUE(plastic.ticks[tick].probes == expected.ticks[tick].probes) << to << ", tick " << tick;
  }
}

// Such a probe has the input summed a second time, in bands that must be the module's.
TEST(BandedSynapses, ShowInAConductanceInEveryBand) {
  const Model model = seeded("step = 0.1\n" + module("m") + firing_at("s", "0.5") +
                             population("a", 9000, "IF_cond_exp") + probe("m.a[8000:9000]", "gsyn_exc") +
                             projection("m.s", "m.a", "{fixed_outdegree = 20000}", 0x1p-10, "0.4"));
  std::vector<float> expected(1000);
  for (const Synapse& synapse : synapses_of(model)) {
    if (synapse.target >= 8000) expected[synapse.target - 8000] += synapse.weight;
  }
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  run.step();
  EXPECT_TRUE(run.outputs()[0].probes == expected);
}

TEST(Rounds, GiveTheSameBitsOnEveryInstructionSet) {
  const std::string text =
      mixed_bands() + stimulus("m.a[3:4999]", "poisson = {rate = 75000, weight = 0.001}") +
      projection("m.s", "m", "{fixed_outdegree = 3000}", 0.01, "{normal = [1.5, 0.75], min = 0.05}") +
      projection("m.a", "m", "{fixed_outdegree = 8}", 0.1, "{normal = [3, 1.5]}");
  const Trace expected = simulate(text, 20);
  for (const char* set : {"scalar", "sse4", "avx2", "avx2-vaes", "avx512", "avx512-vaes"}) {
    engine::limit_instruction_set(set);
    EXPECT_TRUE(simulate(text, 20).ticks.back().probes == expected.ticks.back().probes) << set;
  }
}

TEST(PoissonInTwoStages, GivesEachCountItsProbability) {
  // Of each outcome of an alias table, whose entries have so many values.
  const auto chances = [](const auto& entries, double values) {
    std::vector<double> sums(engine::PoissonTable::kSmall);
    for (std::size_t place = 0; place < entries.size(); ++place) {
      const std::size_t alias = entries[place] % entries.size();
      const std::size_t below = entries[place] / entries.size() + (place < alias ? 1 : 0);
      sums[place] += below / values;
      sums[alias] += 1.0 / entries.size() - below / values;
    }
    return sums;
  };
  for (double mean = 1e-7; mean <= 8; mean *= 1.01) {
    const engine::PoissonTable table(mean, true);
    std::vector<double> first = chances(table.coarse.value(), 0x1p16);
    const double undecided = std::exchange(first[engine::PoissonTable::kUndecided], 0);
    const std::vector<double> second = chances(table.entries, 0x1p32);
    for (unsigned count = 0; count < first.size(); ++count)
      ASSERT_NEAR(first[count] + undecided * second[count], poisson(mean, count), 1e-10) << mean;
  }
}

// A cell fires if its count of the step reaches its threshold. From 15 on, only the second stage gives that.
TEST(PoissonInTwoStages, DrivesCellsWithCommonAndRareCounts) {
  constexpr double kMean = 7.5;
  constexpr double kDraws = 9001 * 200;
  for (const unsigned least : {1, 8, 14, 15, 16, 20}) {
    const std::string cell =
        fmt::format("tau_m = 1e-6, tau_refrac = 0, v_rest = 0, v_reset = 0, v_thresh = {}", least - 0.5);
    const Trace trace = simulate("step = 0.1\n" + module("m") + population("p", 9001, "IF_curr_delta", cell) +
                                     stimulus("m", "poisson = {rate = 75000, weight = 1}"),
                                 20);
    double chance = 1;
    for (unsigned count = 0; count < least; ++count) chance -= poisson(kMean, count);
    double spikes = 0;
    for (const TickOutput& tick : trace.ticks) spikes += tick.fired.size();
    EXPECT_NEAR(spikes, chance * kDraws, kDeviations * std::sqrt(chance * (1 - chance) * kDraws)) << least;
  }
}

TEST(DelaysInBulk, AreThoseOfTheTable) {
  std::vector<std::uint32_t> words(1U << 20U);
  engine::fill_random(engine::Key(engine::Quad{}), {}, words.data(), words.size());
  std::vector<std::uint32_t> delays(words.size());
  for (const char* delay :
       {"{normal = [1.5, 0.75], min = 0.05}", "{normal = [18, 9], min = 1}", "{normal = [3, 0.001]}",
        "{normal = [200, 90], max = 255}", "{normal = [2, 4], min = 7, max = 9}"}) {
    const Model model = seeded(mixed_bands() + projection("m.s", "m.a", "{fixed_total = 1}", 1, delay));
    const engine::DelayDraw draw(model.projections[0]);
    for (const char* set : {"scalar", "sse4", "avx2", "avx512-vaes"}) {
      engine::limit_instruction_set(set);
      draw.draw_all(words, 2768, delays.data());
      for (std::size_t at = 0; at < words.size(); ++at)
        ASSERT_EQ(delays[at], draw(words[at] * 2768, 0)) << delay << " with " << set;
    }
  }
}

// With so many, most are dealt out by the subrow, and not one by one.
TEST(BandedSynapses, ChooseTheirDelaysAndTargetsIndependently) {
  constexpr std::size_t kSources = 300;
  constexpr std::size_t kDegree = 4000;
  constexpr std::size_t kRuns = 18;  // of 500 targets
  constexpr std::size_t kDelays = 9;
  const auto below = [](double steps) { return normal_below((std::clamp(steps, 1.0, 9.0) - 5) / 4); };
  for (const bool uniform : {false, true}) {
    const Model model = seeded(
        mixed_bands() + projection("m.a[0:300]", "m", "{fixed_outdegree = 4000}", 1,
                                   uniform ? "{uniform = [0.1, 0.9]}" : "{normal = [0.5, 0.4], max = 0.9}"));
    std::vector<double> counts(kSources * kRuns * kDelays);
    std::vector<double> of_all_sources(kRuns * kDelays);
    std::vector<std::size_t> degrees(kSources);
    for (const auto [source, target, weight, delay] : synapses_of(model)) {
      ++degrees.at(source);
      if (target >= kRuns * 500) continue;
      ++counts.at((source * kRuns + target / 500) * kDelays + delay - 1);
      ++of_all_sources.at(target / 500 * kDelays + delay - 1);
    }
    const auto expected = [&](std::size_t bin) {
      const double share = (below(bin % kDelays + 1.5) - below(bin % kDelays + 0.5)) / (below(9) - below(1));
      return kDegree * 500 / 9100.0 * (uniform ? 1.0 / kDelays : share);
    };
    EXPECT_EQ(degrees, std::vector(kSources, kDegree));
    EXPECT_LT(misfit(counts, expected), kDeviations);
    EXPECT_LT(misfit(of_all_sources, [&](std::size_t bin) { return kSources * expected(bin); }), kDeviations);
  }
}

// For several threads, each band's state lies apart from the module's.
TEST(Rounds, KeepTheSameStateForAnyThreadsAcrossAnIntervention) {
  const Model model =
      seeded("step = 0.1\n" + module("m") + "interventions = {deadline = 0, delay = 1}\n" +
             population("a", 9001, "IF_curr_exp", "i_offset = {uniform = [0, 9]}, tau_refrac = 3"));
  Serial serial;
  Lockstep alone(model, {}, serial, serial);
  Lockstep shared(model, {.threads = 3}, serial, serial);
  while (alone.tick() <= kDigestTicks) {
    for (Lockstep* run : {&alone, &shared}) {
      if (run->tick() == 9)
        run->samples(0)[0] = pack_intervention({.group = {0, {{2000, 7000}}}, .values = {{"v", {-70}}}}, 0);
      run->step();
    }
    ASSERT_TRUE(shared.engine(0)->save({}) == alone.engine(0)->save({})) << alone.tick();
    ASSERT_EQ(shared.digests(), alone.digests()) << alone.tick();
  }
}

// Two slices in three work ahead after each round.
class WorkingAhead final : public Parallel {
 public:
  using Body = std::function<void(std::size_t)>;

  void for_each(std::size_t count, const Body& body) override { Serial().for_each(count, body); }
  void repeat(std::size_t count, const Body& body, const Body* ahead) override {
    for_each(count, body);
    for (std::size_t index = 0; ahead != nullptr && index < count; ++index) {
      if (++offers % 3 != 0) (*ahead)(index);
    }
  }
  unsigned width() const override { return 4; }

  std::size_t offers = 0;
};

// One channel ends within a population, one has carries, and another lies beside that one in its band. A list
// that brings nothing keeps the plain run's cells from adding any sums themselves.
TEST(Rounds, GiveTheSameWhenBandsSumAheadAndCellsAddTheSums) {
  const char* const spread = "v = {uniform = [-65, -50]}";
  const char* const drive = "i_offset = {uniform = [0.5, 1.2]}";
  const char* const delay = "{normal = [1.5, 0.75], min = 0.05}";
  const std::string text =
      "step = 0.1\n" + module("m") + "interventions = {deadline = 0, delay = 1}\n" +
      population("a", 5003, "IF_curr_exp", drive, spread) +
      population("s", 20, "SpikeSourcePoisson", "rate = 300") +
      population("b", 100, "IF_curr_alpha", drive, spread) +
      population("c", 4100, "IF_cond_exp", drive, spread) + probe("m.a[4000:5003]") + probe("m.b") +
      probe("m.c[0:1000]") + stimulus("m.a", "poisson = {rate = 9000, weight = 0.001}") +
      projection("m.s", "m.a[5000:5002]", "{fixed_outdegree = 60000}", 0x1p-20, "{uniform = [0.1, 0.3]}") +
      projection("m.s", "m.b[10:50]", "{fixed_outdegree = 100}", "{normal = [0.01, 0.001]}", delay) +
      projection("m.s", "m.c", "{fixed_outdegree = 2000}", "{normal = [0.001, 0.0001]}", delay) +
      projection("m.a", "m.c", "{fixed_outdegree = 8}", 0.001, "{normal = [12, 6]}") +
      projection("m.a", "m.c", "{fixed_outdegree = 400}", 0.001, "{uniform = [0.1, 15]}") +
      projection("m.a", "m.a", "{fixed_outdegree = 300}", "{normal = [-0.01, 0.001]}", delay);
  const Model model = seeded(text);
  const Model plain_model = seeded(text + listed("m.s", "m", "[0, 0, 0, 0.1]"));
  Serial serial;
  WorkingAhead ahead;
  Lockstep plain(plain_model, {}, serial, serial);
  Lockstep alone(model, {}, serial, serial);
  Lockstep shared(model, {.threads = 4}, serial, ahead);
  while (alone.tick() < 40) {
    if (alone.tick() % 7 == 6) shared.engine(0)->load(shared.engine(0)->save({}));
    for (Lockstep* run : {&plain, &alone, &shared}) {
      if (run->tick() == 9)
        run->samples(0)[0] = pack_intervention({.group = {0, {{2000, 4500}}}, .values = {{"v", {-70}}}}, 0);
      run->step();
      ASSERT_EQ(run->outputs()[0].fired, plain.outputs()[0].fired) << run->tick();
      ASSERT_TRUE(run->outputs()[0].probes == plain.outputs()[0].probes) << run->tick();
    }
    ASSERT_EQ(shared.outputs()[0].synaptic_events, alone.outputs()[0].synaptic_events) << alone.tick();
    ASSERT_TRUE(shared.engine(0)->save({}) == alone.engine(0)->save({})) << alone.tick();
  }
  EXPECT_GT(ahead.offers, 500);
}

TEST(Rounds, CountEachSynapseOfASpikeOnce) {
  for (const char* rule : {"{fixed_outdegree = 30}", "{fixed_outdegree = 9000}", "{fixed_indegree = 1}"}) {
    const Model model = seeded("step = 0.1\n" + module("m") + firing_at("s", "0.3, 1") +
                               population("a", 5000, "IF_curr_exp") + integrator("b", 4100) +
                               projection("m.s", "m", rule, 0.001, "{uniform = [0.2, 4]}"));
    Serial serial;
    Lockstep run(model, {.threads = 4}, serial, serial);
    std::uint64_t events = 0;
    for (; run.tick() < 7; events += run.outputs()[0].synaptic_events) run.step();
    EXPECT_EQ(events, 2 * synapses_of(model).size()) << rule;
  }
}

}  // namespace
}  // namespace myelin
