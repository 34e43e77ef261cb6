#include "base/errors.h"
#include "unit/engine/learning_rig.h"

namespace myelin::learning_rig {
namespace {

Intervention resetting(std::set<std::string> kept, std::optional<std::uint64_t> seed = {}) {
  return {.kind = Intervention::Kind::kReset, .reset = Reset{std::move(kept), seed}};
}

Model with_resets(Model model) {
  model.sensors.push_back(
      parse_model("resets = {deadline = 0, delay = 0}\n" + module("m") + integrator("p", 1)).sensors.at(0));
  check_decoded(model);
  return model;
}

// In neighbouring ticks, in the same, and within a delay of each other.
Experiment all_resets() {
  return {{0, resetting({"weights"}, 5)},    {50, resetting({"weights"})}, {51, resetting({"weights"}, 3)},
          {90, resetting({"weights", "v"})}, {93, resetting({}, 4)},       {130, resetting({"weights"})},
          {130, resetting({"weights"}, 3)},  {150, resetting({"weights"})}};
}

TEST_P(EachRule, KeepsItsBitsThroughResets) {
  const Model model = with_resets(small_network(rule(), "", "step = 0.5\n"));
  expect_the_same_bits(model, 0, 160, 8, kNumericsVersion, all_resets());
  expect_to_be_relearnt(with_resets(small_network(rule())), all_resets());
}

// The last ticks' spikes have yet to visit their synapses.
TEST_P(EachRule, KeepsAllThatItHasLearntAtAReset) {
  const Model model = with_resets(small_network(rule()));
  if (!model.projections[0].learns()) return;
  Recording recording(model);
  const std::vector<float> first = weights_of(recording, model);
  recording.plan = {{250, resetting({"weights"})}, {500, resetting({})}};
  while (recording.run.tick() < 250) recording.step();
  const std::vector<float> learnt = weights_of(recording, model);
  EXPECT_NE(learnt, first);
  recording.step();
  const std::vector<float> kept = weights_of(recording, model);
  // In that tick, one rule's weights drift towards their first values.
  const double drift = rule().find("'mixed'") == std::string::npos ? 0 : 1 - std::exp(-1 / 900.0);
  for (std::size_t place = 0; place < kept.size(); ++place)
    ASSERT_NEAR(kept[place], std::lerp(learnt[place], first[place], drift), 1e-4);
  while (recording.run.tick() <= 500) recording.step();
  EXPECT_EQ(weights_of(recording, model), first);
}

// The same tick, so that stimuli and the rounding of weights are the same. The rig's next sample is for it.
TEST_P(EachRule, GoesOnFromAResetAsFromItsFirstTick) {
  for (const char* keys : {"", "step = 0.5\n"}) {
    const Model model = with_resets(small_network(rule(), "", keys));
    Recording used(model);
    used.plan = {{336, resetting({})}};
    while (used.run.tick() < 336) used.step();
    Recording fresh(model, {.first_tick = 336});
    while (used.run.tick() < 480) {
      used.step();
      fresh.step();
      ASSERT_EQ(joined(used.run, &TickOutput::fired), joined(fresh.run, &TickOutput::fired));
      ASSERT_EQ(joined(used.run, &TickOutput::probes), joined(fresh.run, &TickOutput::probes));
    }
    EXPECT_EQ(weights_of(used, model), weights_of(fresh, model));
  }
}

TEST(Reset, KeepsTheBitsOfStaticModules) {
  for (const char* keys : {"", "step = 0.25\n"}) {
    const Model model = with_resets(small_network("", "", keys));
    expect_the_same_bits(model, 0, 160, 5, kNumericsVersion, all_resets());
  }
}

TEST(Reset, EndsARefractoryPeriodThoughItKeepsThePotential) {
  const Model model = with_resets(seeded(
      module("m") + population("p", 1, "IF_curr_exp", "i_offset = 2, tau_refrac = 50") + probe("m.p")));
  Recording recording(model);
  recording.plan = {{20, resetting({"v"})}};
  while (recording.run.tick() < 20) recording.step();
  EXPECT_EQ(recording.run.outputs()[0].probes.at(0), -65);
  recording.step();
  EXPECT_NEAR(recording.run.outputs()[0].probes.at(0), -65 + 40 * (1 - std::exp(-0.05)), 1e-3);
}

// The sources of the tick before would see the rates.
TEST(Reset, LetsNoTickOverlapInWhichRatesAreHeldAgain) {
  const Model model = with_resets(
      seeded(module("m") + population("p", 3, "SpikeSourcePoisson") +
             "[[sensor]]\nname = 's'\nto = 'm.p'\nkind = 'rate'\nchannels = 3\ndeadline = 0\ndelay = 4\n"));
  Recording recording(model);
  recording.plan = {{10, resetting({})}};
  while (recording.run.tick() < 20) {
    recording.step();
    const Intake nothing{.samples = {{}, {}}};
    EXPECT_EQ(recording.run.engine(0)->may_overlap(nothing), recording.run.tick() != 14);
  }
}

TEST(Reset, IsRefusedWithItsCause) {
  const Model model = small_network("");
  EXPECT_EQ(fault_in(resetting({"weights", "v"}), model), "");
  EXPECT_NE(fault_in(resetting({"weight"}), model).find("\"weights\""), std::string::npos);
  EXPECT_THROW(sensor_for(resetting({}), model), InputError);
  Intervention mixed = resetting({});
  mixed.kind = Intervention::Kind::kSilence;
  mixed.group = model.projections[0].to;
  EXPECT_EQ(fault_in(mixed, model), "not an intervention");
}

}  // namespace
}  // namespace myelin::learning_rig
