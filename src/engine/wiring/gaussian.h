// The targets of the gaussian rule. A synapse draws a point from a normal distribution around its source's
// place, cut off at the edges of the unit square, and joins the neuron in whose field the point lies.
#pragma once

#include <span>

#include "engine/random/random.h"
#include "model/members.h"

namespace myelin::engine {

class GaussianTargets {
 public:
  GaussianTargets(const Model& model, const Projection& projection, const Key& key);

  // Both count within the projection's groups.
  void draw(std::uint32_t source, std::span<std::uint32_t> targets) const;

 private:
  Key key_;
  double sigma_;
  Shape from_;
  Shape to_;
  Members sources_;
  NeuronId first_neuron_;  // of their population
};

}  // namespace myelin::engine
