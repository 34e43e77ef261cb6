#include "model/delays.h"

#include <fmt/format.h>

#include <cmath>

#include "model/whole_ticks.h"

namespace myelin {

std::string steps_wanted(std::uint32_t n, Step least, Step most) {
  const std::string kind =
      n == 1 ? "a whole number" : fmt::format("a multiple of the step, {:g} ms,", in_ms(1, n));
  return fmt::format("{} from {} to {}", kind, ms_text(least, n), most / n);
}

std::string DelayBounds::wanted() const {
  return steps_wanted(n, least(), most()) + (between_modules && n > 1 ? " between modules" : "");
}

DelayBounds delay_bounds(const std::vector<ModuleSpec>& modules, const Group& from, const Group& to) {
  return {modules[to.module].steps, from.module != to.module};
}

Step nearest_step(double steps) { return static_cast<Step>(std::floor(snapped(steps + 0.5))); }

}  // namespace myelin
