// Reads a run from its nodes' data folders, whether it finished or crashed. It changes nothing.
#pragma once

#include <memory>

#include "platform/files.h"
#include "protocol/messages.h"

namespace myelin {

class StoredRun {
 public:
  // `disks` are any of the run's nodes' folders, and must outlive this. `adopted` is as for
  // read_stored_log. Throws RunError.
  StoredRun(std::shared_ptr<const Setup> setup, std::vector<Files*> disks, std::int64_t adopted = 0);
  ~StoredRun();

  const Progress& progress() const;
  const Placement& placement() const;
  const std::vector<NodeId>& members() const;
  const Setup& setup() const;
  const std::vector<msg::LoggedNote>& notes() const;
  const ReplicaState& replica(std::size_t disk) const;
  // Those that the disks know to be saved, in no order.
  const std::vector<SavedDigest>& digests(ModuleId module) const;

  // What a node with that disk would answer, without waiting. May be called from several threads.
  msg::Items read(std::size_t disk, const msg::Read& request,
                  std::size_t answer_bytes = kAnswerBytesFromDisk) const;

  // The newest whole checkpoint at or before the saved mark, and the blocks from there on. Without a
  // checkpoint, that disk cannot rebuild the module's state.
  struct Recovery {
    CheckpointPtr checkpoint;
    std::vector<BlockPtr> blocks;
    std::shared_ptr<SynapseLists>
        lists;  // those that the run keeps apart, without which there is no checkpoint
    PageSource pages;
  };
  Recovery recovery(std::size_t disk, ModuleId module) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace myelin
