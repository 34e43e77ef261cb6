// The variables that the targets in one strip keep under an own rule, and the spikes that some synapses have
// yet to see. Spikes are numbered in order of time, so a number tells whether a spike is in a stretch.
// Numbers and ticks have 32 bits here, and wrap round.
#pragma once

#include "engine/plasticity/own/own_rule.h"

namespace myelin::engine {

class TargetSpikes {
 public:
  // A target's record and a spike's each begin with a link, and go on with values.
  union Word {
    struct Link {
      std::uint32_t spike;  // the target's newest, or the one before this spike
      std::uint32_t tick;   // of the values
    } link;
    double value;
  };
  struct State {
    // By own target.
    std::vector<std::uint16_t> ages;
    std::vector<double> values;
    std::vector<double> at_spikes;
    MYELIN_FIELDS(ages, values, at_spikes)
  };

  TargetSpikes(const RuleContext& context, const OwnRule& rule, std::uint32_t strip);

  // Once the tick's spikes are in the history.
  void add(Tick tick);
  // Lets those spikes change their targets' variables, once the inputs of that tick have seen them. Returns
  // what it adds to the digest.
  std::uint32_t apply(Tick tick);

  // The number of the first spike of a recent tick, or of the one after the last that was added.
  std::uint32_t first_of(Tick tick) const { return firsts_[tick & (firsts_.size() - 1)]; }
  std::size_t record_words() const { return record_words_; }
  const Word* records() const { return records_.data(); }  // from the strip's first slot on
  // A ring by number. A spike has its target's values just before it, of the columns that on_post reads.
  const Word* spikes() const { return spikes_.data(); }
  std::uint32_t last_place() const { return places_ - 1; }
  std::size_t spike_words() const { return 1 + noted_.size(); }
  std::size_t word_of(std::uint32_t column) const {
    return 1 + (std::ranges::find(noted_, column) - noted_.begin());
  }

  // Fetches the records, and the spikes from a tick on, which come many times faster in order.
  void warm(Tick from, Tick to) const;

  State save(Tick tick) const;
  // Once the histories are loaded. Throws DecodeError.
  void load(const State& saved, Tick tick, Tick start);

 private:
  std::size_t place_of(std::size_t target) const {
    return (own_slots_.first - first_slot_ + target - own_.first) * record_words_;
  }
  Word* own_record(std::size_t target) { return &records_[place_of(target)]; }
  std::span<const std::uint32_t> fired_in(Tick tick) { return feed_.fired_among(tick, own_); }
  Word* spike(std::uint32_t number) { return &spikes_[(number & last_place()) * spike_words()]; }
  void link(Tick tick, std::span<const std::uint32_t> fired);
  void line_up(std::span<const std::uint32_t> targets, Tick tick);
  std::uint32_t advance(std::span<const std::uint32_t> targets, const RuleProgram& program, Tick tick);

  const OwnRule& rule_;
  const std::size_t width_;
  const std::size_t record_words_;
  const std::uint32_t first_slot_;
  const NeuronRange own_slots_;
  const NeuronRange own_;             // the same as targets, which count from the first own one of all strips
  std::vector<std::uint32_t> noted_;  // the columns that spikes have
  SpikeFeed feed_;
  NeuronLanes lanes_;
  Buffer<Word> records_;
  std::uint32_t places_ = kLanes;
  Buffer<Word> spikes_;
  std::vector<std::uint32_t> firsts_;  // a ring by tick
  std::vector<std::uint32_t> settled_;
};

}  // namespace myelin::engine
