// Statistics that are the size of a standard normal variable if the draws are what they claim to be.
#pragma once

#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

namespace myelin {

inline constexpr double kDeviations = 5;

// Of a sum of squared standard normal variables, by Wilson and Hilferty's cube root. Too small a sum fails
// too.
inline double chi_square(double sum, double freedom) {
  return std::abs(std::cbrt(sum / freedom) - 1 + 2 / (9 * freedom)) / std::sqrt(2 / (9 * freedom));
}

// Pearson's statistic.
inline double misfit(const std::vector<double>& counts, const std::function<double(std::size_t)>& expected) {
  double sum = 0;
  double freedom = -1;
  for (std::size_t bin = 0; bin < counts.size(); ++bin) {
    const double mean = expected(bin);
    if (mean < 5) continue;
    sum += (counts[bin] - mean) * (counts[bin] - mean) / mean;
    ++freedom;
  }
  return chi_square(sum, freedom);
}

// Of counts that are binomial with this chance in each trial, or Poisson.
inline double unevenness(const std::vector<double>& counts, double chance = 0) {
  const double mean = std::reduce(counts.begin(), counts.end()) / counts.size();
  double sum = 0;
  for (const double count : counts) sum += (count - mean) * (count - mean);
  return chi_square(sum / (mean * (1 - chance)), counts.size() - 1);
}

inline double poisson(double mean, double count) {
  return std::exp(count * std::log(mean) - mean - std::lgamma(count + 1));
}

inline double normal_below(double z) { return std::erfc(-z / std::sqrt(2)) / 2; }

// Sums of values that should be independent, with mean 0 and variance 1, in groups of any size.
class GroupSums {
 public:
  explicit GroupSums(std::size_t groups) : groups_(groups) {}

  void add(std::size_t group, double value) {
    Group& sums = groups_.at(group);
    ++sums.count;
    sums.sum += value;
  }

  std::vector<double> counts() const {
    std::vector<double> counts;
    counts.reserve(groups_.size());
    for (const Group& group : groups_) counts.push_back(group.count);
    return counts;
  }

  double deviations() const {
    double sum = 0;
    double freedom = 0;
    for (const Group& group : groups_) {
      if (group.count == 0) continue;
      sum += group.sum * group.sum / group.count;
      ++freedom;
    }
    return chi_square(sum, freedom);
  }

 private:
  struct Group {
    double count = 0;
    double sum = 0;
  };
  std::vector<Group> groups_;
};

}  // namespace myelin
