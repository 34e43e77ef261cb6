#include "engine/plasticity/own/synapse_batch.h"

namespace myelin::engine {
namespace {

// Calls write(index, place_of(index)). A processor may let no load pass a store whose address it does not
// know yet, so the places of several are found first.
[[gnu::always_inline]] inline void scatter(std::size_t count, const auto& place_of, const auto& write) {
  constexpr std::size_t kAtOnce = 8;
  std::size_t first = 0;
  for (; first + kAtOnce <= count; first += kAtOnce) {
    std::array<decltype(place_of(0)), kAtOnce> places;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kAtOnce; ++index) places[index] = place_of(first + index);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kAtOnce; ++index) write(first + index, places[index]);
  }
  for (; first < count; ++first) write(first, place_of(first));
}

}  // namespace

void BandedSums::open(std::uint32_t band) {
  const StripSums opened = sums_of_(band);
  sums_[band] = opened.sums;
  carries_[band] = &opened.carries;
  first_slot_ = opened.first_slot;
}

bool BandedSums::add(const std::uint32_t* targets, std::span<const double> weights) {
  BandedWeights split;
  const bool finite = split_into_bands(weights, split);
  const auto sums_of = [&](std::uint32_t band) {
    if (sums_[band] == nullptr) [[unlikely]]
      open(band);
    return sums_[band];
  };
  const auto add_to = [&](std::uint32_t& sum, std::uint32_t size, std::size_t lane) {
    if ((sum += size) <= INT32_MAX) [[likely]]
      return;
    sum &= INT32_MAX;
    carries_[split.bands[lane]]->push_back(first_slot_ + targets[lane]);
  };
  if (split.bands.front() != 0) {
    scatter(
        weights.size(),
        [&, sums = sums_of(split.bands.front())](std::size_t lane) { return sums + targets[lane]; },
        [&](std::size_t lane, std::uint32_t* sum) { add_to(*sum, split.usual_sizes[lane], lane); });
  }
  scatter(
      split.unusual_count,
      [&](std::size_t index) {
        return sums_of(split.bands[split.unusual[index]]) + targets[split.unusual[index]];
      },
      [&](std::size_t index, std::uint32_t* sum) {
        add_to(*sum, split.sizes[split.unusual[index]], split.unusual[index]);
      });
  return finite;
}

SynapseBatch::SynapseBatch(const Terms& terms, std::uint32_t strip)
    : terms_(terms),
      programs_(terms.rule.programs(terms.learns).of(Side::kSynapse)),
      targets_(terms.targets[strip]),
      first_slot_(terms.synapses.slots_of_strip(strip).first),
      memory_([]() -> Memory& {
        thread_local Memory memory;
        return memory;
      }()) {
  const RuleLayout& layout = terms.rule.layout;
  std::transform_exclusive_scan(layout.by_side.begin(), layout.by_side.end(), first_columns_.begin(),
                                std::size_t{0}, std::plus(), std::ranges::size);
  memory_.columns.grow(layout.sides.size() * kStride);
  clear();
}

void SynapseBatch::clear() {
  memory_.pieces.clear();
  size_ = 0;
}

std::uint32_t SynapseBatch::add(const RowVisit& visit, std::uint32_t place, std::uint32_t count) {
  count = std::min(count, kCapacity - size_);
  memory_.pieces.push_back({visit, place, {size_, size_ + count}});
  std::uint32_t* const targets = &memory_.targets[size_];
  widen_targets(targets, count, &terms_.synapses.targets[place]);
  for (std::uint32_t index = 0; terms_.synapses.has_far_targets() && index < count; ++index)
    targets[index] = terms_.synapses.target(place + index);
  for (std::uint32_t index = 0; const Buffer<double>& values : terms_.values.columns)
    std::copy_n(&values[place], count, column(Side::kSynapse, index++) + size_);
  size_ += count;
  return count;
}

void SynapseBatch::fill_source_values(const RuleProgram& program, std::uint32_t set) const {
  const std::uint32_t width = terms_.rule.layout.width(Side::kSource);
  for (std::uint32_t index = 0; index < width; ++index) {
    if (!program.reads_column(Side::kSource, index)) continue;
    double* const values = column(Side::kSource, index);
    for (const Piece& piece : memory_.pieces)
      fill_lanes(values + piece.lanes.first, piece.lanes.size(), piece.visit.values[set * width + index]);
  }
}

void SynapseBatch::line_up(Tick tick) const {
  const std::uint32_t end = targets_.first_of(tick);
  for (const auto& [visit, place, lanes] : memory_.pieces) {
    const Tick from = std::max(visit.from, terms_.earliest);
    fill_lanes(ages(Side::kSynapse) + lanes.first, lanes.size(), tick - from);
    fill_lanes(ages(Side::kSource) + lanes.first, lanes.size(), tick - visit.from);
    fill_lanes(&memory_.spans[lanes.first], lanes.size(), end - targets_.first_of(from));
    if (terms_.values.draws()) std::iota(&memory_.places[lanes.first], &memory_.places[lanes.last], place);
  }
  if (terms_.modulator == nullptr || terms_.modulator->has_one_channel()) return;
  for (std::uint32_t lane = 0; lane < size_; ++lane)
    memory_.rings[lane] = terms_.modulator->ring_of(first_slot_ + memory_.targets[lane]);
}

