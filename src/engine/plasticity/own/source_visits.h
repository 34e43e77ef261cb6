// Which rows of a projection with an own rule are visited in a tick, with the variables that their source
// keeps. As in Visits, a visit is worked out for the source's first row, and then goes from row to row. Every
// source has one at least once in a period, since on_post may change a synapse that never gets an input.
#pragma once

#include "engine/plasticity/own/own_rule.h"

namespace myelin::engine {

struct RowVisit {
  std::uint32_t row = 0;
  std::uint32_t spikes = 0;  // at its end
  Tick from = 0;             // the row's last visit
  // The source's variables after that, and then before each of the spikes.
  const double* values = nullptr;
};

class SourceVisits {
 public:
  // The visits of the first rows in one tick.
  struct Past {
    std::vector<std::uint32_t> sources;  // ascending
    std::vector<Tick> lasts;
    std::vector<std::uint32_t> ends;  // of each one's sets of values, which are one more than its spikes
    std::vector<double> values;
    MYELIN_FIELDS(sources, lasts, ends, values)
  };
  struct State {
    Tick start = 0;  // of the run
    // By source.
    std::vector<Tick> lasts;
    std::vector<double> values;
    std::vector<Past> pasts;  // a ring by tick
    MYELIN_FIELDS(start, lasts, values, pasts)
  };

  SourceVisits(const RuleContext& context, const OwnRule& rule);

  Tick start() const { return state_.start; }
  // Returns what the tick adds to the digest.
  std::uint32_t open(Tick tick);
  // Overwrites `visits` with those of the open tick or of the one before, the ones with the most spikes
  // first.
  void list(Tick tick, std::vector<RowVisit>& visits) const;
  // For each of a source's rows, its first visit from `tick` on. If that is later, or not known yet, one
  // without spikes stands in for it. `newest`, the last tick that was opened, is `tick` or the one before.
  void list_next(std::uint32_t source, Tick tick, Tick newest, std::vector<RowVisit>& visits) const;

  // The sources of that tick's first rows that have spikes.
  std::vector<std::uint32_t> spiking(Tick tick) const;

  const State& save() const { return state_; }
  // Throws DecodeError.
  void load(State saved, Tick tick);

 private:
  std::size_t place_of(Tick tick) const {
    const Tick place = tick % std::ssize(state_.pasts);
    return place < 0 ? place + std::ssize(state_.pasts) : place;
  }
  RowVisit visit_at(const Past& past, std::size_t index, std::uint32_t later) const;
  Tick settling_tick(std::uint32_t source) const;
  void schedule();
  std::uint32_t follow(Past& past, Tick tick);

  const OwnRule& rule_;
  const Bundle& shape_;
  const std::size_t width_;
  SpikeFeed feed_;
  NeuronLanes lanes_;
  State state_;
  // A ring by tick: the sources that are settled then, unless they have fired meanwhile. Ascending.
  std::vector<std::vector<std::uint32_t>> unsettled_;
  std::vector<std::uint32_t> firing_;  // visits of the open tick
};

}  // namespace myelin::engine
