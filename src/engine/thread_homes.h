// Which neurons each of a step's threads advances, unless it is late. They are the same in every tick: their
// state is in its cache, and fetching it from another core's takes longer than advancing it.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "engine/slot_layout.h"

namespace myelin::engine {

// A set of a band's equal *slices*, one bit for each.
using Slices = std::uint32_t;
inline constexpr std::uint32_t kSlices = 16;
inline constexpr Slices kAllSlices = (1U << kSlices) - 1;

// Every thread has as many whole bands as the next, and its share of the slices of those that are left over.
class Home {
 public:
  Home(NeuronRange bands, std::uint32_t seat, std::uint32_t seats)
      : whole_{bands.first + bands.size() / seats * seat, bands.first + bands.size() / seats * (seat + 1)},
        first_left_(bands.last - bands.size() % seats),
        wide_before_(seat + 1 == seats ? bands.last : whole_.last) {
    const std::uint32_t left = bands.size() % seats * kSlices;
    slices_ = {first_left_ * kSlices + left * seat / seats,
               first_left_ * kSlices + left * (seat + 1) / seats};
  }

  NeuronRange whole_bands() const { return whole_; }
  NeuronRange shared_bands() const {
    return {slices_.first / kSlices, (slices_.last + kSlices - 1) / kSlices};
  }
  // Sums that span bands are for the last thread that has one of those, which comes to them first.
  std::uint32_t wide_before() const { return wide_before_; }
  bool is_left_over(std::uint32_t band) const { return band >= first_left_; }
  Slices slices_of(std::uint32_t band) const {
    if (band - whole_.first < whole_.size()) return kAllSlices;
    const NeuronRange some = overlap(slices_, {band * kSlices, (band + 1) * kSlices});
    return is_empty(some) ? 0 : ((1U << some.size()) - 1) << some.first % kSlices;
  }

 private:
  NeuronRange whole_;
  std::uint32_t first_left_;
  std::uint32_t wide_before_;
  NeuronRange slices_;
};

// Gives each call of a loop's body a number of its own: the one that its thread had before, if that is free.
class Seats {
 public:
  explicit Seats(std::size_t most) : sitters_(most), seats_(most) {}

  // Before a loop of `count` calls.
  void vacate(std::uint32_t count) {
    count_ = count;
    for (std::uint32_t seat = 0; seat < count; ++seat)
      seats_[seat].taken.store(false, std::memory_order_relaxed);
  }

  std::uint32_t take() {
    const std::thread::id me = std::this_thread::get_id();
    bool seated = false;  // and now standing in for a thread that has not come
    for (std::uint32_t seat = 0; seat < count_; ++seat) {
      if (sitters_[seat].load(std::memory_order_relaxed) != me) continue;
      if (try_take(seat)) return seat;
      seated = true;
    }
    std::uint32_t seat = 0;
    while (!try_take(seat)) ++seat;
    if (!seated) sitters_[seat].store(me, std::memory_order_relaxed);
    return seat;
  }

 private:
  struct alignas(64) Seat {
    std::atomic<bool> taken = false;
  };

  bool try_take(std::uint32_t seat) { return !seats_[seat].taken.exchange(true, std::memory_order_relaxed); }

  std::uint32_t count_ = 0;
  std::vector<std::atomic<std::thread::id>> sitters_;
  std::vector<Seat> seats_;
};

}  // namespace myelin::engine
