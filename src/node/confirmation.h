#pragma once

#include "node/saving_rhythm.h"
#include "store/module_log.h"

namespace myelin {

// Matches a copy's tail with the saved digests. The saved mark says only that two copies agreed, and this may
// be a third. So it serves and archives no more than what is confirmed.
class Confirmation {
 public:
  Confirmation(RunContext& context, ModuleLog& log, ModuleId module);

  // Digests from the input log.
  void hear(const msg::Source& source);
  void expect(const SavedDigest& saved);
  // Compares those that the tail has reached. A difference fails the run.
  void poll();
  // The tail has been replaced.
  void start_over();

  const SavedDigest& confirmed() const { return confirmed_; }
  bool wrong() const { return wrong_; }
  bool finished() const { return wrong_ || confirmed_.tick >= context_.progress.saved; }
  // The newest saved mark whose digests have come from the input log, and when.
  Tick heard() const { return heard_; }
  const SavingRhythm& rhythm() const { return rhythm_; }

 private:
  RunContext& context_;
  ModuleLog& log_;
  const ModuleId module_;
  SavedDigest confirmed_;
  std::map<Tick, Digest> expected_;  // at saved marks that the tail has yet to reach
  Tick heard_;
  SavingRhythm rhythm_{context_.now};
  bool wrong_ = false;
};

}  // namespace myelin
