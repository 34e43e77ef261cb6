// A miniature's time goes with the number of its links, which a dense connectome has too many of.
#pragma once

#include "model/model.h"

namespace myelin::trial {

// By projection: how many times its inputs it has in a sample of about `most`, or 0 if it is left out. Each
// group keeps its mean excitation and inhibition, and all that is local, listed or plastic. Empty if the
// model has no more than that.
std::vector<double> sample_projections(const Model& model, std::size_t most = 1 << 16);

}  // namespace myelin::trial
