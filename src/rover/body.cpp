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

Contact new_contact(double heading, const Surface& surface) {
  return {.escape_side = dot(std::polar(1.0, heading) * Point(0, 1), surface.normal) >= 0 ? 1.0 : -1.0};
}

}  // namespace

std::optional<Contact> contact_at(const Arena& arena, Point position, double heading) {
  // A surface stops the body up to a tick's way short of it.
  const Surface surface = arena.nearest_surface(position);
  if (surface.distance > kBodyRadius + kTopSpeed * kTickSeconds) return std::nullopt;
  return new_contact(heading, surface);
}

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
  const Contact contact = state_.contact.value_or(Contact());
  if (contact.blocked_ticks == 0 || contact.blocked_ticks >= kPatienceTicks) return {0, 0};
  return contact.escape_side > 0 ? std::vector{kPunishment, kReward} : std::vector{kReward, kPunishment};
}

void Body::step(WheelRates rates) {
  if (state_.contact && state_.contact->blocked_ticks >= kPatienceTicks) {
    turn_away(*state_.contact);
  } else {
    drive(rates);
  }
  state_.heading = std::remainder(state_.heading, 2 * pi);
  if (state_.contact) ++state_.contact_ticks;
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
    if (!state_.contact) {
      state_.contact = new_contact(state_.heading, surface);
      ++state_.collisions;
    }
    ++state_.contact->blocked_ticks;
    return;
  }
  state_.position = target;
  state_.distance += advance;
  if (surface.distance > kBodyRadius + kReleaseGap) state_.contact.reset();
}

void Body::turn_away(Contact& contact) {
  state_.heading += contact.escape_side * kReflexTurnRate * kTickSeconds;
  const Point forward = std::polar(1.0, state_.heading);
  const Point probe = state_.position + kReleaseGap * forward;
  if (dot(forward, arena_.nearest_surface(probe).normal) > kReflexCosine) contact.blocked_ticks = 0;
}

}  // namespace myelin
