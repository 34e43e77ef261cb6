#include "platform/ordinary_machine.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/hash.h"

namespace myelin {
namespace {

struct Quantile {
  double share;  // of machines that are better
  OrdinaryMachine::Spell spell;
};
// From pings and stolen time on sets of 40 busy machines of 8 cores.
constexpr std::array kMachines{Quantile{0, {1.5, 0}},       Quantile{0.25, {2.3, 0.01}},
                               Quantile{0.5, {3, 0.05}},    Quantile{0.75, {4.2, 0.15}},
                               Quantile{0.95, {5.5, 0.25}}, Quantile{1, {8, 0.6}}};
constexpr Nanos kSpell = 40 * kSecond;
// A delay is a queue, so it lasts for a while.
constexpr Nanos kSameDelay = 3 * kMillisecond;
// How long a stall lasts, and its kind's share of the stolen time.
constexpr std::array<std::pair<Nanos, double>, 2> kStalls{{{8 * kMillisecond, 0.2}, {2 * kMillisecond, 0.8}}};

std::uint64_t mix(std::uint64_t number, std::uint64_t seed) {
  return hash(ByteView(reinterpret_cast<const std::uint8_t*>(&number), sizeof number), seed);
}

}  // namespace

OrdinaryMachine::OrdinaryMachine(std::uint32_t set, NodeId node, Nanos since)
    : seed_(mix(node, set)), since_(since) {}

OrdinaryMachine::Draw OrdinaryMachine::draw(Nanos period, Nanos now) const {
  const std::uint64_t stream = mix(period, seed_);
  // Machines are out of step with each other.
  const Nanos time = std::max<Nanos>(now - since_, 0) + static_cast<Nanos>(stream % period);
  return {(static_cast<double>(mix(time / period, stream) >> 32U) + 0.5) * 0x1p-32,
          now + period - time % period};
}

OrdinaryMachine::Spell OrdinaryMachine::spell(Nanos now) const {
  const double share = draw(kSpell, now).value;
  const auto* const above = std::ranges::upper_bound(kMachines, share, {}, &Quantile::share);
  const Quantile& below = *std::prev(above);
  const double part = (share - below.share) / (above->share - below.share);
  return {std::lerp(below.spell.round_trip_ms, above->spell.round_trip_ms, part),
          std::lerp(below.spell.stolen, above->spell.stolen, part)};
}

// Log-logistic: one in ten takes 1.7 times the median, and one in a hundred 3.2 times.
Nanos OrdinaryMachine::delay(Nanos now) const {
  const double share = draw(kSameDelay, now).value;
  return static_cast<Nanos>(spell(now).round_trip_ms / 2 * std::pow(share / (1 - share), 0.25) *
                            kMillisecond);
}

Nanos OrdinaryMachine::stalled_until(Nanos now) const {
  const double stolen = spell(now).stolen;
  for (const auto& [length, share] : kStalls) {
    if (const Draw stall = draw(length, now); stall.value < share * stolen) return stall.until;
  }
  return now;
}

}  // namespace myelin
