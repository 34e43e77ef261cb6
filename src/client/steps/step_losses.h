// The samples that a connection's steps have lost. Each step's loss is told once, whenever its answers come.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace myelin {

class StepLosses {
 public:
  using Step = std::int64_t;  // counted from 1

  // The first for a step stands, and an empty one is none.
  void note(Step step, const std::string& loss);
  bool has(Step step) const { return untold_.contains(step); }
  // Tells of the steps up to `last`. Empty if they have lost nothing new.
  std::string take(Step last);
  // Their caller knows that they failed.
  void waive(Step last);

 private:
  std::map<Step, std::string> untold_;
  Step told_ = 0;
};

}  // namespace myelin
