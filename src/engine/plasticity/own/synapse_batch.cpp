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
  std::array<std::uint32_t, kTileSlots> bands;
  std::array<std::uint32_t, kTileSlots> sizes;
  const bool finite = split_into_bands(weights, bands.data(), sizes.data());
  scatter(
      weights.size(),
      [&](std::size_t lane) {
        const std::uint32_t band = bands[lane];
        if (sums_[band] == nullptr) [[unlikely]]
          open(band);
        // No branch could foresee the weights that are 0.
        return sums_[band] + (targets[lane] & -std::uint32_t{band != 0});
      },
      [&](std::size_t lane, std::uint32_t* sum) {
        if ((*sum += sizes[lane]) <= INT32_MAX) [[likely]]
          return;
        *sum &= INT32_MAX;
        carries_[bands[lane]]->push_back(first_slot_ + targets[lane]);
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
  if (terms_.modulator == nullptr) return;
  if (terms_.modulator->has_one_channel()) return fill_lanes(memory_.rings.data(), size_, 0);
  for (std::uint32_t lane = 0; lane < size_; ++lane)
    memory_.rings[lane] = terms_.modulator->ring_of(first_slot_ + memory_.targets[lane]);
}

// Here and for the rounds, nothing but a value depends on what is gathered, so that many loads overlap.
void SynapseBatch::read_targets(Tick tick, bool with_values) const {
  const Word* const records = targets_.records();
  const std::size_t words = targets_.record_words();
  const std::uint32_t* const targets = memory_.targets.data();
  std::uint32_t* const newest = memory_.linked.data();
  std::uint32_t* const record_ages = ages(Side::kTarget);
  const std::uint32_t last = targets_.first_of(tick) - 1;
  for (std::size_t first = 0; first < size_; first += kTileSlots) {
    const std::size_t end = std::min<std::size_t>(first + kTileSlots, size_);
#pragma GCC unroll 4
    for (std::size_t lane = first; lane < end; ++lane) {
      const auto [spike, since] = records[targets[lane] * words].link;
      newest[lane] = spike;
      record_ages[lane] = static_cast<std::uint32_t>(tick) - since;
      // One of the visit's own tick comes after it.
      if (static_cast<std::int32_t>(last - spike) < 0) [[unlikely]]
        newest[lane] = targets_.spikes()[(spike & targets_.last_place()) * targets_.spike_words()].link.spike;
    }
    for (std::uint32_t index = 0; with_values && index + 1 < words; ++index) {
      if (!programs_.on_pre.reads_column(Side::kTarget, index)) continue;
      double* const values = column(Side::kTarget, index);
#pragma GCC unroll 4
      for (std::size_t lane = first; lane < end; ++lane)
        values[lane] = records[targets[lane] * words + 1 + index].value;
    }
  }
}

void SynapseBatch::find_rounds(Tick tick) const {
  const Word* const spikes = targets_.spikes();
  const std::size_t words = targets_.spike_words();
  const std::uint32_t last_place = targets_.last_place();
  const std::uint32_t last = targets_.first_of(tick) - 1;
  std::uint32_t* const linked = memory_.linked.data();
  std::vector<std::uint32_t>& ends = memory_.round_ends;
  ends.assign(1, 0);
  for (std::uint32_t count = size_; count > 0;) {
    const std::uint32_t first = ends.back();
    for (Buffer<std::uint32_t>& member : memory_.missed) member.grow(first + count);
    LaneSpikes later{memory_.lanes.data(), nullptr, memory_.spans.data()};
    if (ends.size() > 1) later = memory_.missed_from(first - count);
    const LaneSpikes round = memory_.missed_from(first);
    count = keep_missed({later.lanes, linked, later.spans}, count, last, round);
    ends.push_back(first + count);
    std::uint32_t* const spike_ages = memory_.spike_ages(first);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < count; ++index) {
      const auto [earlier, fired] = spikes[(round.spikes[index] & last_place) * words].link;
      linked[index] = earlier;
      spike_ages[index] = static_cast<std::uint32_t>(tick) - fired;
    }
  }
}

[[gnu::always_inline]] inline void SynapseBatch::read(const RuleInput& input, NeuronRange indices, Tick tick,
                                                      std::uint32_t repeat, const auto& lane_of,
                                                      const auto& age_of, double* to) const {
  const auto each = [&](const auto& value_of) __attribute__((always_inline)) {
#pragma GCC unroll 4
    for (std::size_t index = indices.first; index < indices.last; ++index)
      to[index - indices.first] = value_of(lane_of(index), age_of(index));
  };
  const auto from_ring = [&](const double* ring, const auto& ring_age) __attribute__((always_inline)) {
    each([&, rings = memory_.rings.data(), last = terms_.modulator->last_place()](std::uint32_t lane,
                                                                                  std::uint32_t age) {
      return ring[rings[lane] + ((static_cast<std::uint32_t>(tick) - ring_age(lane, age)) & last)];
    });
  };
  const std::uint32_t* const side_ages = ages(input.side);
  const auto of_event = [](std::uint32_t /*lane*/, std::uint32_t age) { return age; };
  switch (input.kind) {
    using enum RuleInput::Kind;
    case kValue:
      return each([values = column(input.side, input.index)](std::uint32_t lane, std::uint32_t /*age*/) {
        return values[lane];
      });
    case kFactor:
      return each([&, table = input.table](std::uint32_t lane, std::uint32_t age) {
        return table[side_ages[lane] - age];
      });
    case kTime:
      return each([&](std::uint32_t /*lane*/, std::uint32_t age) { return terms_.rule.time_of(tick - age); });
    case kLevel:
      return from_ring(terms_.modulator->levels(), of_event);
    case kIntegral:
      return from_ring(terms_.modulator->integral(input.index, terms_.learns), of_event);
    case kEarlierIntegral:
      return from_ring(terms_.modulator->integral(input.index, terms_.learns),
                       [&](std::uint32_t lane, std::uint32_t /*age*/) { return side_ages[lane]; });
    case kDraw:
      return each([&](std::uint32_t lane, std::uint32_t age) {
        return terms_.values.draw(memory_.places[lane], tick - age, input.index, repeat);
      });
  }
}

void SynapseBatch::replay(NeuronRange round, Tick tick) const {
  const std::size_t words = targets_.spike_words();
  const std::uint32_t last_place = targets_.last_place();
  const LaneSpikes missed = memory_.missed_from(round.first);
  const std::uint32_t* const spike_ages = memory_.spike_ages(round.first);
  programs_.on_post.run(
      round.size(),
      [&](const RuleInput& input, NeuronRange indices, double* to) {
        if (input.side != Side::kTarget) {
          return read(
              input, indices, tick, 0, [=](std::size_t index) { return missed.lanes[index]; },
              [=](std::size_t index) { return spike_ages[index]; }, to);
        }
        const Word* const values = targets_.spikes() + targets_.word_of(input.index);
#pragma GCC unroll 4
        for (std::size_t index = indices.first; index < indices.last; ++index)
          *to++ = values[(missed.spikes[index] & last_place) * words].value;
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
  program.run(
      size_,
      [&](const RuleInput& input, NeuronRange lanes, double* to) {
        if (input.kind == RuleInput::Kind::kValue) {
          std::copy_n(column(input.side, input.index) + lanes.first, lanes.size(), to);
        } else {
          read(input, lanes, tick, repeat, std::identity(), [](std::size_t /*lane*/) { return 0U; }, to);
        }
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
