#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <random>

#include "base/hash.h"
#include "engine/isa.h"
#include "unit/engine/reference_learning.h"
#include "unit/engine/simulation.h"

namespace myelin {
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

std::string learns(const std::string& rule) { return "plasticity = {" + rule + "}\n"; }

std::string reward_for(const std::string& rule) {
  if (rule.find("reward") == std::string::npos) return "";
  return "[[sensor]]\nname = 'reward'\nkind = 'level'\nto = 'b'\nchannels = 3\ngain = 0.1\ndeadline = "
         "1\ndelay = 2\n";
}

// Cells of both lags, from silent to firing in every other tick, with sources between them. Everything is
// quiet from tick 700 to 2,000.
std::string cells(NeuronId size) {
  const std::string params = "tau_refrac = 1, i_offset = {uniform = [0, 0.7]}";
  return population("late", size, "IF_curr_exp", params) +
         population("gap", 4, "SpikeSourcePoisson", "rate = 20") +
         population("soon", size / 2, "IF_curr_delta", params) +
         population("probed", size / 2, "IF_cond_exp", params + ", e_rev_E = -64");
}

std::string drive(const std::string& to) {
  return stimulus(to, "poisson = {rate = 200, weight = 0.8}\nstart = 0\nstop = 700\nevery = 2000") +
         stimulus(to, "current = -20\nstart = 700\nstop = 1950") +
         stimulus(to, "current = 30\nstart = 300\nstop = 380");
}

// Every rule of connection, within `b` and into it.
Model small_network(const std::string& rule) {
  const char* const drawn = "{normal = [0.5, 0.2]}";
  std::string text = module("a") + cells(6) + population("third", 4, "SpikeSourcePoisson", "rate = 8") +
                     module("b") + cells(12) + drive("a") + drive("b") + probe("b.probed", "gsyn_exc") +
                     reward_for(rule);
  for (const std::string& projection_text :
       {projection("a", "b", "{fixed_outdegree = 9}", drawn, "{uniform = [1, 3]}"),
        projection("a", "b", "{fixed_total = 60}", 0.5, "{uniform = [2, 40]}"),  // queued, if it were static
        projection("b", "b.late", "{fixed_indegree = 4}", "{uniform = [0.3, 0.7]}", 1),
        projection("b.late", "b.soon", "{probability = 0.4}", drawn, "{uniform = [4, 5]}"),
        projection("a.soon", "b.probed", "'all_to_all'", 0.5, 20),
        projection("b.soon", "b.probed", "'one_to_one'", 0.4, 2),
        listed("a", "b", "[0, 3, 0.9, 1], [0, 3, 0.3, 7], [7, 20, 0.5, 255], [7, 14, 0.25, 2]")})
    text += projection_text + learns(rule);
  return seeded(text);
}

// Runs a model, and keeps all that its synapses depend on.
class Recording {
 public:
  explicit Recording(const Model& model, const EngineOptions& options = {})
      : run(model, options, serial, threads), model_(model), first_(options.first_tick) {}

  void step() {
    const Tick tick = run.tick();
    for (ModuleId part = 0; part < model_.part_count(); ++part) {
      for (std::vector<float>& sample : run.samples(part)) {
        if (tick % 37 != 5) continue;
        levels_[tick] = sample = {std::sin(0.1F * (tick % 1000)), -0.5F, tick % 2 == 0 ? 2.0F : -2.0F};
      }
    }
    run.step();
    for (ModuleId part = 0; part < model_.part_count(); ++part) {
      for (const NeuronId neuron : run.outputs()[part].fired)
        spikes_[{model_.part(part).module, neuron}].insert(tick);
    }
  }

