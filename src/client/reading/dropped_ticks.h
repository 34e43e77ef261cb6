#pragma once

#include <set>

#include "client/folder/run_folder.h"
#include "protocol/blocks.h"

namespace myelin {

// Gives one reader the chunks that a run with `--keep` has dropped. That takes the engine, which this library
// does not have, so a program that has it says how.
class DroppedTicks {
 public:
  using Make = std::unique_ptr<DroppedTicks> (*)(const RunFolder& run);
  static inline Make make = nullptr;

  virtual ~DroppedTicks() = default;
  // Does a little of the work, and gives the items once it has them. `others` will be asked for too. Throws
  // RunError.
  virtual std::optional<std::vector<Bytes>> approach(ModuleId module, Tick chunk,
                                                     const std::set<ModuleId>& others) = 0;
};

}  // namespace myelin
