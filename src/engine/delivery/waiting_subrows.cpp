#include "engine/delivery/waiting_subrows.h"

#include <emmintrin.h>

#include <bit>
#include <utility>

namespace myelin::engine {
namespace {

constexpr std::uint32_t kTile = WaitingSubrows::kTile;
constexpr Step kStepsBetweenTrims = 4096;

__m128i load_bytes(const void* from) { return _mm_loadu_si128(static_cast<const __m128i*>(from)); }

void store_bytes(__m128i bytes, std::uint8_t* to) { _mm_storeu_si128(reinterpret_cast<__m128i*>(to), bytes); }

// From sizes_at(first), which gives 16 at a time. Returns the largest in each of those places.
[[gnu::always_inline]] inline __m128i write_sizes(std::uint32_t count, std::uint8_t* to,
                                                  const auto& sizes_at) {
  const __m128i places = _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  __m128i largest = _mm_setzero_si128();
  const auto write = [&](__m128i sizes, std::uint32_t at) {
    store_bytes(sizes, to + at);
    largest = _mm_max_epu8(largest, sizes);
  };
  std::uint32_t at = 0;
  for (; at + kTile < count; at += kTile) write(sizes_at(at), at);
  write(sizes_at(at) & _mm_cmplt_epi8(places, _mm_set1_epi8(static_cast<char>(count - at))), at);
  return largest;
}

// Of a square of 16 by 16 bytes: how many columns there are up to the last that is not all zero.
std::uint32_t columns_in_use(const std::uint8_t* square, std::size_t stride) {
  __m128i any = _mm_setzero_si128();
#pragma GCC unroll 16
  for (std::size_t row = 0; row < kTile; ++row) any |= load_bytes(square + row * stride);
  return std::bit_width(_mm_movemask_epi8(_mm_cmpeq_epi8(any, _mm_setzero_si128())) ^ 0xffffU);
}

// It leaves the square zero. Interleaving its halves four times transposes it.
template <bool kJoins>
void move_transposed(std::uint8_t* square, std::size_t stride, WaitingSubrows::Sizes* columns) {
  __m128i rows[5][kTile];
#pragma GCC unroll 16
  for (std::size_t row = 0; row < kTile; ++row) {
    rows[0][row] = load_bytes(square + row * stride);
    store_bytes(_mm_setzero_si128(), square + row * stride);
  }
#pragma GCC unroll 4
  for (std::size_t turn = 0; turn < 4; ++turn) {
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kTile / 2; ++row) {
      rows[turn + 1][2 * row] = _mm_unpacklo_epi8(rows[turn][row], rows[turn][row + kTile / 2]);
      rows[turn + 1][2 * row + 1] = _mm_unpackhi_epi8(rows[turn][row], rows[turn][row + kTile / 2]);
    }
  }
#pragma GCC unroll 16
  for (std::size_t row = 0; row < kTile; ++row)
    store_bytes(kJoins ? rows[4][row] | load_bytes(columns[row].data()) : rows[4][row], columns[row].data());
}

std::uint8_t* zeroed_stage(std::size_t bytes) {
  thread_local std::vector<std::uint8_t> stage;
  if (stage.size() < bytes) stage.resize(bytes);
  return stage.data();
}

}  // namespace

WaitingSubrows::Writer::Writer(WaitingSubrows& waiting, Step first)
    : waiting_(waiting),
      round_(first),
      first_(first),
      stride_(waiting.span_ + kTile),
      staged_(zeroed_stage(kTile * stride_)),
      lanes_(waiting.open_lanes_) {
  if (lanes_ == 0) return;
  const std::uint32_t age = static_cast<std::uint32_t>(first) - waiting.lives_[waiting.newest()].first;
  if (age <= kOpenSteps) {
    first_ -= age;
  } else {
    lanes_ = waiting.open_lanes_ = 0;
  }
}

void WaitingSubrows::Writer::add(std::span<const std::uint8_t> entries, const Quad& counter, Step due) {
  const std::uint32_t delays = entries.size() - 1;
  write_sizes(delays, sizes_from(due), [&](std::uint32_t at) {
    return _mm_sub_epi8(load_bytes(entries.data() + at + 1), load_bytes(entries.data() + at));
  });
  close_lane(counter, due, delays);
}

