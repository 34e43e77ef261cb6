#include "realtime/roster.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

namespace myelin {
namespace {

// A seat's surprise may be due to its core or to its shares. Only a move tells, and cores change more often.
constexpr double kPutDownToTheCore = 0.7;
constexpr double kForgotten = 0.02;       // of a seat with no share, so that it gets another chance
constexpr double kLeadersHandicap = 1.1;  // for what it does between loops
constexpr double kClearGain = 0.04;

}  // namespace

Roster::Roster(std::size_t shares, unsigned seats) : costs_(shares), seats_(seats) {
  for (std::uint32_t share = 0; share < shares; ++share)
    seats_[share * seats / shares].shares.push_back(share);
}

void Roster::learn(std::span<const double> times) {
  const double all_seen = std::reduce(times.begin(), times.end());
  double all_expected = 0;
  for (const Seat& seat : seats_) all_expected += seat.cost * seat.slowness;
  // What changes everywhere is the work.
  for (double& cost : costs_)
    cost = all_expected > 0 ? cost * all_seen / all_expected : all_seen / std::ssize(times);
  double slowness = 0;
  for (Seat& seat : seats_) {
    double seen = 0;
    double expected = 0;
    for (const std::uint32_t share : seat.shares) {
      seen += times[share];
      expected += costs_[share] * seat.slowness;
    }
    seat.slowness *=
        expected > 0 ? std::pow(seen / expected, kPutDownToTheCore) : std::pow(seat.slowness, -kForgotten);
    slowness += seat.slowness / std::ssize(seats_);
  }
  for (Seat& seat : seats_) {
    seat.slowness /= slowness;
    seat.cost = 0;
    for (const std::uint32_t share : seat.shares) seat.cost += costs_[share] = times[share] / seat.slowness;
  }
}

double Roster::time_of(const Seat& seat, double more_cost) const {
  return (seat.cost + more_cost) * seat.slowness * (&seat == seats_.data() ? kLeadersHandicap : 1);
}

// By giving a share away, or by exchanging one. Returns whether any such move gains.
bool Roster::relieve(Seat& busiest) {
  struct Move {
    Seat* other;
    std::size_t given;
    std::size_t taken;  // or past the end
    double cost;
  };
  std::optional<Move> best;
  double least = time_of(busiest) * (1 - kClearGain);
  for (Seat& other : seats_) {
    if (time_of(other) >= least) continue;
    for (std::size_t given = 0; given < busiest.shares.size(); ++given) {
      for (std::size_t taken = 0; taken <= other.shares.size(); ++taken) {
        const double cost =
            costs_[busiest.shares[given]] - (taken < other.shares.size() ? costs_[other.shares[taken]] : 0);
        const double time = std::max(time_of(busiest, -cost), time_of(other, cost));
        if (time >= least) continue;
        least = time;
        best = {&other, given, taken, cost};
      }
    }
  }
  if (!best) return false;
  const auto [other, given, taken, cost] = *best;
  if (taken < other->shares.size()) {
    std::swap(busiest.shares[given], other->shares[taken]);
  } else {
    other->shares.push_back(busiest.shares[given]);
    busiest.shares.erase(busiest.shares.begin() + static_cast<std::ptrdiff_t>(given));
  }
  busiest.cost -= cost;
  other->cost += cost;
  return true;
}

void Roster::revise(std::span<const double> times) {
  learn(times);
  const auto time = [this](const Seat& seat) { return time_of(seat); };
  for (unsigned moves = 0; moves < seats() && relieve(*std::ranges::max_element(seats_, {}, time));) ++moves;
  for (Seat& seat : seats_)
    std::ranges::sort(seat.shares, std::greater(), [this](std::uint32_t share) { return costs_[share]; });
}

}  // namespace myelin
