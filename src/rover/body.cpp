#include "rover/body.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace myelin {
namespace {

using std::numbers::pi;

constexpr double kTickSeconds = static_cast<double>(kTickLength) / kSecond;
constexpr double kReleaseGap =
    0.02;  // a contact lasts until the body is this far away, so a scrape counts once
constexpr Tick kPatienceTicks = 200;
constexpr double kReflexTurnRate = 2 * pi;  // rad/s
constexpr double kReflexCosine = 0.5;       // the reflex ends within 60 degrees of straight away

double wheel_speed(float rate) { return rate > 0 ? std::min(rate * kSpeedPerHz, kTopSpeed) : 0; }

}  // namespace

std::vector<float> Body::sense(std::size_t rays) const {
  const double spacing = pi / static_cast<double>(rays);
  const Point to_next_ray = std::polar(1.0, -spacing);
  Point direction = std::polar(1.0, state_.heading + (pi - spacing) / 2);
  std::vector<float> values(rays);
  for (float& value : values) {
    const double gap = arena_.cast_ray(state_.position, direction) - kBodyRadius;
    value = static_cast<float>(std::clamp(1 - gap / kSensorReach, 0.0, 1.0));
    direction *= to_next_ray;
  }
  return values;
}

std::vector<float> Body::bumper() const {
  if (blocked_ticks_ == 0 || blocked_ticks_ >= kPatienceTicks) return {0, 0};
  return escape_side_ > 0 ? std::vector{kPunishment, kReward} : std::vector{kReward, kPunishment};
}

void Body::step(WheelRates rates) {
  if (blocked_ticks_ < kPatienceTicks) {
    drive(rates);
  } else {
    turn_away();
  }
  state_.heading = std::remainder(state_.heading, 2 * pi);
  if (in_contact_) ++state_.contact_ticks;
}

void Body::drive(WheelRates rates) {
  const double left = wheel_speed(rates.left) * kTickSeconds;
  const double right = wheel_speed(rates.right) * kTickSeconds;
  const double advance = (left + right) / 2;
  state_.heading += (right - left) / (2 * kBodyRadius);
  const Point forward = std::polar(1.0, state_.heading);
  const Point target = state_.position + advance * forward;
  const Surface surface = arena_.nearest_surface(target);

  if (surface.distance < kBodyRadius) {
    ++blocked_ticks_;
    if (in_contact_) return;
    in_contact_ = true;
    ++state_.collisions;
    escape_side_ = dot(forward * Point(0, 1), surface.normal) >= 0 ? 1 : -1;
    return;
  }
  state_.position = target;
  state_.distance += advance;
  if (surface.distance > kBodyRadius + kReleaseGap) {
    in_contact_ = false;
    blocked_ticks_ = 0;
  }
}

void Body::turn_away() {
  state_.heading += escape_side_ * kReflexTurnRate * kTickSeconds;
  const Point forward = std::polar(1.0, state_.heading);
  const Point probe = state_.position + kReleaseGap * forward;
  if (dot(forward, arena_.nearest_surface(probe).normal) > kReflexCosine) blocked_ticks_ = 0;
}

}  // namespace myelin
