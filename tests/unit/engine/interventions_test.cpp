#include <gtest/gtest.h>

#include "model/intervention.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

// Two cells. The first fires at tick 2 and is then refractory for 10 ticks, and the second fires later.
class NewReset {
 public:
  explicit NewReset(std::string_view cell, std::uint32_t numerics = kNumericsVersion)
      : model_(seeded(module("a") + "interventions = {deadline = 0, delay = 0}\n" +
                      population("c", 2, cell, "tau_refrac = 10") + probe("a.c") +
                      stimulus("a.c[0:1]", "current = 100\nstart = 2\nstop = 3") +
                      stimulus("a.c", "current = 100\nstart = 13\nstop = 14"))),
        options_{.numerics = numerics},
        run_(model_, options_, serial_, serial_) {}

  void set(const std::string& name, double value) {
    std::ranges::copy(pack_intervention({.group = {0, {{0, 2}}}, .values = {{name, {value}}}}, 0),
                      std::back_inserter(run_.samples(0).back()));
  }
  // The potentials at its end. Every tick begins from a checkpoint.
  std::vector<float> after(Tick tick) {
    while (run_.tick() <= tick) {
      const Bytes saved = run_.engine(0)->save({});
      run_.engine(0) = Engine::build(model_, run_.wiring(), 0, options_, serial_);
      run_.engine(0)->load(saved);
      run_.step();
    }
    return run_.outputs()[0].probes;
  }
  bool may_overlap() { return run_.engine(0)->may_overlap(run_.intake(0)); }

 private:
  Model model_;
  EngineOptions options_;
  Serial serial_;
  Lockstep run_;
};

TEST(NewReset, WaitsUntilACurrentBasedCellIsNoLongerRefractory) {
  for (const char* cell : {"IF_curr_exp", "IF_curr_alpha", "IF_curr_delta"}) {
    SCOPED_TRACE(cell);
    NewReset run(cell);
    run.after(4);
    run.set("v_reset", -80);
    EXPECT_EQ(run.after(6)[0], -65);
    EXPECT_FALSE(run.may_overlap());
    run.set("v_reset", -55);
    run.set("v_rest", -60);
    EXPECT_EQ(run.after(12)[0], -65);
    EXPECT_EQ(run.after(13), (std::vector<float>{-55, -55}));
    EXPECT_TRUE(run.may_overlap());
  }
}

TEST(NewReset, CountsAtOnceIfTheRefractoryPeriodIsEnded) {
  NewReset run("IF_curr_exp");
  run.after(4);
  run.set("v_reset", -80);
  run.set("v", 0);
  EXPECT_EQ(run.after(5), (std::vector<float>{-80, -80}));
}

// The second run loads a checkpoint before every tick, which works all its constants out anew.
void expect_the_same_ticks(const Model& model,
                           const std::function<std::vector<Intervention>(Tick, bool)>& interventions) {
  Serial serial;
  std::array<std::optional<Lockstep>, 2> runs;
  for (std::optional<Lockstep>& run : runs) run.emplace(model, EngineOptions{}, serial, serial);
  for (Tick tick = 0; tick < 60; ++tick) {
    const Bytes saved = runs[1]->engine(0)->save({});
    runs[1]->engine(0) = Engine::build(model, runs[1]->wiring(), 0, {}, serial);
    runs[1]->engine(0)->load(saved);
    for (const bool second : {false, true}) {
      Lockstep& run = *runs[second ? 1 : 0];
      for (const Intervention& each : interventions(tick, second))
        std::ranges::copy(pack_intervention(each, 0), std::back_inserter(run.samples(0).back()));
      run.step();
    }
    ASSERT_EQ(runs[0]->outputs()[0].fired, runs[1]->outputs()[0].fired) << tick;
    ASSERT_EQ(runs[0]->outputs()[0].probes, runs[1]->outputs()[0].probes) << tick;
  }
  EXPECT_EQ(runs[0]->digests(), runs[1]->digests());
}

TEST(SettingSomeCells, GivesTheConstantsOfWorkingAllOutAnew) {
  using Changes = std::vector<std::pair<std::string, double>>;
  const Changes membrane = {{"tau_m", 12}, {"i_offset", 3}, {"v_rest", -60}, {"tau_m", 20}, {"v_reset", -70}};
  for (const auto& [cell, changes] : std::vector<std::pair<std::string, Changes>>{
           {"IF_curr_exp", membrane},
           {"EIF_cond_exp_isfa_ista", membrane},
           {"IF_cond_ampa_nmda_gaba", membrane},
           {"SpikeSourcePoisson", {{"rate", 900}, {"start", 30}, {"rate", 400}, {"duration", 20}}}}) {
    SCOPED_TRACE(cell);
    const bool is_source = cell == "SpikeSourcePoisson";
    const Model model =
        seeded(module("a") + "interventions = {deadline = 0, delay = 0}\n" + integrator("before", 5) +
               population("c", 300, cell, is_source ? "rate = 400" : "i_offset = 2") +
               (is_source ? "" : probe("a.c")));
    expect_the_same_ticks(model, [&, &all = changes](Tick tick, bool /*second*/) {
      // Now and then all get one value again.
      const NeuronId first = tick % 7 == 6 ? 5 : 5 + tick * 53 % 297;
      const auto& [name, value] = all[tick % all.size()];
      return std::vector<Intervention>{
          {.group = {0, {{first, tick % 7 == 6 ? 305 : first + 3}}}, .values = {{name, {value}}}}};
    });
  }
}

TEST(Course, IsAnInterventionForEachOfItsSteps) {
  const Model model = seeded(module("a") + "step = 0.25\ninterventions = {deadline = 0, delay = 0}\n" +
                             population("c", 4, "IF_curr_exp") + probe("a.c"));
  Intervention whole{.group = {0, {{1, 3}}}, .values = {{"i_offset", {1}}}, .step = 2};
  for (std::uint32_t after = 1; after < 200; after += 1 + after % 11)
    whole.course.push_back({after, {{"i_offset", {0.03 * after, -0.01 * after}}}});
  expect_the_same_ticks(model, [&](Tick tick, bool second) {
    if (second) return std::vector(tick == 0 ? 1 : 0, whole);
    std::vector<Intervention> each(tick == 0 ? 1 : 0,
                                   {.group = whole.group, .values = whole.values, .step = 2});
    for (const auto& [after, values] : whole.course) {
      if ((2 + after) / 4 == tick)
        each.push_back({.group = whole.group, .values = values, .step = (2 + after) % 4});
    }
    return each;
  });
  whole.course.push_back(whole.course.back());
  EXPECT_EQ(fault_in(whole, model), "the steps of a course must ascend");
}

// NEST clamps these to v_reset in every step.
TEST(NewReset, MovesARefractoryConductanceCellAndAnyUnderNumerics1) {
  for (const auto& [cell, numerics] : {std::pair{"IF_cond_exp", kNumericsVersion}, {"IF_curr_exp", 1}}) {
    NewReset run(cell, numerics);
    run.after(4);
    run.set("v_reset", -80);
    EXPECT_EQ(run.after(5)[0], -80) << cell;
  }
}

}  // namespace
}  // namespace myelin
