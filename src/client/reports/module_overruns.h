#pragma once

#include "protocol/entries.h"

namespace myelin {

// The log has the overruns of each part. A module is as late as its latest part.
class ModuleOverruns {
 public:
  explicit ModuleOverruns(const Model& model);
  // Throws DecodeError.
  std::vector<Overrun> in(const entry::Save& save) const;

 private:
  std::vector<ModuleId> modules_;  // by part
};

}  // namespace myelin
