// Whatever becomes of a cell's text or of its graph, it is refused, or it runs.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "engine/lockstep.h"
#include "model/load.h"
#include "mutate.h"
#include "unit/model/own_cell_example.h"

namespace myelin::fuzz {
namespace {

void run_own_cells(const Model& model) {
  Serial serial;
  Lockstep run(model, {}, serial, serial);
  try {
    for (int tick = 0; tick < 3; ++tick) run.step();
  } catch (const RunError& error) {
    EXPECT_NE(std::string_view(error.what()).find(" became "), std::string_view::npos) << error.what();
  }
}

TEST(FuzzedEquations, AreRefusedWithAPlaceOrRun) {
  constexpr std::array kPieces = {
      "(", ")",     "**",  "*v",         "-", " + xi",     "*rand()", " and ", " not ",  "*(v < t)",
      ",", "\n",    ";",   ":",          "=", "*exp(v)",   "**mg",    "/0",    "*block", "*clip(v, 0, I)",
      "#", "1e308", "/dt", "*sin(t*mg)", "d", " + tanh(v)"};
  const std::size_t first = kOwnCellExample.find("dv/dt");
  const std::size_t last = kOwnCellExample.find("method");
  int accepted = 0;
  for_each_seed(6000, [&](sim::Random& random) {
    std::string texts(kOwnCellExample.substr(first, last - first));
    if (random.below(4) == 0) {
      const Bytes bytes = mutate_bytes({texts.begin(), texts.end()}, random);
      texts.assign(bytes.begin(), bytes.end());
    }
    for (auto edits = 1 + random.below(2); edits > 0; --edits) {
      const std::size_t place = random.below(texts.size() + 1);
      texts.insert(place, kPieces.at(random.below(kPieces.size())));
    }
    // Without its method, a cell takes whichever fits.
    const std::size_t rest = random.below(2) == 0 ? last : kOwnCellExample.find("receptors");
    try {
      const Model model =
          parse_model(std::string(kOwnCellExample).replace(first, rest - first, texts), "model.toml");
      check_decoded(model);
      run_own_cells(model);
      ++accepted;
    } catch (const InputError& error) {
      EXPECT_TRUE(std::string_view(error.what()).starts_with("model.toml:")) << error.what();
    }
  });
  EXPECT_GT(accepted, 100);
}

TEST(FuzzedEquations, AsAGraphAreRefusedOrRun) {
  const Model sound = parse_model(kOwnCellExample);
  const Bytes bytes = encode(*sound.modules[0].populations[1].own);
  int accepted = 0;
  for_each_seed(6000, [&](sim::Random& random) {
    Model model = sound;
    try {
      model.modules[0].populations[1].own =
          std::make_shared<equations::OwnCell>(decode<equations::OwnCell>(mutate_value(bytes, random)));
      check_decoded(model);
    } catch (const DecodeError&) {
      return;
    }
    run_own_cells(model);
    ++accepted;
  });
  EXPECT_GT(accepted, 100);
}

}  // namespace
}  // namespace myelin::fuzz
