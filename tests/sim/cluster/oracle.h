#pragma once

#include "engine/engine.h"
#include "sim/cluster/input_log.h"

namespace myelin::sim {

// Those of `fired` whose spikes cross the link.
std::vector<NeuronId> crossing(const Link& link, std::vector<NeuronId> fired);

using OracleVisit = std::function<void(ModuleId, Tick, const Intake&, const TickOutput&)>;

// Computes the log's saved ticks with every module whole and in lock step, and visits each part's share. It
// shares only the engine with the nodes.
Activity run_oracle(const Setup& setup, const Wiring& wiring, const InputLog& log, const OracleVisit& visit);

}  // namespace myelin::sim
