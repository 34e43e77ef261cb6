// Makes a synapse's graph from its texts.
#pragma once

#include "model/distribution.h"
#include "model/equations/cell_builder.h"
#include "model/equations/own_synapse.h"

namespace myelin::equations {

// Every text must outlive the builder. All calls throw TextError.
class SynapseBuilder : private CellBuilder {
 public:
  SynapseBuilder(std::vector<std::string> parameters, std::string_view equations)
      : CellBuilder(std::move(parameters), equations, Subject::kSynapse) {}

  using CellBuilder::node_visits;
  using CellBuilder::set_initial;
  using CellBuilder::variables;

  void set_initial(std::size_t variable, const Distribution& distribution);
  void set_on_pre(std::string_view text);
  void set_on_post(std::string_view text);
  // The rule has no name yet.
  OwnSynapse finish();

 private:
  OwnSynapse rule_;
  std::optional<Value> sent_;
};

}  // namespace myelin::equations
