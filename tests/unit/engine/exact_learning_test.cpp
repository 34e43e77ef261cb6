// The rules that are computed in double precision, from cells that hardly fire to those that never stop.
#include <set>
#include "base/hash.h"

#include "unit/engine/learning_rig.h"

namespace myelin::learning_rig {
namespace {

struct ExactCase {
  const char* name;
  const char* rule;
  double bound;   // of the error, as a share of w_max
  Digest pinned;  // by release 0.2.0, which took these synapses one at a time
};

constexpr ExactCase kExactCases[] = {
    {"Additive", "rule = 'stdp', w_max = 1e-3, A_plus = 0.002, A_minus = 0.002, delay_is = 'axonal'", 1e-6,
     0x5a8403710f739099},
    {"Dendritic",
     "rule = 'stdp', w_max = 1e-3, w_min = 2e-4, tau_plus = 70, tau_minus = 60, delay_is = 'dendritic'", 1e-6,
     0x8a7b85437c1db077},
    {"Vogels",
     "rule = 'stdp', w_max = 1e-3, A_plus = 0.001, A_minus = -0.001, pre_offset = -0.002, delay_is = "
     "'axonal'",
     1e-6, 0xb3717617d8e90c0e},
    {"AntiHebbian",
     "rule = 'stdp', w_max = 1e-3, A_plus = -0.01, A_minus = -0.01, mu_plus = 1, mu_minus = 1, delay_is = "
     "'dendritic'",
     1e-4, 0xc2192a7aaba5ef18},
    {"OffsetGuetig",
     "rule = 'stdp', w_max = 1e-3, mu_plus = 0.4, mu_minus = 0.7, pre_offset = 0.001, delay_is = 'axonal'",
     1e-6, 0xbd36f32f75f1c30e},
    {"Multiplicative", "rule = 'stdp', w_max = 1e-3, mu_plus = 1, mu_minus = 1, delay_is = 'axonal'", 2.4e-4,
     0x2e74a0793ad6b0fc},
    {"Mixed", "rule = 'stdp', w_max = 1e-3, A_minus = 0.02, mu_minus = 1, delay_is = 'axonal'", 2.4e-4,
     0x60cb06e21681224d},
    {"Dopamine",
     "rule = 'dopamine', w_max = 1e-3, A_plus = 1e-4, A_minus = 1e-4, b = 0.04, tau_n = 30, delay_is = "
     "'axonal', modulator = {from = 'a.third', delay = 1}",
     1e-6, 0x332d229293d6ac4e},
    {"DopamineChannels",
     "rule = 'dopamine', w_max = 1e-3, A_plus = -1e-3, A_minus = -1e-3, b = 0.01, tau_n = 50, tau_c = 100, "
     "delay_is = 'dendritic', modulator = {from = 'a.third', delay = 3, channels = 4}",
     1e-6, 0x1ff2f16fcaaf1e7a},
    {"Teacher",
     "rule = 'teacher', w_max = 1e-3, A_plus = 0.001, A_minus = 1e-4, teacher = {from = 'b', delay = 2, "
     "channels = 60}",
     1e-5, 0x1447fbab60a26d56},
    {"Teachers", "rule = 'teacher', w_max = 1e-3, teacher = {from = 'a.third', delay = 2, channels = 2}",
     1e-5, 0x1003a0e6fe98da36},
    {"ManyTeachers",
     "rule = 'teacher', w_max = 1e-3, A_plus = 0.001, A_minus = 5e-6, teacher = {from = 'b', delay = 2, "
     "channels = 3}",
     1e-5, 0xc7224c46a858ab7a},
    {"DrawnTsodyks",
     "rule = 'tsodyks', U = {uniform = [0.1, 0.9]}, tau_rec = {uniform = [2, 9]}, tau_facil = {normal = [5, "
     "20]}, tau_psc = 3",
     1e-9, 0x819e2abf36c67bd6},
};

// Sources at 0.5, 15 and 300 Hz, and targets from silent to 500 Hz.
Model at_all_rates(const std::string& rule, const std::string& keys_of_a, const std::string& keys_of_b) {
  std::string text = module("a") + keys_of_a + population("rare", 6, "SpikeSourcePoisson", "rate = 0.5") +
                     population("usual", 3, "SpikeSourcePoisson", "rate = 15") +
                     population("fast", 1, "SpikeSourcePoisson", "rate = 300") +
                     population("third", 4, "SpikeSourcePoisson", "rate = 10") + module("b") + keys_of_b;
  for (const auto& [name, currents] :
       {std::pair{"slow", "[0.7, 0.8]"}, {"brisk", "[0.8, 3]"}, {"wild", "[3, 20]"}})
    text += population(name, 20, "IF_curr_exp",
                       fmt::format("tau_refrac = 1, i_offset = {{uniform = {}}}", currents));
  for (const char* connect : {"'all_to_all'", "{fixed_outdegree = 5}"})
    text += projection("a", "b", connect, 5e-4, "{uniform = [1, 2]}") + learns(rule);
  return seeded(text);
}

class AtAllRates : public testing::TestWithParam<ExactCase> {
 protected:
  static std::array<Model, 2> models() {
    return {at_all_rates(GetParam().rule, "", ""),
            at_all_rates(GetParam().rule, "step = 0.1\n", "step = 0.2\n")};
  }
  void TearDown() override { engine::limit_instruction_set("avx512-vaes"); }
};

// Times are counted anew at step 32,768.
Tick first_tick_of(const Model& model) { return 32'768 / model.modules.back().steps - 700; }

TEST_P(AtAllRates, KeepsToTheReference) {
  for (const Model& model : models()) {
    Recording recording(model, {first_tick_of(model)});
    for (int tick = 0; tick < 1500; ++tick) recording.step();
    EXPECT_LT(recording.worst_error(7), GetParam().bound);
    EXPECT_EQ(recording.moved > 10, model.projections[0].learns());
  }
}

TEST_P(AtAllRates, KeepsTheBitsOfEarlierNumerics) {
  Digest digest = 0;
  for (const Model& model : models()) {
    for (const std::uint32_t numerics : {1, 2}) {
      Recording recording(model, {.first_tick = first_tick_of(model), .numerics = numerics});
      for (int tick = 0; tick < 1500; ++tick) {
        // The last of these has no kernels in double precision.
        if (tick % 53 == 0)
          engine::limit_instruction_set(std::array{"avx512-vaes", "avx2", "sse4"}[tick % 3]);
        if (tick % 211 == 0) recording.run.engine(1)->load(recording.run.engine(1)->save({}));
        recording.step();
      }
      digest = hash(recording.run.engine(1)->save({}), digest);
    }
  }
  EXPECT_EQ(digest, GetParam().pinned) << fmt::format("{} gives {:#018x}", GetParam().name, digest);
}

TEST_P(AtAllRates, HasTheSameBitsOnEveryInstructionSet) {
  const Model model = models()[0];
  std::set<Digest> digests;
  for (const char* instruction_set : {"avx512-vaes", "avx2", "sse4", "scalar"}) {
    engine::limit_instruction_set(instruction_set);
    Recording recording(model, {first_tick_of(model)});
    for (int tick = 0; tick < 1000; ++tick) recording.step();
    digests.insert(hash(recording.run.engine(1)->save({}), 0));
  }
  EXPECT_EQ(digests.size(), 1U);
}

TEST_P(AtAllRates, CountsEachEventOnce) {
  const auto events_under = [](const std::string& rule) {
    const Model model = at_all_rates(rule, "step = 0.1\n", "");
    Recording recording(model);
    std::uint64_t events = 0;
    for (int tick = 0; tick < 300; ++tick) {
      recording.step();
      events += events_of(recording.run);
    }
    return events;
  };
  EXPECT_EQ(events_under(GetParam().rule), events_under("rule = 'tsodyks'"));
}

INSTANTIATE_TEST_SUITE_P(Learning, AtAllRates, testing::ValuesIn(kExactCases),
                         [](const auto& test) { return test.param.name; });

// With fewer synapses for each channel, no kernel would sum their pairs.
TEST(DopamineInChannels, KeepsToTheReferenceWithManySynapses) {
  for (const char* delay_is : {"axonal", "dendritic"}) {
    const Model model =
        seeded(module("a") + population("in", 200, "SpikeSourcePoisson", "rate = 5") +
               population("third", 4, "SpikeSourcePoisson", "rate = 10") + module("b") +
               population("t", 1000, "IF_curr_exp", "i_offset = {uniform = [0.7, 0.9]}") +
               projection("a.in", "b.t", "'all_to_all'", 5e-4, "{uniform = [1, 3]}") +
               learns(fmt::format(
                   "rule = 'dopamine', w_max = 1e-3, A_plus = 1e-4, A_minus = 1e-4, b = 0.01, tau_n = 50, "
                   "delay_is = '{}', modulator = {{from = 'a.third', delay = 1, channels = 4}}",
                   delay_is)));
    Recording recording(model);
    while (recording.run.tick() < 1200) recording.step();
    EXPECT_LT(recording.worst_error(97), 1e-6);
    EXPECT_GT(recording.moved, 500U);
  }
}

// So many delays leave so few synapses in a row that a strip spans more targets than two bytes can count.
TEST(FarTargets, LearnLikeAnyOthers) {
  for (const char* exponent : {"0", "1"}) {
    const Model model =
        seeded(module("a") + population("in", 10, "SpikeSourcePoisson", "rate = 30") + module("b") +
               population("t", 100'000, "IF_curr_exp", "i_offset = {uniform = [0.7, 0.9]}") +
               projection("a.in", "b.t", "{fixed_outdegree = 300}", 0.5, "{uniform = [1, 200]}") +
               learns(fmt::format("rule = 'stdp', w_max = 1, mu_plus = {}, delay_is = 'axonal'", exponent)));
    Recording recording(model);
    while (recording.run.tick() < 400) recording.step();
    EXPECT_LT(recording.worst_error(), 2e-5);
    EXPECT_GT(recording.moved, 500U);
  }
}

// Threads decide how many strips are joined. The list has several bundles, and at this step the other
// projection's bundle has narrower strips than its plastic synapses.
TEST(JoinedStrips, LeaveTheStateAsItIs) {
  const std::string rule = learns("rule = 'stdp', w_max = 1, delay_is = 'axonal'");
  const Model model =
      seeded(module("a") + population("in", 20, "SpikeSourcePoisson", "rate = 100") + module("b") +
             "step = 0.2\n" + population("t", 70'000, "IF_curr_exp", "i_offset = {uniform = [1, 2]}") +
             projection("a.in", "b.t", "{fixed_outdegree = 1000}", 0.5, "{uniform = [1, 3]}") + rule +
             listed("a.in[0:1]", "b.t",
                    [] {
                      std::string rows;
                      for (int target = 0; target < 70'000; target += 100)
                        rows += fmt::format("[0, {}, 0.5, 1], [0, {}, 1e-7, 1], ", target, target + 1);
                      return rows;
                    }()) +
             rule);
  Recording one(model, {.threads = 1});
  Recording many(model, {.threads = 16});
  while (one.run.tick() < 40) {
    one.step();
    many.step();
  }
  EXPECT_LT(one.worst_error(11), 1e-6);
  EXPECT_GT(one.moved, 100U);
  EXPECT_TRUE(one.run.engine(1)->save({}) == many.run.engine(1)->save({}));
}

}  // namespace
}  // namespace myelin::learning_rig
