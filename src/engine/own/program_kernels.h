// The interpreter's inner loop. It is an accumulator machine whose accumulator fills half of the processor's
// vector registers, so a chain of operations stores nothing, and many cells share the decoding.
#pragma once

#include <span>

#include "engine/cells/cells.h"

namespace myelin::engine {

// Tiles begin at multiples of this many slots. The registers of most cells then fit the first-level cache.
inline constexpr std::uint32_t kTileSlots = 256;

enum class Opcode : std::uint8_t {
  // These combine the accumulator with a column.
  kLoad,
  kAdd,
  kSubtract,
  kSubtractFrom,
  kMultiply,
  kDivide,
  kDivideInto,
  kLess,
  kGreater,
  kLessEqual,
  kGreaterEqual,
  kEqual,
  kAnd,
  kOr,
  kZeroWhere,
  // The accumulator chooses between two columns.
  kSelect,
  // These have no operand.
  kNegate,
  kAbs,
  kSqrt,
  kFloor,
  kExp,
  kExprel,
  kLog,
  kSin,
  kCos,
  kNot,
  // These leave the accumulator as it is.
  kStore,   // to a register
  kAssign,  // to an array of the state
  kFire,    // appends the slots in which it holds
};

struct Instruction {
  Opcode opcode = Opcode::kLoad;
  std::array<std::uint32_t, 2> operands{};
};

// One thread's registers, and where it finds each operand.
struct ProgramFrame {
  Buffer<float> registers;  // of kTileSlots values each
  std::vector<Column> columns;
  CellState* state = nullptr;
  std::uint32_t* fired = nullptr;  // the end of a list that has room for 16 places more
};

// `slots` lie in one tile. If it returns false, a value that it assigned may not be finite.
bool run_instructions(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame);
// From random words, a multiple of 16 of them, to numbers above 0 and below 1.
void make_uniform(std::span<const std::uint32_t> words, float* numbers);

}  // namespace myelin::engine
