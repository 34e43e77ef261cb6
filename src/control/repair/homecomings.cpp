#include "control/repair/homecomings.h"

#include <fmt/format.h>

#include <utility>

#include "control/repair/repair.h"

namespace myelin {

Rebalancing Homecomings::review() {
  constexpr Nanos kTimeToKeepUp = 8 * kSecond;
  const Blueprint& run = *context_.run;
  const Placement& placement = context_.placement;
  auto before = std::exchange(trailing_since_, {});
  // After a gap, another member has led meanwhile.
  if (context_.now > std::exchange(reviewed_at_, context_.now) + 2 * kSecond) before.clear();
  Rebalancing change;
  for (ModuleId module = 0; module < placement.holders.size() && !run.options.stay; ++module) {
    for (std::size_t slot = 0; slot < run.options.copies && !placement.extras(module).empty(); ++slot) {
      const NodeId home = placement.homes(run.plan, module)[slot];
      const NodeId holder = placement.holders[module][slot].node;
      if (!detector_.lag(module, home) || keeps_up(detector_, module, home, holder)) continue;
      const Nanos since = before.try_emplace({module, home}, context_.now).first->second;
      if (context_.now < since + kTimeToKeepUp) {
        trailing_since_[{module, home}] = since;
      } else if (detector_.ever_slow(home)) {
        detector_.find_still_slow(home);
      } else if (run.model.module_of(module).nodes.empty()) {
        change.place.moves.push_back({module, placement.holders[module], placement.staying(module)});
        change.reasons.push_back(fmt::format("module {} stays where it is: its home does not keep up",
                                             run.model.part_name(module)));
        break;
      }
    }
  }
  return change;
}

}  // namespace myelin
