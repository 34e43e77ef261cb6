// The cells as the model file names them, with PyNN's parameters and defaults.
#pragma once

#include <optional>
#include <string_view>

#include "model/limits.h"
#include "model/model.h"

namespace myelin {

struct Parameter {
  std::string_view name;
  double standard = 0;
  limits::Bounds bounds;
};

// What `v` obeys.
enum class MembraneKind : std::uint8_t { kNone, kCurrent, kConductance, kAdaptive, kIzhikevich };
// The course of what one spike brings about.
enum class SynapseKind : std::uint8_t { kNone, kDelta, kExponential, kAlpha };

// The engine derives a cell's state and constants from its two kinds.
struct CellSpec {
  std::string_view name;
  MembraneKind membrane = MembraneKind::kNone;
  SynapseKind synapse = SynapseKind::kNone;
  std::vector<Parameter> params;
  std::vector<std::string_view> variables;    // what `initial` may set
  std::vector<std::string_view> expressions;  // of an own cell, which can only be probed

  bool has_conductances() const {
    return membrane == MembraneKind::kConductance || membrane == MembraneKind::kAdaptive;
  }
  // What a probe may sample.
  std::vector<std::string_view> probed_variables() const;
};

// In the order of Cell. Those of own cells are empty.
const std::vector<CellSpec>& cell_specs();
const CellSpec& spec_of(Cell cell);
Cell kind_of(const equations::OwnCell& cell);
// The population must outlive it.
CellSpec spec_of(const Population& population);
bool has_variable(const Population& population, std::string_view variable);
bool can_probe(const Population& population, std::string_view variable);
bool is_conductance(std::string_view variable);

// Why an input with these receptors cannot go to the targets.
std::optional<std::string> receptor_fault(const Receptors& receptors, const ModuleSpec& module,
                                          const Group& targets);

// What is wrong with a distribution for a value within `bounds`, worded to follow the value's name.
// The tails of normal and lognormal ones are the engine's to clip.
std::optional<std::string> distribution_fault(const Distribution& distribution, limits::Bounds bounds);

// What is wrong between parameters that are each in range.
std::optional<std::string> parameter_conflict(const Population& population);

}  // namespace myelin