void SynapseBatch::read_targets(Tick tick, bool with_values) const {
  memory_.destinations.clear();
  for (const std::uint32_t index : targets_.shown()) {
    if (with_values) memory_.destinations.push_back(column(Side::kTarget, index));
  }
  read_links(
      targets_.records(), {memory_.targets.data(), size_},
      {memory_.linked.data(), ages(Side::kTarget), memory_.destinations, static_cast<std::uint32_t>(tick)});
}

void SynapseBatch::find_rounds(Tick tick) const {
  const std::uint32_t last = targets_.first_of(tick) - 1;
  std::uint32_t* const linked = memory_.linked.data();
  // A spike of the visit's own tick comes after it.
  skip_newer(targets_.spikes(), last, {linked, size_});
  memory_.noted.resize(std::max(memory_.noted.size(), targets_.noted().size()));
  std::vector<std::uint32_t>& ends = memory_.round_ends;
  ends.assign(1, 0);
  for (std::uint32_t count = size_; count > 0;) {
    const std::uint32_t first = ends.back();
    for (Buffer<std::uint32_t>& member : memory_.missed) member.grow(first + count);
    memory_.destinations.clear();
    for (Buffer<double>& values : std::span(memory_.noted).first(targets_.noted().size())) {
      values.grow(first + count);
      memory_.destinations.push_back(&values[first]);
    }
    LaneSpikes later{memory_.lanes.data(), nullptr, memory_.spans.data()};
    if (ends.size() > 1) later = memory_.missed_from(first - count);
    const LaneSpikes round = memory_.missed_from(first);
    count = keep_missed({later.lanes, linked, later.spans}, count, last, round);
    ends.push_back(first + count);
    read_links(targets_.spikes(), {round.spikes, count},
               {linked, memory_.spike_ages(first), memory_.destinations, static_cast<std::uint32_t>(tick)});
  }
}

// Those of one tile of a program: of some lanes of a round, or of neighbouring lanes at the visit's end.
class SynapseBatch::Events {
 public:
  static constexpr std::array<std::uint32_t, kTileSlots> kZeros{};

  Events(Tick end, std::uint32_t count_of_repeat) : tick(end), repeat(count_of_repeat) {}

  // `lanes` and `ages` are by index, and null at the visit's end.
  void move_to(NeuronRange indices, const std::uint32_t* lanes, const std::uint32_t* ages) {
    if (count > 0 && indices.first == first_) return;
    first_ = indices.first;
    count = indices.size();
    lanes_ = lanes == nullptr ? nullptr : lanes + first_;
    own_ages = ages == nullptr ? kZeros.data() : ages + first_;
    gathered_ = 0;
  }
  // For each event, from an array by lane.
  const std::uint32_t* words(const std::uint32_t* by_lane) {
    if (lanes_ == nullptr) return by_lane + first_;
    const auto known = std::find(sources_.begin(), sources_.begin() + gathered_, by_lane);
    std::uint32_t* const to = copies_.at(known - sources_.begin()).data();
    if (known != sources_.begin() + gathered_) return to;
    sources_[gathered_++] = by_lane;
    const std::span lanes(lanes_, count);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < lanes.size(); ++index) to[index] = by_lane[lanes[index]];
    return to;
  }
  void read(const double* by_lane, double* to) const {
    lanes_ == nullptr ? void(std::copy_n(by_lane + first_, count, to))
                      : look_up_lanes(by_lane, {lanes_, count}, to);
  }

  const Tick tick;  // at which the visit ends
  const std::uint32_t repeat;
  std::uint32_t count = 0;
  const std::uint32_t* own_ages = nullptr;

 private:
  static constexpr std::size_t kMostArrays = 4;  // two sides' ages, rings and places

  std::uint32_t first_ = 0;
  const std::uint32_t* lanes_ = nullptr;
  std::size_t gathered_ = 0;
  std::array<const std::uint32_t*, kMostArrays> sources_{};
  std::array<std::array<std::uint32_t, kTileSlots>, kMostArrays> copies_;
};

