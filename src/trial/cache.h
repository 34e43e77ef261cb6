// The costs of models that this user has tried. Losing them, or being unable to keep them, costs only time.
#pragma once

#include <filesystem>
#include <optional>

#include "model/model.h"
#include "placement/costs.h"

namespace myelin {

// By the XDG Base Directory Specification. Empty for a user without a home.
std::filesystem::path user_cache_folder();

// What a trial has to work with. With less it cannot see what threads gain, or a module at its full size.
struct TrialMeans {
  double cores = 1;
  double bytes = 0;
  MYELIN_FIELDS(cores, bytes)
};

class CostCache {
 public:
  // For this model on any seed, with this build of the program on this kind of processor and these means.
  CostCache(std::filesystem::path folder, const Model& model, const TrialMeans& means);

  std::optional<Costs> find() const;
  void keep(const Costs& costs) const;

 private:
  std::filesystem::path folder_;
  Digest key_;
};

}  // namespace myelin
