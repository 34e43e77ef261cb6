#include "engine/plasticity/plastic_projection.h"

#include "base/codec.h"
#include "engine/inputs/changed_weights.h"
#include "engine/plasticity/working_copy.h"

namespace myelin::engine {
namespace {

constexpr Cost kSubrowCost = 12;
constexpr double kSynapseCost = 3;
constexpr double kExactSynapseCost = 10;
constexpr double kAmendedSynapseCost = 100;
constexpr std::uint32_t kFetchedAhead = 3;  // subrows
constexpr std::uint32_t kRowsInBulk = 128;
constexpr std::size_t kLeftoversAtOnce =
    32;  // so that their misses overlap, while their rows are still in cache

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

  WorkingCopy copy;
  Appended<std::uint32_t> leftovers;
  Appended<std::uint32_t> carried;
  std::vector<double> discarded;
  std::vector<Synapse> synapses;
};

PlasticProjection::PlasticProjection(const TargetPart& part, std::uint32_t index, PlasticSynapses synapses)
    : ChangingProjection(part, index, std::move(synapses)),
      sets_floats_(part.numerics >= 4 && !spec_.changes_weights()),
      rule_(rule_for(context(part))),
      visits_(context(part), *rule_) {}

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

void PlasticProjection::amend(const ProjectionChange& change, const Amendment& after,
                              const std::vector<const PlasticSynapses*>& groups) {
  groups_ = groups;
  changes_.emplace_back(&change, after);
  if (after.largest_set) keep_first_weights();
}

double PlasticProjection::unit_under(const Amendment& amendment) const {
  return std::max(synapses_.unit * amendment.gain, amendment.largest_set.value_or(0) / synapses_.full);
}

std::optional<float> PlasticProjection::unit_sent() const {
  return has_floats(amendment_) ? std::nullopt : std::optional(static_cast<float>(unit_under(amendment_)));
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
  for (std::uint32_t place = 0; place < synapses_.size(); ++place) {
    const std::uint32_t weight = weights[place];
    MYELIN_WELL_FORMED(!has_floats(amendment_) || limits::kAmplitude.hold(std::bit_cast<float>(weight)));
    has_floats(amendment_) ? synapses_.set_weight(place, weight) : synapses_.set_nearest(place, weight);
  }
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
  if (has_floats(amendment_)) return false;
  if (amendment_.tick && synapses_.eligibilities.data() != nullptr) return false;
  return amendment_.frozen || rule_->has_kernel();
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
      return spec_.changes_weights() || !change.first->weights.empty() || has_floats(change.second);
    });
    sends_ = false;
    rows_ = stores_ ? synapses_.shape.sources.size() : 0;
    return;
  }
  const bool learns = pass == Pass::kLearning;
  if (!learns && !changes_.empty()) restore(Amendment(changes_.back().second));
  stores_ = learns && spec_.changes_each_synapse() && !(amendment_.frozen && uses_kernel());
  sends_ = sending && sends_in(pass);
  counts_ = counts_in(pass);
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

Load PlasticProjection::load_of(std::uint32_t strip) const {
  if (amends_) {
    if (strip > 0 || rows_ == 0) return {};
    return {rows_, synapses_.starts.size() + static_cast<Cost>(synapses_.size() * kAmendedSynapseCost)};
  }
  const double synapses = subrow_size(strip) * (uses_kernel() ? kSynapseCost : kExactSynapseCost);
  return {rows_, rows_ * (kSubrowCost + static_cast<Cost>(synapses))};
}

// Records that are read in order come many times faster than those that synapses ask for.
void PlasticProjection::warm(std::uint32_t strip, std::uint32_t rows) const {
  const NeuronRange slots = synapses_.slots_of_strip(strip);
  if (amends_ || 8 * subrow_size(strip) * rows <= slots.size()) return;
  if (!uses_kernel() || (plan_->terms.records == nullptr && !amendment_.frozen))
    return rule_->prefetch(slots);
  if (plan_->terms.records != nullptr)
    prefetch(plan_->terms.records + (slots.first - synapses_.slots.first), slots.size());
}

