#pragma once

#include <string>

#include "base/types.h"
#include "protocol/setup.h"
#include "sim/world/random.h"

namespace myelin::sim {

// A model file of a few tiny modules. They are driven to just below threshold and coupled strongly, so one
// misdelivered spike soon changes the record. `lab_timing` gives the links and the sensor of the `lab`
// benchmark: delays of 2 to 20 ticks, a deadline of 5 and a sensor delay of 20.
std::string random_model(Random& random, Tick first_tick, bool lab_timing);

// Listed projections to append to that model's file.
std::string random_lists(Random& random, const Model& model);

// Whether a seed's modules are cut into parts.
constexpr bool has_parts(std::uint64_t seed) { return seed / 1000 % 2 == 1; }

// Whether some of them learn.
constexpr bool has_learning(std::uint64_t seed) { return seed / 4000 % 2 == 1; }

// Whether they have different steps.
constexpr bool has_steps(std::uint64_t seed) { return seed / 96'000 % 2 == 1; }

// That file with a step for each module, delays of under a tick, and probes with `every`.
std::string with_steps(Random& random, std::string file);

// Whether some of their cells are defined by equations.
constexpr bool has_own_cells(std::uint64_t seed) { return seed / 4'800'000'000 % 2 == 1; }

// That file with own cells in place of most integrate-and-fire ones, and a module with several receptors.
std::string with_own_cells(Random& random, std::string file);

// Plastic projections of any rule, to append to that model's file.
std::string random_learning(Random& random, const Model& model, bool lab_timing);
// So that those few synapses fill from none to hundreds of pages, with checkpoints near or far apart.
void draw_paging(Random& random, RunOptions& options);

// That file with a module of sources, which sensors of rates and of spikes drive, and with interventions.
std::string with_experiments(Random& random, std::string file);

// More tables for a model: a convolution, and projections between scattered cells.
std::string maps_and_scattered_groups();

// Cuts some of its modules wherever they may be cut.
std::vector<Part> random_parts(Random& random, const Model& model);

}  // namespace myelin::sim
