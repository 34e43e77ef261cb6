#include "engine/plasticity/plastic_projection.h"

#include "base/codec.h"
#include "engine/changed_weights.h"

namespace myelin::engine {
namespace {

constexpr Cost kSubrowCost = 12;
constexpr double kSynapseCost = 3;
constexpr double kPlainSynapseCost = 100;
constexpr std::uint32_t kFetchedAhead = 8;

std::unique_ptr<PlasticityRule> rule_for(const RuleContext& context) {
  // In the order of Plasticity::Rule.
  constexpr std::array kRules = {stdp_rule, dopamine_rule, teacher_rule, tsodyks_rule};
  return kRules.at(static_cast<std::size_t>(context.plasticity.rule))(context);
}

Plasticity in_steps(Plasticity plasticity, std::uint32_t steps) {
  using P = Plasticity;
  for (const auto time : {&P::tau_plus, &P::tau_minus, &P::tau_c, &P::tau_n, &P::onset, &P::peak, &P::tau_rec,
                          &P::tau_facil, &P::tau_psc})
    plasticity.*time *= steps;
  return plasticity;
}

std::uint32_t dithered(double weight, std::uint32_t dither) {
  return static_cast<std::uint32_t>(weight + 1.0 * (dither >> (32 - kDitherBits)) / (1U << kDitherBits));
}

}  // namespace

struct PlasticProjection::Scratch {
  static Scratch& of_thread() {
    thread_local Scratch scratch;
    return scratch;
  }

  void send(std::uint32_t slot, std::uint32_t weight, const StripSums* sums) {
    if (sums != nullptr && slot - sums->wanted.first < sums->wanted.size())
      events.push_back({slot - sums->first_slot, weight});
  }

