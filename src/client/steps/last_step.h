// After RunError, a call with the same arguments finishes that step, and supplies no tick twice.
#pragma once

#include <mutex>

#include "client/folder/run_folder.h"
#include "client/steps/step_call.h"
#include "client/steps/step_place.h"

namespace myelin {

// Shared by a connection and those that go on from it.
class LastStep {
 public:
  // Any other call makes it forget the step.
  bool is_repeated_by(const StepCall& call);
  // How far it got, unless it is to begin anew.
  std::optional<CutStep> cut();
  void set_cut(std::optional<CutStep> cut);

  // Of the arguments, since a step's frames may be too large to keep.
  static Digest digest_of(const StepCall& call);
  void began(Digest call, bool repeated);
  enum class Ending : std::uint8_t { kReturned, kRefused, kFailed };
  void ended(Ending ending);

 private:
  std::mutex mutex_;
  std::optional<Digest> call_;
  bool repeated_ = false;
  bool failed_ = false;
  std::optional<CutStep> cut_;
};

// Whether the input log has accepted all that is left of the step. Throws RunError.
bool log_has_rest(const RunFolder& folder, const StepCall& call, const CutStep& cut);

}  // namespace myelin
