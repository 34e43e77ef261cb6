// Keeps targets' last spikes in their records, in a form that needs no exponential.
//
// A spike's *code* is a 16-bit float of exp(-tick / tau_plus), with 5 bits of exponent. Its pair's share is
// then that times a factor of the row's, to 2.4e-4 of its size, and older spikes have larger codes, so
// comparing them tells exactly which a stretch has. Before the newest would underflow, all are raised by
// whole octaves, and those that no stretch can have any more stop at the largest.
#pragma once

#include "engine/plasticity/pairing.h"

namespace myelin::engine {

class SpikeCodes {
 public:
  // Whether so many ticks fit the codes' range.
  static bool suit(const RuleContext& context, const Pairing& pairing, Tick period);
  SpikeCodes(const RuleContext& context, Pairing& pairing, Tick period);

  void close(Tick tick);
  // Once the histories are loaded.
  void restore(Tick tick);

  // Of a spike in a tick that a stretch may begin with, or a later one up to the newest that the records
  // have.
  double value(Tick tick) const { return values_[tick & (values_.size() - 1)]; }
  std::uint32_t bits(Tick tick) const { return std::uint32_t{code_of(value(tick))} << kCodeShift; }

 private:
  static std::uint16_t code_of(double value);
  __int128_t octaves_at(Tick tick) const;
  __int128_t base_at(Tick tick) const;
  void set_value(Tick tick);
  void record(Tick tick);

  std::span<TargetRecord> records_;
  const std::uint32_t first_own_;
  const Tick lag_;           // until the first row sees a spike
  const Tick span_;          // from the oldest tick that has a value to the newest
  const std::int64_t step_;  // octaves in a tick, in fixed point
  const int octaves_at_once_;
  SpikeFeed feed_;
  Tick newest_ = 0;
  __int128_t base_ = 0;  // in octaves
  std::vector<double> values_;
};

}  // namespace myelin::engine
