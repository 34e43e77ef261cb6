#include "engine/plasticity/modulation.h"

#include <cmath>

#include "base/errors.h"

namespace myelin::engine {
namespace {

constexpr Tick kNoTurnYet = INT64_MAX;

}  // namespace

Modulation::Modulation(const RuleContext& context, Tick depth)
    : spec_(context.plasticity),
      modulator_(context),
      least_(context.synapses.least),
      full_(context.synapses.full),
      ages_(depth + 1),
      places_(std::bit_ceil(ages_ + 1)),
      decay_(spec_.tau_c, places_) {
  const double unit = context.synapses.unit * context.steps_in_a_ms();  // since levels are by the ms
  of_level_ = exp_slope(-1 / spec_.tau_c + modulator_.decay_rate()) / unit;
  of_baseline_ = exp_slope(-1 / spec_.tau_c) / unit * spec_.b;

  falling_.resize(modulator_.levels().size());
  integrals_ = variations_ = std::vector<double>(modulator_.levels().size() * places_);
  turns_.resize(integrals_.size());
  next_turns_.resize(integrals_.size(), kNoTurnYet);
}

void Modulation::open(Tick tick, const Intake& intake) {
  modulator_.open(tick, intake);
  for (std::size_t channel = 0; channel < modulator_.levels().size(); ++channel) {
    const auto at = [ring = channel * places_, last = places_ - 1](Tick when) {
      return ring + (when & last);
    };
    const double integral = modulator_.levels()[channel] * of_level_ - of_baseline_;
    const bool turns = integral != 0 && falling_[channel] != (integral < 0);
    if (turns) falling_[channel].flip();
    turns_[at(tick)] = turns_[at(tick - 1)] + (turns ? 1 : 0);
    for (Tick age = 1; turns && age < places_ - 1 && next_turns_[at(tick - age)] == kNoTurnYet; ++age)
      next_turns_[at(tick - age)] = tick;
    next_turns_[at(tick + 1)] = kNoTurnYet;
    variations_[at(tick + 1)] = variations_[at(tick)] + std::abs(integral);
    integrals_[at(tick + 1)] = 0;
    const std::span<const double> decay = decay_.shares();
    for (Tick age = 0; integral != 0 && age < places_ - 1; ++age)
      integrals_[at(tick - age)] += decay[age] * integral;
  }
}

void Modulation::follow(std::uint32_t slot, Tick from, Tick to, double& weight, double& eligibility) const {
  const auto at = [&, ring = ring_of(slot)](Tick tick) { return ring + place_of(tick); };
  while (from < to && eligibility != 0) {
    // A weight that may meet a bound must be clipped wherever it turns round.
    const double reach = std::abs(eligibility) * (variations_[at(to)] - variations_[at(from)]);
    const bool is_clear = reach <= std::min(weight - least_, full_ - weight);
    const Tick until = is_clear ? to : std::min(next_turns_[at(from)], to);
    const double left = decay_(until - from);
    weight += eligibility * (integrals_[at(from)] - left * integrals_[at(until)]);
    weight = std::clamp(weight, least_, full_);
    eligibility *= left;
    from = until;
  }
}

void Modulation::tabulate(Tick now, std::vector<DopamineSince>& table) const {
  // Far past any bound, and its products stay numbers.
  const auto narrowed = [](double value) { return static_cast<float>(std::clamp(value, -1e20, 1e20)); };
  table.resize(modulator_.levels().size() * ages_);
  DopamineSince* next = table.data();
  for (std::size_t ring = 0; ring < integrals_.size(); ring += places_) {
    for (Tick tick = now; tick > now - ages_; --tick) {
      const std::size_t at = ring + place_of(tick);
      *next++ = {narrowed(integrals_[at]), narrowed(variations_[ring + place_of(now)] - variations_[at]),
                 static_cast<std::uint32_t>(turns_[ring + place_of(tick - 1)]),
                 static_cast<std::uint32_t>(turns_[at])};
    }
  }
}

void Modulation::tabulate(Tick now, std::span<const double> shares, std::vector<DoublePair>& entries,
                          std::vector<DoublePair>& moments) const {
  entries.resize(1 + modulator_.levels().size() * ages_);
  moments.resize(entries.size());
  for (std::size_t ring = 0, next = 1; ring < integrals_.size(); ring += places_) {
    for (Tick age = ages_; age-- > 0; ++next) {
      const std::size_t at = ring + place_of(now - age);
      const double variation = variations_[ring + place_of(now)] - variations_[at];
      entries[next] = {shares[age] * integrals_[at], shares[age] * decay_.shares()[age]};
      moments[next] = {integrals_[at], next_turns_[at] < now ? variation : -variation};
    }
  }
}

std::vector<Modulation::Channel> Modulation::save() const {
  std::vector<Channel> saved;
  for (std::size_t index = 0; index < modulator_.levels().size(); ++index) {
    const auto ring = [&](const auto& all) {
      return std::vector(&all[index * places_], &all[index * places_] + places_);
    };
    saved.push_back(
        {modulator_.levels()[index], ring(integrals_), ring(variations_), ring(turns_), falling_[index]});
  }
  return saved;
}

void Modulation::load(const std::vector<Channel>& saved, Tick tick) {
  MYELIN_WELL_FORMED(saved.size() == modulator_.levels().size());
  for (std::size_t index = 0; index < saved.size(); ++index) {
    const std::size_t ring = index * places_;
    const auto take = [&](const auto& its, auto& all) {
      MYELIN_WELL_FORMED(std::ssize(its) == places_);
      std::ranges::copy(its, &all[ring]);
    };
    modulator_.levels()[index] = saved[index].level;
    falling_[index] = saved[index].falling;
    take(saved[index].integrals, integrals_);
    take(saved[index].variations, variations_);
    take(saved[index].turns, turns_);
    for (Tick past = tick, turn = kNoTurnYet; past > tick - places_; --past) {
      next_turns_[ring + place_of(past)] = turn;
      if (past < tick && turns_[ring + place_of(past)] != turns_[ring + place_of(past - 1)]) turn = past;
    }
  }
}

}  // namespace myelin::engine
