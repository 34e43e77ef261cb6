// A cerebellar rule: each input strengthens its synapse, and a teacher's spike weakens those that were active
// about 100 ms before. The target's own spikes play no part.
#include <cmath>

#include "base/codec.h"
#include "engine/numerics.h"
#include "engine/plasticity/recent_spikes.h"
#include "engine/plasticity/rule.h"

namespace myelin::engine {
namespace {

// By an input's age, until it has fallen to 5e-6 of its peak.
std::vector<double> kernel_of(const Plasticity& plasticity) {
  const double rise = plasticity.peak - plasticity.onset;
  std::vector<double> kernel(std::ceil(plasticity.onset + 16 * rise));
  for (std::size_t age = 0; age < kernel.size(); ++age) {
    const double z = std::max(age - plasticity.onset, 0.0) / rise;
    kernel[age] = z * exp(1 - z);
  }
  return kernel;
}

class Teacher final : public PlasticityRule {
 public:
  Teacher(const RuleContext& context, std::vector<double> kernel)
      : PlasticityRule({std::ssize(kernel), std::clamp<Tick>(std::ssize(kernel), 256, 1024)}),
        spec_(context.plasticity),
        teacher_(spec_.modulator.value()),
        synapses_(context.synapses),
        kernel_(std::move(kernel)),
        channel_of_(synapses_.shape.targets.size() / teacher_.channels),
        teachers_in_channel_(teacher_.from.size() / teacher_.channels),
        input_depth_(settling.lifetime + settling.period + context.projection.max_delay + 2),
        input_feed_(context.projection.from, context.origins_of(context.projection.from), input_depth_),
        teacher_feed_(teacher_.from, context.origins_of(teacher_.from), settling.period + teacher_.delay + 2),
        inputs_(context.projection.from.size(), input_depth_),
        lessons_(teacher_.from.size(), settling.period + 2),
        last_lessons_(teacher_.channels) {}

  void open(Tick tick, const Intake& /*intake*/) override {
    remember_inputs(tick - synapses_.shape.min_delay);
    remember_lessons(tick);
  }
  double fire(std::uint32_t /*source*/, Tick /*tick*/, Tick /*age*/, double& trace) override {
    return std::exchange(trace, 1);
  }
  Bytes save() const override { return encode(last_lessons_); }
  void load(ByteView saved, Tick tick) override {
    last_lessons_ = decode<std::vector<std::uint32_t>>(saved);
    MYELIN_WELL_FORMED(last_lessons_.size() == teacher_.channels);
    inputs_.clear();
    lessons_.clear();
    for (Tick sent = tick - input_depth_; sent < tick - synapses_.shape.min_delay; ++sent)
      remember_inputs(sent);
    for (Tick past = tick - settling.period - 2; past < tick; ++past) remember_lessons(past);
  }

  void prefetch(std::uint32_t slot) const override {
    lessons_.prefetch(channel_of_(slot - synapses_.shape.targets.first) * teachers_in_channel_);
  }
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) override {
    const NeuronRange slots = synapses_.shape.targets;
    terms.rule = TeacherTerms{{slots.first, slots.size() / teacher_.channels},
                              last_lessons_.data(),
                              static_cast<std::uint32_t>(settling.period + 1)};
    for (std::size_t index = 0; RowTerms & row : terms.rows) {
      const Stretch& stretch = rows[index++].stretch;
      row.scale = stretch.ends_in_spike ? static_cast<float>(spec_.a_plus * synapses_.full) : 0;
      row.limits = stretch.from;
    }
  }

  void change(const Stretch& stretch, const SynapseValues& values) const override {
    const double full = synapses_.full;
    std::uint32_t channel = UINT32_MAX;
    double loss = 0;
    for (std::size_t index = 0; double& weight : values.weights) {
      const std::uint32_t its = channel_of_(values.slots[index++] - synapses_.shape.targets.first);
      if (std::exchange(channel, its) != its) loss = spec_.a_minus * full * taught(stretch, channel);
      weight = std::max<double>(weight - loss, synapses_.least);
      if (stretch.ends_in_spike) weight = std::min(weight + spec_.a_plus * full, full);
    }
  }

 private:
  void remember_inputs(Tick sent) { inputs_.add(input_feed_.fired(sent), sent); }
  void remember_lessons(Tick tick) {
    const std::span<const std::uint32_t> fired = teacher_feed_.fired(tick - teacher_.delay);
    lessons_.add(fired, tick);
    for (const std::uint32_t teacher : fired) last_lessons_[teacher / teachers_in_channel_] = tick;
  }
  // The kernel, summed over all pairs of an input and a later spike of the channel's teachers.
  double taught(const Stretch& stretch, std::uint32_t channel) const {
    double sum = 0;
    for (std::uint32_t teacher = 0; teacher < teachers_in_channel_; ++teacher) {
      lessons_.for_each(channel * teachers_in_channel_ + teacher, stretch.from, stretch.to, [&](Tick tick) {
        const Tick newest = tick - stretch.delay;
        inputs_.for_each(stretch.source, newest - std::ssize(kernel_), newest,
                         [&](Tick sent) { sum += kernel_[newest - sent]; });
      });
    }
    return sum;
  }

  const Plasticity& spec_;
  const Modulator& teacher_;
  const PlasticSynapses& synapses_;
  const std::vector<double> kernel_;
  const Divider channel_of_;
  const std::uint32_t teachers_in_channel_;
  const Tick input_depth_;
  SpikeFeed input_feed_;
  SpikeFeed teacher_feed_;
  RecentInputs inputs_;                      // as they were fired
  RecentInputs lessons_;                     // the teachers' spikes, as they are taken in
  std::vector<std::uint32_t> last_lessons_;  // as in TeacherTerms
};

}  // namespace

std::unique_ptr<PlasticityRule> teacher_rule(const RuleContext& context) {
  return std::make_unique<Teacher>(context, kernel_of(context.plasticity));
}

}  // namespace myelin::engine
