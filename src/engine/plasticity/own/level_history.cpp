#include "engine/plasticity/own/level_history.h"

#include <bit>

#include "base/errors.h"
#include "engine/numerics.h"

namespace myelin::engine {

LevelHistory::LevelHistory(const RuleContext& context, const OwnRule& rule)
    : modulator_(context), places_(std::bit_ceil<std::uint32_t>(rule.longest + 3)) {
  constexpr double kMostGrowth = 5;  // as an exponent
  for (const bool learns : {false, true}) {
    for (const double rate : rule.programs(learns).integral_rates()) {
      const auto known = std::ranges::find(integrals_, rate, &Integral::rate);
      integrals_of_[learns ? 1 : 0].push_back(known - integrals_.begin());
      if (known != integrals_.end()) continue;
      Integral& added =
          integrals_.emplace_back(rate, exp_slope(modulator_.decay_rate() - rate) * rule.time_of(1));
      for (Tick age = 0; age <= rule.longest && -rate * static_cast<double>(rule.longest) <= kMostGrowth;
           ++age)
        added.shares.push_back(exp(-rate * static_cast<double>(age)));
    }
  }
  rings_.assign(1 + integrals_.size(), std::vector<double>(modulator_.levels().size() * places_));
}

void LevelHistory::open(Tick tick, const Intake& intake) {
  modulator_.open(tick, intake);
  const std::size_t now = tick & last_place();
  const std::size_t next = (tick + 1) & last_place();
  for (std::size_t channel = 0; const double level : modulator_.levels()) {
    rings_.front()[channel * places_ + now] = level;
    for (std::size_t index = 1; const auto& [rate, of_level, shares] : integrals_) {
      double* const ring = &rings_[index++][channel * places_];
      const double gained = level * of_level;
      ring[next] = shares.empty() ? (ring[now] - gained) * exp(rate) : 0;
      for (std::size_t age = 0; gained != 0 && age < shares.size(); ++age)
        ring[(now - age) & last_place()] += shares[age] * gained;
    }
    ++channel;
  }
}

void LevelHistory::load(Rings saved, Tick tick) {
  MYELIN_WELL_FORMED(saved.size() == rings_.size());
  for (const std::vector<double>& ring : saved) MYELIN_WELL_FORMED(ring.size() == rings_.front().size());
  rings_ = std::move(saved);
  for (std::size_t channel = 0; double& level : modulator_.levels())
    level = rings_.front()[channel++ * places_ + ((tick - 1) & last_place())];
}

}  // namespace myelin::engine
