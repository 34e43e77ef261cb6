#pragma once

#include <cfenv>

namespace myelin {

// While it lives, this thread and those that it starts compute as the program does. A process that loads the
// client may flush denormals, round in another direction, or trap.
class DefaultFloatMode {
 public:
  DefaultFloatMode() {
    std::fegetenv(&before_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultFloatMode(const DefaultFloatMode&) = delete;
  ~DefaultFloatMode() { std::fesetenv(&before_); }

 private:
  std::fenv_t before_{};
};

}  // namespace myelin
