// What banded bundles bring to one band. A spike is looked up once, and its synapses then wait in a bucket
// for their step. All of that follows from the history of spikes, so none of it is part of the state.
#pragma once

#include "engine/cells/cells.h"
#include "engine/delivery/band_sums.h"
#include "engine/delivery/bucket_kernels.h"
#include "engine/delivery/input_channels.h"
#include "engine/delivery/partial_sums.h"

namespace myelin::engine {

class alignas(kCacheLine) BandInput {
 public:
  // `lags` tells when the layout's cells add their input.
  BandInput(const SlotLayout& layout, const InputChannels& lags, std::uint32_t band)
      : layout_(layout),
        lags_(lags),
        band_(band),
        own_(layout.own_among(layout.slots_of_bands(band, band + 1))),
        steps_(layout.module().steps),
        leaves_cache_(layout.has_wide_bands()) {}

  // As in InputChannels.
  void add(const Bundle& bundle, std::span<const InputChannels::Origin> origins);
  // After the last bundle. It leaves the buckets empty.
  void plan_channels();

  // Takes in the spikes whose least delay ends in these steps, which are at most a tick's. If those were
  // some steps `ago`, it leaves out the bundles whose delays have all ended since.
  void admit(Step first, std::uint32_t steps, Step ago = 0);
  // Then this for each of them. Returns the events that it summed. If the cells get nothing else but noise,
  // their last sums can be left to them in what sums_for() gives.
  std::uint64_t deliver(Step step, SumSpace& space, Upcoming& upcoming, CellState& state,
                        BandSums* left = nullptr);
  BandSums& sums_for(BandSums& scratch);
  // Begins on those for the next step, before its spikes are known. Few of a step's synapses are of these.
  void sum_ahead();

  // Fills the buckets as they were at the start of `step`, once the histories are.
  void restore(Step step);
  // Whether a bundle has got or lost a gain, so that restore() is due.
  bool is_stale() const;

 private:
  struct Inflow {
    const Bundle* bundle;
    Step lag;
    std::vector<const History*> histories;
    bool is_scaled = false;  // when the channels were planned
  };
  // Strips with the same targets, whose weights are summed in one unit. A bundle with a gain has its own.
  struct Channel {
    const Inflow* first;
    NeuronRange slots;
    bool counted;  // its events: by the part that has the first target, for that one's lag
    std::vector<WaitingSynapses*> waiting;
    bool comes_last = false;  // of its sign, in populations that can add it themselves
  };
  struct Tap {
    const History* history;
    Step age;  // of a spike when it is first due
    bool operator==(const Tap&) const = default;
  };
  struct Feed {
    std::uint32_t tap;
    NeuronRange cuts;  // of its sources, in that history
    BandedStrip strip;
  };

  std::uint32_t strip_of(const Bundle& bundle) const { return band_ - bundle.first_strip; }
  void prefetch_index(Step step) const;
  static std::uint64_t sum(const Channel& channel, Step step, const StripSums& to);
  Channel& channel_for(const Inflow& inflow);
  WaitingSynapses& waiting_for(const Inflow& inflow);
  bool comes_last(const Channel& channel) const;
  void fold(const Channel& channel, const PartialSums& sums, float unit, SumSpace& space,
            CellState& state) const;

  const SlotLayout& layout_;
  const InputChannels& lags_;
  std::uint32_t band_;
  NeuronRange own_;
  std::uint32_t steps_;  // in a tick
  bool leaves_cache_;    // between rounds
  std::vector<Inflow> inflows_;
  std::vector<Channel> channels_;
  std::deque<WaitingSynapses> waiting_;
  std::vector<Tap> taps_;
  std::vector<Feed> feeds_;
  Step next_step_ = 0;
  std::optional<std::uint64_t> events_ahead_;  // if it has begun on that one,
  BandSums sums_ahead_;                        // in these
};

}  // namespace myelin::engine
