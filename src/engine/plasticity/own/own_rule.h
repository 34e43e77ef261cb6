// What all parts of a projection with a rule of the model's own share.
#pragma once

#include <atomic>

#include "engine/plasticity/own/rule_programs.h"
#include "engine/plasticity/rule.h"

namespace myelin::engine {

// A synapse's values at a tick are those before the spikes of that tick. Its input comes first, and then its
// target's spike, as in Brian2.
class OwnRule {
 public:
  explicit OwnRule(const RuleContext& context);

  const RulePrograms& programs(bool learns = true) const { return learns ? learning_ : frozen_; }
  double time_of(Tick tick) const { return static_cast<double>(tick) / steps_in_a_ms_; }

  // Notes a column, or RuleProgram::kSent, some of whose values are not finite. Any thread may.
  void note_fault(Side side, std::uint32_t column) const;
  // The name of the first such variable since the last clear_faults().
  std::optional<std::string> fault() const;
  void clear_faults() { faulty_ = kSound; }

  const RuleLayout layout;
  const Tick period;   // after which a silent neuron's values are brought up to date
  const Tick longest;  // of any stretch

 private:
  static constexpr std::uint32_t kSound = UINT32_MAX;

  const equations::OwnSynapse& rule_;
  const double steps_in_a_ms_;
  const RulePrograms learning_;
  const RulePrograms frozen_;
  mutable std::atomic<std::uint32_t> faulty_ = kSound;
};

// Some neurons' variables, lined up for their programs.
class NeuronLanes {
 public:
  NeuronLanes(const OwnRule& rule, Side side) : rule_(rule), side_(side), width_(rule.layout.width(side)) {}

  // The initial values, by column.
  std::vector<double> initial();
  void clear();
  // `values` are by column, and so many ticks old.
  void add(const double* values, std::uint32_t age) {
    values_.insert(values_.end(), values, values + width_);
    ages_.push_back(age);
  }
  // Notes what is not finite with the rule. Returns a checksum.
  std::uint32_t run(const RuleProgram& program, Tick tick);
  std::span<const double> values_of(std::size_t lane) const {
    return std::span(values_).subspan(lane * width_, width_);
  }

 private:
  const OwnRule& rule_;
  const Side side_;
  const std::size_t width_;
  std::vector<double> values_;
  std::vector<std::uint32_t> ages_;
};

}  // namespace myelin::engine
