// Judges stored runs by reading and rebuilding them from single disks, without the code that repairs them.
#pragma once

#include <map>

#include "protocol/blocks.h"
#include "sim/world/disk.h"

namespace myelin::sim {

// What a run was seen to have saved.
struct SavedRun {
  std::shared_ptr<const Setup> setup;
  Progress progress;
  std::map<std::pair<StreamId, std::int64_t>, Digest> items;  // by position, once a disk has given them
};

// Throws Violation if the item is not the one that was seen there before.
void see_item(SavedRun& run, StreamId stream, std::int64_t position, ByteView item);

struct HostedDisk {
  NodeId host = 0;
  Disk disk;
};

// Empty if disks on two hosts can each give every item and rebuild every module, and none has a damaged file.
// Throws Violation if a disk gives a wrong item.
std::string shortfall(SavedRun& run, std::vector<HostedDisk>& disks, bool rebuild);
// The fewest hosts that have a module's saved snapshot with all its pages, and at most 2.
std::size_t snapshot_copies(const SavedRun& run, std::vector<HostedDisk>& disks);

}  // namespace myelin::sim
