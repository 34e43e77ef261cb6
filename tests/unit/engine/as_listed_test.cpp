// Scattered groups and convolutions against lists of the same synapses between whole populations.
#include <gtest/gtest.h>

#include <random>

#include "model/members.h"
#include "unit/engine/simulation.h"

namespace myelin::engine {
namespace {

Model as_listed(Model model) {
  const Model given = model;
  for (std::uint32_t index = 0; Projection & projection : model.projections) {
    const std::vector<std::uint32_t> sources = places_of(projection.from);
    const std::vector<std::uint32_t> targets = places_of(projection.to);
    std::vector<ListedRow> rows;
    for (const auto& [source, target, weight, delay] : synapses_of(given, index++))
      rows.emplace_back(sources.at(source), targets.at(target), weight, delay);
    EXPECT_TRUE(projection.rule == Rule::kProbability || rows.size() == projection.synapses()) << index;
    projection = {.from = projection.from.spanned(),
                  .to = projection.to.spanned(),
                  .rule = Rule::kList,
                  .min_delay = projection.min_delay,
                  .max_delay = projection.max_delay,
                  .list = sort_by_source({std::move(rows)})};
  }
  check_decoded(model);
  return model;
}

// Module 0 is cut in three, shared by threads and loaded anew half way. Each sum must be exact in any unit.
void expect_the_bits_of_lists(const Model& uncut) {
  const Model lists = as_listed(uncut);
  Model model = uncut;
  const NeuronId size = model.modules[0].size();
  model.parts = {{0, {0, size / 3}}, {0, {size / 3, size / 3 + 2}}, {0, {size / 3 + 2, size}}};
  for (ModuleId module = 1; module < model.modules.size(); ++module)
    model.parts.push_back({module, {0, model.modules[module].size()}});
  check_decoded(model);
  Serial serial;
  Threads threads;
  Lockstep plain(lists, {}, serial, serial);
  Lockstep split(model, {.threads = 3}, serial, threads);
  std::uint64_t events = 0;
  for (Tick tick = 0; tick < 24; ++tick) {
    plain.step();
    split.step();
    TickOutput joined;
    for (const TickOutput& output : std::span(split.outputs()).first(3)) {
      std::ranges::copy(output.fired, std::back_inserter(joined.fired));
      std::ranges::copy(output.probes, std::back_inserter(joined.probes));
      joined.synaptic_events += output.synaptic_events;
    }
    ASSERT_EQ(joined.fired, plain.outputs()[0].fired) << tick;
    ASSERT_EQ(joined.probes, plain.outputs()[0].probes) << tick;
    ASSERT_EQ(joined.synaptic_events, plain.outputs()[0].synaptic_events) << tick;
    events += joined.synaptic_events;
    for (ModuleId part = 0; tick == 12 && part < 3; ++part) {
      const Bytes state = split.engine(part)->save({});
      split.engine(part) = Engine::build(model, split.wiring(), part, {.threads = 2}, serial);
      split.engine(part)->load(state);
    }
  }
  EXPECT_GT(events, 0);
}

TEST(ScatteredGroups, DeliverWhatTheyList) {
  for (const char* step : {"1", "0.25"}) {
    for (const char* rule : {"'one_to_one'", "{fixed_outdegree = 40}", "{fixed_indegree = 30}",
                             "{fixed_total = 50000}", "{probability = 0.1}", "'all_to_all'"}) {
      SCOPED_TRACE(fmt::format("{} at {} ms", rule, step));
      const auto both = [&](const char* from, const char* to) {
        return projection(from, to, rule, 0.125, "{uniform = [1, 4]}") +
               projection(from, to, rule, -0.0625, 2);
      };
      expect_the_bits_of_lists(seeded(
          module("m") + fmt::format("step = {}\n", step) +
          population("cells", 40'000, "IF_curr_delta", "i_offset = {uniform = [0, 40]}") + module("eye") +
          "step = 0.5\n" + population("on", 3000, "SpikeSourcePoisson", "rate = 200") +
          both("eye.on[5:2405:8]", "m.cells[100:39100:130]") + both("eye.on[0:300]", "m.cells[7:607:2]") +
          both("m.cells[1:39001:130]", "m.cells[13200:13500]") +
          both("eye.on[[3, 4, 2900]]", "m.cells[[9, 17000, 39999]]") +
          listed("m.cells[[0, 20000]]", "m.cells[[2, 30000]]", "[1, 0, 0.5, 3], [0, 1, 0.25, 1]") +
          probe("m.cells[0:16000]")));
    }
  }
}

TEST(ScatteredGroups, GetDelaysAndWeightsThatDoNotDependOnTheTarget) {
  const Model model = seeded(module("m") + integrator("cells", 2000) +
                             projection("m.cells", "m.cells[::2]", "{fixed_outdegree = 50}",
                                        "{uniform = [0, 1]}", "{uniform = [1, 2]}"));
  std::array<std::array<double, 3>, 2> halves{};  // synapses, and the sums of their weights and delays
  for (const auto& [source, target, weight, delay] : synapses_of(model)) {
    auto& [count, weights, delays] = halves.at(target / 500);
    std::tie(count, weights, delays) = std::tuple(count + 1, weights + weight, delays + delay);
  }
  for (const auto [count, weights, delays] : halves) {
    EXPECT_NEAR(count, 50'000, 700);
    EXPECT_NEAR(weights / count, 0.5, 0.006);
    EXPECT_NEAR(delays / count, 1.5, 0.01);
  }
}

// With whole weights from -3 to 3, or with only one.
std::string convolution(Shape from, Shape to, KernelAxis rows, KernelAxis columns, std::optional<int> only) {
  std::mt19937 random(rows.size);
  const auto nested = [&](std::uint32_t count, const auto& item) {
    std::string text = "[";
    while (count-- > 0) text += item() + ",";
    return text + "]";
  };
  const auto weight = [&] { return std::to_string(only.value_or(static_cast<int>(random() % 7) - 3)); };
  const auto row = [&] { return nested(columns.size, weight); };
  const auto map = [&] { return nested(rows.size, row); };
  return fmt::format(
      "[[projection]]\nfrom = 'eye.on'\nto = 'm.maps'\ndelay = 2\n"
      "connect.convolution = {{kernel = {}, stride = [{}, {}], padding = [{}, {}]}}\n",
      nested(to.maps, [&] { return nested(from.maps, map); }), rows.stride, columns.stride, rows.padding,
      columns.padding);
}

Model convolving(Shape from, std::uint32_t maps, KernelAxis rows, KernelAxis columns, const char* step = "1",
                 std::optional<int> only = {}) {
  const auto along = [](KernelAxis axis, std::uint32_t sources) {
    return (sources + 2 * axis.padding - axis.size) / axis.stride + 1;
  };
  const Shape to{along(rows, from.rows), along(columns, from.columns), maps};
  const auto sides = [](Shape shape) {
    return fmt::format("shape = [{}, {}, {}]\n", shape.maps, shape.rows, shape.columns);
  };
  const auto size = [](Shape shape) { return static_cast<std::size_t>(shape.places()); };
  return seeded(module("m") + fmt::format("step = {}\n", step) + integrator("before", 5) +
                population("maps", size(to), "IF_curr_delta", "v_thresh = -55") + sides(to) + module("eye") +
                "step = 0.5\n" +
                population("on", size(from), "SpikeSourcePoisson", only ? "rate = 1000" : "rate = 100") +
                sides(from) + convolution(from, to, rows, columns, only) +
                probe(fmt::format("m.maps[:{}]", std::min<std::size_t>(size(to), 16'000))));
}

TEST(Convolution, DeliversWhatItLists) {
  expect_the_bits_of_lists(convolving({90, 110, 2}, 4, {7}, {7}));
  expect_the_bits_of_lists(convolving({90, 110, 1}, 3, {3, 1, 1}, {5, 1, 2}, "0.2"));
  expect_the_bits_of_lists(convolving({61, 150, 3}, 9, {5, 2, 3}, {4, 3, 1}));
  expect_the_bits_of_lists(convolving({40, 50, 2}, 2, {2, 5, 4}, {1, 3, 6}));
  expect_the_bits_of_lists(convolving({4, 3, 20}, 30, {3, 1, 1}, {3, 1, 1}));
  expect_the_bits_of_lists(convolving({1, 9000, 1}, 2, {1}, {21, 1, 10}));
}

TEST(Convolution, CarriesSumsOverAndHasTheSameBitsOnEveryInstructionSet) {
  for (const std::string& set : instruction_sets()) {
    SCOPED_TRACE(set);
    limit_instruction_set(set);
    expect_the_bits_of_lists(convolving({20, 30, 4}, 2, {9, 1, 2}, {11, 1, 2}, "1", -1));
    expect_the_bits_of_lists(convolving({20, 30, 2}, 2, {3, 2, 1}, {7, 2, 1}));
  }
}

}  // namespace
}  // namespace myelin::engine
