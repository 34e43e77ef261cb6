#include "engine/random/poisson.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace myelin::engine {
namespace {

constexpr double kSmallMean = 8;  // counts above 31 then have a probability of 1e-10
constexpr double kDeviations = 7;

// In proportion to the probabilities of the counts from `least` on.
std::vector<double> likelihoods(double mean, std::uint32_t least, std::size_t size) {
  std::vector<double> shares(size);
  const auto mode = static_cast<std::size_t>(mean) - least;
  shares[mode] = 1;
  for (std::size_t at = mode + 1; at < size; ++at) shares[at] = shares[at - 1] * mean / (least + at);
  for (std::size_t at = mode; at > 0; --at) shares[at - 1] = shares[at] * (least + at) / mean;
  return shares;
}

std::vector<std::uint32_t> alias_table(std::vector<double> shares, double words = 0x1p32) {
  const std::size_t size = shares.size();
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  std::vector<std::uint32_t> poor;
  std::vector<std::uint32_t> rich;
  for (std::uint32_t at = 0; at < size; ++at) ((shares[at] *= size / total) < 1 ? poor : rich).push_back(at);
  // An entry that is left over gives its own place either way.
  std::vector<std::uint32_t> entries(size);
  std::iota(entries.begin(), entries.end(), 0);
  const double steps = words / size;
  while (!poor.empty() && !rich.empty()) {
    const std::uint32_t place = poor.back();
    const std::uint32_t donor = rich.back();
    poor.pop_back();
    // A word that ties in its high bits is below the entry if its place is below the donor's.
    const double kept = std::round(shares[place] * steps) - (place < donor ? 1 : 0);
    entries[place] = static_cast<std::uint32_t>(std::clamp(kept, 0.0, steps - 1)) * size + donor;
    if ((shares[donor] -= 1 - shares[place]) >= 1) continue;
    rich.pop_back();
    poor.push_back(donor);
  }
  return entries;
}

// Takes from the shares what the table gives.
PoissonTable::Coarse take_coarse_table(std::vector<double>& shares) {
  constexpr std::uint32_t kSize = PoissonTable::kCoarse;
  constexpr std::uint32_t kHalfWords = 1U << 16U;
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share *= kHalfWords / total;
  // An entry may have to give its own place once more than it is asked to.
  std::vector<double> whole(kSize);
  for (std::uint32_t count = 0; count < PoissonTable::kUndecided; ++count)
    whole[count] = std::max(std::floor(shares[count]) - 1, 0.0);
  whole.back() = kHalfWords - std::accumulate(whole.begin(), whole.end(), 0.0);
  PoissonTable::Coarse table{};
  std::ranges::copy(alias_table(whole, kHalfWords), table.begin());
  for (std::uint32_t place = 0; place < kSize; ++place) {
    const std::uint32_t donor = table[place] % kSize;
    const std::uint32_t kept = table[place] / kSize + (place < donor ? 1 : 0);
    const std::uint32_t given = kHalfWords / kSize - kept;
    if (place != PoissonTable::kUndecided) shares[place] -= kept;
    if (donor != PoissonTable::kUndecided) shares[donor] -= given;
  }
  return table;
}

}  // namespace

PoissonTable::PoissonTable(double mean, bool in_two_stages) {
  if (mean <= kSmallMean * kMostDraws) {
    draws = std::max(1U, static_cast<std::uint32_t>(std::ceil(mean / kSmallMean)));
    std::vector<double> shares = likelihoods(mean / draws, 0, kSmall);
    if (in_two_stages && draws == 1) coarse = take_coarse_table(shares);
    entries = alias_table(shares);
    return;
  }
  const double reach = kDeviations * std::sqrt(mean);
  least = static_cast<std::uint32_t>(mean - reach);
  entries = alias_table(likelihoods(mean, least, std::bit_ceil(static_cast<std::size_t>(2 * reach) + 16)));
}

}  // namespace myelin::engine
