// A model with fewer neurons, each of which has as many inputs as before. They fire at about the same rates.
#pragma once

#include "trial/segments.h"

namespace myelin::trial {

struct Miniature {
  Model model;                       // without sensors, actuators and probes
  std::vector<NeuronRange> neurons;  // that stand for each segment of the original
};

// `scales` are the shares of their neurons that modules keep. Small segments keep more. Any `factors` are
// those of sample_projections().
Miniature shrink(const Model& model, const Segments& segments, const std::vector<double>& scales,
                 const std::vector<double>& factors = {});

}  // namespace myelin::trial
