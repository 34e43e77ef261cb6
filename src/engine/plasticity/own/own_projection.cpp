// The synapses of a projection whose rule the model defines.
#include "engine/plasticity/own/own_projection.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "engine/inputs/changed_weights.h"
#include "engine/plasticity/own/lane_kernels.h"
#include "engine/plasticity/own/synapse_batch.h"

namespace myelin::engine {
namespace {

constexpr Cost kOwnSubrowCost = 40;
constexpr double kOwnSynapseCost = 12;
constexpr double kOwnAmendedCost = 50;

class OwnProjection final : public ChangingProjection {
 public:
  OwnProjection(const TargetPart& part, std::uint32_t index, PlasticSynapses synapses)
      : ChangingProjection(part, index, std::move(synapses)),
        steps_(part.layout.module().steps),
        fails_unless_finite_(part.fails_unless_finite),
        rule_(context(part)),
        values_(context(part), rule_, std::move(synapses_.signed_weights)),
        sources_(context(part), rule_),
        closed_(part.first_tick) {
    for (std::uint32_t strip = 0; strip < synapses_.strips; ++strip)
      targets_.emplace_back(context(part), rule_, strip);
    if (spec_.modulator) modulator_.emplace(context(part), rule_);
  }

  void share_with(LearntState& learnt) override {
    // An intervention may set even weights that the rule leaves alone.
    std::vector<LearntState::Column> columns{{values_.columns.front().data(), sizeof(double)}};
    for (const std::uint32_t column : rule_.programs().of(Side::kSynapse).changing) {
      if (column != equations::kWeight) columns.push_back({values_.columns[column].data(), sizeof(double)});
    }
    learnt.add(synapses_.size(), std::move(columns));
  }

  void amend(const ProjectionChange& change, const Amendment& after,
             const std::vector<const PlasticSynapses*>& /*groups*/) override {
    changes_.push_back(&change);
    amended_ = after;
  }
  void restore(const Amendment& amendment) override {
    amendment_ = amendment;
    changes_.clear();
  }

  void open(Tick tick, const Intake& intake) override {
    if (modulator_) modulator_->open(tick, intake);
  }
  std::uint32_t take_spikes(Tick tick) override {
    return sources_.open(tick) + std::exchange(unreported_, 0);
  }
  void plan_ahead(Tick tick) override { plan(tick); }
  void begin(Pass pass, Tick tick, bool sending) override;
  Load load_of(std::uint32_t strip) const override {
    if (pass_ != Pass::kAmending)
      return {rows_, rows_ * (kOwnSubrowCost + static_cast<Cost>(subrow_size(strip) * kOwnSynapseCost))};
    if (strip > 0 || rows_ == 0) return {};
    return {rows_, synapses_.starts.size() + static_cast<Cost>(synapses_.size() * kOwnAmendedCost)};
  }
  void warm(std::uint32_t strip, std::uint32_t rows) const override {
    if (pass_ != Pass::kAmending && 2 * subrow_size(strip) * rows > synapses_.slots_of_strip(strip).size())
      targets_[strip].warm(tick_ - rule_.period, tick_);
  }
  Tally visit(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of) override;
  void close(Tick tick, NeuronRange slots, std::span<const NeuronId> fired) override;
  void end_tick(Tick tick) override {
    for (TargetSpikes& strip : targets_) strip.add(tick);
    closed_ = tick + 1;
    // Synapses whose pages are not loaded yet may hold anything.
    if (!sending_) rule_.clear_faults();
  }

  void append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const override;
  std::vector<std::uint32_t> last_arrivals(Tick tick) const override { return sources_.spiking(tick); }
  void reseed(const NoiseSeeds& seeds) override { values_.reseed(seeds); }
  const Amendment& amendment() const override { return amendment_; }
  std::unique_ptr<ChangingProjection> begin_anew(const TargetPart& part) && override {
    synapses_.signed_weights = std::move(values_.columns.front());
    auto next = std::make_unique<OwnProjection>(part, index_, std::move(synapses_));
    // No checkpoint has the variables that never change, so they cannot follow the weights that were kept.
    const auto& changing = rule_.programs().of(Side::kSynapse).changing;
    for (std::uint32_t column = 1; column < values_.columns.size(); ++column) {
      if (std::ranges::count(changing, column) == 0)
        next->values_.columns[column] = std::move(values_.columns[column]);
    }
    next->restore(amendment_);
    return next;
  }
  StateView save() const override;
  void load(State saved, Tick tick) override;

 private:
  using Saved =
      std::tuple<SourceVisits::State, std::vector<TargetSpikes::State>, LevelHistory::Rings, std::uint32_t>;
  struct Plan {
    std::optional<Tick> tick;
    std::vector<RowVisit> visits;
    std::uint32_t spiking = 0;
  };

