// The [[actuator]] and [[probe]] tables.
#pragma once

#include "model/group_reader.h"

namespace myelin {

std::vector<Actuator> read_actuators(const std::vector<Field>& tables, GroupReader& groups);

class ProbeReader {
 public:
  ProbeReader(Model& model, GroupReader& groups);

  void add(const Field& table);
  // Once the model has its projections.
  void finish();

 private:
  void read_weights(const Field& table, Probe& probe) const;
  void read_every(const Field& table, Probe& probe);

  Model& model_;
  GroupReader& groups_;
  std::map<ModuleId, std::size_t> values_;                 // that each module's probes take in a tick
  std::vector<std::pair<std::size_t, Field>> of_weights_;  // by index
};

}  // namespace myelin
