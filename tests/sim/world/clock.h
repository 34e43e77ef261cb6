#pragma once

#include "sim/world/timeline.h"

namespace myelin::sim {

// One machine's monotonic clock.
class Clock {
 public:
  explicit Clock(Timeline& timeline) : timeline_(timeline) { reboot(); }

  Nanos now() const { return set_to_ + scaled(timeline_.now() - set_at_, rate_); }
  // A true time at which the clock, left alone, shows `local` or a few nanoseconds more.
  Nanos when(Nanos local) const { return set_at_ + scaled(local - set_to_, 1 / rate_) + 3; }

  // 1e-4 makes it gain 100 us a second.
  void set_drift(double drift) {
    set(now());
    rate_ = 1 + drift;
  }
  void step_forward(Nanos step) {
    set(now() + step);
    stepped_ += step;
  }
  void set(Nanos local) {
    set_at_ = timeline_.now();
    set_to_ = local;
  }
  Nanos stepped() const { return stepped_; }
  // Starts from anywhere, so perhaps from before what it showed.
  void reboot() { set(timeline_.random().spread(kSecond, 1'000'000 * kSecond)); }

 private:
  static Nanos scaled(Nanos duration, double factor) {
    return static_cast<Nanos>(static_cast<double>(duration) * factor);
  }

  Timeline& timeline_;
  Nanos set_at_ = 0;
  Nanos set_to_ = 0;
  Nanos stepped_ = 0;
  double rate_ = 1;
};

}  // namespace myelin::sim
