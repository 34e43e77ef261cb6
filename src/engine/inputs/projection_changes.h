// What interventions have changed in the projections into a part.
//
// A static projection keeps no weight that could be rewritten. Scaling gives its bundles a gain, which takes
// no memory. Setting weights lists its own synapses, which are delivered here from then on.
#pragma once

#include <set>

#include "engine/inputs/changed_weights.h"
#include "engine/plasticity/learning.h"

namespace myelin::engine {

class ProjectionChanges {
 public:
  ProjectionChanges(const Model& model, const SlotLayout& layout, Learning& learning,
                    const EngineOptions& options)
      : model_(model),
        layout_(layout),
        learning_(learning),
        numerics_(options.numerics),
        claim_memory_(options.claim_memory) {}

  // For each bundle of a static projection, as in InputChannels.
  void add(std::uint32_t projection, Bundle& bundle, std::span<const InputChannels::Origin> origins);

  // Before `step` is opened. The change must last until that is closed.
  void apply(const ProjectionChange& given, Step step);
  // If so, slices read the histories, and no step may be opened before the last is closed.
  bool delivers() const { return !listed_.empty(); }
  // Adds what the listed synapses bring in a step to some slots. Each slot's sum has a fixed order.
  void deliver(Step taken_in, NeuronRange slots, CellState& state) const;

  // Empty until something has changed.
  Bytes save() const;
  // The same for an edited model.
  Bytes save_for(std::span<const std::optional<std::uint32_t>> origins) const;
  // Throws DecodeError.
  void load(ByteView saved, Step step);

 private:
  struct Static {
    std::vector<Bundle*> bundles;
    std::vector<InputChannels::Origin> origins;
  };
  struct Changed {
    Amendment amendment;
    ChangedWeights weights;  // listed by source, delay and target
    // The listed weights before the amendment's step, for cells that add their input a step later.
    std::vector<float> earlier;
    std::vector<std::uint32_t> starts;  // of each source's listed synapses, and their end
  };
  struct Saved;

  const ProjectionChange& spanned(const ProjectionChange& change, Step step);
  void claim_room_for_weights(std::uint32_t projection);
  std::vector<Synapse> list(std::uint32_t projection);
  // Calls add(slot, size) for the weights of one sign.
  void for_each_event(std::uint32_t projection, Step taken_in, NeuronRange slots, bool inhibitory,
                      const auto& add) const;
  void deliver(std::uint32_t projection, Step taken_in, NeuronRange slots, bool inhibitory,
               std::span<const Inlet> inlets) const;

  const Model& model_;
  const SlotLayout& layout_;
  Learning& learning_;
  const std::uint32_t numerics_;
  const ClaimMemory claim_memory_;
  std::map<std::uint32_t, std::shared_ptr<void>> claims_;
  std::map<std::uint32_t, Static> statics_;
  std::map<std::uint32_t, Changed> changed_;
  std::set<std::uint32_t> listed_;
  // Those of the last step that had any for scattered targets, with the engine's keys.
  std::deque<ProjectionChange> spanned_;
  Step spanned_step_ = 0;
};

}  // namespace myelin::engine
