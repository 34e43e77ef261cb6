#pragma once

#include "protocol/setup.h"
#include "sim/world/random.h"

namespace myelin::sim {

// Runs the setup's model for some ticks, and replaces it with an edited one that carries the state over.
void edit_model(Random& random, Setup& setup);

}  // namespace myelin::sim
