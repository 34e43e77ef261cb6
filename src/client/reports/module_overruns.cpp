#include "client/reports/module_overruns.h"

#include "base/errors.h"
#include "protocol/timings.h"

namespace myelin {

ModuleOverruns::ModuleOverruns(const Model& model) {
  for (ModuleId part = 0; part < model.part_count(); ++part) modules_.push_back(model.part(part).module);
}

std::vector<Overrun> ModuleOverruns::in(const entry::Save& save) const {
  std::vector<Overrun> of_parts = save.overruns;
  for (const auto& [part, from, ticks] : unpack_timings(save.packed_overruns)) {
    for (Tick tick = from; const TickTiming& timing : ticks) {
      if (timing.lateness_us > 0) of_parts.push_back({tick, part, timing.lateness_us});
      ++tick;
    }
  }
  std::ranges::stable_sort(of_parts, {}, &Overrun::tick);
  std::vector<Overrun> joined;
  // Within a tick they come by part.
  for (Overrun overrun : of_parts) {
    MYELIN_WELL_FORMED(overrun.module < modules_.size());
    overrun.module = modules_[overrun.module];
    if (joined.empty() || joined.back().tick != overrun.tick || joined.back().module != overrun.module)
      joined.push_back(overrun);
    joined.back().lateness_us = std::max(joined.back().lateness_us, overrun.lateness_us);
  }
  return joined;
}

}  // namespace myelin
