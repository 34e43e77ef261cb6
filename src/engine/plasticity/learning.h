// A module's plastic projections. A synapse may be written only once in a pass, so slices cannot each produce
// a strip and keep their own part, as they do with static ones. All is done before the slices, in equal
// pieces, and they add the sums to their neurons.
#pragma once

#include <deque>

#include "engine/cells/cells.h"
#include "engine/delivery/partial_sums.h"
#include "engine/plasticity/changing_projection.h"

namespace myelin::engine {

class Learning {
 public:
  // `bundles` are those that the projection would have if it were static.
  void add(const TargetPart& part, std::uint32_t projection, std::span<const Bundle> bundles,
           LearntState& learnt, Parallel& parallel);
  bool empty() const { return projections_.empty(); }

  // As in ChangingProjection.
  void amend(const ProjectionChange& change, const Amendment& after);
  void restore(std::uint32_t projection, const Amendment& amendment,
               std::span<const std::uint32_t> set_weights);
  std::vector<std::uint32_t> set_weights(std::uint32_t projection) const;

  // As in Engine, but every tick must be closed before the next is opened. Without `sending`, synapses learn
  // and no input is summed.
  std::size_t open(Tick tick, const Intake& intake, unsigned threads, bool sending);
  void work(std::size_t piece);  // the first of several that learn plans for the next tick
  std::size_t proceed();
  // Then this adds the input that was taken in `lag` ticks ago to some slots of one band.
  void deliver(Tick lag, NeuronRange slots, SumSpace& space, CellState& state) const;
  // For all own slots as they finish the tick, on any threads. `fired` ascends, and has at least their
  // spikes.
  void close(NeuronRange slots, std::span<const NeuronId> fired);
  // Once all have. Returns the tick's synaptic events.
  std::uint64_t close();

  // The rest is for between ticks.
  void for_each_synapse(std::uint32_t projection, NeuronRange sources, Tick tick,
                        const std::function<void(std::span<const Synapse>)>& visit) const;
  // Without what LearntState has. Empty if nothing learns.
  using State = std::pair<Digest, std::vector<ChangingProjection::State>>;
  std::pair<Digest, std::vector<ChangingProjection::StateView>> save() const;
  // Once the histories are loaded. Throws DecodeError.
  void load(State saved, Tick tick);
  void reseed(const NoiseSeeds& seeds) {
    for (const auto& projection : projections_) projection->reseed(seeds);
  }
  // A reset before `tick` is opened takes two calls. This stores all that the weights have learnt until then,
  void settle(Tick tick, const Intake& no_intake);
  // and once the histories are empty, this forgets all but the weights.
  void begin_anew(Tick tick, LearntState& learnt);
  // From an edited model's parent, once the histories are. `origins` has the indices there of those that go
  // on.
  void take_over(const Learning& former, std::span<const std::optional<std::uint32_t>> origins, Tick tick);
  // As in ChangingProjection. None if it has no such projection.
  std::vector<std::uint32_t> last_arrivals(std::uint32_t projection, Tick tick) const;
  // Of the open tick, deliver() then has only what those projections send.
  void keep_input_of(const std::function<bool(std::uint32_t)>& is_wanted);
  Digest digest(Digest before) const;

 private:
  using Pass = ChangingProjection::Pass;
  struct BegunStrip {
    std::pair<std::uint32_t, std::uint32_t> place;  // of its projection, and its own
    std::uint32_t band = 0;
    PartialSums* sums = nullptr;  // whose channel is that of the projection
  };
  struct alignas(64) Piece {
    SumSpace space;
    Tally tally;
    std::vector<BegunStrip> strips;
    Upcoming nothing{nullptr, 0, 0, 0};
  };
  struct Stage {
    std::deque<Piece> pieces;
    std::size_t count = 0;
    Cost cost = 0;
    Cost planning = 0;         // of what the first piece does besides
    std::uint64_t number = 0;  // that no other pass in the process has
    // By projection.
    std::vector<std::map<std::uint32_t, std::vector<const PartialSums*>>> sums;  // and by band
    std::vector<std::optional<float>> units;
  };

  Stage& stage() { return stages_[static_cast<std::size_t>(pass_)]; }
  std::size_t begin(Pass pass);
  void take_spikes();
  std::size_t most_pieces() const;
  Piece& results_for(std::size_t piece);
  StripSums sums_in(Piece& piece, const BegunStrip& wanted) const;
  void visit(std::size_t piece);

  std::vector<std::unique_ptr<ChangingProjection>> projections_;  // one for each group of bundles
  std::map<std::uint32_t, Members> scattered_;                    // the targets, by the model's projection
  std::optional<TargetPart> part_;
  SumSpace::Carries carries_{};
  double own_threads_ = 1;       // as in TargetPart
  std::array<Stage, 3> stages_;  // by pass
  // Chains the checksums of all that each tick wrote. So the digest covers the weights without reading them.
  Digest written_ = 0;

  // Of the open tick.
  Tick tick_ = 0;
  unsigned threads_ = 1;
  bool sending_ = true;
  bool amends_ = false;
  Pass pass_ = Pass::kLearning;
  Tally tally_;
};

}  // namespace myelin::engine
