#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace myelin {

// A mean in which what is older counts for ever less.
class Fading {
 public:
  Fading(Nanos memory, double first) : memory_(static_cast<double>(memory)), mean_(first) {}
  void add(double sample, Nanos lasted) {
    mean_ = std::lerp(sample, mean_, std::exp(-static_cast<double>(lasted) / memory_));
  }
  double mean() const { return mean_; }

 private:
  double memory_;
  double mean_;
};

// A figure of which less is better, over four spans of time.
class Trend {
 public:
  Trend(double present, double past)
      : instant_(kInstant, present), recent_(kRecent, present), lately_(kLately, past), past_(kPast, past) {}
  void add(double sample, Nanos lasted) {
    for (Fading* mean : {&instant_, &recent_, &lately_, &past_}) mean->add(sample, lasted);
  }
  double instant() const { return instant_.mean(); }
  double past() const { return past_.mean(); }
  // What it has surely been: neither a moment's rise nor a spell that is over counts.
  double sure() const { return std::min(instant_.mean(), recent_.mean()); }
  // The same, in a spell of some seconds.
  double lasting() const { return std::min(sure(), lately_.mean()); }
  // What it may be.
  double present() const { return std::max(instant_.mean(), recent_.mean()); }
  // What to reckon with for the next seconds.
  double feared() const { return std::max(present(), std::lerp(present(), past(), kWeightOfPast)); }

 private:
  static constexpr Nanos kInstant = 200 * kMillisecond;
  static constexpr Nanos kRecent = kSecond;
  static constexpr Nanos kLately = 3 * kSecond;
  static constexpr Nanos kPast = 30 * kSecond;
  static constexpr double kWeightOfPast = 0.4;

  Fading instant_;
  Fading recent_;
  Fading lately_;
  Fading past_;
};

}  // namespace myelin
