// The interpreter's inner loop. It is an accumulator machine whose accumulator fills half of the processor's
// vector registers, so a chain of operations stores nothing, and many cells share the decoding.
#pragma once

#include <span>
#include <tuple>

#include "engine/cells/cells.h"

namespace myelin::engine {

// Tiles begin at multiples of this many slots. The registers of most cells then fit the first-level cache.
inline constexpr std::uint32_t kTileSlots = 256;
// From one register to the next. With a power of two, they would compete for a few of the cache's sets.
inline constexpr std::size_t kRegisterPitch = kTileSlots + kLanes;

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
  kPower,
  kZeroWhere,
  kAtMost,
  kAtLeast,
  // The accumulator chooses between two columns.
  kSelect,
  // These take two columns, and round as the instructions that they stand for.
  kLoadProduct,
  kAddProduct,
  kMultiplyAdd,
  // These have no operand.
  kNegate,
  kAbs,
  kSqrt,
  kFloor,
  kExp,
  kExprel,
  kLog,
  kLog10,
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
template <class Number>
struct Operands {
  Buffer<Number> registers;  // kRegisterPitch apart
  std::vector<ColumnOf<Number>> columns;
};

struct ProgramFrame {
  template <class Number>
  Operands<Number>& of() {
    return std::get<Operands<Number>>(operands);
  }

  std::tuple<Operands<float>, Operands<double>> operands;
  CellState* state = nullptr;
  std::uint32_t first_rest = 0;    // of the arrays, in a wide step. It is 0 in any other
  std::uint32_t* fired = nullptr;  // the end of a list that has room for 16 places more
};

// `slots` lie in one tile. If it returns false, a value that it assigned may not be finite.
bool run_instructions(std::span<const Instruction> code, NeuronRange slots, ProgramFrame& frame);
// What kPower and kLog10 give in a wide step.
double power_of(double base, double exponent);
double log10_of(double value);
// The state keeps a double as the nearest float, and in the place of another float the count of its own last
// bits by which it differs from that. Within the range of floats, nothing is lost.
void narrow_to(double value, float& nearest, float& rest);
// For whole vectors. Without `rests`, it takes plain floats.
void widen_to(std::span<double> values, Column nearest, const float* rests, std::uint32_t first_slot);
// From random words, a multiple of 16 of them, to numbers above 0 and below 1.
void make_uniform(std::span<const std::uint32_t> words, float* numbers);

}  // namespace myelin::engine