// A spike whose sizes do not fit a byte takes several lanes.
void WaitingSubrows::Writer::add(std::span<const std::uint16_t> entries, Quad counter, Step due) {
  constexpr int kInLane = 240;
  const std::uint32_t delays = entries.size() - 1;
  for (int done = 0;; done += kInLane, counter[0] += kInLane / 4) {
    const auto in_lane = [&](std::uint32_t at) {
      const __m128i sizes =
          _mm_sub_epi16(load_bytes(entries.data() + at + 1), load_bytes(entries.data() + at));
      const __m128i left = _mm_subs_epu16(sizes, _mm_set1_epi16(static_cast<std::int16_t>(done)));
      return _mm_sub_epi16(left, _mm_subs_epu16(left, _mm_set1_epi16(kInLane)));
    };
    const __m128i largest = write_sizes(delays, sizes_from(due), [&](std::uint32_t at) {
      return _mm_packus_epi16(in_lane(at), in_lane(at + kTile / 2));
    });
    close_lane(counter, due, delays);
    if (_mm_movemask_epi8(_mm_cmpeq_epi8(largest, _mm_set1_epi8(static_cast<char>(kInLane)))) == 0) return;
  }
}

[[gnu::always_inline]] inline void WaitingSubrows::Writer::close_lane(const Quad& counter, Step due,
                                                                      std::uint32_t delays) {
  counters_[lanes_] = {counter[0], counter[1] - static_cast<std::uint32_t>(due), counter[2], counter[3]};
  steps_ = std::max<std::uint32_t>(steps_, due - first_ + delays);
  if (++lanes_ == kTile) flush();
}

void WaitingSubrows::Writer::flush() {
  const std::uint32_t before = waiting_.open_lanes_;
  // Most delays of a long tail have no synapse.
  std::uint32_t steps = round_up(std::exchange(steps_, 0), kTile);
  for (std::uint32_t used = 0; used == 0 && steps > 0; steps += used)
    used = columns_in_use(staged_ + (steps -= kTile), stride_);
  if (steps == 0) {
    lanes_ = before;
    return;
  }
  before == 0 ? waiting_.add_tile(first_) : waiting_.reopen(round_);
  const std::size_t tile = waiting_.newest();
  std::uint32_t& written = waiting_.lives_[tile].steps;
  std::copy(counters_.data() + before, counters_.data() + lanes_, &waiting_.counters_[tile * kTile + before]);
  for (std::uint32_t step = 0; step < steps; step += kTile) {
    (step < written
         ? move_transposed<true>
         : move_transposed<false>)(staged_ + step, stride_, &waiting_.sizes_[tile * waiting_.span_ + step]);
  }
  written = std::max(written, steps);
  waiting_.sizes_[tile * waiting_.span_ + written] = {};
  waiting_.open_lanes_ = lanes_ %= kTile;
  if (lanes_ == 0) first_ = round_;
}

void WaitingSubrows::add_tile(Step first) {
  if (count_ == lives_.size()) make_room(count_ + count_ / 4 + 2);
  peak_ = std::max(peak_, ++count_);
  lives_[newest()] = {static_cast<std::uint32_t>(first), 0};
}

// Its earlier lanes may have been summed ahead for the round's first step.
void WaitingSubrows::reopen(Step step) {
  if (step >= summed_before_ || summed_ < count_) return;
  --summed_;
  sizes_[newest() * span_ + (static_cast<std::uint32_t>(step) - lives_[newest()].first)] = {};
}

void WaitingSubrows::make_room(std::size_t tiles) {
  const auto lay_anew = [&]<class T>(Buffer<T>& ring, std::size_t in_tile) {
    std::rotate(ring.data(), ring.data() + head_ * in_tile, ring.data() + lives_.size() * in_tile);
    ring.grow(tiles * in_tile);
  };
  lay_anew(counters_, kTile);
  lay_anew(sizes_, span_);
  std::ranges::rotate(lives_, lives_.begin() + std::exchange(head_, 0));
  lives_.resize(tiles);
}

void WaitingSubrows::drop_before(Step step) {
  for (; count_ > 0 && static_cast<std::uint32_t>(step) - lives_[head_].first >= lives_[head_].steps;
       --count_)
    head_ = head_ + 1 == lives_.size() ? 0 : head_ + 1;
  if (count_ == 0) open_lanes_ = 0;
  summed_ = count_;
  if (std::exchange(summed_before_, step) == step) return;
  // A ring that a burst has grown would go round through memory that is not in cache.
  if (step % kStepsBetweenTrims != 0) return;
  if (lives_.size() > std::size_t{2} * peak_) make_room(peak_);
  peak_ = count_;
}

void WaitingSubrows::prefetch_sizes(Step first, std::uint32_t steps, Burst& burst) const {
  const Reader reader(*this);
  for (const Run& run : runs(first + steps - 1)) {
    for (std::uint32_t tile = run.first; tile < run.first + run.count; ++tile) {
      std::uintptr_t* lines = burst.room_for(2);
      *lines++ = std::bit_cast<std::uintptr_t>(&reader.sizes(tile, first));
      *lines++ = std::bit_cast<std::uintptr_t>(&reader.sizes(tile, first + steps - 1));
      burst.end_at(lines);
    }
  }
}

}  // namespace myelin::engine
