// Some synapses of one strip, of any rows, while an own rule takes them to one tick.
//
// Their targets' spikes since their last visits are replayed in *rounds*. The last round has every synapse
// that has missed a spike, with its newest, the one before has those that have missed two, and so on. So
// every lane of every vector has work, and each synapse gets its spikes in order.
#pragma once

#include <numeric>

#include "engine/plasticity/changing_projection.h"
#include "engine/plasticity/own/lane_kernels.h"
#include "engine/plasticity/own/level_history.h"
#include "engine/plasticity/own/own_synapses.h"
#include "engine/plasticity/own/source_visits.h"
#include "engine/plasticity/own/target_spikes.h"
#include "engine/plasticity/weight_bands.h"

namespace myelin::engine {

// Adds what a strip's synapses send to their targets' sums.
class BandedSums {
 public:
  explicit BandedSums(const ChangingProjection::SumsOfBand& sums_of) : sums_of_(sums_of) {}
  // Targets count from the strip's first. Returns whether all weights are finite.
  bool add(const std::uint32_t* targets, std::span<const double> weights);

 private:
  void open(std::uint32_t band);

  const ChangingProjection::SumsOfBand& sums_of_;
  std::array<std::uint32_t*, kWeightBands> sums_{};
  std::array<std::vector<std::uint32_t>*, kWeightBands> carries_{};
  std::uint32_t first_slot_ = 0;
};

class SynapseBatch {
 public:
  // With more, rounds are fuller, but the lanes leave the first-level cache.
  static constexpr std::uint32_t kCapacity = 4 * kTileSlots;

  struct Terms {
    const OwnRule& rule;
    const PlasticSynapses& synapses;
    const OwnSynapses& values;
    const std::deque<TargetSpikes>& targets;  // by strip
    const LevelHistory* modulator;
    bool learns;
    Tick earliest;  // all synapses have been brought this far
  };

  // It uses the thread's memory, so a thread has one at a time.
  SynapseBatch(const Terms& terms, std::uint32_t strip);

  std::uint32_t size() const { return size_; }
  bool is_full() const { return size_ == kCapacity; }
  // Takes as many of a subrow's synapses as fit, and returns how many that is.
  std::uint32_t add(const RowVisit& visit, std::uint32_t place, std::uint32_t count);
  // Through their visits, which all end at `tick` with so many spikes. Without `sums`, nothing is sent.
  void advance(Tick tick, std::uint32_t spikes, BandedSums* sums);
  // Lets a batch of one subrow go on with its next visit.
  void continue_with(const RowVisit& visit) { memory_.pieces.front().visit = visit; }
  const double* weights() const { return column(Side::kSynapse, 0); }
  // Puts the values back, and notes those that are not finite. Returns the checksum.
  std::uint32_t store(OwnSynapses& values) const;
  void clear();

 private:
  static constexpr std::size_t kStride = kCapacity + kLanes;

  class Events;
  struct Piece {
    RowVisit visit;
    std::uint32_t place;
    NeuronRange lanes;
  };
  struct Memory {
    Memory() { std::iota(lanes.data(), &lanes[kStride], 0); }
    LaneSpikes missed_from(std::uint32_t index) {
      return {&missed[0][index], &missed[1][index], &missed[2][index]};
    }
    std::uint32_t* spike_ages(std::uint32_t index) { return &missed[3][index]; }

    std::vector<Piece> pieces;
    Buffer<double> columns;  // by side, and then by lane
    // By lane. Ages count ticks before the end of the visit.
    Buffer<std::uint32_t> targets{kStride};
    std::array<Buffer<std::uint32_t>, 3> ages{Buffer<std::uint32_t>(kStride), Buffer<std::uint32_t>(kStride),
                                              Buffer<std::uint32_t>(kStride)};  // of each side's values
    Buffer<std::uint32_t> spans{kStride};  // how many spikes of all targets its stretch has
    Buffer<std::uint32_t> rings{kStride};
    Buffer<std::uint32_t> places{kStride};
    Buffer<std::uint32_t> lanes{kStride};   // 0, 1, 2 and so on
    Buffer<std::uint32_t> linked{kStride};  // spikes that records or later spikes lead to
    // Round after round, the last first: the members of LaneSpikes, and the spikes' ages.
    std::array<Buffer<std::uint32_t>, 4> missed;
    std::vector<Buffer<double>> noted;  // likewise, by the place of the value in a spike
    std::vector<std::uint32_t> round_ends;
    std::vector<double*> destinations;  // of read_links()
  };

  double* column(Side side, std::uint32_t index) const {
    return &memory_.columns[(first_columns_[static_cast<std::size_t>(side)] + index) * kStride];
  }
  std::uint32_t* ages(Side side) const { return memory_.ages[static_cast<std::size_t>(side)].data(); }
  void fill_source_values(const RuleProgram& program, std::uint32_t set) const;
  void line_up(Tick tick) const;
  void read_targets(Tick tick, bool with_values) const;
  void find_rounds(Tick tick) const;
  void replay(NeuronRange round, Tick tick) const;
  void read(const RuleInput& input, Events& events, double* to) const;
  void run_at_end(const RuleProgram& program, Tick tick, std::uint32_t repeat, BandedSums* sums) const;

  const Terms& terms_;
  const SidePrograms& programs_;
  const TargetSpikes& targets_;
  const std::uint32_t first_slot_;
  std::array<std::size_t, 3> first_columns_{};
  Memory& memory_;
  std::uint32_t size_ = 0;
};

}  // namespace myelin::engine
