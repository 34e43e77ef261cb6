// `fork --silence`, `--set`, `--set-projection` and `--reset`: interventions that are in a fork's input log
// before it begins, so that they need no client and cannot be late.
#pragma once

#include <CLI/App.hpp>

#include "protocol/entries.h"
#include "protocol/setup.h"

namespace myelin {

class PlannedInterventions {
 public:
  // This must outlive the parse.
  void add_options(CLI::App& command);
  // Lets the model take them, or with --interventions any. Returns whether it had to be changed.
  bool declare(Model& model, Tick at, Tick end, bool paced) const;
  // As entries that follow the seal of tick `at` - 1. Throws InputError, also for a tick outside [at, end).
  std::vector<entry::Seal> seals(const Model& model, Tick at, Tick end) const;

 private:
  void for_each(const Model& model, Tick at, Tick end,
                const std::function<void(Tick, Intervention)>& add) const;

  bool allows_all_ = false;
  std::vector<std::string> resets_;
  std::vector<std::string> lesions_;
  std::vector<std::string> changes_;
  std::vector<std::string> projections_;
};

}  // namespace myelin
