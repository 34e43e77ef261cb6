// A cerebellar rule: each input strengthens its synapse, and a teacher's spike weakens those that were active
// about 100 ms before. The target's own spikes play no part.
#include <cmath>

#include "base/codec.h"
#include "engine/numerics.h"
#include "engine/plasticity/exact_kernels.h"
#include "engine/plasticity/pooled_lessons.h"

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
        targets_in_channel_(context.projection.to.size() / teacher_.channels),
        channel_of_(targets_in_channel_),
        scattered_(context.projection.to.scattered ? std::optional<Members>(context.projection.to)
                                                   : std::nullopt),
        teachers_in_channel_(teacher_.from.size() / teacher_.channels),
        input_depth_(settling.lifetime + settling.period + context.projection.max_delay + 2),
        input_feed_(context.projection.from, context.origins_of(context.projection.from), input_depth_),
        teacher_feed_(teacher_.from, context.origins_of(teacher_.from), settling.period + teacher_.delay + 2),
        inputs_(context.projection.from.size(), input_depth_),
        pooled_(context.numerics >= 4 && teachers_in_channel_ >= PooledLessons::kFewestTeachers
                    ? std::make_optional<PooledLessons>(teacher_.channels, settling.period + 2)
                    : std::nullopt),
        lessons_(pooled_ ? 0 : teacher_.from.size(), settling.period + 2),
        last_lessons_(scattered_ ? synapses_.shape.targets.size() : teacher_.channels),
        lists_(pooled_ ? 0 : teacher_.from.size(), settling.period + 2, context.first_tick) {}

  void open(Tick tick, const Intake& /*intake*/) override {
    remember_inputs(tick - synapses_.shape.min_delay);
    remember_lessons(tick);
  }
  double fire(std::uint32_t /*source*/, Tick /*tick*/, Tick /*age*/, double& trace) override {
    return std::exchange(trace, 1);
  }
  Bytes save() const override { return encode(last_lessons_); }
  void load(ByteView saved, Tick tick) override {
    auto lessons = decode<std::vector<std::uint32_t>>(saved);
    MYELIN_WELL_FORMED(lessons.size() == last_lessons_.size());
    last_lessons_ = std::move(lessons);
    inputs_.clear();
    if (pooled_) pooled_->clear();
    lessons_.clear();
    lists_.clear(tick);
    for (Tick sent = tick - input_depth_; sent < tick - synapses_.shape.min_delay; ++sent)
      remember_inputs(sent);
    for (Tick past = tick - settling.period - 2; past < tick; ++past) remember_lessons(past);
  }

  void prefetch_rows(std::span<const DueRow> rows) const override {
    for (const DueRow& due : rows) inputs_.prefetch(due.stretch.source);
  }
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) override {
    const NeuronRange slots = synapses_.shape.targets;
    terms.rule = TeacherTerms{{slots.first, scattered_ ? 1 : targets_in_channel_},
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
    thread_local Tallies memory;
    Tallies& tallies = memory;
    list_channels(values.slots, tallies);
    sum_lessons(stretch, tallies);
    for (std::size_t index = 0; double& weight : values.weights) {
      const double loss = spec_.a_minus * full * tallies.sums[tallies.of_synapses[index++]];
      weight = std::max<double>(weight - loss, synapses_.least);
      if (stretch.ends_in_spike) weight = std::min(weight + spec_.a_plus * full, full);
    }
  }

 private:
  // Of the channels that some synapses have.
  struct Tallies {
    std::vector<std::uint32_t> of_synapses;  // which of them
    std::vector<std::uint32_t> teachers;     // one of each, and then padding
    std::vector<double> sums;
    std::size_t size = 0;
    std::vector<Tick> inputs;
    std::vector<double> losses;  // that a lesson would bring in each tick of the stretch
  };

  void remember_inputs(Tick sent) { inputs_.add(input_feed_.fired(sent), sent); }
  void remember_lessons(Tick tick) {
    const std::span<const std::uint32_t> fired = teacher_feed_.fired(tick - teacher_.delay);
    if (pooled_) {
      pooled_->add(fired, teachers_in_channel_, tick);
    } else {
      lessons_.add(fired, tick);
      lists_.prepare_for(tick);
      lists_.add(0, fired, tick);
    }
    for (std::uint32_t former = UINT32_MAX; const std::uint32_t teacher : fired) {
      const std::uint32_t channel = teacher / teachers_in_channel_;
      if (std::exchange(former, channel) == channel) continue;
      if (!scattered_) last_lessons_[channel] = tick;
      for (std::uint32_t index = 0; scattered_ && index < targets_in_channel_; ++index)
        last_lessons_[scattered_->place_of(channel * targets_in_channel_ + index)] = tick;
    }
  }
  // One for each synapse, or all from the least to the greatest if those are fewer.
  void list_channels(std::span<const std::uint32_t> slots, Tallies& tallies) const {
    if (const std::size_t room = slots.size() + kLanes; tallies.sums.size() < room) {
      tallies.of_synapses.resize(room);
      tallies.teachers.resize(room);
      tallies.sums.resize(room);
    }
    const auto channel = [&](std::uint32_t slot) {
      const std::uint32_t place = slot - synapses_.shape.targets.first;
      return channel_of_(scattered_ ? scattered_->index_at(place) : place);
    };
    std::uint32_t lowest = UINT32_MAX;
    std::uint32_t highest = 0;
    for (const std::uint32_t slot : slots) {
      lowest = std::min(lowest, slot);
      highest = std::max(highest, slot);
    }
    const std::uint32_t least = channel(lowest);
    tallies.size = std::min<std::size_t>(channel(highest) - least + 1, slots.size());
    const bool are_shared = tallies.size < slots.size();
    for (std::uint32_t index = 0; index < slots.size(); ++index) {
      tallies.of_synapses[index] = are_shared ? channel(slots[index]) - least : index;
      tallies.teachers[index] = (are_shared ? least + index : channel(slots[index])) * teachers_in_channel_;
      tallies.sums[index] = 0;
    }
    std::fill_n(&tallies.teachers[tallies.size], kLanes, least * teachers_in_channel_);
  }
  // Sums the kernel over all pairs of an input and a later spike of a channel's teachers.
  void sum_lessons(const Stretch& stretch, Tallies& tallies) const {
    tallies.inputs.clear();
    inputs_.for_each(stretch.source, stretch.from + 1 - stretch.delay - std::ssize(kernel_),
                     stretch.to - 1 - stretch.delay,
                     [&](Tick sent) { tallies.inputs.push_back(sent + stretch.delay); });
    if (pooled_) return sum_pooled(*pooled_, stretch, tallies);
    // Repeats are summed after all first spikes, which the lists cannot tell from them.
    const ExactKernels* kernels = lessons_.has_repeats() ? nullptr : exact_kernels();
    const std::span teachers(tallies.teachers.data(), tallies.size);
    for (std::uint32_t turn = 0; turn < teachers_in_channel_; ++turn) {
      std::size_t index = kernels == nullptr ? 0
                                             : kernels->teacher({lists_, tallies.inputs, kernel_}, stretch,
                                                                teachers, tallies.sums.data());
      for (; index < teachers.size(); ++index) {
        lessons_.for_each(teachers[index], stretch.from, stretch.to, [&](Tick tick) {
          for (const Tick input : tallies.inputs) {
            if (input < tick && tick - input < std::ssize(kernel_))
              tallies.sums[index] += kernel_[tick - input];
          }
        });
      }
      for (std::uint32_t& teacher : teachers) ++teacher;
    }
  }
  void sum_pooled(const PooledLessons& pooled, const Stretch& stretch, Tallies& tallies) const {
    if (stretch.to <= stretch.from) return;
    tallies.losses.assign(stretch.to - stretch.from, 0);
    for (const Tick input : tallies.inputs) {
      const Tick last = std::min(stretch.to, input + std::ssize(kernel_) - 1);
      for (Tick tick = std::max(stretch.from, input) + 1; tick <= last; ++tick)
        tallies.losses[tick - stretch.from - 1] += kernel_[tick - input];
    }
    for (std::size_t index = 0; index < tallies.size; ++index)
      tallies.sums[index] =
          pooled.sum(tallies.teachers[index] / teachers_in_channel_, stretch.from, tallies.losses);
  }

  const Plasticity& spec_;
  const Modulator& teacher_;
  const PlasticSynapses& synapses_;
  const std::vector<double> kernel_;
  const std::uint32_t targets_in_channel_;
  const Divider channel_of_;
  const std::optional<Members> scattered_;  // the targets, which then are a channel each for the kernel
  const std::uint32_t teachers_in_channel_;
  const Tick input_depth_;
  SpikeFeed input_feed_;
  SpikeFeed teacher_feed_;
  RecentInputs inputs_;                      // as they were fired
  std::optional<PooledLessons> pooled_;      // instead of lessons_ and lists_
  RecentInputs lessons_;                     // the teachers' spikes, as they are taken in
  std::vector<std::uint32_t> last_lessons_;  // as in TeacherTerms
  SpikeLists lists_;                         // the lessons again, for the kernel
};

}  // namespace

std::unique_ptr<PlasticityRule> teacher_rule(const RuleContext& context) {
  return std::make_unique<Teacher>(context, kernel_of(context.plasticity));
}

}  // namespace myelin::engine
