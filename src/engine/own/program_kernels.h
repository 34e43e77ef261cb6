// The interpreter's inner loops. Each instruction goes through a whole tile of cells before the next begins.
#pragma once

#include <span>

#include "engine/cells.h"

namespace myelin::engine {

// Tiles begin at multiples of this many slots. The registers of most cells then fit the first-level cache.
inline constexpr std::uint32_t kTileSlots = 256;

struct Instruction {
  equations::Op op = equations::Op::kVariable;  // which stands for a copy
  std::uint32_t result = 0;                     // a register
  std::array<std::uint32_t, 3> operands{};      // columns
};

// `slots` lie in one tile. Registers have kTileSlots values each.
void run_instructions(std::span<const Instruction> code, const Column* columns, NeuronRange slots,
                      float* registers);
// Copies to array[slot], and returns whether all values are finite.
bool store_column(Column values, NeuronRange slots, float* array);
// Appends the slots whose condition holds, and returns the new end. May write 16 places more.
std::uint32_t* list_where(Column condition, NeuronRange slots, std::uint32_t* list);
// From random words, a multiple of 16 of them, to numbers above 0 and below 1.
void make_uniform(std::span<const std::uint32_t> words, float* numbers);

}  // namespace myelin::engine
