#include "engine/delivery/band_sums.h"

#include <utility>

namespace myelin::engine {

void BandSums::begin(NeuronRange band) {
  origin_ = round_down(band.first, kLanes);
  // Half a page more keeps a slot's two sums in different sets of the cache.
  const std::size_t size = 2 * (round_up(band.last - origin_, 1024) + 512);
  if (!std::exchange(is_zero_, false)) std::fill_n(sums_.data(), sums_.size(), 0);
  if (sums_.size() < size) sums_ = Buffer<std::uint32_t>(size);
  for (std::vector<std::uint32_t>& carries : carries_) carries.clear();
  runs_.clear();
}

std::uint32_t* BandSums::sums_of(NeuronRange slots, bool inhibitory) {
  return first(inhibitory) + (slots.first - origin_);
}

void BandSums::find(NeuronRange slots, LastInput& last) {
  last.wide_sums = {};
  for (const auto [reached, inhibitory, unit] : runs_) {
    if (!is_empty(overlap(reached, slots)))
      last.wide_sums[inhibitory ? 1 : 0] = {first(inhibitory), origin_, unit, reached};
  }
}

}  // namespace myelin::engine
