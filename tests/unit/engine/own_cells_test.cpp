// tests/system/test_brian2.py compares whole networks of such cells with Brian2.
#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <valarray>

#include "base/errors.h"
#include "base/hash.h"
#include "engine/isa.h"
#include "model/intervention.h"
#include "unit/engine/simulation.h"

namespace myelin::engine {
namespace {

TEST(OwnCells, FunctionsAgreeWithTheCLibraryForVariablesAndParameters) {
  struct Function {
    std::string_view text;
    double least;
    double most;
    double (*expected)(double);
    double floor = 0;  // of the size that errors are relative to
  };
  const std::vector<Function> functions = {
      {"exp(x)", -87, 88, [](double x) { return std::exp(x); }},
      {"exprel(x)", -2, 2, [](double x) { return std::expm1(x) / x; }},
      {"expm1(x)", -1e-6, 1e-6, [](double x) { return std::expm1(x); }},
      {"log(x)", 0.01, 3, [](double x) { return std::log(x); }},
      {"sqrt(abs(x))", -9, 9, [](double x) { return std::sqrt(std::abs(x)); }},
      {"tanh(x)", -12, 12, [](double x) { return std::tanh(x); }},
      {"sinh(x)", -12, 12, [](double x) { return std::sinh(x); }},
      {"cosh(x)*sign(x)", -12, 12, [](double x) { return std::copysign(std::cosh(x), x); }},
      {"tan(x)", -1.5, 1.5, [](double x) { return std::tan(x); }},
      {"log10(clip(x, 2, inf))", 0, 1000, [](double x) { return std::log10(std::max(x, 2.0)); }},
      {"2*x % 3", -9, 9, [](double x) { return std::fmod(2 * x + 18, 3); }, 1},
      {"1 + -x // 2 * 3", -9, 9, [](double x) { return 1 + std::floor(-x / 2) * 3; }},
      {"sin(x)", -1000, 1000, [](double x) { return std::sin(x); }, 1},
      {"cos(x)", -1000, 1000, [](double x) { return std::cos(x); }, 1},
      {"-x**2*x**-3", -3, 3, [](double x) { return -1 / x; }},
      {"x**1.3", 0.3, 3, [](double x) { return std::pow(x, 1.3); }},
      {"(-2)**floor(x)", -3, 3, [](double x) { return std::pow(-2, std::floor(x)); }},
      {"int(x) + 10*ceil(x)", -3, 3, [](double x) { return std::trunc(x) + 10 * std::ceil(x); }},
      {"clip(x, -1, 2)*max(x, 1)/min(x, -2)", -3, 3,
       [](double x) { return std::clamp(x, -1.0, 2.0) * std::max(x, 1.0) / std::min(x, -2.0); }},
      {"x > 2 or not x >= 0 and x != -1", -3, 3, [](double x) { return x > 2 || x < 0 ? 1.0 : 0.0; }},
      {"1/(1 + exp(x)) + expm1(-exp(x))", 100, 600, [](double /*x*/) { return -1.0; }}};
  constexpr std::size_t kPoints = 1000;
  for (const auto& [text, least, most, expected, floor] : functions) {
    std::vector<double> points(kPoints);
    for (std::size_t index = 0; index < kPoints; ++index)
      points[index] = static_cast<float>(std::lerp(least, most, (index + 0.5) / kPoints));
    for (const char* x : {"x = p\n", "x : 1\n", "x : 1; da/dt = b; db/dt = a\n"}) {
      const Trace trace =
          simulate(own_population(kPoints, fmt::format("{}y = {}", x, text),
                                  x[2] == ':' ? "params = {p = 0}\ninitial = {x = 'p'}" : "params = {p = 0}",
                                  fmt::format("p = {{values = [{}]}}", fmt::join(points, ","))) +
                       probe("m.p", "y"),
                   1);
      for (std::size_t index = 0; index < kPoints; ++index) {
        const double wanted = expected(points[index]);
        ASSERT_NEAR(trace.probed(0, index), wanted, 5e-7 * std::max(std::abs(wanted), floor))
            << x << text << " at " << points[index];
      }
    }
  }
}

TEST(OwnCells, PowersAndLogarithmsAreExactWhereTheyCanBe) {
  for (const auto& [text, x, exact] : {std::tuple{"2**x", 3.0, 8.0},
                                       {"10**x", 7, 1e7},
                                       {"(-3)**x", 5, -243},
                                       {"10**x", -2, 0.01},
                                       {"x**1.5", 9, 27},
                                       {"16**x", 0.25, 2},
                                       {"2**x", 70, 0x1p70},
                                       {"log10(x)", 1000, 3}}) {
    for (const char* kind : {"x = {}", "x = held; held : 1", "x = held; held : 1; da/dt = b; db/dt = a"}) {
      const std::string equations =
          fmt::format(fmt::runtime(kind), x) + fmt::format("; y = {} == {}", text, exact);
      const std::string initial = kind[4] == '{' ? "" : fmt::format("initial.held = {}", x);
      EXPECT_EQ(simulate(own_population(1, equations, initial) + probe("m.p", "y"), 1).probed(0), 1)
          << equations;
    }
  }
}

TEST(OwnCells, ASlopeDividesExactlyUnderAFloorOrAComparisonFromNumerics4) {
  for (const auto& [slope, n] :
       {std::pair{"n % 41 == 0", 41}, {"n // 41", 41}, {"int(n / 47)", 47}, {"n / 41 >= 1", 41}}) {
    for (const char* method : {"euler", "rk4", "exponential_euler"}) {
      const Model model = seeded(own_population(1, fmt::format("dv/dt = {}; n : 1", slope),
                                                fmt::format("method = '{}'\ninitial.n = {}", method, n)) +
                                 probe("m.p"));
      for (const std::uint32_t numerics : {3U, kNumericsVersion}) {
        Serial serial;
        Lockstep run(model, {.numerics = numerics}, serial, serial);
        run.step();
        EXPECT_EQ(run.outputs()[0].probes.at(0), numerics == 3 ? 0 : 1) << slope << " by " << method;
      }
    }
  }
}

TEST(OwnCells, ClocksAndCurrentsTieInEitherPrecision) {
  for (const char* due : {"t - last >= 0.3", "t >= last + 0.3", "age > 0.2", "age >= 0.3 and I >= 0.7"}) {
    for (const char* count : {"n = 1", "n += 1"}) {
      const Trace trace = simulate(
          "step = 0.1\n" +
              own_population(
                  1, "last : 1; n : 1; dage/dt = 1",
                  fmt::format("threshold = '{}'\nreset = 'last = t; age = 0; {}'\ninitial.last = -0.1", due,
                              count)) +
              stimulus("m.p", "current = 0.7"),
          300);
      std::size_t spikes = 0;
      for (const TickOutput& tick : trace.ticks) spikes += tick.fired.size();
      EXPECT_EQ(spikes, 1000U) << due << " with " << count;
    }
  }
}

TEST(OwnCells, ExactCopesWithEqualTimeConstantsRotationAndStiffness) {
  const Trace trace = simulate(
      own_population(
          1, "da/dt = (b - a)/5; db/dt = -b/5; dx/dt = -3*y; dy/dt = 3*x; ds/dt = (7 - s)*1e6; dr/dt = s",
          "method = 'exact'\ninitial = {b = 1, x = 1}") +
          probe("m.p", "a") + probe("m.p", "y") + probe("m.p", "r"),
      10);
  EXPECT_NEAR(trace.probed(9, 0), 2 * std::exp(-2), 1e-7);
  EXPECT_NEAR(trace.probed(9, 1), std::sin(30), 2e-6);
  EXPECT_NEAR(trace.probed(9, 2), 70, 2e-5);
}

// Steps so long that the methods are far from each other, and from the solution.
std::string alpha_conductance(const char* method, const char* feedback) {
  return own_population(1, "dv/dt = g*(1 - v); dg/dt = (2*r - g)/tau; dr/dt = -r/2; n : 1",
                        fmt::format("method = '{}'\neach_step = 'n = {}'\nparams.tau = 3\ninitial.r = 1",
                                    method, feedback)) +
         probe("m.p", "v") + probe("m.p", "g") + probe("m.p", "r");
}

TEST(OwnCells, DecaysGoThroughTheStagesOfTheirMethod) {
  using State = std::valarray<double>;
  const auto slope = [](const State& x) {
    return State{x[1] * (1 - x[0]), (2 * x[2] - x[1]) / 3, -x[2] / 2};
  };
  for (const std::string method : {"rk2", "rk4"}) {
    for (const char* feedback : {"1", "n + 1"}) {
      const Trace trace = simulate(alpha_conductance(method.c_str(), feedback), 6);
      State x{0, 0, 1};
      for (std::size_t tick = 0; tick < 6; ++tick) {
        const State k1 = slope(x);
        const State k2 = slope(x + k1 / 2.0);
        const State k3 = slope(x + k2 / 2.0);
        x += method == "rk2" ? k2 : State((k1 + 2.0 * k2 + 2.0 * k3 + slope(x + k3)) / 6.0);
        for (std::size_t index = 0; index < x.size(); ++index)
          EXPECT_NEAR(trace.probed(tick, index), x[index], 2e-7) << method << " with " << feedback;
      }
    }
  }
}

TEST(OwnCells, DecaysKeepTheirBitsUnderNumerics3) {
  Digest digest = 0;
  for (const char* method : {"rk2", "rk4"}) {
    const Model model = seeded(alpha_conductance(method, "1"));
    Serial serial;
    Lockstep run(model, {.numerics = 3}, serial, serial);
    for (int tick = 0; tick < 20; ++tick) run.step();
    digest = hash(run.engine(0)->save({}), digest);
  }
  EXPECT_EQ(digest, 0x2e09177738c80d4eU);
}

TEST(OwnCells, VariablesThatTradeValuesReadTheOldOnesAtAnyWidth) {
  const Trace trace = simulate(own_population(339, "da/dt = 0; db/dt = 0; dc/dt = 0",
                                              "each_step = 'c = a; a = b; b = c'\ninitial = {a = 1, b = 2}") +
                                   probe("m.p", "a"),
                               3);
  for (std::size_t cell = 0; cell < 339; ++cell) {
    for (const Tick tick : {0, 1, 2}) ASSERT_EQ(trace.probed(tick, cell), 2 - tick % 2) << cell;
  }
}

TEST(OwnCells, ASlowVariableDoesNotStallInSinglePrecision) {
  const Trace trace = simulate(
      "step = 0.1\n" + own_population(1, "dv/dt = -v/1e7", "initial = {v = 20}") + probe("m.p"), 1000);
  EXPECT_NEAR(trace.probed(999), 20 * std::exp(-1e-4), 2e-6);
}

TEST(OwnCells, ASlowCellDoesNotStallAmongFastOnesOrAfterASet) {
  const auto cells = [](std::string_view declared, std::string_view rates) {
    return own_cell("c", "dv/dt = -k*v", "initial = {v = 20}\nparams = {k = 0.05}") + module("m") +
           std::string(declared) + population("p", 2, "c", rates) + probe("m.p");
  };
  const Trace mixed = simulate(cells("", "k = {values = [0.05, 1e-8]}"), 1000);
  EXPECT_EQ(mixed.probed(999, 0), simulate(cells("", ""), 1000).probed(999, 0));
  EXPECT_NEAR(mixed.probed(999, 1), 20 * std::exp(-1e-5), 2e-6);

  const Model model = seeded(cells("interventions = {deadline = 0, delay = 0}\n", ""));
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  run.samples(0).back() = pack_intervention({.group = {0, {{1, 2}}}, .values = {{"k", {1e-8}}}}, 0);
  while (run.tick() < 1000) run.step();
  EXPECT_EQ(run.outputs()[0].probes, mixed.ticks.back().probes);
}

TEST(OwnCells, TimeIsPreciseAfterADay) {
  constexpr Tick kDay = 86'400'003;
  const Trace trace = simulate(
      own_population(2, "y = sin(2*pi*t/25 + phase)", "params = {phase = 0}", "phase = {values = [0, 1]}") +
          probe("m.p", "y"),
      1, kDay);
  for (const int phase : {0, 1})
    EXPECT_NEAR(trace.probed(0, phase), std::sin(2 * M_PI * 4 / 25 + phase), 1e-6);
}

TEST(OwnCells, TheTimeSinceAStoredOneIsPreciseAfterADay) {
  for (const char* due :
       {"t - last > 1.25", "t > last + 1.25", "-last + t >= 1.3", "exp(last + 1.25 - t) < 1"}) {
    const std::string text = "step = 0.1\n" +
                             own_population(1, "last : 1; age = t - last",
                                            fmt::format("threshold = '{}'\nreset = 'last = t'", due)) +
                             probe("m.p", "age");
    const Trace trace = simulate(text, 30, 86'400'003);
    for (int tick = 0; tick < 30; ++tick)
      ASSERT_NEAR(trace.probed(tick), (10 * tick + 9) % 13 * 0.1 + 0.1, 1e-5) << due;
  }
}

TEST(OwnCells, NoiseHasTheRightSizeAtAnyStep) {
  constexpr std::size_t kCells = 4000;
  for (const char* step : {"step = 1\n", "step = 0.1\n"}) {
    const Trace trace =
        simulate(step +
                     own_population(kCells, "dx/dt = 2*xi_1; dy/dt = xi_1 + xi_2; dz/dt = 0.2*z*xi_3",
                                    "initial = {z = 1}") +
                     probe("m.p", "x") + probe("m.p", "y") + probe("m.p", "z"),
                 10);
    const float* x = trace.ticks.back().probes.data();
    const float* y = x + kCells;
    const float* z = y + kCells;
    EXPECT_NEAR(std::inner_product(x, y, x, 0.0) / kCells, 40, 4);
    EXPECT_NEAR(std::inner_product(y, z, y, 0.0) / kCells, 20, 2);
    EXPECT_NEAR(std::inner_product(x, y, y, 0.0) / kCells, 20, 2.5);
    EXPECT_NEAR(std::accumulate(z, z + kCells, 0.0) / kCells, std::exp(0.2), 0.06);  // Ito's would be 1
  }
}

TEST(OwnCells, EachRandIsADrawOfItsOwn) {
  const Trace trace =
      simulate(own_population(10'000, "v : 1",
                              "threshold = 'rand() < 0.5 and rand() < 0.5'\nreset = 'v = rand(); v *= v'") +
                   probe("m.p"),
               1);
  const TickOutput& tick = trace.ticks[0];
  EXPECT_NEAR(tick.fired.size(), 2500, 180);
  EXPECT_NEAR(std::accumulate(tick.probes.begin(), tick.probes.end(), 0.0) / tick.fired.size(), 1.0 / 3,
              0.025);
}

void expect_to_feed_several_receptors(const std::string& firing) {
  const std::string cells =
      own_population(1, "a : 1; b : 1; c : 1", "receptors = {a = 'a', b = 'b', c = 'c'}\n" + firing) +
      firing_at("in", "0") + probe("m.p", "a") + probe("m.p", "b") + probe("m.p", "c");
  const std::string both = "receptor = {a = 1, b = -0.5}\n";
  // So many synapses that their sum carries.
  const std::string volley = projection("m.in", "m.p", "{fixed_outdegree = 8192}", -3, 2) + both;
  const std::string learning = "plasticity = {rule = 'stdp', delay_is = 'axonal', w_max = -4}\n";
  for (const std::string& input : {volley, volley + learning}) {
    const Trace trace = simulate(cells + input, 3);
    EXPECT_THAT(trace.ticks[1].probes, testing::Each(0));
    EXPECT_THAT(trace.ticks[2].probes,
                testing::Pointwise(testing::FloatNear(1), {-3 * 8192.0F, 1.5F * 8192, 0.0F}));
  }
  const Trace trace = simulate(cells + stimulus("m.p", "poisson = {rate = 9000, weight = -1}") + both, 3);
  EXPECT_LT(trace.probed(2), -9);
  EXPECT_THAT(trace.ticks[2].probes, testing::ElementsAre(trace.probed(2), trace.probed(2) / -2, 0));
}

TEST(OwnCells, OneInputFeedsSeveralReceptorsWithItsSign) {
  expect_to_feed_several_receptors("");
  expect_to_feed_several_receptors("threshold = 'c > 0'\nreset = 'c = 0'");
}

TEST(OwnCells, ALinkGainsATickUnlessThatTickNeedsTheArrivals) {
  const auto reach = [](std::string_view reset, std::string_view receiving, std::string_view probed) {
    const std::string more = fmt::format(
        "threshold = 'v > 1'\nrefractory = 2\nreset = '{}'\nreceptors = {{r = '{}'}}", reset, receiving);
    return Wiring(seeded(own_population(1, "dv/dt = drive : unless refractory; drive = g - v; dg/dt = -g",
                                        more) +
                         module("in") + firing_at("s", "0") + projection("in", "m", "'all_to_all'", 1, 2) +
                         probe("m.p", probed)))
        .links.at(0)
        .reach;
  };
  EXPECT_EQ(reach("v = 0", "g", "v"), 3);
  EXPECT_EQ(reach("v = drive", "g", "v"), 2);
  EXPECT_EQ(reach("g = 0", "g", "v"), 2);
  EXPECT_EQ(reach("g = 0", "v", "g"), 2);
  EXPECT_EQ(reach("v = 0", "g", "drive"), 2);
}

TEST(OwnCells, AValueThatIsSetReplacesEarlierArrivals) {
  const Model model =
      seeded(own_population(2, "v : 1", "receptors = {r = 'v'}") + firing_at("in", "0, 1, 2") +
             projection("m.in", "m.p", "'all_to_all'", 1, 1) + probe("m.p"));
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  for (; run.tick() < 4; run.step()) {
    if (run.tick() == 2)
      run.samples(0).back() = pack_intervention({.group = {0, {{1, 2}}}, .values = {{"v", {10}}}}, 0);
  }
  EXPECT_THAT(run.outputs()[0].probes, testing::ElementsAre(3, 12));
}

TEST(OwnCells, WeightsThatAreScaledOrSetKeepTheirReceptors) {
  const Model model = seeded(own_population(1, "a : 1; b : 1", "receptors = {a = 'a', b = 'b'}") +
                             firing_at("in", "0") + projection("m.in", "m.p", "'all_to_all'", -1, 2) +
                             "receptor = {a = 1, b = -0.5}\n" + probe("m.p", "a") + probe("m.p", "b"));
  for (const ProjectionChange& change : {ProjectionChange{.scale = 4}, ProjectionChange{.weights = {-4}}}) {
    Serial serial;
    Lockstep run(model, {}, serial, serial);
    run.samples(0).back() = pack_intervention(
        {.kind = Intervention::Kind::kProjection, .group = model.projections[0].to, .change = change}, 0);
    while (run.tick() < 5) run.step();
    EXPECT_THAT(run.outputs()[0].probes, testing::ElementsAre(-4, 2));
  }
}

TEST(OwnCells, ShareAProjectionWithBuiltInCells) {
  const Trace trace = simulate(own_population(3, "w : 1; v : 1", "receptors = {only = 'v'}") +
                                   integrator("between", 5) + population("q", 2, "c") + firing_at("in", "0") +
                                   projection("m.in", "m", "'all_to_all'", -2, 1) + probe("m.p") +
                                   probe("m.between") + probe("m.q"),
                               3);
  EXPECT_THAT(trace.ticks[2].probes, testing::Each(-2));
}

TEST(OwnCells, AValueThatIsNotFiniteFailsTheRunByName) {
  const auto fails_with = [](std::string_view equations, std::string_view more, std::string_view cause) {
    const std::string text =
        "step = 0.5\n" +
        own_population(3, equations, "params = {p = 0}\n" + std::string(more), "p = {values = [9, 9, 2.2]}");
    EXPECT_THAT([&] { simulate(text, 5); }, testing::ThrowsMessage<RunError>(testing::HasSubstr(cause)));
  };
  fails_with("x : 1", "initial = {x = 'log(p - 3)'}", "x became NaN in tick 0, in cell m.p[2]");
  fails_with("dv/dt = 1; dw/dt = sqrt(p - v)", "",
             "the variable w became NaN in tick 2, in cell m.p[2] of type \"c\"");
  fails_with("dv/dt = 1", "threshold = 'v > p'\nreset = 'v = exp(100*v)'",
             "v became infinite in tick 2, in cell m.p[2]");
  fails_with("dv/dt = 1/(p - 2.2)", "threshold = 'v > 1'\nreset = 'v = 0'", "v became infinite in tick 0");
  fails_with("dv/dt = exp(v + 300/p)", "threshold = 'p > 3'\nreset = 'v = 0'",
             "v became infinite in tick 0, in cell m.p[2]");
  for (const char* hiding : {"max(0, sqrt(p - v))", "min(v, sqrt(p - v))", "clip(sqrt(p - v), p, v)"})
    fails_with(fmt::format("dv/dt = 1; dw/dt = {}", hiding), "", "w became NaN in tick 2");
}

TEST(OwnCells, AnyVariableOrParameterCanBeSetAndOutlastsACheckpoint) {
  const Model model =
      seeded(own_population(2, "dw/dt = 0; dv/dt = (v_rest - v)/tau + w", "params = {v_rest = 0, tau = 1}") +
             probe("m.p"));
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  run.samples(0).back() = pack_intervention(
      {.group = {0, {{1, 2}}}, .values = {{"v_rest", {3}}, {"tau", {4}}, {"w", {0.5}}, {"v", {1}}}}, 0);
  run.step();
  const Bytes saved = run.engine(0)->save({});
  run.engine(0) = Engine::build(model, run.wiring(), 0, {}, serial);
  run.engine(0)->load(saved);
  run.step();
  EXPECT_THAT(run.outputs()[0].probes, testing::ElementsAre(0, testing::FloatEq(5 - 4 * std::exp(-0.5))));
}

TEST(OwnCells, ASetOfSomeCellsGivesTheConstantsOfANewEngine) {
  const Model model = seeded(own_population(5, "dv/dt = (g + drive - v)/tau; dg/dt = -g/90",
                                            "params = {drive = 1, tau = 8}\ninitial = {g = 1}") +
                             population("q", 1000, "c") + probe("m.q"));
  const std::vector<Intervention> sets = {
      {.group = {0, {{600, 601}}}, .values = {{"tau", {3}}}},
      {.group = {0, {{5, 7}, {1004, 1005}}}, .values = {{"drive", {2, 3, 4}}}},
      {.group = {0, {{600, 601}}}, .values = {{"tau", {8}}}},
      {.group = {0, {{5, 1005}}}, .values = {{"drive", {1}}}},
      {.group = {0, {{5, 1005}}}, .values = {{"tau", {5}}}}};
  Serial serial;
  Lockstep kept(model, {}, serial, serial);
  Lockstep rebuilt(model, {}, serial, serial);
  std::vector<double> drives(1000, 1);
  std::vector<double> taus(1000, 8);
  std::vector<double> expected(1000);
  for (const Intervention& set : sets) {
    const auto& [name, values] = *set.values.begin();
    for (std::size_t index = 0; const NeuronRange range : set.group.ranges) {
      for (NeuronId cell = range.first; cell < range.last; ++cell)
        (name == "tau" ? taus : drives)[cell - 5] = values[index++ % values.size()];
    }
    for (std::size_t cell = 0; cell < expected.size(); ++cell) {
      const double driven = std::exp(static_cast<double>(kept.tick()) / -90) / (1 - taus[cell] / 90);
      expected[cell] = drives[cell] + driven * std::exp(-2.0 / 90) +
                       (expected[cell] - drives[cell] - driven) * std::exp(-2 / taus[cell]);
    }
    for (Lockstep* run : {&kept, &rebuilt}) {
      run->samples(0).back() = pack_intervention(set, 0);
      run->step();
    }
    const Bytes saved = rebuilt.engine(0)->save({});
    rebuilt.engine(0) = Engine::build(model, rebuilt.wiring(), 0, {}, serial);
    rebuilt.engine(0)->load(saved);
    for (Lockstep* run : {&kept, &rebuilt}) run->step();
    EXPECT_EQ(kept.outputs()[0].probes, rebuilt.outputs()[0].probes);
    EXPECT_THAT(expected, testing::Pointwise(testing::DoubleNear(1e-5), kept.outputs()[0].probes));
  }
}

// Every operation, on populations that begin within vectors and lie across bands. With `w +=` in the reset,
// one has double precision.
Model busy_own_cells(const std::string& sign) {
  return seeded(
      "step = 0.5\n" +
      own_cell(
          "wild",
          "dv/dt = 0.2*(tanh(g) + sin(9*v)*cos(t*p)*cos(w) + exprel(-v*v) + xi) + I : unless refractory\n"
          "dw/dt = log(1 + abs(v))/(1 + exp(40*v)) - sqrt(abs(w))*w + odd; dg/dt = -g/p\n"
          "odd = 0.1*floor(3*v)*(v <= 0 or not floor(w) == 0 and w < 1) + 0.01*(p**floor(v) + log10(1 + "
          "abs(v)**p))",
          "threshold = 'v > 1 + rand()'\nreset = 'v = -rand(); w " + sign +
              " 0.1*randn()'\nrefractory = 'p'\n"
              "receptors = {fast = 'v', slow = 'g'}\nparams = {p = {uniform = [1, 3]}}\ninitial = {v = "
              "{uniform "
              "= [-3, 3]}}") +
      own_cell("linear", "dv/dt = (g - v)/tau; dg/dt = -g/2",
               "threshold = 'v > 0.2'\nreset = 'v = 0'\nreceptors = {slow = 'g'}\nparams = {tau = {uniform = "
               "[3, 9]}}") +
      module("m") + population("a", 301, "linear") + population("b", 50, "IF_cond_exp") +
      population("c", 17'003, "wild") +
      projection("m.c", "m.c", "{fixed_outdegree = 20}", "{normal = [-0.05, 0.01]}", "{uniform = [1, 3]}") +
      "receptor = {fast = 1, slow = -0.3}\n" + projection("m.c", "m.a", "{fixed_indegree = 50}", 0.2, 1) +
      projection("m.a", "m.b", "'all_to_all'", 0.01, 1) +
      stimulus("m.c", "poisson = {rate = 500, weight = 0.1}\nreceptor = 'slow'") +
      stimulus("m.c[7:900]", "current = 0.1") + probe("m.b", "gsyn_exc") + probe("m.c[9000:17003]", "odd"));
}

// All spikes and probed values, with a checkpoint loaded into new engines on the way.
std::pair<std::vector<NeuronId>, std::vector<float>> own_outputs(const Model& model, unsigned threads) {
  Serial serial;
  Threads parallel;
  Lockstep run(model, {.threads = threads}, serial, parallel);
  std::pair<std::vector<NeuronId>, std::vector<float>> all;
  while (run.tick() < 12) {
    for (ModuleId part = 0; threads > 1 && run.tick() == 6 && part < model.part_count(); ++part) {
      const Bytes saved = run.engine(part)->save({});
      run.engine(part) = Engine::build(model, run.wiring(), part, {.threads = threads}, serial);
      run.engine(part)->load(saved);
    }
    run.step();
    for (const TickOutput& output : run.outputs()) {
      std::ranges::copy(output.fired, std::back_inserter(all.first));
      std::ranges::copy(output.probes, std::back_inserter(all.second));
    }
  }
  return all;
}

void expect_the_same_bits_everywhere(Model model) {
  const auto expected = own_outputs(model, 1);
  EXPECT_GT(expected.first.size(), 5000);
  for (const char* limit : {"scalar", "sse4", "avx2", "avx2-vaes", "avx512", "avx512-vaes"}) {
    limit_instruction_set(limit);
    EXPECT_TRUE(own_outputs(model, 3) == expected) << limit;
  }
  model.parts = {{0, {0, 300}}, {0, {300, 10'007}}, {0, {10'007, model.modules[0].size()}}};
  EXPECT_TRUE(own_outputs(model, 2) == expected);
  model.reseedings = {{5, 99}};
  model.stimuli.clear();
  const auto reseeded = own_outputs(model, 1);
  model.reseedings.clear();
  EXPECT_FALSE(own_outputs(model, 1) == reseeded);
}

TEST(OwnCells, GiveTheSameBitsOnEveryInstructionSetThreadCountAndCut) {
  for (const char* sign : {"=", "+="}) expect_the_same_bits_everywhere(busy_own_cells(sign));
}

}  // namespace
}  // namespace myelin::engine
