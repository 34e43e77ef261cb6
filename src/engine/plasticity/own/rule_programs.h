// An own rule as programs for vectors of synapses, of sources and of targets. Each first takes its variables
// through the time without spikes, in one step.
#pragma once

#include "engine/own/lane_program.h"
#include "engine/plasticity/own/exact_solution.h"

namespace myelin::engine {

using equations::Side;

// What a program reads for each lane.
struct RuleInput {
  enum class Kind : std::uint8_t {
    kValue,   // of the side's variable in the column `index`
    kFactor,  // from `table`, by the ticks since the side's values were right
    kTime,
    kLevel,
    kIntegral,         // of the level, as in LevelHistory
    kEarlierIntegral,  // the same, for when the synapse's values were right
    kDraw,
  };
  Kind kind = Kind::kValue;
  Side side = Side::kSynapse;
  std::uint32_t index = 0;
  const double* table = nullptr;
  bool operator==(const RuleInput&) const = default;
};

class RuleProgram {
 public:
  // For the result that is no variable.
  static constexpr std::uint32_t kSent = UINT32_MAX;

  RuleProgram() = default;
  RuleProgram(LaneProgram program, std::vector<RuleInput> inputs, std::vector<std::uint32_t> columns)
      : program_(std::move(program)), inputs_(std::move(inputs)), columns_(std::move(columns)) {}

  // The columns that it changes, of its own side.
  const std::vector<std::uint32_t>& columns() const { return columns_; }
  bool reads(RuleInput::Kind kind, Side side) const;
  bool reads_column(Side side, std::uint32_t column) const {
    return std::ranges::count(inputs_, RuleInput{RuleInput::Kind::kValue, side, column}) != 0;
  }
  // Calls fill(input, lanes, values) and then take(column, lanes, values), for some lanes at a time.
  void run(std::uint32_t count, const auto& fill, const auto& take) const {
    for (std::uint32_t first = 0; first < count && !columns_.empty(); first += kTileSlots) {
      const NeuronRange lanes{first, std::min(first + kTileSlots, count)};
      program_.run(
          lanes.size(), [&](std::uint32_t input, double* values) { fill(inputs_[input], lanes, values); },
          [&](std::size_t result, const double* values) { take(columns_[result], lanes, values); });
    }
  }

 private:
  LaneProgram program_;
  std::vector<RuleInput> inputs_;
  std::vector<std::uint32_t> columns_;
};

// Where a projection keeps its rule's variables.
struct RuleLayout {
  explicit RuleLayout(const Projection& projection);
  const std::vector<std::uint32_t>& variables(Side side) const {
    return by_side[static_cast<std::size_t>(side)];
  }
  std::uint32_t width(Side side) const { return variables(side).size(); }

  std::vector<Side> sides;                            // by variable
  std::vector<std::uint32_t> columns;                 // likewise, among those of its side
  std::array<std::vector<std::uint32_t>, 3> by_side;  // the variables, by column
};

// Of one side. A neuron's programs read no other side.
struct SidePrograms {
  RuleProgram initial;
  RuleProgram idle;
  // A synapse gets the values of the neuron that fires as they are then, and the other's with their age.
  RuleProgram on_pre;
  RuleProgram on_post;
  bool follows_targets = false;         // or on_post does no more than `idle`
  std::vector<std::uint32_t> changing;  // the columns that any but `initial` changes
};

class RulePrograms {
 public:
  // `step` is in ms. No stretch is longer than `longest` ticks.
  RulePrograms(const Plasticity& plasticity, const RuleLayout& layout, bool learns, double step,
               Tick longest);

  const SidePrograms& of(Side side) const { return programs_[static_cast<std::size_t>(side)]; }
  // By the index of a kIntegral: how much faster the variable that M multiplies decays than the one that it
  // changes, by the tick.
  const std::vector<double>& integral_rates() const { return integral_rates_; }

 private:
  class Compiler;

  std::optional<ExactSolution> solution_;
  std::array<SidePrograms, 3> programs_;
  std::vector<double> integral_rates_;
};

}  // namespace myelin::engine
