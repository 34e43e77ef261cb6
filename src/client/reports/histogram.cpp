#include "client/reports/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

namespace myelin {
namespace {

constexpr int kBits = 11;  // that a bucket keeps of a number of microseconds
constexpr std::size_t kBucketsInOctave = std::size_t{1} << (kBits - 1);

std::size_t bucket_of(std::uint64_t microseconds) {
  const int shift = std::max<int>(std::bit_width(microseconds), kBits) - kBits;
  return shift * kBucketsInOctave + (microseconds >> shift);
}

Nanos least_in(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket / kBucketsInOctave, 1) - 1;
  return static_cast<Nanos>((bucket - shift * kBucketsInOctave) << shift) * kMicrosecond;
}

}  // namespace

void Histogram::add(Nanos duration) {
  max_ = count_++ == 0 ? duration : std::max(max_, duration);
  const bool early = duration < 0;
  const std::size_t bucket = bucket_of((early ? -duration : duration + kMicrosecond - 1) / kMicrosecond);
  std::vector<std::int64_t>& counts = early ? early_ : late_;
  if (bucket >= counts.size()) counts.resize(bucket + 1);
  ++counts[bucket];
}

Nanos Histogram::percentile(double fraction) const {
  constexpr double kRoundingError = 1e-7;
  auto rank = std::max<std::int64_t>(std::ceil(fraction * static_cast<double>(count_) - kRoundingError), 1);
  for (std::size_t bucket = early_.size(); bucket-- > 0;) {
    if ((rank -= early_[bucket]) <= 0) return std::min(-least_in(bucket), max_);
  }
  for (std::size_t bucket = 0; bucket < late_.size(); ++bucket) {
    if ((rank -= late_[bucket]) <= 0) return std::min(least_in(bucket + 1) - kMicrosecond, max_);
  }
  return max_;
}

nlohmann::ordered_json Histogram::summary() const {
  const auto ms = [](Nanos duration) { return static_cast<double>(duration) / kMillisecond; };
  return {{"p50", ms(percentile(0.5))},
          {"p99", ms(percentile(0.99))},
          {"p999", ms(percentile(0.999))},
          {"max", ms(max_)},
          {"count", count_}};
}

}  // namespace myelin
