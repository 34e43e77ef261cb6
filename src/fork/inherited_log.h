// The input log with which a fork begins: its parent's samples and saved marks, without the parent's clocks,
// nodes and timing.
#pragma once

#include <functional>

#include "archive/fork_calls.h"
#include "control/input_log/ledger.h"

namespace myelin {

class InheritedLog {
 public:
  using Store = std::function<void(archive::ForkRequest)>;

  // `fork` and the snapshots that it starts from must outlive this.
  InheritedLog(const Setup& fork, const std::vector<Snapshot>& snapshots, Store store);

  // The parent's entries, in order. They must reach to the last marker for a tick before the fork.
  void take(Entry entry);
  // `planned` has the interventions that the fork's own ticks begin with.
  void finish(std::span<const entry::Seal> planned);

 private:
  void take_seal(entry::Seal seal);
  void take_save(const entry::Save& save);
  void append(const Entry& entry);

  const std::vector<Snapshot>& snapshots_;
  const Store store_;
  const Tick at_;
  const Tick saved_ = round_down(at_, kBlockTicks);
  Ledger ledger_;
  LogCopy log_;               // from its last whole chunk
  std::vector<Tick> sealed_;  // in the parent, by sensor
};

}  // namespace myelin
