// Writes the random bits of redrawn synapses without end, for a test battery:
//   synapse_bits | dieharder -g 200 -a
// They come in the order of delivery: short subrows of neighbouring rows, strip by strip.
#include <CLI/CLI.hpp>
#include <cstdio>

#include "engine/isa.h"
#include "engine/random/random.h"

int main(int argc, char** argv) {
  using namespace myelin::engine;
  std::uint32_t width = 0;
  std::uint64_t seed = 1;
  CLI::App app("Writes each synapse's random word");
  app.add_option("--width", width, "Write only the 16 bits of its coarse weight, in a strip of this width");
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);
  apply_instruction_set_limit();

  constexpr std::uint32_t kSubrow = 32;
  constexpr std::uint32_t kRowsAtOnce = 512;
  const Key key(seed, Purpose::kSynapses, 0);
  std::array<std::uint32_t, std::size_t{kRowsAtOnce} * kSubrow> words{};
  std::array<std::uint16_t, words.size()> halves{};
  for (std::uint64_t block = 0;; ++block) {
    for (std::uint32_t row = 0; row < kRowsAtOnce; ++row) {
      const Quad counter = {0, static_cast<std::uint32_t>(block / 16 * kRowsAtOnce + row),
                            static_cast<std::uint32_t>(block % 16), 0};
      fill_random(key, counter, &words[std::size_t{row} * kSubrow], kSubrow);
    }
    std::ranges::transform(words, halves.begin(), [&](std::uint32_t word) { return word * width >> 16U; });
    const std::size_t written = width == 0 ? std::fwrite(words.data(), sizeof words, 1, stdout)
                                           : std::fwrite(halves.data(), sizeof halves, 1, stdout);
    if (written == 0) return 0;
  }
}
