#include "engine/wiring/delay_draw.h"

#include <cmath>
#include <numbers>

#include "engine/numerics.h"

namespace myelin::engine {
namespace {

// The chance that a standard normal variable is below x. The C library's would differ between machines.
double chance_below(double x) {
  constexpr double kCertain = 7;
  x = std::clamp(x, -kCertain, kCertain);
  double sum = 0;
  double term = x;
  for (int odd = 3; sum + term != sum; odd += 2) {
    sum += term;
    term *= x * x / odd;
  }
  return 0.5 + sum * exp(-x * x / 2) * std::numbers::inv_sqrtpi / std::numbers::sqrt2;
}

}  // namespace

DelayDraw::DelayDraw(const Projection& projection) {
  if (!projection.normal_delay) return;
  const NormalDelay& normal = *projection.normal_delay;
  const auto below = [&](double delay) { return chance_below((delay - normal.mean) / normal.sd); };
  const double too_short = below(normal.min);
  const double kept = below(normal.max) - too_short;
  const auto tables = std::make_shared<std::pair<std::vector<std::int64_t>, std::vector<std::uint16_t>>>();
  auto& [last_words, guide] = *tables;
  std::int64_t words = 0;
  for (std::uint32_t delay = projection.min_delay; delay <= projection.max_delay; ++delay) {
    const double share =
        delay < projection.max_delay && kept > 0 ? (below(delay + 0.5) - too_short) / kept : 1;
    const std::int64_t more =
        std::max<std::int64_t>(std::llround(std::clamp(share, 0.0, 1.0) * 0x1p32) - words, 0);
    largest_share_ = std::max(largest_share_, static_cast<double>(more) * 0x1p-32);
    words += more;
    last_words.push_back(words - 1);
  }
  for (std::int64_t word = 0; word <= UINT32_MAX; word += 1 << kGuideShift)
    guide.push_back(std::ranges::lower_bound(last_words, word) - last_words.begin());
  const double error =
      kept > 0 ? 1.2e-5 * normal.sd + 4e-7 * (std::abs(normal.mean) + projection.max_delay) : 1;
  curve_ = Curve(normal.mean - projection.min_delay, normal.sd, projection.max_delay - projection.min_delay,
                 too_short, kept, error);
  tables_ = tables;
  last_words_ = last_words;
  guide_ = guide.data();
}

}  // namespace myelin::engine
