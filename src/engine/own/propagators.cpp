#include "engine/own/propagators.h"

#include <algorithm>
#include <cmath>

namespace myelin::engine {

// Taylor's series for a short step, which is then doubled.
void append_propagators(const std::vector<double>& matrix, std::size_t rows, double step,
                        std::vector<double>& out) {
  using Matrix = std::vector<double>;
  constexpr int kTerms = 10;  // enough for a norm of up to an eighth
  Matrix product(matrix.size());
  // Replaces `right` with factor * left * right + kept * right.
  const auto multiply = [&](double factor, const Matrix& left, Matrix& right, double kept) {
    std::ranges::transform(right, product.begin(), [&](double entry) { return kept * entry; });
    for (std::size_t row = 0; row < rows; ++row) {
      for (std::size_t inner = 0; inner < rows; ++inner) {
        const double entry = factor * left[row * rows + inner];
        for (std::size_t column = 0; entry != 0 && column < rows; ++column)
          product[row * rows + column] += entry * right[inner * rows + column];
      }
    }
    right.swap(product);
  };

  double norm = 0;
  for (const double entry : matrix) norm += std::abs(entry) * step;
  const int doublings = std::isfinite(norm) && norm > 0 ? std::max(std::ilogb(norm) + 4, 0) : 0;
  const double brief = std::ldexp(step, -doublings);
  Matrix integral(matrix.size());
  for (int term = kTerms; term > 0; --term) {
    multiply(brief / (term + 1), matrix, integral, 0);
    for (std::size_t row = 0; row < rows; ++row) integral[row * rows + row] += brief;
  }
  Matrix growth = integral;
  multiply(1, matrix, growth, 0);
  for (int done = 0; done < doublings; ++done) {
    multiply(1, growth, integral, 2);
    multiply(1, growth, growth, 2);
  }
  out.insert(out.end(), growth.begin(), growth.end());
  out.insert(out.end(), integral.begin(), integral.end());
}

}  // namespace myelin::engine
