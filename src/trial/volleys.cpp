#include "trial/volleys.h"

#include <algorithm>
#include <numeric>

#include "trial/segments.h"

namespace myelin::trial {
namespace {

constexpr Tick kSpreadTicks = 30;  // a few membrane time constants
// Targets that each hear less of the sources than this have few of them in common.
constexpr double kNotablyShared = 0.05;

// Sets of segments that inhibition joins.
class Circuits {
 public:
  explicit Circuits(const Model& model)
      : segments_(model), parents_(segments_.size()), inhibited_(segments_.size()) {
    std::iota(parents_.begin(), parents_.end(), 0);
    for (const Projection& projection : model.projections) {
      if (projection.weight.mean() >= 0) continue;
      segments_.for_each(projection.to.module, projection.to.ranges, [&](SegmentId id, NeuronRange) {
        parents_[root(id)] = root(first_of(projection.from));
        inhibited_[id] = true;
      });
    }
  }

  bool leaves_one(const Projection& projection) {
    const SegmentId source = first_of(projection.from);
    return inhibited_[source] && root(source) != root(first_of(projection.to));
  }

 private:
  SegmentId first_of(const Group& group) const {
    return segments_.at(group.module, group.ranges.front().first);
  }

  SegmentId root(SegmentId id) {
    while (parents_[id] != id) id = parents_[id] = parents_[parents_[id]];
    return id;
  }

  Segments segments_;
  std::vector<SegmentId> parents_;
  std::vector<bool> inhibited_;
};

}  // namespace

void spread_volleys(Model& miniature) {
  Circuits circuits(miniature);
  for (Projection& projection : miniature.projections) {
    const double shared = projection.synapses() / projection.to.size() / projection.from.size();
    if (projection.rule == Rule::kList || projection.plasticity || projection.weight.mean() <= 0 ||
        shared < kNotablyShared || !circuits.leaves_one(projection))
      continue;
    const Step steps = miniature.steps_of(projection.to);
    const Step longest = std::min(projection.min_delay + kSpreadTicks * steps, kMaxDelay * steps);
    if (!projection.normal_delay && projection.max_delay >= longest) continue;
    projection.normal_delay.reset();
    projection.max_delay = static_cast<std::uint16_t>(longest);
  }
}

}  // namespace myelin::trial
