// A round robot with two wheels and a fan of range sensors, advanced one tick at a time.
#pragma once

#include <optional>

#include "base/types.h"
#include "rover/arena.h"

namespace myelin {

inline constexpr double kBodyRadius = 0.15;  // the wheels are at its sides
inline constexpr double kSpeedPerHz = 0.05;  // m/s
inline constexpr double kTopSpeed = 2;       // m/s
inline constexpr double kSensorReach = 1.5;  // from the body's edge
// Unequal, or the two walls of a corner would undo each other's lessons.
inline constexpr float kReward = 0.25;
inline constexpr float kPunishment = -1;

struct WheelRates {
  float left = 0;  // Hz
  float right = 0;
};

struct Contact {
  Tick blocked_ticks = 0;  // since its last reflex
  double escape_side = 0;  // +1 or -1 for a whole contact, or a corner would turn it back and forth
};

struct BodyState {
  Point position{1.2, 1.5};
  double heading = 0.3;  // anticlockwise from the x axis
  double distance = 0;   // travelled
  std::int64_t collisions = 0;
  Tick contact_ticks = 0;
  std::optional<Contact> contact;
};

// For a body of which only the pose is known, to a millimetre.
std::optional<Contact> contact_at(const Arena& arena, Point position, double heading);

class Body {
 public:
  Body(Arena arena, const BodyState& state) : arena_(std::move(arena)), state_(state) {}

  const BodyState& state() const { return state_; }

  // Rays spread evenly over the half circle ahead, from left to right: 0 for nothing in reach, 1 for
  // touching.
  std::vector<float> sense(std::size_t rays) const;

  // While it pushes against a surface: a reward for the wheel on that side, and a punishment for the other,
  // which drove it there. Otherwise both are 0.
  std::vector<float> bumper() const;

  // A surface stops the body. Wheels cannot reverse, so after pushing for a while it turns away by reflex.
  void step(WheelRates rates);

 private:
  void drive(WheelRates rates);
  void turn_away(Contact& contact);

  Arena arena_;
  BodyState state_;
};

}  // namespace myelin
