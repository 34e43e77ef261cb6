#include "protocol/run_clock.h"

#include <algorithm>
#include <utility>

namespace myelin {

Nanos RunClock::at_most(Nanos local) const {
  const Nanos passed = local - bound_.local;
  return bound_.time + passed + std::abs(passed) / 100;
}

void RunClock::note_round_trip(Nanos round_trip) {
  // Enough that one of them met no queue.
  constexpr std::size_t kRoundTrips = 128;
  // A timekeeper that wakes from a pause answers many old requests at once. They must not crowd out the good.
  constexpr Nanos kHeldUp = 100 * kMillisecond;
  if (!round_trips_.empty() && round_trip > round_trip_ + kHeldUp) return;
  round_trips_.push_back(round_trip);
  if (round_trips_.size() > kRoundTrips) round_trips_.pop_front();
  round_trip_ = std::ranges::min(round_trips_);
}

void RunClock::start(msg::ClockReading reading, Nanos local) {
  *this = {};
  clock_ = reading.clock;
  offset_ = reading.time - local;
  keep(local);
}

void RunClock::doubt(Nanos local) {
  // A leader takes this long to find that it was deposed in its sleep.
  constexpr Nanos kJustWoken = kSecond;
  if (std::exchange(woke_, INT64_MIN) < local - kJustWoken || clock_ == 0) return;
  doubted_ = std::exchange(clock_, 0);
}

void RunClock::trust() {
  if (clock_ == 0) clock_ = doubted_;
}

// This machine's clock stands still in a suspend, and until the next round trip its ticks would seem
// punctual.
void RunClock::catch_up(msg::ClockReading reading, Nanos received) {
  // More than the sender's estimate can be off.
  constexpr Nanos kLeastStep = 10 * kMillisecond;
  if (!knows(reading.clock) || reading.time <= std::max(at_most(received), time(received)) + kLeastStep)
    return;
  offset_ = reading.time - received;
  bound_ = {received, reading.time};
  has_kept_ = false;
}

void RunClock::observe(msg::ClockReading reading, Nanos sent, Nanos received) {
  const Nanos round_trip = std::max<Nanos>(received - sent, 0);
  const Nanos middle = reading.time - (sent + received) / 2;
  const bool is_new = reading.clock != clock_;
  const bool stepped = is_new || std::abs(middle - offset_) > round_trip;
  if (is_new) round_trips_.clear();
  has_kept_ = has_kept_ && !stepped;
  clock_ = reading.clock;
  note_round_trip(round_trip);

  // What a reading took beyond the least round trip may have been spent on either way, so the estimate moves
  // only as far as it must. One that was held up then says little, and does no harm.
  // A former timekeeper had the exact time, and its first round trips may all have waited out its own pause.
  constexpr std::size_t kFewRoundTrips = 32;
  const Nanos least =
      has_kept_ && round_trips_.size() < kFewRoundTrips ? std::min(round_trip_, kMillisecond) : round_trip_;
  const Nanos doubt = (round_trip - least) / 2;
  offset_ = stepped ? middle : std::clamp(offset_, middle - doubt, middle + doubt);
  if (stepped || reading.time < at_most(sent) || reading.time > at_most(received))
    bound_ = {sent, reading.time};
}

}  // namespace myelin
