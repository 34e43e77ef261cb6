// The variables that the targets in one strip keep under an own rule, and the spikes that some synapses have
// yet to see. Spikes are numbered in order of time, so a number tells whether a spike is in a stretch.
// Numbers and ticks have 32 bits here, and wrap round.
#pragma once

#include "engine/plasticity/own/lane_kernels.h"
#include "engine/plasticity/own/own_rule.h"

namespace myelin::engine {

class TargetSpikes {
 public:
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
  // By slot, from the strip's first on, with the values that on_pre reads.
  LinkTable records() const { return {records_.data(), UINT32_MAX, record_words()}; }
  const std::vector<std::uint32_t>& shown() const { return shown_; }
  // A ring by number. A spike has its target's values just before it, of the columns that on_post reads.
  LinkTable spikes() const { return {spikes_.data(), last_place(), spike_words()}; }
  const std::vector<std::uint32_t>& noted() const { return noted_; }

  // Fetches the records, and the spikes from a tick on, which come many times faster in order.
  void warm(Tick from, Tick to) const;

  State save(Tick tick) const;
  // Once the histories are loaded. Throws DecodeError.
  void load(const State& saved, Tick tick, Tick start);

 private:
  using Word = LinkTable::Word;

  std::uint32_t record_words() const { return 1 + shown_.size(); }
  std::uint32_t spike_words() const { return 1 + noted_.size(); }
  std::uint32_t last_place() const { return places_ - 1; }
  std::size_t place_of(std::size_t target) const {
    return (own_slots_.first - first_slot_ + target - own_.first) * record_words();
  }
  double* values_of(std::size_t target) { return values_.data() + (target - own_.first) * width_; }
  void set_values(std::size_t target, std::uint32_t tick, const double* values);
  Word* own_record(std::size_t target) { return &records_[place_of(target)]; }
  std::span<const std::uint32_t> fired_in(Tick tick) { return feed_.fired_among(tick, own_); }
  Word* spike(std::uint32_t number) { return &spikes_[std::size_t{number & last_place()} * spike_words()]; }
  void link(Tick tick, std::span<const std::uint32_t> fired);
  void line_up(std::span<const std::uint32_t> targets, Tick tick);
  std::uint32_t advance(std::span<const std::uint32_t> targets, const RuleProgram& program, Tick tick);

  const OwnRule& rule_;
  const std::size_t width_;
  const std::uint32_t first_slot_;
  const NeuronRange own_slots_;
  const NeuronRange own_;  // the same as targets, which count from the first own one of all strips
  const std::vector<std::uint32_t> shown_;  // the columns that records have a copy of
  const std::vector<std::uint32_t> noted_;  // and those that spikes have
  SpikeFeed feed_;
  NeuronLanes lanes_;
  std::vector<double> values_;  // by own target, and then by column
  Buffer<Word> records_;
  std::uint32_t places_ = kLanes;
  Buffer<Word> spikes_;
  std::vector<std::uint32_t> firsts_;  // a ring by tick
  std::vector<std::uint32_t> settled_;
};

}  // namespace myelin::engine
