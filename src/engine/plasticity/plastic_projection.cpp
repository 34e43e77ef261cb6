#include "engine/plasticity/plastic_projection.h"

#include "base/codec.h"

namespace myelin::engine {
namespace {

constexpr Cost kSubrowCost = 40;
constexpr double kSynapseCost = 4;

std::unique_ptr<PlasticityRule> rule_for(const RuleContext& context) {
  // In the order of Plasticity::Rule.
  constexpr std::array kRules = {stdp_rule, dopamine_rule, teacher_rule, tsodyks_rule};
  return kRules.at(static_cast<std::size_t>(context.plasticity.rule))(context);
}

}  // namespace

struct PlasticProjection::Scratch {
  static Scratch& of_thread() {
    thread_local Scratch scratch;
    return scratch;
  }

  std::vector<std::uint32_t> slots;
  std::vector<double> weights;
  std::vector<float> eligibilities;
  std::vector<Event> events;
};

PlasticProjection::PlasticProjection(const TargetPart& part, std::uint32_t index,
                                     std::span<const Bundle> bundles, Parallel& parallel)
    : index_(index),
      spec_(part.model.projections[index].plasticity.value()),
      synapses_(part.model.projections[index], bundles, part.layout, parallel),
      rule_(rule_for(context(part))),
      visits_(context(part), *rule_) {
  const Group own = clipped(part.model.projections[index].to, part.layout.own_neurons());
  needs_preview_ = feels_input_at_once(part.model, own);
  has_late_targets_ = std::ranges::any_of(own.ranges, [&](NeuronRange range) {
    return responds_next_tick(population_of(part.model.modules[own.module], range.first).cell);
  });
}

void PlasticProjection::share_with(LearntState& learnt) {
  if (!spec_.changes_weights()) return;
  std::vector<LearntState::Column> columns;
  const auto add = [&](auto& column) {
    if (column.data() != nullptr) columns.push_back({column.data(), sizeof column[0]});
  };
  add(synapses_.narrow_weights);
  add(synapses_.wide_weights);
  add(synapses_.eligibilities);
  learnt.add(synapses_.size(), std::move(columns));
}

std::uint32_t PlasticProjection::open(Tick tick, const Intake& intake) {
  rule_->open(tick, intake);
  return visits_.open(tick);
}

void PlasticProjection::begin(Pass pass, Tick tick, bool sending) {
  const bool learns = pass == Pass::kLearning;
  stores_ = learns && spec_.changes_weights();
  sends_ = sending && (learns ? has_late_targets_ : needs_preview_);
  counts_ = learns == has_late_targets_;
  due_.rows.clear();
  if (stores_ || sends_) visits_.list(learns ? tick - 1 : tick, true, due_.rows);
  due_.spiking = due_.rows.size();
  sends_ &= due_.spiking > 0;
  if (stores_) visits_.list(tick - 1, false, due_.rows);
}

Load PlasticProjection::load_of(std::uint32_t strip) const {
  const Bundle& shape = synapses_.shape;
  const double size =
      shape.degree / shape.rows_per_source * shape.slots_of_strip(strip).size() / shape.targets.size();
  const auto rows = static_cast<std::uint32_t>(due_.rows.size());
  return {rows, rows * (kSubrowCost + static_cast<Cost>(size * kSynapseCost))};
}

SynapseValues PlasticProjection::read(const Subrow& subrow, Scratch& scratch) const {
  synapses_.list_targets(subrow, scratch.slots);
  scratch.weights.resize(subrow.size);
  for (std::uint32_t place = subrow.first; double& weight : scratch.weights)
    weight = synapses_.weight(place++);
  scratch.eligibilities.clear();
  if (const float* all = synapses_.eligibilities.data())
    scratch.eligibilities.assign(all + subrow.first, all + subrow.first + subrow.size);
  return {scratch.slots, scratch.weights, scratch.eligibilities};
}

PlasticProjection::Tally PlasticProjection::visit(std::uint32_t strip, NeuronRange rows,
                                                  const StripSums* sums) {
  Scratch& scratch = Scratch::of_thread();
  Tally tally;
  for (const auto& [row, stretch] : std::span(due_.rows).subspan(rows.first, rows.size())) {
    const Subrow subrow = synapses_.subrow(row, strip);
    if (subrow.size == 0) continue;
    const SynapseValues values = read(subrow, scratch);
    rule_->change(stretch, values);
    const std::uint32_t seed = dither_seed(row, stretch.to);
    scratch.events.clear();
    for (std::uint32_t index = 0; const std::uint32_t slot : values.slots) {
      const std::uint32_t dither = dither_of(seed, slot);
      const auto weight = static_cast<std::uint32_t>(values.weights[index] + (dither >> 16U) * 0x1p-16);
      if (stores_) {
        synapses_.set_weight(subrow.first + index, weight);
        tally.checksum += checksum_of(weight, dither);
      }
      if (sends_ && stretch.ends_in_spike && slot - sums->wanted.first < sums->wanted.size())
        scratch.events.push_back({slot - sums->first_slot, weight});
      ++index;
    }
    for (std::uint32_t index = 0; stores_ && index < values.eligibilities.size(); ++index) {
      const float eligibility = synapses_.eligibilities[subrow.first + index] = values.eligibilities[index];
      tally.checksum += checksum_of(std::bit_cast<std::uint32_t>(eligibility), seed + 2 * index);
    }
    if (!scratch.events.empty()) sum_events(scratch.events, *sums);
    if (counts_) tally.events += scratch.events.size();
  }
  return tally;
}

void PlasticProjection::append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const {
  const Bundle& shape = synapses_.shape;
  const double unit = shape.weights.inhibitory ? -synapses_.unit : synapses_.unit;
  Scratch& scratch = Scratch::of_thread();
  for (std::uint32_t later = 0; later < shape.rows_per_source; ++later) {
    const std::uint32_t row = source * shape.rows_per_source + later;
    if (synapses_.subrow(row, 0).first == synapses_.starts[(row + std::size_t{1}) * shape.strips]) continue;
    const std::array<Stretch, 2> stretches = visits_.until_present(row, tick);
    for (std::uint32_t strip = 0; strip < shape.strips; ++strip) {
      const SynapseValues values = read(synapses_.subrow(row, strip), scratch);
      for (const Stretch& stretch : stretches) {
        if (spec_.changes_weights()) rule_->change(stretch, values);
      }
      for (std::size_t index = 0; const std::uint32_t slot : values.slots) {
        const double weight = values.weights[index++];
        if (slot - synapses_.own_slots.first >= synapses_.own_slots.size()) continue;
        synapses.push_back({source, slot - shape.targets.first,
                            weight == 0 ? 0 : static_cast<float>(weight * unit),
                            static_cast<std::uint8_t>(shape.min_delay + later)});
      }
    }
  }
}

Bytes PlasticProjection::save() const {
  const Bytes rule = rule_->save();
  return encode(std::tie(visits_.save(), rule));
}

void PlasticProjection::load(ByteView saved, Tick tick) {
  auto [visits, rule] = decode<std::pair<Visits::State, Bytes>>(saved);
  visits_.load(std::move(visits), tick);
  rule_->load(rule, tick);
}

}  // namespace myelin::engine