  // In an order that does not depend on the weights or the parts.
  std::vector<Synapse> synapses(std::uint32_t index) {
    std::vector<Synapse> all;
    for (const ModuleId part : parts_of(model_, model_.projections[index].to.module)) {
      run.engine(part)->for_each_synapse(
          index, {0, model_.projections[index].from.size()},
          [&](std::span<const Synapse> some) { all.insert(all.end(), some.begin(), some.end()); });
    }
    return sorted(std::move(all));
  }
  static std::vector<Synapse> sorted(std::vector<Synapse> all) {
    std::ranges::stable_sort(all, {},
                             [](const Synapse& s) { return std::tuple(s.source, s.target, s.delay); });
    return all;
  }

  SynapseFate fate(std::uint32_t index, const Synapse& initial) {
    const Projection& projection = model_.projections[index];
    SynapseEvents events{initial.delay, spikes_of(projection.from, initial.source),
                         spikes_of(projection.to, initial.target)};
    if (const Modulator* modulator = projection.modulating_spikes()) {
      const NeuronId width = modulator->from.size() / modulator->channels;
      const NeuronId first = initial.target / (projection.to.size() / modulator->channels) * width;
      for (NeuronId member = first; member < first + width; ++member)
        std::ranges::copy(spikes_of(modulator->from, member),
                          std::inserter(events.modulator, events.modulator.end()));
    } else if (projection.plasticity->modulator) {
      const Sensor& sensor = model_.sensors.front();
      const NeuronId before = clipped(sensor.to, {0, member_of(projection.to, initial.target)}).size();
      for (const auto& [tick, sample] : levels_)
        events.levels[tick] = sensor.gain * sample[before * 3 / sensor.to.size()];
    }
    return fate_of(*projection.plasticity, initial.weight, events, first_, run.tick());
  }

  // Of every so many synapses of all plastic projections, as a share of w_max. Also counts those that have
  // moved.
  double worst_error(std::size_t every = 1) {
    double worst = 0;
    for (std::uint32_t index = 0; index < model_.projections.size(); ++index) {
      if (!model_.projections[index].plasticity) continue;
      const std::vector<Synapse> before = sorted(synapses_of(model_, index));
      const std::vector<Synapse> now = synapses(index);
      EXPECT_EQ(now.size(), before.size());
      const double scale = model_.projections[index].plasticity->changes_weights()
                               ? std::abs(model_.projections[index].plasticity->w_max)
                               : 1;
      for (std::size_t place = 0; place < now.size(); place += every) {
        EXPECT_EQ(std::tie(now[place].source, now[place].target, now[place].delay),
                  std::tie(before.at(place).source, before[place].target, before[place].delay));
        worst = std::max(worst, std::abs(now[place].weight - fate(index, before[place]).weight) / scale);
        moved += std::abs(now[place].weight - before[place].weight) > 0.005 * scale ? 1 : 0;
      }
    }
    return worst;
  }
  const std::vector<float>& last_sample() const { return levels_.rbegin()->second; }

  Serial serial;
  Threads threads;
  Lockstep run;
  std::size_t moved = 0;

 private:
  static NeuronId member_of(const Group& group, NeuronId index) {
    auto range = group.ranges.begin();
    for (; index >= range->size(); ++range) index -= range->size();
    return range->first + index;
  }
  const std::set<Tick>& spikes_of(const Group& group, NeuronId index) {
    return spikes_[{group.module, member_of(group, index)}];
  }

