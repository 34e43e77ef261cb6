#include "protocol/timings.h"

#include <utility>

#include "base/errors.h"
#include "base/mostly_narrow.h"

namespace myelin {
namespace {

void put(std::uint64_t number, Bytes& bytes) {
  for (; number >= 0x80; number >>= 7U) bytes.push_back(number | 0x80U);
  bytes.push_back(number);
}

std::uint64_t take(ByteView& bytes) {
  std::uint64_t number = 0;
  for (unsigned shift = 0;; shift += 7) {
    MYELIN_WELL_FORMED(!bytes.empty() && shift < 64);
    const std::uint64_t byte = bytes.front();
    bytes = bytes.subspan(1);
    number |= (byte & 0x7fU) << shift;
    if (byte < 0x80) return number;
  }
}

// Differences wrap, and have their sign in the lowest bit.
template <class T>
void put_change(T before, T after, Bytes& bytes) {
  using Word = std::make_unsigned_t<T>;
  const Word change = static_cast<Word>(after) - static_cast<Word>(before);
  put(static_cast<Word>((change << 1U) ^ -(change >> (8 * sizeof(T) - 1))), bytes);
}

template <class T>
void take_change(ByteView& bytes, T& value) {
  using Word = std::make_unsigned_t<T>;
  const auto coded = static_cast<Word>(take(bytes));
  value = static_cast<T>(static_cast<Word>(value) + ((coded >> 1U) ^ -(coded & 1U)));
}

void put_head(const Timing& timing, bool with_holdups, Bytes& packed) {
  put(timing.module, packed);
  put(timing.from, packed);
  put(2 * timing.ticks.size() + (with_holdups ? 1 : 0), packed);
}

}  // namespace

void pack_timing(const Timing& timing, Bytes& packed) {
  put_head(timing, true, packed);
  for (TickTiming before; const TickTiming& tick : timing.ticks) {
    put_change(before.lateness_us, tick.lateness_us, packed);
    put_change(before.node, tick.node, packed);
    put_change(before.waited_for, tick.waited_for, packed);
    put_change(before.compute_us, tick.compute_us, packed);
    put_change(before.stalled_us, tick.stalled_us, packed);
    before = tick;
  }
}

void pack_overruns(const Timing& timing, Bytes& packed) {
  if (std::ranges::none_of(timing.ticks, [](const TickTiming& tick) { return tick.lateness_us > 0; })) return;
  put_head(timing, false, packed);
  for (std::int64_t before = 0; const TickTiming& tick : timing.ticks) {
    const std::int64_t late_us = std::max<std::int64_t>(tick.lateness_us, 0);
    put_change(std::exchange(before, late_us), late_us, packed);
  }
}

std::vector<Timing> unpack_timings(ByteView packed) {
  std::vector<Timing> timings;
  while (!packed.empty()) {
    const std::uint64_t module = take(packed);
    const std::uint64_t from = take(packed);
    const std::uint64_t size = take(packed);
    MYELIN_WELL_FORMED(module <= UINT32_MAX && from <= kMaxTick && size / 2 <= kBlockTicks);
    timings.push_back(
        {static_cast<ModuleId>(module), static_cast<Tick>(from), std::vector<TickTiming>(size / 2)});
    for (TickTiming next; TickTiming & tick : timings.back().ticks) {
      take_change(packed, next.lateness_us);
      MYELIN_WELL_FORMED(MostlyNarrow::can_hold(next.lateness_us));
      if (size % 2 == 1) {
        take_change(packed, next.node);
        take_change(packed, next.waited_for);
        take_change(packed, next.compute_us);
        take_change(packed, next.stalled_us);
      }
      tick = next;
    }
  }
  return timings;
}

}  // namespace myelin
