#include "model/read_times.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace myelin {
namespace {

// In standard deviations. Fewer than two draws in a billion lie further out, so no room is kept for them.
constexpr double kLongestTail = 6;
// If min or max lies further than this on the wrong side of the mean, it is surely a slip.
constexpr double kFurthestEnd = 4;

void read_uniform_delay(const Field& delay, const DelayBounds& bounds, Projection& projection) {
  const std::vector<Field> ends =
      delay.choice({"uniform", "normal"}, "delay distribution").items("[lo, hi]", 2);
  projection.min_delay = read_delay(ends[0], bounds);
  projection.max_delay = read_delay(ends[1], bounds);
  if (projection.min_delay > projection.max_delay) {
    delay.fail(fmt::format("delay has its lower end, {}, above its upper end, {}",
                           in_ms(projection.min_delay, bounds.n), in_ms(projection.max_delay, bounds.n)));
  }
}

// In ms. It need be no whole step, and within a module it may be under one, so that a model keeps its
// delays when its step is made coarser.
double read_least_delay(const Field& delay, const DelayBounds& bounds) {
  const std::optional<Field> given = delay.find("min");
  const double least = given ? given->number({0, kMaxDelay}) : in_ms(1, bounds.n);
  if (bounds.between_modules ? nearest_step(least * bounds.n) >= bounds.least() : least > 0) return least;
  if (!given) delay.fail("a delay between modules is at least 1 ms, so this one needs min = 1 or more");
  given->must_be(bounds.between_modules ? "at least 1 ms between modules" : "more than 0");
}

void read_normal_delay(const Field& delay, const DelayBounds& bounds, Projection& projection) {
  delay.allow_only({"normal", "min", "max"}, "delay key");
  const std::vector<Field> pair = delay.at("normal").items("[mean, sd]", 2);
  const double mean = pair[0].called("the delay's mean").number({0, kMaxDelay});
  const double sd = pair[1].called("the delay's standard deviation").number({0, kMaxDelay});
  const double least = read_least_delay(delay, bounds);
  const double most = delay.find("max") ? delay.at("max").number({least, kMaxDelay}) : kMaxDelay;
  if (least > mean + kFurthestEnd * sd || most < mean - kFurthestEnd * sd) {
    delay.fail(
        fmt::format("hardly any delay with the mean {} and the standard deviation {} lies between min "
                    "({:g}) and max ({:g})",
                    mean, sd, least, most));
  }
  const double n = bounds.n;
  const auto rounded = [&](double ms) { return std::max<Step>(1, nearest_step(ms * n)); };
  if (sd < limits::kPositive.least) {
    projection.min_delay = projection.max_delay = rounded(std::clamp(mean, least, most));
    return;
  }
  projection.min_delay = rounded(least);
  projection.max_delay = rounded(std::min(most, std::max(mean, least) + kLongestTail * sd));
  if (projection.min_delay < projection.max_delay)
    projection.normal_delay = {mean * n, sd * n, least * n, most * n};
}

std::optional<Step> steps_within(const Field& field, std::uint32_t n, Step least, Step most) {
  const std::optional<Step> steps = whole_steps(field.number(), n);
  return steps && *steps >= least && *steps <= most ? steps : std::nullopt;
}

}  // namespace

std::uint32_t read_steps_in_tick(const Field& table, std::uint32_t otherwise) {
  const std::optional<Field> field = table.find("step");
  if (!field) return otherwise;
  constexpr double kTolerance = 2e-4;  // so that 0.3333 is a third
  const double step = field->number();
  const double n = step > 0 ? std::round(1 / step) : 0;
  if (n > limits::kSteps || std::abs(n * step - 1) > kTolerance) {
    field->must_be(fmt::format("1/n ms for a whole n from 1 to {}, such as 1, 0.25 or 0.1", limits::kSteps));
  }
  return static_cast<std::uint32_t>(n);
}

Step read_steps(const Field& field, std::uint32_t n, Step least, Step most) {
  if (n == 1) return field.whole(least, most);  // which is exact beyond 2^53
  const std::optional<Step> steps = steps_within(field, n, least, most);
  if (!steps) field.must_be(steps_wanted(n, least, most));
  return *steps;
}

std::uint16_t read_delay(const Field& field, const DelayBounds& bounds) {
  const Field delay = field.called("delay");
  if (bounds.n == 1) return delay.whole(bounds.least(), bounds.most());
  const std::optional<Step> steps = steps_within(delay, bounds.n, bounds.least(), bounds.most());
  if (!steps) delay.must_be(bounds.wanted());
  return *steps;
}

void read_delays(const Field& delay, const DelayBounds& bounds, Projection& projection) {
  if (!delay.is_table()) {
    projection.min_delay = projection.max_delay = read_delay(delay, bounds);
  } else if (delay.find("normal")) {
    read_normal_delay(delay, bounds, projection);
  } else {
    read_uniform_delay(delay, bounds, projection);
  }
}

}  // namespace myelin
