#pragma once

#include <optional>

#include "platform/lifeline.h"

namespace myelin {

// Whether this node is drained. That is on its disk, since anybody's command may start the node again.
class DrainMark {
 public:
  explicit DrainMark(Host& host) : host_(host) { poll(); }

  // The disk has yet to give its first answer.
  bool awaited() const { return awaited_; }
  bool is_set() const { return wanted_.value_or(stored_.value_or(false)); }
  void set(bool drained);
  bool is_stored() const { return stored_ == is_set(); }
  // Of the last attempt to read or store it. Another follows.
  const std::string& error() const { return error_; }
  Nanos poll();

 private:
  Host& host_;
  std::optional<bool> wanted_;  // by a command, since this process began
  std::optional<bool> stored_;  // nothing while that is unknown
  bool awaited_ = true;
  Nanos try_at_ = INT64_MIN;  // kNever while under way
  std::string error_;
  Lifeline lifeline_;
};

}  // namespace myelin
