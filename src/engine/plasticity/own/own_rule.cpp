#include "engine/plasticity/own/own_rule.h"

#include "engine/plasticity/own/lane_kernels.h"

namespace myelin::engine {
namespace {

// A longer one saves visits, but the targets' spikes that wait for them take more of the cache.
constexpr double kOwnPeriodInMs = 512;
constexpr double kLongestOwnPeriod = 4096;

}  // namespace

OwnRule::OwnRule(const RuleContext& context)
    : layout(context.projection),
      period(static_cast<Tick>(std::min(kOwnPeriodInMs * context.steps_in_a_ms(), kLongestOwnPeriod))),
      longest(period + context.synapses.shape.rows_per_source + 2),
      rule_(*context.plasticity.own),
      steps_in_a_ms_(context.steps_in_a_ms()),
      learning_(context.plasticity, layout, true, 1 / steps_in_a_ms_, longest),
      frozen_(context.plasticity, layout, false, 1 / steps_in_a_ms_, longest) {}

void OwnRule::note_fault(Side side, std::uint32_t column) const {
  const std::uint32_t variable =
      column == RuleProgram::kSent ? equations::kMostVariables : layout.variables(side)[column];
  for (std::uint32_t before = faulty_;
       variable < before && !faulty_.compare_exchange_weak(before, variable);) {
  }
}

std::optional<std::string> OwnRule::fault() const {
  if (faulty_ == kSound) return std::nullopt;
  return faulty_ == equations::kMostVariables ? "what is sent"
                                              : "the variable " + rule_.variables[faulty_].name;
}

std::vector<double> NeuronLanes::initial() {
  values_.assign(width_, 0);
  ages_.assign(1, 0);
  run(rule_.programs().of(side_).initial, 0);
  return values_;
}

void NeuronLanes::clear() {
  values_.clear();
  ages_.clear();
}

std::uint32_t NeuronLanes::run(const RuleProgram& program, Tick tick) {
  std::uint32_t checksum = 0;
  program.run(
      ages_.size(),
      [&](const RuleInput& input, NeuronRange lanes, double* to) {
        for (std::uint32_t lane = lanes.first; lane < lanes.last; ++lane) {
          *to++ = input.kind == RuleInput::Kind::kValue    ? values_[lane * width_ + input.index]
                  : input.kind == RuleInput::Kind::kFactor ? input.table[ages_[lane]]
                                                           : rule_.time_of(tick);
        }
      },
      [&](std::uint32_t column, NeuronRange lanes, const double* from) {
        const Inspection found = inspect({from, lanes.size()});
        checksum += found.checksum;
        if (!found.is_finite) rule_.note_fault(side_, column);
        for (std::uint32_t lane = lanes.first; lane < lanes.last; ++lane)
          values_[lane * width_ + column] = *from++;
      });
  return checksum;
}

}  // namespace myelin::engine
