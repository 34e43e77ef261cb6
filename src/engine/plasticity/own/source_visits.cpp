#include "engine/plasticity/own/source_visits.h"

#include <numeric>

#include "base/errors.h"

namespace myelin::engine {
namespace {

std::uint32_t first_set_of(const SourceVisits::Past& past, std::size_t index) {
  return index == 0 ? 0 : past.ends[index - 1];
}

}  // namespace

SourceVisits::SourceVisits(const RuleContext& context, const OwnRule& rule)
    : rule_(rule),
      shape_(context.synapses.shape),
      width_(rule.layout.width(Side::kSource)),
      feed_(context.projection.from, context.origins_of(context.projection.from), shape_.min_delay),
      lanes_(rule, Side::kSource),
      // So the last row begins at the start too. With several rows, the values are at rest until then.
      state_{context.first_tick,
             std::vector<Tick>(shape_.sources.size(), context.first_tick + 1 - shape_.rows_per_source),
             {},
             std::vector<Past>(shape_.rows_per_source + 1)} {
  const std::vector<double> initial = lanes_.initial();
  for (std::size_t source = 0; source < state_.lasts.size(); ++source)
    state_.values.insert(state_.values.end(), initial.begin(), initial.end());
  schedule();
}

// Those that have never fired take turns.
Tick SourceVisits::settling_tick(std::uint32_t source) const {
  const Tick last = state_.lasts[source];
  return last > start() ? last + rule_.period : start() + 1 + source % rule_.period;
}

void SourceVisits::schedule() {
  unsettled_.assign(rule_.period, {});
  for (std::uint32_t source = 0; source < state_.lasts.size(); ++source)
    unsettled_[settling_tick(source) % rule_.period].push_back(source);
}

std::uint32_t SourceVisits::open(Tick tick) {
  const std::span<const std::uint32_t> fired = feed_.fired(tick - shape_.min_delay);
  std::vector<std::uint32_t>& unsettled = unsettled_[tick % rule_.period];
  for (const std::span<const std::uint32_t> sources : {fired, std::span<const std::uint32_t>(unsettled)}) {
    for (const std::uint32_t source : sources) __builtin_prefetch(&state_.lasts[source]);
  }
  Past& past = state_.pasts[place_of(tick)];
  std::apply([](auto&... columns) { (columns.clear(), ...); }, past.fields());
  const auto add = [&](std::uint32_t source, std::uint32_t spikes) {
    if (past.sources.empty() || past.sources.back() != source) {
      __builtin_prefetch(state_.values.data() + source * width_);
      past.ends.push_back(first_set_of(past, past.sources.size()) + 1);
      past.sources.push_back(source);
      past.lasts.push_back(state_.lasts[source]);
    }
    past.ends.back() += spikes;
  };
  auto spike = fired.begin();
  for (const std::uint32_t source : unsettled) {
    if (settling_tick(source) != tick) continue;
    while (spike != fired.end() && *spike <= source) add(*spike++, 1);
    add(source, 0);
  }
  while (spike != fired.end()) add(*spike++, 1);
  if (tick > start()) unsettled = past.sources;
  for (const std::uint32_t source : past.sources) state_.lasts[source] = tick;
  return width_ == 0 || past.sources.empty() ? 0 : follow(past, tick);
}

std::uint32_t SourceVisits::follow(Past& past, Tick tick) {
  const SidePrograms& programs = rule_.programs().of(Side::kSource);
  const auto kept = [&](std::size_t index) { return &state_.values[past.sources[index] * width_]; };
  const auto note = [&](std::size_t index, std::uint32_t set) {
    std::copy_n(kept(index), width_, &past.values[(first_set_of(past, index) + set) * width_]);
  };
  past.values.resize(past.ends.back() * width_);
  firing_.resize(past.sources.size());
  std::iota(firing_.begin(), firing_.end(), 0);
  std::uint32_t checksum = 0;
  for (std::uint32_t set = 0; !firing_.empty();) {
    lanes_.clear();
    for (const std::uint32_t index : firing_) {
      note(index, set);
      lanes_.add(kept(index), tick - past.lasts[index]);
    }
    checksum += lanes_.run(set == 0 ? programs.idle : programs.on_pre, tick);
    for (std::size_t lane = 0; const std::uint32_t index : firing_)
      std::ranges::copy(lanes_.values_of(lane++), kept(index));
    ++set;
    std::erase_if(firing_,
                  [&](std::uint32_t index) { return first_set_of(past, index) + set == past.ends[index]; });
  }
  return checksum;
}

RowVisit SourceVisits::visit_at(const Past& past, std::size_t index, std::uint32_t later) const {
  const std::uint32_t first = first_set_of(past, index);
  return {past.sources[index] * shape_.rows_per_source + later, past.ends[index] - first - 1,
          past.lasts[index] + later, past.values.data() + first * width_};
}

void SourceVisits::list(Tick tick, std::vector<RowVisit>& visits) const {
  visits.clear();
  for (std::size_t later = 0, place = place_of(tick); later < shape_.rows_per_source; ++later) {
    const Past& past = state_.pasts[place];
    for (std::size_t index = 0; index < past.sources.size(); ++index)
      visits.push_back(visit_at(past, index, later));
    place = (place == 0 ? state_.pasts.size() : place) - 1;
  }
  const auto settling =
      std::ranges::stable_partition(visits, [](const RowVisit& each) { return each.spikes > 0; });
  const auto single =
      std::partition(visits.begin(), settling.begin(), [](const RowVisit& each) { return each.spikes > 1; });
  std::ranges::sort(visits.begin(), single, std::greater(), &RowVisit::spikes);
}

void SourceVisits::list_next(std::uint32_t source, Tick tick, Tick newest,
                             std::vector<RowVisit>& visits) const {
  visits.clear();
  RowVisit next{source * shape_.rows_per_source, 0, state_.lasts[source],
                state_.values.data() + source * width_};
  for (std::uint32_t later = 0; later < shape_.rows_per_source; ++later) {
    const Past& past = state_.pasts[place_of(tick - later)];
    const auto found = std::ranges::lower_bound(past.sources, source);
    next.spikes = 0;
    if (tick - later <= newest && found != past.sources.end() && *found == source)
      next = visit_at(past, found - past.sources.begin(), 0);
    visits.push_back({next.row + later, next.spikes, next.from + later, next.values});
  }
}

std::vector<std::uint32_t> SourceVisits::spiking(Tick tick) const {
  const Past& past = state_.pasts[place_of(tick)];
  std::vector<std::uint32_t> sources;
  for (std::size_t index = 0; index < past.sources.size(); ++index) {
    if (visit_at(past, index, 0).spikes > 0) sources.push_back(past.sources[index]);
  }
  return sources;
}

void SourceVisits::load(State saved, Tick tick) {
  const std::size_t sources = shape_.sources.size();
  const auto may_precede = [&](Tick last, Tick visit) {
    return last <= visit && last > saved.start - shape_.rows_per_source &&
           visit <= std::max(last, saved.start) + rule_.period;
  };
  MYELIN_WELL_FORMED(saved.start >= 0 && saved.start <= tick && saved.pasts.size() == state_.pasts.size());
  MYELIN_WELL_FORMED(saved.lasts.size() == sources && saved.values.size() == sources * width_);
  for (std::uint32_t source = 0; const Tick last : saved.lasts) {
    MYELIN_WELL_FORMED(may_precede(last, tick) && (last < tick || tick == saved.start));
    MYELIN_WELL_FORMED(last > saved.start || tick <= saved.start + 1 + source % rule_.period);
    ++source;
  }
  for (Tick first = tick - std::ssize(saved.pasts); first < tick; ++first) {
    const Past& past = saved.pasts[place_of(first)];
    const std::size_t count = past.sources.size();
    MYELIN_WELL_FORMED(past.lasts.size() == count && past.ends.size() == count &&
                       past.values.size() == first_set_of(past, count) * width_);
    for (std::size_t index = 0; index < count; ++index) {
      MYELIN_WELL_FORMED(past.sources[index] < sources && first >= saved.start &&
                         may_precede(past.lasts[index], first));
      MYELIN_WELL_FORMED(past.ends[index] - first_set_of(past, index) - 1 <= limits::kSteps &&
                         past.ends[index] > first_set_of(past, index));
      MYELIN_WELL_FORMED(index == 0 || past.sources[index - 1] < past.sources[index]);
    }
  }
  state_ = std::move(saved);
  schedule();
}

}  // namespace myelin::engine
