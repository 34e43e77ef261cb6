#include "client/module_overruns.h"

#include "base/errors.h"

namespace myelin {

ModuleOverruns::ModuleOverruns(const Model& model) {
  for (ModuleId part = 0; part < model.part_count(); ++part) modules_.push_back(model.part(part).module);
}

std::vector<Overrun> ModuleOverruns::in(const entry::Save& save) const {
  std::vector<Overrun> joined;
  // They come by tick, and then by part.
  for (Overrun overrun : save.overruns) {
    MYELIN_WELL_FORMED(overrun.module < modules_.size());
    overrun.module = modules_[overrun.module];
    if (joined.empty() || joined.back().tick != overrun.tick || joined.back().module != overrun.module)
      joined.push_back(overrun);
    joined.back().lateness_us = std::max(joined.back().lateness_us, overrun.lateness_us);
  }
  return joined;
}

}  // namespace myelin
