// Turns expressions into instructions. Every operation rounds its own result, so their order changes no bits.
#pragma once

#include "engine/own/program_kernels.h"
#include "model/equations/graph.h"

namespace myelin::engine {

// All of them read the state as it was before any assignment.
struct ProgramOutputs {
  std::vector<equations::Assignment> assignments;
  std::optional<equations::NodeIndex> fires;
  std::vector<equations::NodeIndex> results;
};

struct Assembly {
  struct Operand {
    std::optional<equations::NodeIndex> input;  // a node that no instruction works out
    std::optional<std::uint32_t> in_register;
  };

  std::vector<Instruction> code;
  std::vector<Operand> operands;
  std::vector<std::uint32_t> results;  // operands
  std::uint32_t registers = 0;
};

// Draws, and inputs that depend on the time, get registers, and in a wide step all but the constants do. The
// caller fills those before each tile.
Assembly assemble(const equations::Graph& graph, const ProgramOutputs& outputs, bool is_wide);

}  // namespace myelin::engine
