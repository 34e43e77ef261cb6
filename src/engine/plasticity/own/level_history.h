// A modulator's recent past, for an own rule.
//
// Let a variable y decay at the rate a, and grow by M x, where x decays at the rate r. From t1 to t2 it gains
// x(t1) (exp(-a h) J(t1) - exp(-r h) J(t2)), where h is t2 - t1, and J is any *integral* with J' = (r - a) J
// - M. So all synapses of a channel can share one J.
#pragma once

#include "engine/plasticity/modulator_levels.h"
#include "engine/plasticity/own/own_rule.h"

namespace myelin::engine {

class LevelHistory {
 public:
  // The levels, and then each integral: for each channel a ring by tick.
  using Rings = std::vector<std::vector<double>>;

  LevelHistory(const RuleContext& context, const OwnRule& rule);

  // Levels are then known for the tick, and integrals for the next too.
  void open(Tick tick, const Intake& intake);

  const double* levels() const { return rings_.front().data(); }
  const double* integral(std::uint32_t index, bool learns) const {
    return rings_[1 + integrals_of_[learns ? 1 : 0][index]].data();
  }
  // Where that of the slot's channel begins.
  std::uint32_t ring_of(std::uint32_t slot) const { return modulator_.channel_of(slot) * places_; }
  bool has_one_channel() const { return modulator_.levels().size() == 1; }
  std::uint32_t last_place() const { return places_ - 1; }

  const Rings& save() const { return rings_; }
  // Throws DecodeError.
  void load(Rings saved, Tick tick);

 private:
  struct Integral {
    double rate;      // r - a, by the tick
    double of_level;  // what a tick adds for a level of 1 at its start
    // By age. J then looks ahead, from its tick to the present. If it would grow too much that way, this is
    // empty, and J looks back.
    std::vector<double> shares;
  };

  ModulatorLevels modulator_;
  const std::uint32_t places_;
  std::vector<Integral> integrals_;
  std::array<std::vector<std::uint32_t>, 2> integrals_of_;  // the programs of a frozen and a learning rule
  Rings rings_;
};

}  // namespace myelin::engine
