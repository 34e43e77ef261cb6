// The uneven benchmark brains have most of the shapes that the engine treats specially. Stored runs of them
// replay only while they keep their bits.
#include <gtest/gtest.h>

#include "base/hash.h"
#include "unit/engine/simulation.h"

namespace myelin {
namespace {

struct Brain {
  const char* name;
  Digest outputs;
  Digest states;
  Digest states_of_numerics_3;
};

void PrintTo(const Brain& brain, std::ostream* out) { *out << brain.name; }

class UnevenBrain : public testing::TestWithParam<Brain> {};

TEST_P(UnevenBrain, KeepsTheBitsOfTheFirstRelease) {
  const Model model = load_model(fmt::format("{}/{}.toml", MYELIN_ANATOMIES, GetParam().name));
  Serial serial;
  Lockstep run(model, {.numerics = 1}, serial, serial);
  Digest outputs = 0;
  for (Tick tick = 0; tick < 100; ++tick) {
    run.step();
    for (const TickOutput& output : run.outputs())
      outputs = hash(bytes_of(output.actuators), hash(bytes_of(output.fired), outputs));
  }
  EXPECT_EQ(outputs, GetParam().outputs);
  EXPECT_EQ(hash(bytes_of(run.digests())), GetParam().states);
}

// Its draws depend on the strips' widths, which the reference takes from the engine.
TEST_P(UnevenBrain, KeepsTheBitsOfNumerics3) {
  const Model model = load_model(fmt::format("{}/{}.toml", MYELIN_ANATOMIES, GetParam().name));
  Serial serial;
  Lockstep run(model, {.numerics = 3}, serial, serial);
  while (run.tick() < 40) run.step();
  const Digest states = hash(bytes_of(run.digests()));
  EXPECT_EQ(states, GetParam().states_of_numerics_3) << fmt::format("{:#018x}", states);
}

INSTANTIATE_TEST_SUITE_P(
    Small, UnevenBrain,
    testing::Values(Brain{"mammal", 0x4efdd958b8af79ff, 0x01801af352181183, 0xf74dddec130277cf},
                    Brain{"cerebellar", 0xefc3d4457fd52973, 0x071cb790119e9456, 0x917cf79044f51cb4},
                    Brain{"sleep", 0xc218c5872b75485e, 0x45185524020e548b, 0xfb473e9e278d7074}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace myelin
