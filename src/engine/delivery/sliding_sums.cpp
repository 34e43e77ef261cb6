#include "engine/delivery/sliding_sums.h"

#include "engine/delivery/fold_kernels.h"

namespace myelin::engine {

SlidingSums::SlidingSums(const Bundle& bundle, std::uint32_t strip)
    : slots_(bundle.slots_of_strip(strip)),
      origin_(round_down(slots_.first, kLanes)),
      later_((bundle.waits - 1) * slots_.size()) {}

void SlidingSums::slide() {
  if (sums_.size() == 0) sums_ = Buffer<std::uint32_t>(slots_.last - origin_ + later_);
  const std::uint32_t width = slots_.size();
  std::fill_n(std::copy(first() + width, first() + width + later_, first()), width, 0);
  std::erase_if(carries_, [&](std::uint32_t place) { return place < width; });
  for (std::uint32_t& place : carries_) place -= width;
}

std::uint64_t SlidingSums::add(const Subrows& subrows) {
  Upcoming nothing(nullptr, 0, 0, 0);
  return sum_subrows(subrows, {first(), 0, carries_, nothing, {0, slots_.size()}});
}

void SlidingSums::give(const StripSums& to) {
  join_sums(slots_, {sums_.data(), origin_, false}, {to.sums - (slots_.first - origin_), origin_},
            to.carries);
  for (const std::uint32_t place : carries_) {
    if (place < slots_.size()) to.carries.push_back(slots_.first + place);
  }
}

void SlidingSums::clear() {
  std::fill_n(sums_.data(), sums_.size(), 0);
  carries_.clear();
}

}  // namespace myelin::engine
