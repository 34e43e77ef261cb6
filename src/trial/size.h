#pragma once

#include "model/wiring.h"

namespace myelin::trial {

// The memory of a whole module, before it is built: the least, and the tables of its plastic projections.
double expected_bytes(const Model& model, const Wiring& wiring, ModuleId module);

}  // namespace myelin::trial
