// Resolves "module", "module.population" and "module.population[first:last]".
#pragma once

#include <unordered_map>

#include "model/model.h"
#include "model/toml_field.h"

namespace myelin {

class GroupReader {
 public:
  // `modules` must outlive the reader.
  explicit GroupReader(const std::vector<ModuleSpec>& modules);

  Group read(const Field& field);
  // Without the spike sources, which take no input.
  Group read_targets(const Field& field);
  const std::vector<ModuleSpec>& modules() const { return modules_; }

 private:
  const std::vector<ModuleSpec>& modules_;
  std::unordered_map<std::string, Group> by_name_;
  std::size_t ranges_read_ = 0;
};

}  // namespace myelin
