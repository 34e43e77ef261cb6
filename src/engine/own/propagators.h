// The exact step of linear equations. A library's matrix exponential would not give the same bits on every
// instruction set.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace myelin::engine {

// For square matrices whose zeros are in the same places, which are most of a cell's.
class Propagators {
 public:
  // `filled` says, by rows, which entries may be other than zero.
  Propagators(std::vector<bool> filled, std::uint32_t rows);

  // Appends G and F of equations::LinearSystem. Equal time constants and singular matrices need no special
  // care.
  void append(const std::vector<double>& matrix, double step, std::vector<double>& out) const;

 private:
  // The entries that any power of the matrix may fill. The other members count among these.
  std::vector<std::uint32_t> entries_;
  std::vector<std::uint32_t> diagonal_;
  std::vector<std::vector<std::array<std::uint32_t, 2>>> terms_;  // of each entry of a product
};

}  // namespace myelin::engine
