// Keeps targets' last spikes in their records, as 16-bit *codes* that are larger the older the spike is.
// Before the newest would pass 0, all are raised, and those that no stretch can have any more stop at the
// largest.
//
// A code either counts ticks, or is a float of exp(-tick / tau_plus) with 5 bits of exponent. A pair's share
// is then that times a factor of the row's, to 2.4e-4 of its size, with no exponential to work out.
#pragma once

#include "engine/plasticity/pairing.h"

namespace myelin::engine {

class SpikeCodes {
 public:
  // Whether so many ticks fit the range of exponential codes.
  static bool can_be_exponential(const RuleContext& context, const Pairing& pairing, Tick period);
  SpikeCodes(const RuleContext& context, Pairing& pairing, Tick period, bool exponential);

  // As in PlasticityRule.
  void end_visits(Tick tick);
  void close(const Closing& some);
  // Once the histories are loaded.
  void restore(Tick tick);

  bool are_exponential() const { return exponential_; }
  // Of a spike in a tick that a stretch may begin with, or a later one. Exponential codes end with the
  // records.
  std::uint32_t code(Tick tick) const;
  // What that stands for, before it is rounded.
  double value(Tick tick) const { return values_[tick & (values_.size() - 1)]; }
  // For codes that count ticks: sets the rows' terms, and returns the others.
  PairTerms fill_in(std::span<const DueRow> rows, BulkTerms& terms) const;

 private:
  __int128_t position_of(Tick tick) const;
  __int128_t base_at(Tick tick) const;
  void set_value(Tick tick);
  void record(Tick tick, std::span<const std::uint32_t> fired);

  const Plasticity& spec_;
  const Pairing& pairing_;
  std::span<TargetRecord> records_;
  const std::uint32_t first_own_;
  const bool exponential_;
  const bool rough_;  // as in PairTerms
  const Tick lag_;    // until the first row sees a spike
  const Tick span_;   // from the oldest tick that has a code to the newest
  // Positions are in octaves or ticks: a tick's, in fixed point, and how far the base moves at a time.
  const std::int64_t step_;
  const int leap_;
  SpikeFeed feed_;
  Tick newest_ = 0;
  __int128_t base_ = 0;       // the position that codes count back from
  std::uint16_t ageing_ = 0;  // what the tick that is closing adds to all codes
  std::vector<double> values_;
};

}  // namespace myelin::engine
