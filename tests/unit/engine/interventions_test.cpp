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
