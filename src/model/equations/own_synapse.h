// A rule of plasticity that the model defines by equations. docs/guide/own-rules.md has the language.
#pragma once

#include "model/equations/own_cell.h"

namespace myelin::equations {

inline constexpr std::uint32_t kWeight = 0;  // the first variable

// In its graph, Op::kCurrent is the modulator's level, and Op::kWasRefractory says that learning is off.
struct OwnSynapse {
  std::string name;
  std::vector<Node> nodes;
  std::vector<std::string> parameters;
  std::vector<Variable> variables;  // each but the weight has an initial value, which reads no other
  std::vector<Assignment> on_pre;
  std::vector<Assignment> on_post;
  NodeIndex sent = 0;  // by an input, from the variables before on_pre
  MYELIN_FIELDS(name, nodes, parameters, variables, on_pre, on_post, sent)
};

// Throws DecodeError.
void check_decoded(const OwnSynapse& rule);

}  // namespace myelin::equations
