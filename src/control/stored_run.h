// Reads a run from its nodes' data folders, whether it finished or crashed. It changes nothing.
#pragma once

#include <memory>

#include "platform/files.h"
#include "protocol/messages.h"

namespace myelin {

class StoredRun {
 public:
  // `disks` are any of the run's nodes' folders, and must outlive this. Throws RunError.
  StoredRun(std::shared_ptr<const Setup> setup, std::vector<Files*> disks);
  ~StoredRun();

  const Progress& progress() const;
  const Placement& placement() const;
  const std::vector<NodeId>& members() const;

  // What a node with that disk would answer, without waiting. May be called from several threads.
  msg::Items read(std::size_t disk, const msg::Read& request) const;

  // Module logs are large. Many commands need none of them, and most others only what links their blocks and
  // the record after the last chunk.
  enum Extent : std::uint8_t { kNewestRecord, kEverything };

  // The newest checkpoint at or before the saved mark, and the blocks from there on. Without a checkpoint,
  // that disk cannot rebuild the module's state. With kNewestRecord they show only how far it could.
  struct Recovery {
    CheckpointPtr checkpoint;
    std::vector<BlockPtr> blocks;
    std::shared_ptr<SynapseLists>
        lists;  // those that the run keeps apart, without which there is no checkpoint
  };
  Recovery recovery(std::size_t disk, ModuleId module, Extent extent = kEverything) const;

  // Damage in the logs. Damage in a chunk shows as a read without items.
  std::vector<std::string> problems() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace myelin