Tally PlasticProjection::visit(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of) {
  Scratch& scratch = Scratch::of_thread();
  Tally tally;
  if (amends_) {
    for (NeuronId source = rows.first; source < rows.last; ++source)
      tally.checksum += sets_floats_ ? amend_floats(source, scratch.synapses) : amend_source(source, scratch);
    return tally;
  }
  if (has_floats(amendment_)) return visit_floats(strip, rows, sums_of, scratch.copy);
  std::optional<SentWeights> adder;
  SentWeights* const sent =
      sends_ ? &adder.emplace(sums_of(0), synapses_.slots_of_strip(strip), scratch.carried) : nullptr;
  const auto take = [&](auto way, NeuronRange kind, SentWeights* to) {
    if (!is_empty(overlap(rows, kind)))
      tally.checksum += (this->*way)(strip, overlap(rows, kind), to, scratch);
  };
  const auto usual = uses_kernel() ? &PlasticProjection::visit_in_bulk : &PlasticProjection::visit_exactly;
  take(&PlasticProjection::visit_exactly, {0, plan_->irregular}, sent);
  take(usual, {plan_->irregular, plan_->spiking}, sent);
  if (sent != nullptr && counts_) tally.events = sent->events;
  take(usual, {plan_->spiking, rows.last}, nullptr);
  return tally;
}

std::uint32_t PlasticProjection::visit_in_bulk(std::uint32_t strip, NeuronRange rows, SentWeights* sent,
                                               Scratch& scratch) {
  std::uint32_t checksum = 0;
  for (std::uint32_t first = rows.first, unfinished = first; first < rows.last; first += kRowsInBulk) {
    const std::uint32_t last = std::min(first + kRowsInBulk, rows.last);
    rule_->prefetch_rows(std::span(plan_->rows).subspan(first, last - first));
    checksum +=
        engine::visit_in_bulk({synapses_, synapses_.slots_of_strip(strip), plan_->terms,
                               std::span(plan_->terms.rows).subspan(first, last - first),
                               plan_->places_in(strip) + first, plan_->places_in(strip + 1) + first,
                               rows.last - first, first < plan_->spiking, stores_, sent, scratch.leftovers});
    if (scratch.leftovers.size() >= kLeftoversAtOnce || last == rows.last)
      checksum += visit_leftovers(strip, std::exchange(unfinished, last), sent, scratch);
  }
  return checksum;
}

std::uint32_t PlasticProjection::visit_leftovers(std::uint32_t strip, std::uint32_t first_row,
                                                 SentWeights* sent, Scratch& scratch) {
  const std::uint32_t first_slot = synapses_.slots_of_strip(strip).first;
  std::span<const std::uint32_t> places = scratch.leftovers.take();
  // Many overlap their misses by themselves.
  for (const std::uint32_t place : places.first(places.size() < 4 * kLeftoversAtOnce ? places.size() : 0))
    rule_->prefetch_target(first_slot + synapses_.target(place));
  std::uint32_t checksum = 0;
  for (std::uint32_t visit = first_row; !places.empty(); ++visit) {
    const std::uint32_t first = plan_->places_in(strip)[visit];
    const std::uint32_t size = plan_->places_in(strip + 1)[visit] - first;
    const std::size_t count =
        std::ranges::find_if(places, [&](std::uint32_t place) { return place - first >= size; }) -
        places.begin();
    if (count == 0) continue;
    const SynapseValues& values = scratch.copy.read(synapses_, strip, places.first(count));
    // The kernel has counted their events.
    const std::uint64_t events = sent == nullptr ? 0 : sent->events;
    checksum += update(visit, values, sent, scratch);
    if (sent != nullptr) sent->events = events;
    places = places.subspan(count);
  }
  return checksum;
}

std::uint32_t PlasticProjection::visit_exactly(std::uint32_t strip, NeuronRange rows, SentWeights* sent,
                                               Scratch& scratch) {
  const std::uint32_t* firsts = plan_->places_in(strip);
  const std::uint32_t* ends = plan_->places_in(strip + 1);
  std::uint32_t checksum = 0;
  for (std::uint32_t visit = rows.first, fetched = rows.first; visit < rows.last; ++visit) {
    if ((visit - rows.first) % kRowsInBulk == 0) {
      for (std::uint32_t later = fetched; later < std::min(fetched + kRowsInBulk, rows.last); ++later) {
        synapses_.fetch_start(firsts[later], ends[later], stores_);
        rule_->prefetch_synapses(firsts[later], std::min(ends[later] - firsts[later], 1U));
      }
    }
    for (; fetched < std::min(visit + kFetchedAhead, rows.last); ++fetched) {
      synapses_.fetch(firsts[fetched], ends[fetched], stores_);
      rule_->prefetch_synapses(firsts[fetched], ends[fetched] - firsts[fetched]);
    }
    const Subrow subrow{plan_->rows[visit].row, strip, firsts[visit], ends[visit] - firsts[visit]};
    if (subrow.size > 0) checksum += update(visit, scratch.copy.read(synapses_, subrow), sent, scratch);
  }
  return checksum;
}