  SynapseBatch::Terms terms() const {
    return {rule_,
            synapses_,
            values_,
            targets_,
            modulator_ ? &*modulator_ : nullptr,
            !amendment_.frozen,
            std::max(sources_.start(), amendment_.tick.value_or(0))};
  }
  const Plan& plan(Tick tick);
  void fetch(std::span<const RowVisit> visits, std::uint32_t strip) const;
  // Calls take(batch, the row's index among the source's) for all of a source's synapses, in order of place.
  void for_each_batch(NeuronId source, std::span<const RowVisit> visits, const auto& take) const;
  std::uint32_t amend_source(NeuronId source);

  const std::uint32_t steps_;
  const bool fails_unless_finite_;
  OwnRule rule_;
  OwnSynapses values_;
  SourceVisits sources_;
  std::deque<TargetSpikes> targets_;  // by strip
  std::optional<LevelHistory> modulator_;
  Tick closed_;                   // the first tick that is not
  std::uint32_t unreported_ = 0;  // of the checksum
  Amendment amendment_;
  // Those of the open tick, until they are made, and what they lead to.
  std::vector<const ProjectionChange*> changes_;
  Amendment amended_;
  std::array<Plan, 2> plans_;  // by the tick's parity

  // Of the present pass.
  Pass pass_ = Pass::kPreview;
  Tick tick_ = 0;  // at which its visits end
  const Plan* plan_ = nullptr;
  std::uint32_t rows_ = 0;  // the first so many of that, or in an amendment whole sources
  bool sending_ = true;
  bool sends_ = false;
};

const OwnProjection::Plan& OwnProjection::plan(Tick tick) {
  Plan& made = plans_[tick & 1];
  if (made.tick == tick) return made;
  made.tick = tick;
  sources_.list(tick, made.visits);
  made.spiking = std::ranges::find(made.visits, 0, &RowVisit::spikes) - made.visits.begin();
  return made;
}

void OwnProjection::begin(Pass pass, Tick tick, bool sending) {
  const bool learns = pass == Pass::kLearning;
  if (std::exchange(pass_, pass) == Pass::kLearning && tick > sources_.start()) {
    for (TargetSpikes& strip : targets_) unreported_ += strip.apply(tick - 1);
  }
  tick_ = learns ? tick - 1 : tick;
  sending_ = sending;
  sends_ = sending && sends_in(pass) && pass != Pass::kAmending;
  if (pass == Pass::kAmending) {
    rows_ = changes_.empty() ? 0 : synapses_.shape.sources.size();
    return;
  }
  if (!learns && !changes_.empty()) restore(amended_);
  rows_ = 0;
  if (!learns && !sends_) return;
  plan_ = &plan(tick_);
  const SidePrograms& programs = rule_.programs(!amendment_.frozen).of(Side::kSynapse);
  const bool settles = programs.follows_targets || !programs.idle.columns().empty();
  rows_ = learns && settles ? plan_->visits.size() : plan_->spiking;
}

// A prefetch that misses the TLB holds up all behind it, so those of many subrows come together.
void OwnProjection::fetch(std::span<const RowVisit> visits, std::uint32_t strip) const {
  for (const RowVisit& visit : visits) {
    const Subrow subrow = synapses_.subrow(visit.row, strip);
    const std::uint32_t count = std::min(subrow.size, kTileSlots);
    for_each_line(&synapses_.targets[subrow.first], count, [](const void* line) { ask_for(line, false); });
    for (const Buffer<double>& column : values_.columns) {
      for_each_line(&column[subrow.first], count,
                    [&](const void* line) { ask_for(line, pass_ == Pass::kLearning); });
    }
  }
}

Tally OwnProjection::visit(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of) {
  Tally tally;
  if (pass_ == Pass::kAmending) {
    for (NeuronId source = rows.first; source < rows.last; ++source) tally.checksum += amend_source(source);
    return tally;
  }
  const SynapseBatch::Terms shared = terms();
  SynapseBatch batch(shared, strip);
  BandedSums sums(sums_of);
  std::uint32_t spikes = 0;
  const auto finish = [&] {
    if (batch.size() == 0) return;
    batch.advance(tick_, spikes, sends_ ? &sums : nullptr);
    if (sends_ && counts_in(pass_)) tally.events += std::uint64_t{spikes} * batch.size();
    if (pass_ == Pass::kLearning) tally.checksum += batch.store(values_);
    batch.clear();
  };
  const std::span visits = std::span(plan_->visits).subspan(rows.first, rows.size());
  const auto at_once = static_cast<std::size_t>(std::clamp(kTileSlots / subrow_size(strip), 2.0, 32.0));
  const auto group = [&](std::size_t first) {
    first = std::min(first, visits.size());
    return visits.subspan(first, std::min(at_once, visits.size() - first));
  };
  for (std::size_t first = 0; first < visits.size(); first += at_once) {
    for (const RowVisit& visit : group(first + 2 * at_once))
      __builtin_prefetch(&synapses_.starts[std::size_t{visit.row} * synapses_.strips + strip]);
    fetch(group(first + at_once), strip);
    for (const RowVisit& visit : group(first)) {
      if (visit.spikes != spikes) finish();
      spikes = visit.spikes;
      const Subrow subrow = synapses_.subrow(visit.row, strip);
      for (std::uint32_t done = 0; done < subrow.size;) {
        done += batch.add(visit, subrow.first + done, subrow.size - done);
        if (batch.is_full()) finish();
      }
    }
  }
  finish();
  return tally;
}

void OwnProjection::for_each_batch(NeuronId source, std::span<const RowVisit> visits,
                                   const auto& take) const {
  const SynapseBatch::Terms shared = terms();
  for (std::uint32_t later = 0; later < visits.size(); ++later) {
    const std::uint32_t row = source * synapses_.shape.rows_per_source + later;
    for (std::uint32_t strip = 0; strip < synapses_.strips && !synapses_.has_none_in(row); ++strip) {
      const Subrow subrow = synapses_.subrow(row, strip);
      for (std::uint32_t done = 0; done < subrow.size;) {
        SynapseBatch batch(shared, strip);
        done += batch.add(visits[later], subrow.first + done, subrow.size - done);
        take(batch, later);
      }
    }
  }
}

std::uint32_t OwnProjection::amend_source(NeuronId source) {
  thread_local std::vector<RowVisit> visits;
  thread_local std::vector<Synapse> listed;
  sources_.list_next(source, tick_, tick_, visits);
  std::uint32_t checksum = 0;
  for_each_batch(source, visits, [&](SynapseBatch& batch, std::uint32_t /*later*/) {
    batch.advance(tick_, 0, nullptr);
    checksum += batch.store(values_);
  });
  listed.clear();
  synapses_.append_ends(source, listed);
  const std::span weights(&values_.columns.front()[synapses_.subrow(visits.front().row, 0).first],
                          listed.size());
  for (const ProjectionChange* change : changes_) {
    if (const std::optional<double> scale = change->scale; scale && *scale != 1) {
      // Such a weight has no bounds. Adding 0 takes the sign from a zero.
      for (double& weight : weights) weight = weight * *scale + 0.0;
      if (!inspect(weights).is_finite) rule_.note_fault(Side::kSynapse, equations::kWeight);
    }
    for_each_set_weight(*change, listed, [&](std::size_t index, float weight) { weights[index] = weight; });
  }
  for (const double weight : weights) checksum += synapses_.precision.bits_of(weight) * kStir;
  return checksum;
}

void OwnProjection::close(Tick tick, NeuronRange /*slots*/, std::span<const NeuronId> /*fired*/) {
  const std::optional<std::string> fault = rule_.fault();
  if (!fault || !sending_ || !fails_unless_finite_) return;
  throw RunError(fmt::format(
      "{} had become NaN or infinite by tick {}, in projection {} with the rule \"{}\". Check its "
      "equations and parameters",
      *fault, tick / steps_, index_, spec_.own->name));
}

void OwnProjection::append_synapses(NeuronId source, Tick tick, std::vector<Synapse>& synapses) const {
  thread_local std::vector<RowVisit> due;
  thread_local std::vector<RowVisit> next;
  sources_.list_next(source, tick - 1, tick - 1, due);
  sources_.list_next(source, tick, tick - 1, next);
  std::size_t index = synapses.size();
  synapses_.append_ends(source, synapses);
  for_each_batch(source, due, [&](SynapseBatch& batch, std::uint32_t later) {
    // The visits of the last tick have yet to be made.
    if (next[later].from != due[later].from || due[later].spikes > 0)
      batch.advance(tick - 1, due[later].spikes, nullptr);
    batch.continue_with(next[later]);
    batch.advance(tick, 0, nullptr);
    for (const double weight : std::span(batch.weights(), batch.size()))
      synapses[index++].weight = weight == 0 ? 0 : static_cast<float>(std::isnan(weight) ? NAN : weight);
  });
}

ChangingProjection::StateView OwnProjection::save() const {
  static const Visits::State kNoVisits;
  static const LevelHistory::Rings kNoRings;
  std::vector<TargetSpikes::State> targets;
  targets.reserve(targets_.size());
  for (const TargetSpikes& strip : targets_) targets.push_back(strip.save(closed_));
  return {kNoVisits, encode(std::tie(sources_.save(), targets, modulator_ ? modulator_->save() : kNoRings,
                                     unreported_))};
}

void OwnProjection::load(State saved, Tick tick) {
  auto [sources, targets, rings, unreported] = decode<Saved>(saved.second);
  sources_.load(std::move(sources), tick);
  MYELIN_WELL_FORMED(targets.size() == targets_.size());
  for (std::size_t strip = 0; strip < targets.size(); ++strip)
    targets_[strip].load(targets[strip], tick, sources_.start());
  if (modulator_) modulator_->load(std::move(rings), tick);
  unreported_ = unreported;
  closed_ = tick;
  pass_ = Pass::kPreview;
  for (Plan& stale : plans_) stale.tick.reset();
  // What is wrong with the initial values is found only once.
  if (tick > sources_.start()) rule_.clear_faults();
}

}  // namespace

std::unique_ptr<ChangingProjection> own_projection(const TargetPart& part, std::uint32_t index,
                                                   PlasticSynapses synapses) {
  return std::make_unique<OwnProjection>(part, index, std::move(synapses));
}

}  // namespace myelin::engine
