// Which modules of a large brain are timed, and at what size, so that its run starts within seconds.
#pragma once

#include "model/wiring.h"

namespace myelin::trial {

// The things that a module's tick does, all counted alike.
struct Busyness {
  double mean = 0;
  double most = 0;
};

struct Abridgement {
  ModuleId like = 0;  // whose timings it gets: its own, or those of an earlier module of the same build
  double share = 1;   // of its neurons and of its sources, with which it is timed
  double work = 0;    // of building that much
};

// By module. Empty if there is time to build each at its full size, one after the other.
std::vector<Abridgement> abridge(const Model& model, const Wiring& wiring,
                                 const std::vector<Busyness>& busyness, double most_work);

}  // namespace myelin::trial
