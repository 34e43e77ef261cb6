#pragma once

#include <memory>
#include <optional>

#include "platform/files.h"
#include "protocol/end_notice.h"

namespace myelin {

// Whether a node's run still keeps the cluster. It does from its beginning to its end, also while it is
// halted.
class Tenure {
 public:
  Tenure() = default;
  // A node that has just restarted knows only what its disk says. Throws RunError if the input log there does
  // not fit the setup.
  Tenure(Files& files, const std::shared_ptr<const Setup>& setup);

  void hear(const EndNotice& ended);
  // Each takes the progress that the node has heard of since.
  bool keeps_cluster(const Progress& heard) const;
  bool knows_of_end(const Progress& heard) const { return newest(heard).over() || missed_end(heard); }
  // It was ended without this node, whose log does not say so yet.
  bool missed_end(const Progress& heard) const;
  const EndNotice& ended() const { return ended_.value(); }
  // As in ReplicaState.
  const std::vector<std::string>& given_up() const { return given_up_; }
  const std::vector<std::uint32_t>& undone() const { return undone_; }

 private:
  const Progress& newest(const Progress& heard) const {
    return heard.entries >= stored_.entries ? heard : stored_;
  }

  Progress stored_;
  std::vector<Founding> foundings_;
  std::optional<EndNotice> ended_;
  std::vector<std::string> given_up_;
  std::vector<std::uint32_t> undone_;
};

}  // namespace myelin