void SynapseBatch::read(const RuleInput& input, Events& events, double* to) const {
  const std::uint32_t* const zeros = Events::kZeros.data();
  const LevelHistory* const modulator = terms_.modulator;
  const auto from_ring = [&](const double* ring, const std::uint32_t* ring_ages) {
    const std::uint32_t* const rings =
        modulator->has_one_channel() ? zeros : events.words(memory_.rings.data());
    look_up_lanes(ring,
                  {static_cast<std::uint32_t>(events.tick), zeros, ring_ages, modulator->last_place(), rings},
                  events.count, to);
  };
  switch (input.kind) {
    using enum RuleInput::Kind;
    case kValue:
      return events.read(column(input.side, input.index), to);
    case kFactor: {
      const std::uint32_t* const stored = events.words(ages(input.side));
      if (events.own_ages == zeros) return look_up_lanes(input.table, {stored, events.count}, to);
      return look_up_lanes(input.table, {0, stored, events.own_ages, UINT32_MAX, zeros}, events.count, to);
    }
    case kTime:
      for (const std::uint32_t age : std::span(events.own_ages, events.count))
        *to++ = terms_.rule.time_of(events.tick - age);
      return;
    case kLevel:
      return from_ring(modulator->levels(), events.own_ages);
    case kIntegral:
      return from_ring(modulator->integral(input.index, terms_.learns), events.own_ages);
    case kEarlierIntegral:
      return from_ring(modulator->integral(input.index, terms_.learns), events.words(ages(input.side)));
    case kDraw:
      for (const std::uint32_t* place = events.words(memory_.places.data());
           const std::uint32_t age : std::span(events.own_ages, events.count))
        *to++ = terms_.values.draw(*place++, events.tick - age, input.index, events.repeat);
  }
}

void SynapseBatch::replay(NeuronRange round, Tick tick) const {
  const LaneSpikes missed = memory_.missed_from(round.first);
  const std::uint32_t* const spike_ages = memory_.spike_ages(round.first);
  Events events(tick, 0);
  programs_.on_post.run(
      round.size(),
      [&](const RuleInput& input, NeuronRange indices, double* to) {
        events.move_to(indices, missed.lanes, spike_ages);
        if (input.side != Side::kTarget) return read(input, events, to);
        const std::vector<std::uint32_t>& noted = targets_.noted();
        const Buffer<double>& values = memory_.noted[std::ranges::find(noted, input.index) - noted.begin()];
        std::copy_n(&values[round.first + indices.first], indices.size(), to);
      },
      [&](std::uint32_t changed, NeuronRange indices, const double* from) {
        scatter(
            indices.size(),
            [values = column(Side::kSynapse, changed),
             lanes = missed.lanes + indices.first](std::size_t index) { return values + lanes[index]; },
            [=](std::size_t index, double* value) { *value = from[index]; });
      });
  if (programs_.idle.columns().empty()) return;
  scatter(
      round.size(), [&, all = ages(Side::kSynapse)](std::size_t index) { return all + missed.lanes[index]; },
      [=](std::size_t index, std::uint32_t* age) { *age = spike_ages[index]; });
}

void SynapseBatch::run_at_end(const RuleProgram& program, Tick tick, std::uint32_t repeat,
                              BandedSums* sums) const {
  Events events(tick, repeat);
  program.run(
      size_,
      [&](const RuleInput& input, NeuronRange lanes, double* to) {
        events.move_to(lanes, nullptr, nullptr);
        read(input, events, to);
      },
      [&](std::uint32_t changed, NeuronRange lanes, const double* from) {
        if (changed != RuleProgram::kSent) {
          std::copy_n(from, lanes.size(), column(Side::kSynapse, changed) + lanes.first);
        } else if (sums != nullptr && !sums->add(&memory_.targets[lanes.first], {from, lanes.size()})) {
          terms_.rule.note_fault(Side::kSynapse, changed);
        }
      });
}

void SynapseBatch::advance(Tick tick, std::uint32_t spikes, BandedSums* sums) {
  line_up(tick);
  const bool replays = programs_.follows_targets;
  if (replays || (spikes > 0 && programs_.on_pre.reads(RuleInput::Kind::kValue, Side::kTarget)))
    read_targets(tick, spikes > 0);
  if (replays) {
    find_rounds(tick);
    fill_source_values(programs_.on_post, 0);
    const std::vector<std::uint32_t>& ends = memory_.round_ends;
    for (std::size_t round = ends.size() - 1; round-- > 0;) replay({ends[round], ends[round + 1]}, tick);
  }
  if (spikes == 0) run_at_end(programs_.idle, tick, 0, nullptr);
  for (std::uint32_t repeat = 0; repeat < spikes; ++repeat) {
    if (repeat == 1) fill_lanes(ages(Side::kSynapse), size_, 0);
    fill_source_values(programs_.on_pre, 1 + repeat);
    run_at_end(programs_.on_pre, tick, repeat, sums);
  }
}

std::uint32_t SynapseBatch::store(OwnSynapses& values) const {
  std::uint32_t checksum = 0;
  for (const std::uint32_t changed : programs_.changing) {
    const double* const from = column(Side::kSynapse, changed);
    const Inspection found = inspect({from, size_});
    checksum += found.checksum * (2 * changed + 1);
    if (!found.is_finite) terms_.rule.note_fault(Side::kSynapse, changed);
    for (const auto& [visit, place, lanes] : memory_.pieces)
      std::copy_n(from + lanes.first, lanes.size(), &values.columns[changed][place]);
  }
  return checksum;
}

}  // namespace myelin::engine
