// Works out expressions one cell at a time, in double precision: constants, initial values, and what depends
// only on the time, which outgrows single precision within minutes.
#pragma once

#include "engine/cells/parameters.h"
#include "engine/own/propagators.h"
#include "model/equations/step.h"

namespace myelin::engine {

class Scalars {
 public:
  // What the leaves stand for. Only those that the roots need must be there.
  struct Given {
    std::span<const Parameters::Values> parameters;
    std::span<const Parameters::Values> variables;
  };

  // `step` and what is given must outlive this.
  Scalars(const equations::StepGraph& step, std::vector<equations::NodeIndex> roots, Given given);

  // Whether it can differ between cells.
  bool varies(std::size_t root) const { return varies_[roots_[root]]; }
  // Calls take(root, cell, value): for the first of the cells with every root, and for the others with those
  // that vary.
  void evaluate(NeuronRange cells, double time,
                const std::function<void(std::size_t, NeuronId, double)>& take) const;

 private:
  struct Scratch;

  double value_of(const equations::Node& node, NeuronId cell, double time, Scratch& scratch) const;

  const equations::StepGraph* step_;
  Given given_;
  // Only the needed nodes, numbered anew.
  std::vector<equations::Node> nodes_;
  std::vector<equations::NodeIndex> roots_;
  std::vector<equations::NodeIndex> coefficients_;  // of all linear systems
  std::vector<Propagators> propagators_;            // of each
  std::vector<bool> varies_;
  std::vector<equations::NodeIndex> varying_;
};

}  // namespace myelin::engine
