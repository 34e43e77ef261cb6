// A fork takes its parent's chunks without copying them, wherever both are on one file system. They are hard
// links, so each run may delete, drop or replace its own, and the other keeps the file.
#pragma once

#include "fork/node_disk.h"

namespace myelin {

struct ParentDisks {
  std::shared_ptr<const Setup> setup;  // null if nothing is to be shared
  NodeDisks disks;
};

// What a module of the fork has got of the chunks from `from` on.
struct SharedChunks {
  Tick from = 0;
  std::vector<std::array<bool, 2>> by_home;  // by chunk: that home needs no copy

  // Those of the module's homes that do.
  Homes lacking(const Homes& homes, Tick chunk) const;
};

// By module, and then by chunk from some tick on: the digest at its end, if the parent's input log has that.
using ChunkDigests = std::vector<std::vector<std::optional<Digest>>>;

// By module: its chunks from `from` on, which are read to see that they are sound and have those digests.
// Throws RunError.
std::vector<SharedChunks> share_chunks(const Setup& fork, const NodeDisks& disks, const ParentDisks& parent,
                                       Tick from, const ChunkDigests& digests);

// Puts a fork's modules on the nodes that keep its parent's record, if it has them all. `nodes` are those
// that `placement` counts by.
void plan_beside_parent(const Setup& parent, const Placement& placement, std::span<const NodeSpec> nodes,
                        Setup& fork);

}  // namespace myelin
