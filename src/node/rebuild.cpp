#include "node/rebuild.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "realtime/stepper.h"

namespace myelin {

Tick rebuild_module(const Setup& setup, ModuleId module, const StoredRun::Recovery& recovery) {
  const std::string name = setup.model.part_name(module);
  if (!recovery.checkpoint) throw RunError(fmt::format("module {} has no checkpoint to start from", name));
  if (!knows_numerics(setup.numerics)) throw RunError("the run was computed with other numerics");
  Serial serial;
  Stepper stepper(std::make_shared<Blueprint>(without_lists(setup)), module, 1, recovery.lists);
  stepper.load(*recovery.checkpoint, recovery.pages, serial);
  for (const BlockPtr& logged : recovery.blocks) {
    stepper.take_logged(*logged);
    stepper.run(logged->reach());
    logged->is_stub() ? stepper.cut_stub() : stepper.close_block();
    if (stepper.block->digest != logged->digest) {
      throw RunError(fmt::format("module {} differs from its log in ticks {} to {}", name, logged->from,
                                 logged->reach() - 1));
    }
  }
  return stepper.tick();
}

}  // namespace myelin