  const Model& model_;
  Tick first_;
  std::map<std::pair<ModuleId, NeuronId>, std::set<Tick>> spikes_;
  std::map<Tick, std::vector<float>> levels_;
};

class EachRule : public testing::TestWithParam<std::pair<const std::string, std::string>> {
 protected:
  static const std::string& rule() { return GetParam().second; }
  void TearDown() override { engine::limit_instruction_set("avx512-vaes"); }
};

TEST_P(EachRule, GivesTheReferencesWeightsAtAnyTick) {
  const Model model = small_network(rule());
  Recording recording(model);
  for (const Tick tick : {0, 1, 2, 3, 50, 333, 334, 335, 701, 960, 1200, 1999, 2301, 2600}) {
    while (recording.run.tick() < tick) recording.step();
    ASSERT_LT(recording.worst_error(), 3e-4) << "at " << tick;
  }
  EXPECT_EQ(recording.moved > 1000, GetParam().first != "Tsodyks") << recording.moved;
}

// A potential or a conductance that does not decay rises by what is sent.
TEST_P(EachRule, SendsTheReferencesWeightsInTheirTicks) {
  const std::string rest = "v_thresh = 6, v_rest = 0, v_reset = 0, tau_m = 1e12, tau_refrac = 0";
  const Model model = seeded(
      module("a") + population("in", 5, "SpikeSourcePoisson", "rate = 40") +
      population("third", 4, "SpikeSourcePoisson", "rate = 8") + module("b") +
      population("late", 3, "IF_cond_exp",
                 rest + ", tau_syn_E = 1e12, e_rev_E = 7, cm = 1e4, i_offset = 1e3") +
      population("soon", 3, "IF_curr_delta", rest) + probe("b.late", "gsyn_exc") + probe("b.soon") +
      reward_for(rule()) +
      projection("a.in", "b", "{fixed_outdegree = 8}", "{uniform = [0.3, 0.7]}", "{uniform = [1, 4]}") +
      learns(rule()));
  Recording recording(model);
  Trace trace;
  while (recording.run.tick() < 1500) {
    recording.step();
    trace.ticks.push_back(recording.run.outputs().back());
  }
  std::vector<std::map<Tick, double>> sent(6);
  for (const Synapse& synapse : synapses_of(model)) {
    for (const auto& [tick, weight] : recording.fate(0, synapse).sent) sent[synapse.target][tick] += weight;
  }
  for (NeuronId target = 0; target < sent.size(); ++target) {
    const std::vector<Tick> spikes = trace.spikes_of(target);
    EXPECT_GT(spikes.size(), 2U);
    for (Tick tick = 1; tick < 1500; ++tick) {
      // A spike resets the potential, and changes a weight after a probe has shown it.
      if (std::ranges::binary_search(spikes, tick) ||
          (target < 3 && std::ranges::binary_search(spikes, tick - 1)))
        continue;
      ASSERT_NEAR(trace.probed(tick, target) - trace.probed(tick - 1, target), sent[target][tick], 1e-3)
          << target << " at " << tick;
    }
  }
}

// Cuts through populations and strips.
Model in_parts(Model model) {
  for (ModuleId id = 0; id < model.modules.size(); ++id) {
    const NeuronId size = model.modules[id].size();
    for (NeuronId first = 0; const NeuronId last : {size / 5, size * 2 / 3, size})
      model.parts.push_back({id, {std::exchange(first, last), last}});
  }
  check_decoded(model);
  return model;
}

std::vector<float> weights_of(Recording& recording, const Model& model) {
  std::vector<float> weights;
  for (std::uint32_t index = 0; index < model.projections.size(); ++index) {
    for (const Synapse& synapse : recording.synapses(index)) weights.push_back(synapse.weight);
  }
  return weights;
}

template <class Value>
std::vector<Value> joined(const Lockstep& run, std::vector<Value> TickOutput::* member) {
  std::vector<Value> all;
  for (const TickOutput& output : run.outputs())
    all.insert(all.end(), (output.*member).begin(), (output.*member).end());
  return all;
}

std::uint64_t events_of(const Lockstep& run) {
  std::uint64_t events = 0;
  for (const TickOutput& output : run.outputs()) events += output.synaptic_events;
  return events;
}

// Against one thread and whole modules, with another instruction set in each tick, and with checkpoints
// loaded into new engines about so often.
void expect_the_same_bits(const Model& model, Tick first_tick, Tick ticks, Tick between_loads,
                          std::uint32_t numerics = kNumericsVersion) {
  const auto options = [&](unsigned threads) {
    return EngineOptions{.first_tick = first_tick, .threads = threads, .numerics = numerics};
  };
  const Model cut = in_parts(model);
  Recording plain(model, options(1));
  Recording divided(model, options(5));
  Recording split(cut, options(2));
  std::mt19937_64 random(ticks);
  Serial serial;
  for (Tick tick = 0; tick < ticks; ++tick) {
    SCOPED_TRACE(fmt::format("tick {}", tick));
    engine::limit_instruction_set("avx512-vaes");
    plain.step();
    if (random() % between_loads == 0) {
      for (const auto& [other, its] : {std::pair{&divided, &model}, std::pair{&split, &cut}}) {
        const ModuleId part = its->part_count() - 1;
        const Bytes saved = other->run.engine(part)->save({});
        if (random() % 2 == 0)
          other->run.engine(part) =
              Engine::build(*its, other->run.wiring(), part, {.threads = 5, .numerics = numerics}, serial);
        other->run.engine(part)->load(saved);
      }
    }
    engine::limit_instruction_set(std::array{"sse4", "avx2", "avx2-vaes", "avx512", "avx512-vaes",
                                             "scalar"}[tick % (tick % 50 == 5 ? 6 : 5)]);
    divided.step();
    split.step();
    ASSERT_EQ(divided.run.digests(), plain.run.digests());
    ASSERT_EQ(joined(split.run, &TickOutput::fired), joined(plain.run, &TickOutput::fired));
    ASSERT_EQ(joined(split.run, &TickOutput::probes), joined(plain.run, &TickOutput::probes));
    ASSERT_EQ(events_of(divided.run), events_of(plain.run));
    if (numerics == 1) continue;  // which counts them by part
    ASSERT_EQ(events_of(split.run), events_of(plain.run));
  }
  EXPECT_TRUE(divided.run.engine(1)->save({}) == plain.run.engine(1)->save({}));
  EXPECT_TRUE(weights_of(split, model) == weights_of(plain, model));
}

TEST_P(EachRule, GivesTheSameBitsHoweverItIsComputed) {
  expect_the_same_bits(small_network(rule()), 0, 2200, 20);
  expect_the_same_bits(small_network(rule()), (Tick{1} << 50) / 2000 * 2000 + 100, 600, 20);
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
  return seeded(module("a") + population("in", 300, "SpikeSourcePoisson", "rate = 30") +
                population("third", 4, "SpikeSourcePoisson", "rate = 8") + module("b") +
                population("late", 33'000, "IF_curr_exp", params, "v = {uniform = [-65, -50]}") +
                population("soon", 3000, "IF_curr_delta", params) + reward_for(rule) +
                projection("a.in", "b", "{fixed_outdegree = 400}", 0.5, "{uniform = [1, 3]}") + learns(rule) +
                projection("b.late[0:2000]", "b.late[101:32001]", "{fixed_outdegree = 20}", 0.3, 2) +
                learns(rule) + projection("a.in[0:50]", "b.late", "{probability = 0.01}", 0.3, 4) +
                learns(rule));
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

TEST_P(EachRule, IsRelearntFromKnownSpikes) {
  const Model model = small_network(rule());
  Recording recording(model);
  Serial serial;
  const auto other = Engine::build(model, recording.run.wiring(), 1, {}, serial);
  while (recording.run.tick() < 900) {
    const bool has_sample = recording.run.tick() % 37 == 5;
    recording.step();
    Intake intake = recording.run.intake(1);
    if (has_sample && !intake.samples.empty()) intake.samples[0] = recording.last_sample();
    other->relearn(intake, recording.run.outputs()[1].fired, serial);
  }
  other->load(recording.run.engine(1)->save_unlearnt({}));
  EXPECT_TRUE(other->save({}) == recording.run.engine(1)->save({}));
}

INSTANTIATE_TEST_SUITE_P(Learning, EachRule, testing::ValuesIn(kRules),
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
                                                       0xecc30e773f590601};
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
}  // namespace myelin
