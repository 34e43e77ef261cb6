#include "engine/plasticity/learning.h"

#include <atomic>

#include "base/codec.h"
#include "base/errors.h"
#include "base/hash.h"
#include "engine/numerics.h"
#include "engine/plasticity/own/own_projection.h"
#include "engine/plasticity/plastic_projection.h"
#include "engine/plasticity/weight_bands.h"
#include "engine/wiring/synapse_lister.h"

namespace myelin::engine {
namespace {

constexpr Cost kPlanningCost = 70;  // for a row

}  // namespace

void Learning::add(const TargetPart& part, std::uint32_t projection, std::span<const Bundle> bundles,
                   LearntState& learnt, Parallel& parallel) {
  if (bundles.empty() || is_empty(part.layout.own_among(bundles.front().targets))) return;
  part_.emplace(part);
  own_threads_ = part.threads;
  carries_ = part.numerics == 1 ? SumSpace::Carries::kOneByOne : SumSpace::Carries::kCounted;
  const Projection& spec = part.model.projections[projection];
  if (spec.to.scattered) scattered_.emplace(projection, spec.to);
  for (const std::span<const Bundle> group : group_bundles(spec, bundles, part.numerics)) {
    PlasticSynapses synapses(spec, group, part.layout, part.numerics, part.threads, parallel);
    projections_
        .emplace_back(spec.plasticity.value().own
                          ? own_projection(part, projection, std::move(synapses))
                          : std::make_unique<PlasticProjection>(part, projection, std::move(synapses)))
        ->share_with(learnt);
  }
  for (Stage& stage : stages_) stage.sums.resize(projections_.size());
}

void Learning::amend(const ProjectionChange& change, const Amendment& after) {
  std::vector<const PlasticSynapses*> groups;
  for (const auto& projection : projections_) {
    if (projection->index() == change.projection) groups.push_back(&projection->synapses());
  }
  for (const auto& projection : projections_) {
    if (projection->index() == change.projection) projection->amend(change, after, groups);
  }
  amends_ = true;
}

void Learning::settle(Tick tick, const Intake& no_intake) {
  static const ProjectionChange kNoChange;
  for (const auto& projection : projections_) {
    if (!part_.value().model.projections[projection->index()].learns()) continue;
    projection->amend(kNoChange, projection->amendment(), {});
    amends_ = true;
  }
  if (amends_) MYELIN_CHECK(open(tick, no_intake, 1, false) == 0);
}

void Learning::begin_anew(Tick tick, LearntState& learnt) {
  learnt = {};
  for (auto& projection : projections_) {
    part_.value().first_tick = tick;
    projection = std::move(*projection).begin_anew(part_.value());
    projection->share_with(learnt);
  }
}

void Learning::restore(std::uint32_t projection, const Amendment& amendment,
                       std::span<const std::uint32_t> set_weights) {
  for (const auto& each : projections_) {
    if (each->index() != projection) continue;
    each->restore(amendment);
    if (amendment.largest_set) each->load_set_weights(set_weights);
  }
  MYELIN_WELL_FORMED(set_weights.empty());
}

std::vector<std::uint32_t> Learning::set_weights(std::uint32_t projection) const {
  std::vector<std::uint32_t> weights;
  for (const auto& each : projections_) {
    if (each->index() == projection) each->append_set_weights(weights);
  }
  return weights;
}

std::size_t Learning::open(Tick tick, const Intake& intake, unsigned threads, bool sending) {
  if (empty()) return 0;
  tick_ = tick;
  threads_ = threads;
  sending_ = sending;
  tally_ = {};
  for (const auto& projection : projections_) projection->open(tick, intake);
  return begin(Pass::kLearning);
}

std::size_t Learning::begin(Pass pass) {
  pass_ = pass;
  Stage& now = stage();
  now.cost = now.planning = 0;
  now.units.clear();
  for (const auto& projection : projections_) {
    projection->begin(pass, tick_, sending_);
    now.units.push_back(projection->unit_sent());
    if (pass == Pass::kLearning) now.planning += kPlanningCost * projection->load_of(0).items;
    for (std::uint32_t strip = 0; strip < projection->synapses().strips; ++strip)
      now.cost += projection->load_of(strip).cost;
  }
  now.count = now.cost == 0 ? 0 : std::clamp<Cost>(now.cost / kWorthAPiece, 1, most_pieces());
  // Planning then has a piece to itself, and the others end where strips do.
  if (now.planning > 0 && now.count > 2 && own_threads_ < threads_) now.planning = now.cost / (now.count - 1);
  while (now.pieces.size() < now.count) now.pieces.emplace_back();
  static std::atomic<std::uint64_t> passes = 0;
  now.number = now.count > 1 ? ++passes : 0;
  if (now.count > 1) return now.count;
  if (now.count == 1) visit(0);
  if (pass == Pass::kLearning) take_spikes();
  return proceed();
}

// With several for each thread, a slow one leaves work for the others. Where other modules do that, strips
// are cut as seldom as may be, since each thread in a strip needs all its records, and sums of its own.
std::size_t Learning::most_pieces() const {
  const std::size_t several_each = threads_ == 1 ? 1 : 4 * std::size_t{threads_};
  if (own_threads_ >= threads_) return several_each;
  std::size_t pieces = pass_ == Pass::kLearning ? 1 : 0;
  for (const auto& projection : projections_) {
    for (std::uint32_t strip = 0; strip < projection->synapses().strips; ++strip) {
      const Cost sharing = cost_of_sharing(projection->synapses().slots_of_strip(strip).size());
      pieces += std::max<Cost>(projection->load_of(strip).cost / (kWorthAPiece + 8 * sharing), 1);
    }
  }
  return std::min(pieces, several_each);
}

void Learning::take_spikes() {
  for (const auto& projection : projections_) tally_.checksum += projection->take_spikes(tick_);
}

void Learning::work(std::size_t piece) {
  const FloatMode mode;
  if (pass_ == Pass::kLearning && piece == 0) {
    take_spikes();
    for (const auto& projection : projections_) projection->plan_ahead(tick_);
  }
  visit(piece);
}

// A thread goes on with those of its last piece, since further sums would have to be cleared and joined.
Learning::Piece& Learning::results_for(std::size_t piece) {
  thread_local std::uint64_t last_pass = 0;
  thread_local std::size_t first_piece = 0;
  Piece& own = stage().pieces[piece];
  own.space.begin();
  own.tally = {};
  own.strips.clear();
  if (stage().count == 1) return own;
  if (std::exchange(last_pass, stage().number) != stage().number) first_piece = piece;
  return stage().pieces[first_piece];
}

StripSums Learning::sums_in(Piece& piece, const BegunStrip& wanted) const {
  auto begun = std::ranges::find_if(piece.strips, [&](const BegunStrip& each) {
    return each.place == wanted.place && each.band == wanted.band;
  });
  if (begun == piece.strips.end()) begun = piece.strips.insert(begun, wanted);
  const auto [index, strip] = wanted.place;
  const PlasticSynapses& synapses = projections_[index]->synapses();
  const NeuronRange slots = synapses.slots_of_strip(strip);
  if (begun->sums == nullptr)
    begun->sums = &piece.space.open(index, {slots.first / kLanes * kLanes, slots.last});
  PartialSums& part = *begun->sums;
  part.touched = overlap(slots, synapses.own_slots);
  return {part.sums + slots.first % kLanes, slots.first, part.carries, piece.nothing, part.touched};
}

void Learning::visit(std::size_t piece) {
  Piece& results = results_for(piece);
  Portion portion(stage().planning + stage().cost, piece, stage().count);
  portion.take({0, stage().planning});
  for (std::uint32_t index = 0; const auto& projection : projections_) {
    for (std::uint32_t strip = 0; strip < projection->synapses().strips; ++strip) {
      const NeuronRange rows = portion.take(projection->load_of(strip));
      if (is_empty(rows)) continue;
      const std::pair place(index, strip);
      if (std::ranges::find(results.strips, place, &BegunStrip::place) == results.strips.end()) {
        results.strips.push_back({place});
        projection->warm(strip, rows.size());
      }
      const auto sums_of = [&](std::uint32_t band) { return sums_in(results, {place, band}); };
      results.tally.add(projection->visit(strip, rows, std::cref(sums_of)));
    }
    ++index;
  }
}

std::size_t Learning::proceed() {
  const FloatMode mode;
  Stage& done = stage();
  for (auto& bands : done.sums) {
    for (auto& [band, sums] : bands) sums.clear();
  }
  for (std::size_t index = 0; index < done.count; ++index) {
    const Piece& piece = done.pieces[index];
    for (const auto& [place, band, part] : piece.strips) {
      if (part != nullptr) done.sums[place.first][band].push_back(part);
    }
    tally_.add(piece.tally);
  }
  if (pass_ != Pass::kPreview) return begin(std::exchange(amends_, false) ? Pass::kAmending : Pass::kPreview);
  for (const auto& projection : projections_) projection->end_visits(tick_);
  return 0;
}

void Learning::deliver(Tick lag, NeuronRange slots, SumSpace& space, CellState& state) const {
  const Stage& done = stages_[static_cast<std::size_t>(lag == 0 ? Pass::kPreview : Pass::kLearning)];
  for (std::size_t index = 0; const auto& projection : projections_) {
    const Bundle& shape = projection->synapses().shape;
    const std::optional<float> unit = done.units[index];
    for (const auto& band : done.sums[index]) {
      state.for_each_inlet(shape.receptors, unit ? shape.weights.inhibitory : band_inhibits(band.first),
                           slots, [&](NeuronRange some, std::span<const Inlet> inlets) {
                             space.fold(band.second, some, unit ? *unit : unit_of_band(band.first), inlets,
                                        carries_);
                           });
    }
    ++index;
  }
}

void Learning::close(NeuronRange slots, std::span<const NeuronId> fired) {
  for (const auto& projection : projections_) projection->close(tick_, slots, fired);
}

std::uint64_t Learning::close() {
  if (empty()) return 0;
  for (const auto& projection : projections_) projection->end_tick(tick_);
  written_ =
      hash({reinterpret_cast<const std::uint8_t*>(&tally_.checksum), sizeof tally_.checksum}, written_);
  return tally_.events;
}

void Learning::for_each_synapse(std::uint32_t projection, NeuronRange sources, Tick tick,
                                const std::function<void(std::span<const Synapse>)>& visit) const {
  const auto found = std::ranges::find(projections_, projection, &ChangingProjection::index);
  if (found == projections_.end()) return;
  const auto scattered = scattered_.find(projection);
  visit_in_batches(overlap(sources, {0, (*found)->synapses().shape.sources.size()}), visit,
                   [&](NeuronId source, std::vector<Synapse>& synapses) {
                     const FloatMode mode;
                     const std::size_t before = synapses.size();
                     for (auto band = found; band != projections_.end() && (*band)->index() == projection;
                          ++band)
                       (*band)->append_synapses(source, tick, synapses);
                     if (scattered != scattered_.end())
                       count_within(scattered->second, std::span(synapses).subspan(before));
                   });
}

std::pair<Digest, std::vector<ChangingProjection::StateView>> Learning::save() const {
  std::vector<ChangingProjection::StateView> states;
  states.reserve(projections_.size());
  for (const auto& projection : projections_) states.push_back(projection->save());
  return {written_, std::move(states)};
}

void Learning::load(State saved, Tick tick) {
  auto& [written, states] = saved;
  MYELIN_WELL_FORMED(states.size() == projections_.size());
  written_ = written;
  for (std::size_t index = 0; index < states.size(); ++index)
    projections_[index]->load(std::move(states[index]), tick);
}

void Learning::take_over(const Learning& former, std::span<const std::optional<std::uint32_t>> origins,
                         Tick tick) {
  written_ = former.written_;
  std::map<std::uint32_t, std::size_t> taken;  // of each projection's groups
  for (const auto& projection : projections_) {
    const std::optional<std::uint32_t> origin = origins[projection->index()];
    if (!origin) continue;
    ChangingProjection& source = *std::ranges::lower_bound(former.projections_, *origin, {},
                                                           &ChangingProjection::index)[taken[*origin]++];
    LearntState from;
    LearntState to;
    source.share_with(from);
    projection->share_with(to);
    Bytes learnt;
    from.append_to(learnt);
    to.load(learnt);
    projection->load(source.save(), tick);
  }
}

std::vector<std::uint32_t> Learning::last_arrivals(std::uint32_t projection, Tick tick) const {
  const auto found = std::ranges::find(projections_, projection, &ChangingProjection::index);
  return found == projections_.end() ? std::vector<std::uint32_t>() : (*found)->last_arrivals(tick);
}

void Learning::keep_input_of(const std::function<bool(std::uint32_t)>& is_wanted) {
  for (std::size_t index = 0; index < projections_.size(); ++index) {
    if (is_wanted(projections_[index]->index())) continue;
    for (Stage& stage : stages_) stage.sums[index].clear();
  }
}

Digest Learning::digest(Digest before) const {
  return empty() ? before : hash(bytes_of(std::vector{written_}), before);
}

}  // namespace myelin::engine
