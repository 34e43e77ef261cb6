// What lets a synapse go from one spike to the next in a single step: its equations as a linear system, and
// which of its variables all synapses of a neuron can share.
#pragma once

#include "model/equations/methods.h"
#include "model/equations/own_synapse.h"

namespace myelin::equations {

// The exact solution has a table for each pair of them.
inline constexpr std::size_t kMostCoupled = 16;

// Constant factors, by the variable that they multiply.
using Factors = std::map<std::uint32_t, NodeIndex>;
inline constexpr std::uint32_t kAlone = kMostVariables;  // the key of a term without a variable

// A variable's slope is plain + M * modulated.
struct Slope {
  Factors plain;
  Factors modulated;
};

// Why a variable's equation has no exact solution from spike to spike.
std::optional<Misfit> misfit_of(const OwnSynapse& rule);
// By variable. `graph` begins with the rule's nodes, and the rule must fit.
std::vector<Slope> slopes_of(const OwnSynapse& rule, Graph& graph);
// For each variable, the first of those whose equations are coupled with its own.
std::vector<std::uint32_t> systems_of(const std::vector<Slope>& slopes);

bool reads_modulator(const OwnSynapse& rule);
// A variable whose equation divides by zero with these parameters.
std::optional<std::uint32_t> divides_by_zero(const OwnSynapse& rule, std::span<const double> parameters);

// Where a variable is kept.
enum class Side : std::uint8_t { kSynapse, kSource, kTarget };
// By variable. With several delays, a source's synapses see its spikes at different times.
std::vector<Side> sides_of(const OwnSynapse& rule, std::span<const double> parameters, bool has_one_delay);

// The rule as it is while learning is on, or off. Then nothing changes the weight.
OwnSynapse with_learning(OwnSynapse rule, bool learns);

}  // namespace myelin::equations
