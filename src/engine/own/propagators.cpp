#include "engine/own/propagators.h"

#include <algorithm>
#include <cmath>

namespace myelin::engine {

Propagators::Propagators(std::vector<bool> filled, std::uint32_t rows) {
  for (std::uint32_t inner = 0; inner < rows; ++inner) {
    filled[inner * rows + inner] = true;
    for (std::uint32_t at = 0; at < filled.size(); ++at) {
      if (filled[at / rows * rows + inner] && filled[inner * rows + at % rows]) filled[at] = true;
    }
  }
  std::vector<std::uint32_t> places(filled.size());
  for (std::uint32_t at = 0; at < filled.size(); ++at) {
    places[at] = entries_.size();
    if (filled[at]) entries_.push_back(at);
    if (at / rows == at % rows) diagonal_.push_back(places[at]);
  }
  for (const std::uint32_t at : entries_) {
    auto& terms = terms_.emplace_back();
    for (std::uint32_t inner = 0; inner < rows; ++inner) {
      const std::uint32_t left = at / rows * rows + inner;
      const std::uint32_t right = inner * rows + at % rows;
      if (filled[left] && filled[right]) terms.push_back({places[left], places[right]});
    }
  }
}

// Taylor's series for a short step, which is then doubled.
void Propagators::append(const std::vector<double>& matrix, double step, std::vector<double>& out) const {
  using Sparse = std::vector<double>;
  constexpr int kTerms = 10;  // enough for a norm of up to an eighth
  Sparse product(entries_.size());
  // Replaces `right` with factor * left * right + kept * right.
  const auto multiply = [&](double factor, const Sparse& left, Sparse& right, double kept) {
    for (std::size_t entry = 0; entry < product.size(); ++entry) {
      double sum = kept * right[entry];
      for (const auto [in_left, in_right] : terms_[entry]) sum += factor * left[in_left] * right[in_right];
      product[entry] = sum;
    }
    right.swap(product);
  };

  Sparse given(entries_.size());
  std::ranges::transform(entries_, given.begin(), [&](std::uint32_t at) { return matrix[at]; });
  double norm = 0;
  for (const double entry : given) norm += std::abs(entry) * step;
  const int doublings = std::isfinite(norm) && norm > 0 ? std::max(std::ilogb(norm) + 4, 0) : 0;
  const double brief = std::ldexp(step, -doublings);
  Sparse integral(given.size());
  for (int term = kTerms; term > 0; --term) {
    multiply(brief / (term + 1), given, integral, 0);
    for (const std::uint32_t entry : diagonal_) integral[entry] += brief;
  }
  Sparse growth = integral;
  multiply(1, given, growth, 0);
  for (int done = 0; done < doublings; ++done) {
    multiply(1, growth, integral, 2);
    multiply(1, growth, growth, 2);
  }
  for (const Sparse* result : {&growth, &integral}) {
    const std::size_t first = out.size();
    out.resize(first + matrix.size());
    for (std::size_t entry = 0; entry < entries_.size(); ++entry)
      out[first + entries_[entry]] = (*result)[entry];
  }
}

}  // namespace myelin::engine
