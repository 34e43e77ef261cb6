#pragma once

#include "platform/lifeline.h"
#include "protocol/run_context.h"

namespace myelin {

// Drops this disk's old chunks in a run with `--keep`. Each pass lists the disk, so it remembers nothing that
// a crash could lose.
class Trimmer {
 public:
  explicit Trimmer(RunContext& context) : context_(context) {}

  // Only once a leader has answered this process.
  void poll();
  bool idle() const { return trimmed_ >= kept_from(context_.run->options, context_.logged_saved); }

 private:
  RunContext& context_;
  Tick trimmed_ = context_.run->options.first_tick;
  bool busy_ = false;
  Nanos retry_at_ = INT64_MIN;
  Lifeline lifeline_;
};

}  // namespace myelin
