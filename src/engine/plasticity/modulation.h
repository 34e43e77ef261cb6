// What dopamine has done lately to a synapse of any eligibility. As an eligibility only decays between
// spikes, the change of a weight over any such time is that eligibility times an integral that all synapses
// of a channel share.
#pragma once

#include "engine/plasticity/decay.h"
#include "engine/plasticity/modulator_levels.h"

namespace myelin::engine {

class Modulation {
 public:
  // A channel's past, as rings by tick.
  struct Channel {
    double level = 0;
    std::vector<double> integrals;     // from the tick until now, for an eligibility of 1 then
    std::vector<double> variations;    // the sum of the sizes of all earlier ticks' integrals
    std::vector<std::uint64_t> turns;  // how often their sign had changed by the end of the tick
    bool falling = false;
    MYELIN_FIELDS(level, integrals, variations, turns, falling)
  };

  // The same for all channels that are kept, one ring after another.
  struct Past {
    const double* integrals;
    const double* variations;
    const Tick* next_turns;  // the first later tick in which the sign changes, if there is one yet
    Tick last_place;         // of a ring, which has a power of two
    std::span<const double> decay;
    double least;
    double full;
  };

  // Remembers `depth` ticks.
  Modulation(const RuleContext& context, Tick depth);

  void open(Tick tick, const Intake& intake);
  std::vector<Channel> save() const;
  void load(const std::vector<Channel>& saved, Tick tick);

  // From the start of one tick to that of another, which is at most one after the open tick.
  void follow(std::uint32_t slot, Tick from, Tick to, double& weight, double& eligibility) const;

  Past past() const {
    return {integrals_.data(),
            variations_.data(),
            next_turns_.data(),
            places_ - 1,
            decay_.shares(),
            least_,
            full_};
  }
  bool has_one_channel() const { return modulator_.levels().size() == 1; }
  // Where that of the slot's channel begins.
  std::size_t ring_of(std::uint32_t slot) const { return modulator_.channel_of(slot) * places_; }

  // For numerics 1: the table of the channels that are kept, whose age 0 is the tick after the open one.
  void tabulate(Tick now, std::vector<DopamineSince>& table) const;
  // For sums over pairs. Each channel has ages() of both, up to that tick, after a first one that is 0.
  // An entry is a pair's `shares` by age, times the integral since, and times what is left of an eligibility.
  // A moment is that integral and its variation, which is negated if the sign has not changed since.
  void tabulate(Tick now, std::span<const double> shares, std::vector<DoublePair>& entries,
                std::vector<DoublePair>& moments) const;
  const Decay& decay() const { return decay_; }
  std::uint32_t ages() const { return ages_; }
  Channels channels() const { return modulator_.channels(); }
  std::uint32_t all_channels() const { return modulator_.all_channels(); }

 private:
  std::size_t place_of(Tick tick) const { return tick & (places_ - 1); }

  const Plasticity& spec_;
  ModulatorLevels modulator_;
  const double least_;
  const double full_;
  const std::uint32_t ages_;
  const Tick places_;
  const Decay decay_;
  // A tick's integral for a level of 1, and for the baseline, in the weights' unit.
  double of_level_ = 0;
  double of_baseline_ = 0;
  // As in Channel and Past.
  std::vector<bool> falling_;
  std::vector<double> integrals_;
  std::vector<double> variations_;
  std::vector<std::uint64_t> turns_;
  std::vector<Tick> next_turns_;
};

}  // namespace myelin::engine