  std::vector<std::uint32_t> slots;
  std::vector<double> weights;
  std::vector<double> eligibilities;
  std::vector<double> discarded;
  std::vector<Synapse> synapses;
  std::vector<Event> events;
  std::vector<Leftover> leftovers;
};

PlasticProjection::PlasticProjection(const TargetPart& part, std::uint32_t index,
                                     std::span<const Bundle> bundles, Parallel& parallel)
    : index_(index),
      spec_(in_steps(part.model.projections[index].plasticity.value(), part.layout.module().steps)),
      synapses_(part.model.projections[index], bundles, part.layout, part.numerics, parallel),
      rule_(rule_for(context(part))),
      visits_(context(part), *rule_) {
  const Group own = clipped(part.model.projections[index].to, part.layout.own_neurons());
  needs_preview_ = feels_input_at_once(part.model, own);
  // Of the whole projection, so that its events are counted in the same tick however it is split. A run
  // of numerics 1 must go on counting as it began.
  const Group& counted = part.numerics == 1 ? own : part.model.projections[index].to;
  has_late_targets_ = std::ranges::any_of(counted.ranges, [&](NeuronRange range) {
    return responds_next_tick(population_of(part.model.modules[own.module], range.first).cell);
  });
}

void PlasticProjection::share_with(LearntState& learnt) {
  if (!spec_.changes_each_synapse()) return;
  std::vector<LearntState::Column> columns = rule_->columns();
  const auto add = [&](auto& column, std::size_t width) {
    if (spec_.changes_weights() && column.data() != nullptr) columns.push_back({column.data(), width});
  };
  add(synapses_.narrow_weights, sizeof(std::uint16_t));
  add(synapses_.wide_weights, sizeof(std::uint32_t));
  add(synapses_.eligibilities, synapses_.precision.width());
  learnt.add(synapses_.size(), std::move(columns));
}

void PlasticProjection::amend(const ProjectionChange& change, const Amendment& after) {
  changes_.emplace_back(&change, after);
  if (after.largest_set) keep_first_weights();
}

double PlasticProjection::unit_under(const Amendment& amendment) const {
  return std::max(synapses_.unit * amendment.gain, amendment.largest_set.value_or(0) / synapses_.full);
}

void PlasticProjection::keep_first_weights() {
  if (first_weights_.empty()) append_set_weights(first_weights_);
}

void PlasticProjection::append_set_weights(std::vector<std::uint32_t>& weights) const {
  for (std::uint32_t place = 0; place < synapses_.size(); ++place) weights.push_back(synapses_.weight(place));
}

void PlasticProjection::load_set_weights(std::span<const std::uint32_t>& weights) {
  MYELIN_WELL_FORMED(weights.size() >= synapses_.size());
  keep_first_weights();
  for (std::uint32_t place = 0; place < synapses_.size(); ++place)
    synapses_.set_nearest(place, weights[place]);
  weights = weights.subspan(synapses_.size());
}

void PlasticProjection::restore(const Amendment& amendment) {
  amendment_ = amendment;
  changes_.clear();
  if (std::span<const std::uint32_t> first = first_weights_; !amendment.largest_set && !first.empty())
    load_set_weights(first);
  visits_.set_amended(amendment.tick);
  for (VisitPlan& stale : plans_) stale.tick.reset();
}

// Eligibilities go on changing while weights are frozen, and their kernel knows of no amendment.
bool PlasticProjection::uses_kernel() const {
  if (amendment_.tick && synapses_.eligibilities.data() != nullptr) return false;
  return amendment_.frozen || rule_->has_kernel();
}

std::uint32_t PlasticProjection::open(Tick tick, const Intake& intake) {
  rule_->open(tick, intake);
  return visits_.open(tick);
}

VisitPlan& PlasticProjection::plan(Tick tick) {
  VisitPlan& made = plans_[tick & 1];
  if (made.tick != tick) made.make(tick, visits_, synapses_);
  return made;
}

void PlasticProjection::begin(Pass pass, Tick tick, bool sending) {
  tick_ = tick;
  amends_ = pass == Pass::kAmending;
  if (amends_) {
    stores_ = std::ranges::any_of(changes_, [&](const auto& change) {
      return spec_.changes_weights() || !change.first->weights.empty();
    });
    sends_ = false;
    rows_ = stores_ ? synapses_.shape.sources.size() : 0;
    return;
  }
  const bool learns = pass == Pass::kLearning;
  if (!learns && !changes_.empty()) restore(Amendment(changes_.back().second));
  stores_ = learns && spec_.changes_each_synapse() && !(amendment_.frozen && uses_kernel());
  sends_ = sending && (learns ? has_late_targets_ : needs_preview_);
  counts_ = learns == has_late_targets_;
  rows_ = 0;
  if (!stores_ && !sends_) return;
  plan_ = &plan(learns ? tick - 1 : tick);
  rows_ = stores_ ? plan_->rows.size() : plan_->spiking;
  sends_ &= plan_->spiking > 0;
  if (rows_ == 0 || !uses_kernel()) return;
  if (!amendment_.frozen) return rule_->fill_in(plan_->rows, plan_->terms);
  plan_->terms.rule = ScalingTerms{};
  plan_->terms.records = nullptr;
  for (RowTerms& row : plan_->terms.rows) row.scale = 1;
}

double PlasticProjection::subrow_size(std::uint32_t strip) const {
  const Bundle& shape = synapses_.shape;
  return shape.degree / shape.rows_per_source * shape.slots_of_strip(strip).size() / shape.targets.size();
}

Load PlasticProjection::load_of(std::uint32_t strip) const {
  if (amends_) {
    if (strip > 0 || rows_ == 0) return {};
    return {rows_, synapses_.starts.size() + static_cast<Cost>(synapses_.size() * kPlainSynapseCost)};
  }
  const double synapses = subrow_size(strip) * (uses_kernel() ? kSynapseCost : kPlainSynapseCost);
  return {rows_, rows_ * (kSubrowCost + static_cast<Cost>(synapses))};
}

Tally PlasticProjection::visit(std::uint32_t strip, NeuronRange rows, const StripSums* sums) {
  Scratch& scratch = Scratch::of_thread();
  Tally tally;
  if (amends_) {
    for (NeuronId source = rows.first; source < rows.last; ++source)
      tally.checksum += amend_source(source, scratch);
    return tally;
  }
  // Records that are read in order come many times faster than those that synapses ask for.
  const NeuronRange slots = synapses_.shape.slots_of_strip(strip);
  if (plan_->terms.records != nullptr && 8 * subrow_size(strip) * rows.size() > slots.size())
    prefetch(plan_->terms.records + (slots.first - synapses_.slots.first), slots.size());
  const auto take = [&](auto way, NeuronRange kind, const StripSums* to) {
    if (!is_empty(overlap(rows, kind))) tally.add((this->*way)(strip, overlap(rows, kind), to, scratch));
  };
  const auto usual = uses_kernel() ? &PlasticProjection::visit_in_bulk : &PlasticProjection::visit_plainly;
  take(&PlasticProjection::visit_plainly, {0, plan_->irregular}, sums);
  take(usual, {plan_->irregular, plan_->spiking}, sums);
  take(usual, {plan_->spiking, rows.last}, nullptr);
  if (!counts_) tally.events = 0;
  return tally;
}

Tally PlasticProjection::visit_in_bulk(std::uint32_t strip, NeuronRange rows, const StripSums* sums,
                                       Scratch& scratch) {
  std::vector<Leftover>& leftovers = scratch.leftovers;
  leftovers.clear();
  const std::uint32_t* firsts = plan_->places_in(strip) + rows.first;
  Tally tally = engine::visit_in_bulk(
      {synapses_, strip, plan_->terms, std::span(plan_->terms.rows).subspan(rows.first, rows.size()), firsts,
       firsts + plan_->rows.size(), rows.first < plan_->spiking, stores_, sums, leftovers});
  for (std::size_t next = 0, fetched = 0; next < leftovers.size();) {
    for (; fetched < std::min(next + kFetchedAhead, leftovers.size()); ++fetched)
      rule_->prefetch(leftovers[fetched].slot);
    // Neighbours go together, since a teacher's rule works out one loss for all of a channel.
    const std::uint32_t visit = leftovers[next].visit;
    const std::uint32_t index = leftovers[next].index;
    scratch.slots.clear();
    while (next < leftovers.size() && leftovers[next].visit == visit &&
           leftovers[next].index == index + scratch.slots.size())
      scratch.slots.push_back(leftovers[next++].slot);
    tally.checksum += update(plan_->rows[rows.first + visit], firsts[visit] + index, sums, scratch);
  }
  if (sums != nullptr) sum_events(scratch.events, *sums);
  scratch.events.clear();
  return tally;
}

Tally PlasticProjection::visit_plainly(std::uint32_t strip, NeuronRange rows, const StripSums* sums,
                                       Scratch& scratch) {
  Tally tally;
  for (std::uint32_t next = rows.first; next < rows.last; ++next) {
    const Subrow subrow = synapses_.subrow(plan_->rows[next].row, strip);
    if (subrow.size == 0) continue;
    synapses_.list_targets(subrow, scratch.slots);
    for (const std::uint32_t slot : scratch.slots) rule_->prefetch(slot);
    tally.checksum += update(plan_->rows[next], subrow.first, sums, scratch);
    if (sums != nullptr) sum_events(scratch.events, *sums);
    tally.events += scratch.events.size();
    scratch.events.clear();
  }
  return tally;
}

SynapseValues PlasticProjection::read(std::uint32_t place, Scratch& scratch) const {
  scratch.eligibilities.resize(synapses_.eligibilities.data() == nullptr ? 0 : scratch.slots.size());
  for (std::uint32_t next = place; double& eligibility : scratch.eligibilities)
    eligibility = synapses_.precision.at(synapses_.eligibilities, next++);
  scratch.weights.resize(scratch.slots.size());
  for (std::uint32_t next = place; double& weight : scratch.weights) weight = synapses_.weight(next++);
  return {scratch.slots, scratch.weights, scratch.eligibilities, place};
}

void PlasticProjection::follow(const Stretch& stretch, const SynapseValues& values, Scratch& scratch,
                               const auto& at_spike) const {
  SynapseValues changing = values;
  if (amendment_.frozen) {
    scratch.discarded.assign(values.weights.begin(), values.weights.end());
    changing.weights = scratch.discarded;
  }
  rule_->change(stretch, changing);
  for (unsigned repeat = 0; repeat < stretch.repeats; ++repeat) {
    at_spike();
    rule_->change(stretch.of_a_repeat(), changing);
  }
}

std::uint32_t PlasticProjection::update(const DueRow& due, std::uint32_t place, const StripSums* sums,
                                        Scratch& scratch) {
  const SynapseValues values = read(place, scratch);
  const std::uint32_t seed = dither_seed(due.row, due.stretch.to);
  follow(due.stretch, values, scratch, [&] {
    for (std::size_t index = 0; const std::uint32_t slot : values.slots) {
      const double sent = spec_.changes_weights() ? values.weights[index++] : 0;  // or release() has it
      scratch.send(slot, dithered(sent, dither_of(seed, slot)), sums);
    }
  });
  if (!spec_.changes_weights()) rule_->release(due.stretch, values, stores_);
  return write(values, seed, sums, scratch);
}

std::uint32_t PlasticProjection::write(const SynapseValues& values, std::uint32_t seed, const StripSums* sums,
                                       Scratch& scratch) {
  std::uint32_t checksum = 0;
  for (std::uint32_t index = 0; index < values.slots.size(); ++index) {
    const std::uint32_t dither = dither_of(seed, values.slots[index]);
    const std::uint32_t weight = dithered(values.weights[index], dither);
    scratch.send(values.slots[index], weight, sums);
    if (!stores_) continue;
    if (spec_.changes_weights()) synapses_.set_weight(values.place + index, weight);
    checksum += checksum_of(weight, dither);
    if (values.eligibilities.empty()) continue;
    synapses_.precision.set(synapses_.eligibilities, values.place + index, values.eligibilities[index]);
    checksum += checksum_of(synapses_.precision.bits_of(values.eligibilities[index]), ~dither);
  }
  return checksum;
}

std::uint32_t PlasticProjection::amend_source(NeuronId source, Scratch& scratch) {
  const Bundle& shape = synapses_.shape;
  const std::uint32_t first_row = source * shape.rows_per_source;
  std::uint32_t checksum = 0;
  scratch.synapses.clear();
  for (std::uint32_t row = first_row; row < first_row + shape.rows_per_source; ++row) {
    if (synapses_.has_none_in(row)) continue;
    const Stretch stretch = visits_.until_present(row, tick_, true)[1];
    for (std::uint32_t strip = 0; strip < shape.strips; ++strip) {
      const Subrow subrow = synapses_.subrow(row, strip);
      synapses_.list_targets(subrow, scratch.slots);
      const SynapseValues values = read(subrow.first, scratch);
      follow(stretch, values, scratch, [] {});
      checksum += write(values, ~dither_seed(row, tick_), nullptr, scratch);
      for (const std::uint32_t slot : values.slots)
        scratch.synapses.push_back(
            {source, slot - shape.targets.first, 0, static_cast<std::uint16_t>(stretch.delay)});
    }
  }
  const std::uint32_t first = synapses_.subrow(first_row, 0).first;
  for (double unit = unit_under(amendment_); const auto& [change, after] : changes_) {
    const double scaled_unit = std::exchange(unit, unit_under(after)) * change->scale.value_or(1);
    const double per_unit = unit == 0 ? 0 : 1 / unit;
    for (std::uint32_t place = first; scaled_unit != unit && place < first + scratch.synapses.size(); ++place)
      synapses_.set_nearest(place, synapses_.weight(place) * scaled_unit * per_unit);
    for_each_set_weight(*change, scratch.synapses, [&](std::size_t index, float weight) {
      synapses_.set_nearest(first + index, std::abs(weight) * per_unit);
    });
  }
  for (std::uint32_t index = 0; index < scratch.synapses.size(); ++index)
    checksum += checksum_of(synapses_.weight(first + index), dither_of(first_row, index));
  return checksum;
}

void PlasticProjection::append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const {
  const Bundle& shape = synapses_.shape;
  const double unit = shape.weights.inhibitory ? -synapses_.unit : synapses_.unit;
  Scratch& scratch = Scratch::of_thread();
  for (std::uint32_t later = 0; later < shape.rows_per_source; ++later) {
    const std::uint32_t row = source * shape.rows_per_source + later;
    if (synapses_.has_none_in(row)) continue;
    const std::array<Stretch, 2> stretches = visits_.until_present(row, tick, false);
    for (std::uint32_t strip = 0; strip < shape.strips; ++strip) {
      const Subrow subrow = synapses_.subrow(row, strip);
      synapses_.list_targets(subrow, scratch.slots);
      for (const std::uint32_t slot : scratch.slots) rule_->prefetch(slot);
      const SynapseValues values = read(subrow.first, scratch);
      for (const Stretch& stretch : stretches) follow(stretch, values, scratch, [] {});
      for (std::size_t index = 0; const std::uint32_t slot : values.slots) {
        const double weight = values.weights[index++];
        if (slot - synapses_.own_slots.first >= synapses_.own_slots.size()) continue;
        synapses.push_back({source, slot - shape.targets.first,
                            weight == 0 ? 0 : static_cast<float>(weight * unit),
                            static_cast<std::uint16_t>(shape.min_delay + later)});
      }
    }
  }
}

void PlasticProjection::load(State saved, Tick tick) {
  auto& [visits, rule] = saved;
  visits_.load(std::move(visits), tick);
  for (VisitPlan& stale : plans_) stale.tick.reset();
  rule_->load(rule, tick);
}

}  // namespace myelin::engine
