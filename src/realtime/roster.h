// Which seat of a crew does which shares of a loop that comes again and again.
//
// Shares differ in work, and cores in speed, as when the host gives two of them the same physical one. Both
// are learnt from the times that are seen. See journal/crews-that-balance.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace myelin {

class Roster {
 public:
  // At first, each seat has a run of shares.
  Roster(std::size_t shares, unsigned seats);

  std::size_t shares() const { return costs_.size(); }
  unsigned seats() const { return seats_.size(); }
  // The longest come first, so that another thread can finish the short ones.
  const std::vector<std::uint32_t>& shares_of(unsigned seat) const { return seats_[seat].shares; }

  // From each share's usual time since the last call. Moves shares only for a clear gain, since their data
  // must follow.
  void revise(std::span<const double> times);

 private:
  struct Seat {
    std::vector<std::uint32_t> shares;
    double slowness = 1;
    double cost = 0;  // of its shares
  };

  void learn(std::span<const double> times);
  double time_of(const Seat& seat, double more_cost = 0) const;
  bool relieve(Seat& busiest);

  std::vector<double> costs_;  // a share's time on a usual core, or 0 until it is known
  std::vector<Seat> seats_;
};

}  // namespace myelin
