// The [[synapse]] tables of a model file.
#pragma once

#include "model/plasticity.h"
#include "model/toml_field.h"

namespace myelin {

// The rules of the model's own that its projections may name.
class SynapseReader {
 public:
  // `tables` have different names.
  explicit SynapseReader(const std::vector<Field>& tables);

  std::vector<std::string_view> names() const;
  // For a projection's `plasticity`, which is one of those names or a table that has it. Its modulator is
  // left to read.
  Plasticity read(const Field& name, const Field& given);

 private:
  std::map<std::string_view, Plasticity> defined_;  // with their default parameters
  std::size_t nodes_ = 0;
};

}  // namespace myelin
