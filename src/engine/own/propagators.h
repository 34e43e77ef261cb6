// The exact step of linear equations. A library's matrix exponential would not give the same bits on every
// instruction set.
#pragma once

#include <vector>

namespace myelin::engine {

// Appends G and F of equations::LinearSystem, for a square matrix with so many rows. Equal time constants and
// singular matrices need no special care.
void append_propagators(const std::vector<double>& matrix, std::size_t rows, double step,
                        std::vector<double>& out);

}  // namespace myelin::engine
