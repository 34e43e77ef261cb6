#include "engine/plasticity/visits.h"

#include "base/errors.h"

namespace myelin::engine {
namespace {

void clear(Visits::Past& past) {
  std::apply([](auto&... columns) { (columns.clear(), ...); }, past.fields());
}

}  // namespace

Visits::Visits(const RuleContext& context, PlasticityRule& rule)
    : rule_(rule),
      settling_(rule.settling),
      changes_weights_(context.plasticity.changes_weights()),
      precision_(context.synapses.precision),
      shape_(context.synapses.shape),
      feed_(context.projection.from, context.origins_of(context.projection.from), shape_.min_delay),
      state_{std::vector<Tick>(shape_.sources.size()), precision_.zeros(shape_.sources.size()),
             std::vector<Past>(shape_.rows_per_source + 1), std::vector<Past>(shape_.rows_per_source + 1)},
      unsettled_(settling_.period) {}

void Visits::append(Past& past, std::uint32_t source, Tick last_spike, double trace) const {
  past.sources.push_back(source);
  past.last_spikes.push_back(last_spike);
  precision_.append(past.traces, trace);
}

std::uint32_t Visits::open(Tick tick) {
  const std::span<const std::uint32_t> fired = feed_.fired(tick - shape_.min_delay);
  std::vector<std::uint32_t>& unsettled = unsettled_[tick % settling_.period];
  for (const std::span<const std::uint32_t> sources : {fired, std::span<const std::uint32_t>(unsettled)}) {
    for (const std::uint32_t source : sources) {
      __builtin_prefetch(&state_.last_spikes[source]);
      __builtin_prefetch(&state_.traces[source * precision_.width()]);
    }
  }
  Past& spiking = state_.spiking[place_of(tick)];
  Past& settling = state_.settling[place_of(tick)];
  clear(spiking);
  clear(settling);
  std::uint32_t checksum = 0;
  for (const std::uint32_t source : fired) {
    const Tick last = std::exchange(state_.last_spikes[source], tick);
    double trace = trace_of(source);
    const double found = rule_.fire(source, tick, tick - last, trace);
    precision_.set(state_.traces, source, trace);
    append(spiking, source, last, found);
    checksum += checksum_of(precision_.bits_of(found), dither_seed(source, tick));
  }
  std::erase_if(unsettled, [&](std::uint32_t source) {
    const Tick age = tick - state_.last_spikes[source];
    if (age == 0 || age % settling_.period != 0) return true;
    append(settling, source, state_.last_spikes[source], trace_of(source));
    if (age >= settling_.lifetime) precision_.set(state_.traces, source, 0);
    return age >= settling_.lifetime;
  });
  if (settling_.lifetime > 0) {
    const auto middle = unsettled.insert(unsettled.end(), fired.begin(), fired.end());
    std::inplace_merge(unsettled.begin(), middle, unsettled.end());
    unsettled.erase(std::ranges::unique(unsettled).begin(), unsettled.end());
  }
  note_filled(tick);
  return checksum;
}

void Visits::note_filled(Tick tick) {
  for (const bool spiking : {false, true}) {
    const std::vector<Past>& ring = spiking ? state_.spiking : state_.settling;
    std::deque<Tick>& filled = filled_[spiking ? 1 : 0];
    if (!filled.empty() && filled.back() <= tick - std::ssize(ring)) filled.pop_back();
    if (!ring[place_of(tick)].sources.empty()) filled.push_front(tick);
  }
}

// Up to the visit that the first row has at `tick`, for the row that is `later`.
Stretch Visits::stretch_of(std::uint32_t source, Tick later, Tick tick, Tick last_spike, double trace) const {
  const bool is_settled = trace == 0 || last_spike >= tick;
  const Tick from = is_settled ? tick : last_spike + round_down(tick - 1 - last_spike, settling_.period);
  return {from + later, tick + later, false, last_spike + later, trace, source, shape_.min_delay + later};
}

void Visits::cut_at_amendment(Stretch& stretch) const {
  if (!amended_) return;
  const Tick reached = rule_.present(*amended_, stretch.delay);
  if (stretch.from >= reached) return;
  stretch.from = std::min(reached, stretch.to);
  stretch.follows_amendment = reached <= stretch.to;
  if (stretch.ends_in_spike) stretch.overtaken_by = std::max<Tick>(reached - stretch.to, 0);
}

void Visits::list(Tick tick, bool spiking, std::vector<DueRow>& rows) const {
  for (const Tick first : filled_[spiking ? 1 : 0]) {
    if (first > tick || tick - first >= shape_.rows_per_source) continue;
    const auto later = static_cast<std::uint32_t>(tick - first);
    const Past& past = (spiking ? state_.spiking : state_.settling)[place_of(first)];
    for (std::size_t index = 0; index < past.sources.size(); ++index) {
      const std::uint32_t source = past.sources[index];
      const double trace = precision_.at(past.traces, index);
      // A synapse is written once in a pass, so one visit takes all of a source's spikes.
      if (index > 0 && past.sources[index - 1] == source) {
        ++rows.back().stretch.repeats;
        if (!changes_weights_) rows.back().stretch.trace += trace;  // the shares that they release
        continue;
      }
      rows.push_back({source * shape_.rows_per_source + later,
                      stretch_of(source, later, first, past.last_spikes[index], trace)});
      rows.back().stretch.ends_in_spike = spiking;
      cut_at_amendment(rows.back().stretch);
    }
  }
}

std::array<Stretch, 2> Visits::until_present(std::uint32_t row, Tick tick, bool is_open) const {
  const std::uint32_t source = row / shape_.rows_per_source;
  const Tick later = row % shape_.rows_per_source;
  const Tick due = tick - 1 - later;
  std::array<Stretch, 2> stretches = {
      stretch_of(source, later, due, 0, 0),
      stretch_of(source, later, due + 1, state_.last_spikes[source], trace_of(source))};
  // Visits that have not got to this row yet know what came before them.
  for (Tick first = is_open ? tick : tick - 1; first >= due; --first) {
    for (const bool spiking : {false, true}) {
      const Past& past = (spiking ? state_.spiking : state_.settling)[place_of(first)];
      const auto found = std::ranges::equal_range(past.sources, source);
      if (found.empty()) continue;
      const std::size_t index = found.begin() - past.sources.begin();
      Stretch& stretch = stretches[first == due ? 0 : 1];
      stretch = stretch_of(source, later, std::min(first, due + 1), past.last_spikes[index],
                           precision_.at(past.traces, index));
      stretch.ends_in_spike = spiking && first == due;
      stretch.repeats = stretch.ends_in_spike ? found.size() - 1 : 0;
    }
  }
  if (stretches[1].trace != 0) stretches[1].to = rule_.present(tick, stretches[1].delay);
  for (Stretch& stretch : stretches) cut_at_amendment(stretch);
  stretches[1].ends_in_amendment = is_open;
  return stretches;
}

void Visits::load(State saved, Tick tick) {
  const std::size_t sources = shape_.sources.size();
  const auto are_sound = [&](const std::vector<Tick>& last_spikes, const Bytes& traces, std::size_t size) {
    return last_spikes.size() == size &&
           std::ranges::all_of(last_spikes, [&](Tick last) { return last >= 0 && last <= tick; }) &&
           precision_.are_sound(traces, size, 1e6);
  };
  MYELIN_WELL_FORMED(are_sound(saved.last_spikes, saved.traces, sources));
  for (const std::vector<Past>* ring : {&saved.spiking, &saved.settling}) {
    MYELIN_WELL_FORMED(ring->size() == state_.spiking.size());
    for (const Past& past : *ring) {
      MYELIN_WELL_FORMED(are_sound(past.last_spikes, past.traces, past.sources.size()));
      MYELIN_WELL_FORMED(
          std::ranges::all_of(past.sources, [&](std::uint32_t source) { return source < sources; }));
    }
  }
  state_ = std::move(saved);
  filled_ = {};
  for (Tick past = tick - std::ssize(state_.spiking); past < tick; ++past) note_filled(past);
  for (std::vector<std::uint32_t>& unsettled : unsettled_) unsettled.clear();
  for (std::uint32_t source = 0; source < sources; ++source) {
    if (trace_of(source) != 0) unsettled_[state_.last_spikes[source] % settling_.period].push_back(source);
  }
}

}  // namespace myelin::engine
