// Which rows are visited in a tick. A source's rows have the same past, each a tick later than the one
// before, so a visit is worked out once, for the first, and then goes from row to row.
#pragma once

#include <deque>

#include "engine/plasticity/rule.h"

namespace myelin::engine {

class Visits {
 public:
  // A source's first row just before a visit.
  struct Past {
    std::vector<std::uint32_t> sources;  // in order, once for each spike
    std::vector<Tick> last_spikes;
    Bytes traces;  // see Precision
    MYELIN_FIELDS(sources, last_spikes, traces)
  };
  struct State {
    // By source.
    std::vector<Tick> last_spikes;
    Bytes traces;
    // Rings by the tick of the first row's visit.
    std::vector<Past> spiking;
    std::vector<Past> settling;
    MYELIN_FIELDS(last_spikes, traces, spiking, settling)
  };

  Visits(const RuleContext& context, PlasticityRule& rule);

  // Returns what the tick adds to the digest.
  std::uint32_t open(Tick tick);
  // Appends the rows of the open tick, or of the one before.
  void list(Tick tick, bool spiking, std::vector<DueRow>& rows) const;
  // The stretches that bring a row up to the start of `tick`. The first is its visit of the tick before.
  // Only for an amendment is the tick open.
  std::array<Stretch, 2> until_present(std::uint32_t row, Tick tick, bool is_open) const;
  // Says when all rows were last brought up to date so. No stretch then begins before that.
  void set_amended(std::optional<Tick> tick) { amended_ = tick; }

  const std::vector<std::uint32_t>& spiking(Tick tick) const {
    return state_.spiking[place_of(tick)].sources;
  }

  const State& save() const { return state_; }
  void load(State saved, Tick tick);

 private:
  std::size_t place_of(Tick tick) const {
    return (tick + 2 * kMaxDelay + std::ssize(state_.spiking)) % state_.spiking.size();
  }
  Stretch stretch_of(std::uint32_t source, Tick later, Tick tick, Tick last_spike, double trace) const;
  void cut_at_amendment(Stretch& stretch) const;
  double trace_of(std::uint32_t source) const { return precision_.at(state_.traces, source); }
  void note_filled(Tick tick);
  void append(Past& past, std::uint32_t source, Tick last_spike, double trace) const;

  PlasticityRule& rule_;
  const Settling settling_;
  const bool changes_weights_;
  const Precision precision_;
  const Bundle& shape_;
  SpikeFeed feed_;
  State state_;
  std::optional<Tick> amended_;
  // A ring by tick: the sources that are settled then, unless they have fired meanwhile. Ascending.
  std::vector<std::vector<std::uint32_t>> unsettled_;
  // The ticks that have visits in the rings of settling and of spiking sources, newest first. At a fine step
  // most have none.
  std::array<std::deque<Tick>, 2> filled_;
};

}  // namespace myelin::engine
