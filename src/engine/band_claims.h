// How far a slice has come in a tick. Any number of threads may sum the input of its next band, since that
// changes nothing. The first to be done *claims* the band, advances its cells, and goes on to the next. The
// others drop their sums.
#pragma once

#include <atomic>
#include <optional>

#include "base/types.h"

namespace myelin::engine {

class BandClaims {
 public:
  // The band that is free to be summed, counting from the slice's first.
  std::optional<std::uint32_t> free_band(Tick tick) const {
    const std::uint64_t state = state_;
    const std::uint32_t band = state % kBands;
    return state == free(tick, band) ? std::optional(band) : std::nullopt;
  }
  bool claim(Tick tick, std::uint32_t band) {
    std::uint64_t expected = free(tick, band);
    return state_.compare_exchange_strong(expected, kClaimed);
  }
  // For whoever begins the slice's tick, or advanced the band before.
  void offer(Tick tick, std::uint32_t band) { state_.store(free(tick, band), std::memory_order_release); }

 private:
  static constexpr std::uint64_t kBands = 1U << 20U;
  static constexpr std::uint64_t kClaimed = UINT64_MAX;

  // The tick's high bits are lost. No thread stalls for the centuries that they count.
  static std::uint64_t free(Tick tick, std::uint32_t band) {
    return static_cast<std::uint64_t>(tick) * kBands + band;
  }

  std::atomic<std::uint64_t> state_ = kClaimed;
};

}  // namespace myelin::engine
