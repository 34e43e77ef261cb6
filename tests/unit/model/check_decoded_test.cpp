#include <gtest/gtest.h>

#include <cmath>

#include "base/codec.h"
#include "unit/model/example.h"

namespace myelin {
namespace {

TEST(CheckDecoded, PassesWhatTheLoaderMade) {
  EXPECT_NO_THROW(check_decoded(decode<Model>(encode(parse_model(kExample)))));
}

TEST(CheckDecoded, RefusesEachBrokenPromise) {
  const std::vector<void (*)(Model&)> damages = {
      [](Model& m) { m.modules.clear(); },
      [](Model& m) { m.modules[0].name = "../eye"; },
      [](Model& m) { m.modules[1].populations.clear(); },
      [](Model& m) { m.modules[0].populations[1].neurons.first = 5; },
      [](Model& m) { m.modules[1].populations[0].neurons.last = UINT32_MAX; },
      [](Model& m) { m.modules[1].populations[0].cell = Cell::kIzhikevich; },
      [](Model& m) { m.modules[1].populations[0].params.erase("cm"); },
      [](Model& m) { m.modules[1].populations[0].params["cm"].a = 0; },
      [](Model& m) { m.modules[1].populations[0].params["v_reset"].a = 0; },
      [](Model& m) { m.modules[1].populations[0].initial["u"] = {}; },
      [](Model& m) { m.modules[1].populations[0].listed["i_offset"].resize(99); },
      [](Model& m) { m.modules[1].populations[0].listed["i_offset"].resize(100, 7); },
      [](Model& m) { m.modules[1].populations[0].listed["u"].resize(100); },
      [](Model& m) { m.modules[0].populations[2].spike_ticks.pop_back(); },
      [](Model& m) { m.modules[0].populations[2].spike_ticks[0] = {9, 3}; },
      [](Model& m) { m.projections[0].from.module = 2; },
      [](Model& m) { m.projections[0].from.ranges.clear(); },
      [](Model& m) { m.projections[0].from.ranges = {{60, 70}}; },
      [](Model& m) { m.projections[0].from.ranges = {{77, 78}}; },
      [](Model& m) { m.projections[0].from.ranges = {{8, 10}, {9, 12}}; },
      [](Model& m) { m.projections[0].from.ranges = {{8, 10}, {11, 12}}; },
      [](Model& m) { m.projections[0].to = {0, {{4, 60}, {71, 77}}}; },
      [](Model& m) { m.stimuli[0].to = {0, {{4, 60}, {59, 62}}}; },
      [](Model& m) { m.projections[0].to = {0, {{0, 4}}}; },
      [](Model& m) { m.projections[0].rule = Rule::kOneToOne; },
      [](Model& m) { m.projections[0].count = UINT64_MAX; },
      [](Model& m) {
        m.projections[0].from.ranges = {{8, 9}};
        m.projections[0].rule = Rule::kFixedTotal;
        m.projections[0].count = 5'000'000'000;
      },
      [](Model& m) { m.projections[0].min_delay = 0; },
      [](Model& m) { m.projections[0].weight.b = NAN; },
      [](Model& m) { m.projections[0].list = m.projections[1].list; },
      [](Model& m) { m.projections[1].list.packed.pop_back(); },
      [](Model& m) { m.projections[1].list.sources.pop_back(); },
      [](Model& m) { m.projections[1].list.sources = {99, 0}; },
      [](Model& m) { m.projections[1].list.sources[1] = 100; },
      [](Model& m) { m.projections[1].list.ends[0] = 3; },
      [](Model& m) {
        m.projections[1].list.packed[0] = std::bit_cast<std::uint64_t>(ListedSynapse{70, 3, 1});
      },
      [](Model& m) {
        m.projections[1].list.packed[0] = std::bit_cast<std::uint64_t>(ListedSynapse{0, 2, 1});
      },
      [](Model& m) {
        m.projections[1].list.packed[0] = std::bit_cast<std::uint64_t>(ListedSynapse{0, 3, NAN});
      },
      [](Model& m) { m.stimuli[0].rate = INFINITY; },
      [](Model& m) { m.stimuli[1].every = 50; },
      [](Model& m) { m.sensors[0].channels = 0; },
      [](Model& m) { m.sensors[0].delay = 5; },
      [](Model& m) { m.actuators[0].channels = 7; },
      [](Model& m) { m.actuators[0].tau = 0; },
      [](Model& m) { m.probes[0].variable = "w"; },
      [](Model& m) { m.probes[0].variable = ""; },
  };
  for (std::size_t index = 0; index < damages.size(); ++index) {
    Model model = parse_model(kExample);
    damages[index](model);
    EXPECT_THROW(check_decoded(model), DecodeError) << index;
  }
}

TEST(CheckDecoded, RefusesNumbersThatNameNoEnumerator) {
  const auto unknown = encode(std::uint8_t{9});
  const Model sound = parse_model(kExample);
  std::vector<Model> models(4, sound);
  models[0].modules[0].populations[0].cell = decode<Cell>(unknown);
  models[1].projections[0].rule = decode<Rule>(unknown);
  models[2].projections[0].weight.kind = decode<Distribution::Kind>(unknown);
  models[3].stimuli[0].kind = decode<Stimulus::Kind>(unknown);
  for (const Model& model : models) EXPECT_THROW(check_decoded(model), DecodeError);
}

}  // namespace
}  // namespace myelin
