// The conductance cells against their equations, integrated in double precision with a step of a microsecond.
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <random>

#include "unit/engine/simulation.h"

namespace myelin {
namespace {

constexpr NeuronId kCells = 10;
constexpr Tick kTicks = 3000;
constexpr int kSteps = 1000;

struct Case {
  std::string name;
  std::string cell;
  std::string params;
  double excitation;
  double inhibition;
  std::array<double, 2>
      errors{};  // of the rate, in percent, at steps of 1 and 0.1 ms. docs/guide/cells.md gives them
};

void PrintTo(const Case& test, std::ostream* out) { *out << test.name; }

// Where a cell tests its threshold and ends its refractory time.
enum class Firing : std::uint8_t { kAtTickEnds, kAtAnyTime };

// NEST's equations.
class FineCell {
 public:
  FineCell(const Population& population, Firing firing)
      : spec_(population), on_grid_(firing == Firing::kAtTickEnds), v_(p("v_rest")) {}

  // Returns the number of spikes.
  int tick(double excitation, double inhibition) {
    const bool adaptive = spec_.cell == Cell::kEifCondExp;
    int fired = integrate(adaptive);
    if (on_grid_ && refractory_ > 0) {
      --refractory_;
    } else if (!adaptive && v_ >= p("v_thresh")) {
      fired = 1;
      v_ = p("v_reset");
      refractory_ = static_cast<int>(std::ceil(p("tau_refrac")));
    }
    const bool alpha = spec_.cell == Cell::kIfCondAlpha;
    (alpha ? feed_e_ : g_e_) += excitation;
    (alpha ? feed_i_ : g_i_) += inhibition;
    return fired;
  }

 private:
  double p(const char* name) const { return spec_.params.contains(name) ? spec_.params.at(name).a : 0; }

  int integrate(bool adaptive) {
    constexpr double kStep = 1.0 / kSteps;
    const double cm = p("cm"), leak = cm / p("tau_m"), rest = p("v_rest"), onset = p("v_thresh");
    const double e_e = p("e_rev_E"), e_i = p("e_rev_I"), offset = p("i_offset"), width = p("delta_T");
    const double decay_e = std::exp(-kStep / p("tau_syn_E")), decay_i = std::exp(-kStep / p("tau_syn_I"));
    const double coupling = p("a") / 1000, tau_w = p("tau_w"), peak = width > 0 ? p("v_spike") : onset;
    const double rise_e = std::numbers::e * kStep / p("tau_syn_E"),
                 rise_i = std::numbers::e * kStep / p("tau_syn_I");
    int fired = 0;
    for (int step = 0; step < kSteps; ++step) {
      const double v = std::min(v_, peak);
      const double upswing = width > 0 ? leak * width * std::exp((v - onset) / width) : 0;
      const double synaptic = g_e_ * (1 + decay_e) / 2 * (e_e - v) + g_i_ * (1 + decay_i) / 2 * (e_i - v);
      const double current = leak * (rest - v) + synaptic + upswing - w_ + offset;
      if (refractory_ == 0) v_ += kStep * current / cm;
      if (adaptive) w_ += kStep * (coupling * (v - rest) - w_) / tau_w;
      g_e_ = (g_e_ + feed_e_ * rise_e) * decay_e;
      g_i_ = (g_i_ + feed_i_ * rise_i) * decay_i;
      feed_e_ *= decay_e;
      feed_i_ *= decay_i;
      if (!on_grid_ && refractory_ > 0) --refractory_;
      if ((on_grid_ && !adaptive) || v_ < peak) continue;
      ++fired;
      v_ = p("v_reset");
      w_ += p("b");
      refractory_ = p("tau_refrac") > 0 ? static_cast<int>(std::ceil(p("tau_refrac"))) + 1 : 0;
      if (!on_grid_) refractory_ = static_cast<int>(std::lround(p("tau_refrac") * kSteps));
    }
    return fired;
  }

