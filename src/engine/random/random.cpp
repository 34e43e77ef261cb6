#include "engine/random/random.h"

#include <bit>
#include <cmath>

#include "engine/numerics.h"

namespace myelin::engine {
namespace {

using DrawKind = Distribution::Kind;
using Halves = std::array<std::uint64_t, 2>;

constexpr Halves kWeyl = {0x9e3779b97f4a7c15, 0xbb67ae8584caa73b};

// In AES's field of 256 elements.
constexpr std::uint8_t doubled(std::uint8_t x) { return x << 1U ^ (x >> 7U) * 0x1b; }

// AES's S-box: an affine map of the inverse. Powers of 3 run through the field, which gives the inverses.
constexpr auto kSubstitute = [] {
  std::array<std::uint8_t, 256> powers{1};
  for (std::size_t n = 1; n < powers.size(); ++n) powers[n] = powers[n - 1] ^ doubled(powers[n - 1]);
  std::array<std::uint8_t, 256> box{0x63};
  for (std::size_t n = 0; n < 255; ++n) {
    box[powers[n]] = 0x63;
    for (int turn = 0; turn < 5; ++turn) box[powers[n]] ^= std::rotl(powers[255 - n], turn);
  }
  return box;
}();

Quad aes_round(const Quad& state, const Quad& key, bool last) {
  Quad next = key;
  for (unsigned column = 0; column < 4; ++column) {
    for (unsigned row = 0; row < 4; ++row) {
      const std::uint32_t byte = kSubstitute[state[(column + row) % 4] >> (8 * row) & 0xffU];
      const std::uint32_t mixed = byte * 0x01010100U ^ doubled(byte) * 0x01000001U;
      next[column] ^= std::rotl(last ? byte : mixed, static_cast<int>(8 * row));
    }
  }
  return next;
}

// A key's first sequence, read in order.
class RandomStream {
 public:
  explicit RandomStream(const Key& key) : key_(key) {}

  // Never 0 or 1.
  double uniform() { return (word() + 0.5) * 0x1p-32; }

  // Marsaglia's polar method.
  double normal() {
    while (true) {
      const double x = 2 * uniform() - 1;
      const double y = 2 * uniform() - 1;
      const double square = x * x + y * y;
      if (square < 1) return x * std::sqrt(-2 * log(square) / square);
    }
  }

 private:
  std::uint32_t word() {
    if (used_ == words_.size()) {
      fill_random(key_, {0, refills_++, 0, 0}, words_.data(), words_.size());
      used_ = 0;
    }
    return words_[used_++];
  }

  const Key& key_;
  std::uint32_t refills_ = 0;
  std::array<std::uint32_t, 64> words_;
  std::size_t used_ = words_.size();
};

}  // namespace

Key::Key(const Quad& key) {
  auto halves = std::bit_cast<Halves>(key);
  for (Quad& round_key : round_keys_) {
    round_key = std::bit_cast<Quad>(halves);
    halves = {halves[0] + kWeyl[0], halves[1] + kWeyl[1]};
  }
}

Key::Key(std::uint64_t seed, Purpose purpose, std::uint32_t a, std::uint32_t b, std::uint32_t c) {
  const Key root(Key(std::bit_cast<Quad>(kWeyl)).draw(std::bit_cast<Quad>(Halves{seed, 0})));
  *this = Key(root.draw({static_cast<std::uint32_t>(purpose), a, b, c}));
}

Key Key::with_common_rounds() const {
  Key common{Quad{}};
  common.round_keys_[0] = {round_keys_[0][0] & 0xffff0000U, 0, round_keys_[0][2], round_keys_[0][3]};
  return common;
}

Quad Key::draw(const Quad& counter) const {
  Quad state;
  for (std::size_t word = 0; word < 4; ++word) state[word] = counter[word] ^ round_keys_[0][word];
  for (std::size_t round = 1; round <= kRounds; ++round) {
    state = aes_round(state, round_keys_[round], round == kRounds);
  }
  return state;
}

// No projection has this index, so one with the model's seed as its own does not repeat another's draws.
constexpr std::uint32_t kOwnSeed = UINT32_MAX;

NoiseKey::NoiseKey(const Model& model, Purpose purpose, std::uint32_t a, std::uint32_t b)
    : purpose_(purpose),
      a_(model.draws_of(purpose == Purpose::kStimulus ? &Carried::stimulus_draws : &Carried::module_draws,
                        a)),
      b_(b),
      first_(model.seed, purpose, a_, b) {
  for (const auto [tick, seed] : model.reseedings) later_.emplace_back(tick, Key(seed, purpose, a_, b));
}

void NoiseKey::reseed(const NoiseSeeds& seeds) {
  if (seeds.from_start) later_ = {{0, Key(*seeds.from_start, purpose_, a_, b_)}};
  reset_.reset();
  if (seeds.reset) reset_.emplace(seeds.reset->tick, Key(seeds.reset->seed, purpose_, a_, b_));
}

Key projection_key(const Model& model, std::uint32_t index, Purpose purpose, std::uint32_t part) {
  const std::optional<std::uint64_t>& seed = model.projections[index].seed;
  return {seed.value_or(model.seed), purpose,
          seed ? kOwnSeed : model.draws_of(&Carried::projection_draws, index), part};
}

Key weight_key(const Model& model, std::uint32_t index, Purpose purpose) {
  const std::optional<std::uint64_t>& seed = model.projections[index].weight_seed;
  return seed ? Key(*seed, purpose, kOwnSeed) : projection_key(model, index, purpose);
}

double sure_bound(double mean) { return mean + 12 * std::sqrt(mean) + 30; }

double log_deviation(const Distribution& lognormal) {
  const double ratio = std::min(std::abs(lognormal.b / lognormal.a), 1e100);
  return std::sqrt(log1p(ratio * ratio));
}

std::vector<double> draw_values(const Distribution& distribution, const Key& key, std::size_t count) {
  const auto [kind, a, b] = distribution;
  const double spread = kind == DrawKind::kLognormal ? log_deviation(distribution) : 0;
  RandomStream stream(key);
  std::vector<double> values(count, a);
  for (double& value : values) {
    if (kind == DrawKind::kUniform) value += (b - a) * stream.uniform();
    if (kind == DrawKind::kNormal) value += b * stream.normal();
    if (kind == DrawKind::kLognormal) value *= exp(spread * (stream.normal() - spread / 2));
  }
  return values;
}

}  // namespace myelin::engine