void PlasticProjection::close(Tick tick, NeuronRange slots, std::span<const NeuronId> fired) {
  const NeuronRange own = overlap(slots, synapses_.own_slots);
  const std::uint32_t first = synapses_.own_slots.first;
  if (!is_empty(own)) rule_->close({tick, {own.first - first, own.last - first}, fired});
}

void PlasticProjection::follow(const Stretch& stretch, const SynapseValues& values, Scratch& scratch,
                               const auto& at_spike) const {
  SynapseValues changing = values;
  if (amendment_.frozen) {
    scratch.discarded.assign(values.weights.begin(), values.weights.end());
    scratch.discarded.resize(values.weights.size() + kLanes);
    changing.weights = std::span(scratch.discarded).first(values.weights.size());
  }
  rule_->change(stretch, changing);
  for (unsigned repeat = 0; repeat < stretch.repeats; ++repeat) {
    at_spike();
    rule_->change(stretch.of_a_repeat(), changing);
  }
}

std::uint32_t PlasticProjection::update(std::uint32_t visit, const SynapseValues& values, SentWeights* sent,
                                        Scratch& scratch) {
  const Stretch& stretch = plan_->rows[visit].stretch;
  const std::uint32_t seed = plan_->terms.rows[visit].seed;
  follow(stretch, values, scratch, [&] {
    if (sent == nullptr) return;
    scratch.copy.write(synapses_, seed, WorkingCopy::Kept::kNothing);
    scratch.copy.send(*sent, !spec_.changes_weights());  // in which case release() has it
  });
  if (!spec_.changes_weights()) rule_->release(stretch, values, stores_);
  const std::uint32_t checksum = write(seed, scratch);
  if (sent != nullptr) scratch.copy.send(*sent);
  return checksum;
}

std::uint32_t PlasticProjection::write(std::uint32_t seed, Scratch& scratch) {
  using enum WorkingCopy::Kept;
  const WorkingCopy::Kept kept = spec_.changes_weights() ? kAll : kChecksum;
  return scratch.copy.write(synapses_, seed, stores_ ? kept : kNothing);
}

std::uint32_t PlasticProjection::amend_source(NeuronId source, Scratch& scratch) {
  const Bundle& shape = synapses_.shape;
  const std::uint32_t first_row = source * shape.rows_per_source;
  std::uint32_t checksum = 0;
  scratch.synapses.clear();
  for (std::uint32_t row = first_row; row < first_row + shape.rows_per_source; ++row) {
    if (synapses_.has_none_in(row)) continue;
    const Stretch stretch = visits_.until_present(row, tick_, true)[1];
    for (std::uint32_t strip = 0; strip < synapses_.strips; ++strip) {
      const Subrow subrow = synapses_.subrow(row, strip);
      if (subrow.size == 0) continue;
      const SynapseValues& values = scratch.copy.read(synapses_, subrow);
      follow(stretch, values, scratch, [] {});
      checksum += write(~dither_seed(row, tick_), scratch);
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
    for (std::uint32_t strip = 0; strip < synapses_.strips; ++strip) {
      const Subrow subrow = synapses_.subrow(row, strip);
      if (subrow.size == 0) continue;
      const SynapseValues& values = scratch.copy.read(synapses_, subrow);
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

std::unique_ptr<ChangingProjection> PlasticProjection::begin_anew(const TargetPart& part) && {
  std::fill_n(synapses_.eligibilities.data(), synapses_.eligibilities.size(), 0);
  auto next = std::make_unique<PlasticProjection>(part, index_, std::move(synapses_));
  next->restore(amendment_);
  next->first_weights_ = std::move(first_weights_);
  return next;
}

}  // namespace myelin::engine