  const Population& spec_;
  bool on_grid_;
  double v_;
  double w_ = 0;
  double g_e_ = 0;
  double g_i_ = 0;
  double feed_e_ = 0;  // of alpha synapses
  double feed_i_ = 0;
  int refractory_ = 0;
};

class Conductance : public testing::TestWithParam<Case> {};

// This reference shares the error of firing on a grid, and so shows that of the integration alone.
TEST_P(Conductance, CellsFireWithinOnePercentOfAFineIntegrationOnTheSameGrid) {
  const Case& test = GetParam();
  const std::string text = module("m") + population("cells", kCells, test.cell, test.params) +
                           population("e", kCells, "SpikeSourcePoisson", "rate = 400") +
                           population("i", kCells, "SpikeSourcePoisson", "rate = 200") +
                           projection("m.e", "m.cells", "'one_to_one'", test.excitation, 1) +
                           projection("m.i", "m.cells", "'one_to_one'", -test.inhibition, 1);
  const Trace trace = simulate(text, kTicks);
  const Model model = seeded(text);
  double expected = 0;
  double actual = 0;
  for (NeuronId neuron = 0; neuron < kCells; ++neuron) {
    FineCell cell(model.modules[0].populations[0], Firing::kAtTickEnds);
    for (Tick tick = 0; tick < kTicks; ++tick) {
      const auto arrives = [&](NeuronId source) {
        return tick > 0 && std::ranges::binary_search(trace.ticks[tick - 1].fired, source);
      };
      expected += cell.tick(arrives(kCells + neuron) * test.excitation,
                            arrives(2 * kCells + neuron) * test.inhibition);
    }
    actual += trace.spikes_of(neuron).size();
  }
  RecordProperty("spikes", fmt::format("{} for {}", actual, expected));
  EXPECT_GT(expected, 200);
  EXPECT_NEAR(actual / expected, 1, 0.01);
}

TEST_P(Conductance, RatesAreAsFarFromThoseOfTheEquationsAsTheManualSays) {
  const Case& test = GetParam();
  const std::string cells = population("cells", kCells, test.cell, test.params);
  const Model model = seeded(module("m") + cells);
  std::mt19937 random(1);
  std::string excited;
  std::string inhibited;
  double expected = 0;
  for (NeuronId neuron = 0; neuron < kCells; ++neuron) {
    FineCell cell(model.modules[0].populations[0], Firing::kAtAnyTime);
    std::array<std::string, 2> ticks;
    expected += cell.tick(0, 0);
    for (Tick sent = 0; sent + 1 < kTicks; ++sent) {
      const std::array fires = {random() % 1000 < 400, random() % 1000 < 200};
      for (const int sign : {0, 1}) ticks.at(sign) += fires.at(sign) ? fmt::format("{},", sent) : "";
      expected += cell.tick(fires[0] * test.excitation, fires[1] * test.inhibition);
    }
    excited += fmt::format("[{}],", ticks[0]);
    inhibited += fmt::format("[{}],", ticks[1]);
  }
  const std::string inputs =
      module("in") + population("e", kCells, "SpikeSourceArray", "spike_ticks = [" + excited + "]") +
      population("i", kCells, "SpikeSourceArray", "spike_ticks = [" + inhibited + "]") +
      projection("in.e", "m", "'one_to_one'", test.excitation, 1) +
      projection("in.i", "m", "'one_to_one'", -test.inhibition, 1);
  const auto percent_off_at = [&](double step) {
    double actual = 0;
    for (const TickOutput& output :
         simulate(fmt::format("{}{}step = {}\n{}", inputs, module("m"), step, cells), kTicks).ticks)
      actual += output.fired.size();
    return 100 * (actual / expected - 1);
  };
  EXPECT_NEAR(percent_off_at(1), test.errors[0], 1);
  EXPECT_NEAR(percent_off_at(0.1), test.errors[1], 1);
  EXPECT_NEAR(percent_off_at(0.01), 0, 2);
}

constexpr const char* kAdaptive = "EIF_cond_exp_isfa_ista";

INSTANTIATE_TEST_SUITE_P(
    Regimes, Conductance,
    testing::Values(
        Case{"Usual", "IF_cond_exp", "tau_refrac = 2", 0.012, 0.05, {-2, 0}},
        Case{"FastSynapses",
             "IF_cond_exp",
             "cm = 0.25, tau_m = 15, tau_syn_E = 0.2, tau_syn_I = 2",
             0.08,
             0.02,
             {-15, 0}},
        Case{"HighConductance",
             "IF_cond_exp",
             "cm = 0.2, tau_refrac = 0, tau_syn_E = 0.2, tau_syn_I = 5",
             0.5,
             0.5,
             {-53, -11}},
        Case{"FastInhibition", "IF_cond_exp", "cm = 0.1, tau_syn_E = 2, tau_syn_I = 0.2", 0.01, 2, {-24, -2}},
        Case{"Balanced",
             "IF_cond_exp",
             "cm = 0.2, tau_syn_I = 10, e_rev_I = -80, tau_refrac = 5",
             0.02,
             0.04,
             {-6, 0}},
        Case{"Granule",
             "IF_cond_exp",
             "cm = 0.002, tau_m = 2, tau_refrac = 1, tau_syn_E = 1",
             0.0008,
             0,
             {-12, -4}},
        Case{"AlphaUsual", "IF_cond_alpha", "tau_refrac = 2", 0.06, 0.1, {-2, 0}},
        Case{"AlphaFastSynapses",
             "IF_cond_alpha",
             "cm = 0.25, tau_m = 15, tau_syn_E = 0.2, tau_syn_I = 2",
             0.035,
             0.008,
             {-11, 0}},
        Case{"AlphaHighConductance",
             "IF_cond_alpha",
             "cm = 0.2, tau_refrac = 0, tau_syn_E = 0.2, tau_syn_I = 5",
             0.25,
             0.15,
             {-59, -7}},
        Case{"AlphaFastInhibition",
             "IF_cond_alpha",
             "cm = 0.1, tau_syn_E = 2, tau_syn_I = 0.2",
             0.004,
             0.8,
             {-23, -1}},
        Case{"AlphaBalanced",
             "IF_cond_alpha",
             "cm = 0.2, tau_syn_E = 5, tau_syn_I = 10, e_rev_I = -80, tau_refrac = 5",
             0.008,
             0.014,
             {-6, -1}},
        Case{"AdaptiveUsual", kAdaptive, "", 0.012, 0.01, {-5, 0}},
        Case{"AdaptiveFastSynapses",
             kAdaptive,
             "tau_syn_E = 0.2, tau_syn_I = 2, v_spike = 0, tau_refrac = 0",
             0.25,
             0.02,
             {0, 0}},
        Case{"AdaptiveHighRate",
             kAdaptive,
             "i_offset = 3, b = 0.005, v_reset = -60, v_spike = 0, tau_refrac = 0",
             0.01,
             0.01,
             {-1, 0}},
        Case{"AdaptiveBursting",
             kAdaptive,
             "i_offset = 0.7, v_reset = -47.4, tau_w = 20, b = 0.5, v_spike = 0, tau_refrac = 0",
             0.005,
             0.005,
             {0, 0}},
        Case{"AdaptiveSharp", kAdaptive, "delta_T = 0.2, tau_refrac = 2", 0.012, 0.01, {-2, 0}},
        Case{
            "AdaptiveHighConductance", kAdaptive, "tau_syn_E = 0.5, tau_refrac = 0, b = 0", 0.3, 0.3, {0, 0}},
        Case{"AdaptiveNearRheobase", kAdaptive, "i_offset = 0.66, b = 0.01", 0.0002, 0.0002, {0, 0}},
        Case{"AdaptiveResonant", kAdaptive, "a = 80, tau_w = 15, b = 0", 0.03, 0.01, {-16, -1}},
        Case{"AdaptiveFastAdaptation", kAdaptive, "a = 80, tau_w = 1", 0.04, 0.01, {-31, -1}},
        Case{"AdaptiveWithoutUpswing", kAdaptive, "delta_T = 0", 0.012, 0.01, {-6, 0}}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace myelin
