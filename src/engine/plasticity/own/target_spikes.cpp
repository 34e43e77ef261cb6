#include "engine/plasticity/own/target_spikes.h"

#include <bit>
#include <numeric>

#include "base/errors.h"

namespace myelin::engine {
namespace {

// Of a target, whether the synapses learn or not.
std::vector<std::uint32_t> columns_read(const OwnRule& rule, RuleProgram SidePrograms::* program) {
  std::vector<std::uint32_t> columns;
  for (std::uint32_t column = 0; column < rule.layout.width(Side::kTarget); ++column) {
    const auto reads = [&](bool learns) {
      return (rule.programs(learns).of(Side::kSynapse).*program).reads_column(Side::kTarget, column);
    };
    if (reads(true) || reads(false)) columns.push_back(column);
  }
  return columns;
}

}  // namespace

TargetSpikes::TargetSpikes(const RuleContext& context, const OwnRule& rule, std::uint32_t strip)
    : rule_(rule),
      width_(rule.layout.width(Side::kTarget)),
      first_slot_(context.synapses.slots_of_strip(strip).first),
      own_slots_(overlap(context.synapses.slots_of_strip(strip), context.synapses.own_slots)),
      own_{own_slots_.first - context.synapses.own_slots.first,
           own_slots_.last - context.synapses.own_slots.first},
      shown_(columns_read(rule, &SidePrograms::on_pre)),
      noted_(columns_read(rule, &SidePrograms::on_post)),
      feed_(context.own_targets(context.projection), {context.own}, rule.longest),
      lanes_(rule, Side::kTarget),
      values_(own_.size() * width_),
      records_(place_of(own_.last)),
      spikes_(std::size_t{places_} * spike_words()),
      firsts_(std::bit_ceil<std::size_t>(rule.longest + 2)) {
  const std::vector<double> initial = lanes_.initial();
  for (std::uint32_t target = own_.first; target < own_.last; ++target) {
    own_record(target)->link.spike = UINT32_MAX;
    set_values(target, context.first_tick, initial.data());
  }
}

void TargetSpikes::set_values(std::size_t target, std::uint32_t tick, const double* values) {
  std::copy_n(values, width_, values_of(target));
  Word* word = own_record(target);
  word->link.tick = tick;
  for (const std::uint32_t column : shown_) (++word)->value = values[column];
}

void TargetSpikes::link(Tick tick, std::span<const std::uint32_t> fired) {
  const std::uint32_t oldest = first_of(tick - rule_.longest);
  std::uint32_t next = first_of(tick);
  if (const std::size_t needed = next - oldest + fired.size(); needed > places_) {
    const std::uint32_t last = std::exchange(places_, std::bit_ceil(needed)) - 1;
    const Buffer<Word> before = std::exchange(spikes_, Buffer<Word>(std::size_t{places_} * spike_words()));
    for (std::uint32_t number = oldest; number != next; ++number)
      std::copy_n(&before[std::size_t{number & last} * spike_words()], spike_words(), spike(number));
  }
  for (const std::uint32_t target : fired) {
    prefetch_to_write(own_record(target));
    prefetch_to_write(values_of(target));
  }
  for (const std::uint32_t target : fired) {
    spike(next)->link = {std::exchange(own_record(target)->link.spike, next),
                         static_cast<std::uint32_t>(tick)};
    ++next;
  }
  firsts_[(tick + 1) & (firsts_.size() - 1)] = next;
}

void TargetSpikes::line_up(std::span<const std::uint32_t> targets, Tick tick) {
  lanes_.clear();
  for (const std::uint32_t target : targets)
    lanes_.add(values_of(target), static_cast<std::uint32_t>(tick) - own_record(target)->link.tick);
}

void TargetSpikes::add(Tick tick) {
  const std::span<const std::uint32_t> fired = fired_in(tick);
  link(tick, fired);
  if (noted_.empty()) return;
  line_up(fired, tick);
  lanes_.run(rule_.programs().of(Side::kTarget).idle, tick);
  for (std::uint32_t lane = 0; lane < fired.size(); ++lane) {
    Word* word = spike(first_of(tick) + lane);
    for (const std::uint32_t column : noted_) (++word)->value = lanes_.values_of(lane)[column];
  }
}

std::uint32_t TargetSpikes::advance(std::span<const std::uint32_t> targets, const RuleProgram& program,
                                    Tick tick) {
  line_up(targets, tick);
  const std::uint32_t checksum = lanes_.run(program, tick);
  for (std::size_t lane = 0; const std::uint32_t target : targets)
    set_values(target, tick, lanes_.values_of(lane++).data());
  return checksum;
}

std::uint32_t TargetSpikes::apply(Tick tick) {
  const SidePrograms& programs = rule_.programs().of(Side::kTarget);
  const std::uint32_t checksum = advance(fired_in(tick), programs.on_post, tick);
  // Targets take turns, sixteen slots at a time, so that no age outgrows the tables and no number comes
  // round.
  settled_.clear();
  const std::size_t first = own_slots_.first;
  const std::size_t stride = rule_.period * kLanes;
  for (std::size_t run = round_down(first, stride) + tick % rule_.period * kLanes; run < own_slots_.last;
       run += stride) {
    for (std::size_t slot = std::max(run, first); slot < std::min<std::size_t>(run + kLanes, own_slots_.last);
         ++slot)
      settled_.push_back(own_.first + slot - first);
  }
  const std::uint32_t oldest = first_of(tick + 1 - rule_.longest);
  for (const std::uint32_t target : settled_) {
    std::uint32_t& newest = own_record(target)->link.spike;
    if (static_cast<std::int32_t>(newest - oldest) < 0) newest = oldest - 1;
  }
  return checksum + advance(settled_, programs.idle, tick);
}

void TargetSpikes::warm(Tick from, Tick to) const {
  prefetch(records_.data(), records_.size());
  const std::size_t first = first_of(from) & last_place();
  const std::size_t count = first_of(to) - first_of(from);
  const std::size_t before_end = std::min(count, places_ - first);
  prefetch(&spikes_[first * spike_words()], before_end * spike_words());
  prefetch(spikes_.data(), (count - before_end) * spike_words());
}

TargetSpikes::State TargetSpikes::save(Tick tick) const {
  State state{std::vector<std::uint16_t>(own_.size()), values_};
  for (std::size_t target = 0; target < own_.size(); ++target)
    state.ages[target] = static_cast<std::uint32_t>(tick) - records_[place_of(own_.first + target)].link.tick;
  const std::uint32_t oldest = first_of(tick - rule_.longest);
  state.at_spikes.reserve((first_of(tick) - oldest) * noted_.size());
  for (std::uint32_t number = oldest; number != first_of(tick); ++number) {
    for (std::size_t word = 1; word < spike_words(); ++word)
      state.at_spikes.push_back(spikes_[std::size_t{number & last_place()} * spike_words() + word].value);
  }
  return state;
}

void TargetSpikes::load(const State& saved, Tick tick, Tick start) {
  MYELIN_WELL_FORMED(saved.ages.size() == own_.size() && saved.values.size() == own_.size() * width_);
  for (std::size_t target = 0; target < own_.size(); ++target) {
    // It was last settled at its turn, and the spikes of the last tick are not applied.
    const Tick turn = (own_slots_.first + target) / kLanes;
    const Tick settled = tick - 2 - (tick - 2 - turn % rule_.period + 2 * rule_.period) % rule_.period;
    MYELIN_WELL_FORMED(tick - saved.ages[target] >= std::max(settled, start) &&
                       (saved.ages[target] > 0 || tick == start));
    own_record(own_.first + target)->link.spike = UINT32_MAX;
    set_values(own_.first + target, tick - saved.ages[target], saved.values.data() + target * width_);
  }
  std::ranges::fill(firsts_, 0);
  for (Tick past = tick - rule_.longest; past < tick; ++past) link(past, fired_in(past));
  MYELIN_WELL_FORMED(saved.at_spikes.size() == first_of(tick) * noted_.size());
  for (std::size_t index = 0; index < saved.at_spikes.size(); ++index)
    spike(index / noted_.size())[1 + index % noted_.size()].value = saved.at_spikes[index];
}

}  // namespace myelin::engine
