#include "engine/wiring/gaussian.h"

#include "engine/numerics.h"
#include "model/wiring.h"

namespace myelin::engine {
namespace {

// The normal distribution function, straight between knots, and its inverse. Distances are in *steps* from
// the first knot.
class NormalTable {
 public:
  static constexpr int kStepsInSigma = 128;
  static constexpr int kMiddle = 6 * kStepsInSigma;

  NormalTable() {
    for (int step = 0; step < kSteps; ++step) {
      const double z = (step + 0.5 - kMiddle) / kStepsInSigma;
      below_[step + 1] = below_[step] + exp(-z * z / 2);
    }
    for (double& share : below_) share *= kGuides / below_.back();
    for (int step = 0; step < kSteps; ++step) width_[step] = 1 / (below_[step + 1] - below_[step]);
    for (std::size_t guide = 1; guide < guides_.size(); ++guide)
      guides_[guide] = step_of(static_cast<double>(guide), guides_[guide - 1]);
  }

  // In an arbitrary unit.
  double share_below(double distance) const {
    distance = std::clamp<double>(distance, 0, kSteps);
    const int step = std::min(static_cast<int>(distance), kSteps - 1);
    return below_[step] + (distance - step) / width_[step];
  }
  double distance_of(double share) const {
    const int step = step_of(share, guides_[static_cast<int>(share)]);
    return step + (share - below_[step]) * width_[step];
  }

 private:
  static constexpr int kSteps = 2 * kMiddle;
  static constexpr int kGuides = 8192;

  int step_of(double share, int step) const {
    while (below_[step + 1] <= share && step + 1 < kSteps) ++step;
    return step;
  }

  std::array<double, kSteps + 1> below_{};
  std::array<double, kSteps> width_{};
  std::array<std::uint16_t, kGuides + 1> guides_{};  // where to look for a share
};

// The rows or the columns of the targets, as one source sees them.
class Axis {
 public:
  Axis(const NormalTable& normal, double place, double sigma, std::uint32_t fields)
      : normal_(normal),
        edge_(NormalTable::kMiddle - place / sigma * NormalTable::kStepsInSigma),
        fields_in_step_(sigma / NormalTable::kStepsInSigma * fields),
        last_(fields - 1),
        least_(normal.share_below(edge_)),
        share_of_word_((normal.share_below(edge_ + NormalTable::kStepsInSigma / sigma) - least_) * 0x1p-32) {}

  std::uint32_t field(std::uint32_t word) const {
    const double distance = normal_.distance_of(least_ + word * share_of_word_) - edge_;
    return std::clamp(static_cast<int>(distance * fields_in_step_), 0, last_);
  }

 private:
  const NormalTable& normal_;
  double edge_;
  double fields_in_step_;
  int last_;
  double least_;
  double share_of_word_;
};

const Population& population_of(const Model& model, const Group& group) {
  return population_of(model.modules[group.module], group.ranges.front().first);
}

}  // namespace

GaussianTargets::GaussianTargets(const Model& model, const Projection& projection, const Key& key)
    : key_(key),
      // The table's steps are wider than the square from here on, so a larger one would only lose precision.
      sigma_(std::min<double>(projection.sigma, NormalTable::kStepsInSigma)),
      from_(population_of(model, projection.from).shape.value()),
      to_(population_of(model, projection.to).shape.value()),
      sources_(projection.from),
      first_neuron_(population_of(model, projection.from).neurons.first) {}

void GaussianTargets::draw(std::uint32_t source, std::span<std::uint32_t> targets) const {
  static const NormalTable normal;
  const std::uint32_t place = sources_.neuron_at(source) - first_neuron_;
  const std::uint32_t row = place / from_.columns;
  const std::uint32_t column = place % from_.columns;
  const Axis rows(normal, (row + 0.5) / from_.rows, sigma_, to_.rows);
  const Axis columns(normal, (column + 0.5) / from_.columns, sigma_, to_.columns);
  std::uint32_t* target = targets.data();
  for_each_word(key_, 2 * source, targets.size(),
                [&](std::uint32_t word) { *target++ = rows.field(word) * to_.columns; });
  target = targets.data();
  for_each_word(key_, 2 * source + 1, targets.size(),
                [&](std::uint32_t word) { *target++ += columns.field(word); });
}

}  // namespace myelin::engine
