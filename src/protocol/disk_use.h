// How fast a run fills its nodes' disks.
#pragma once

#include <optional>
#include <span>

#include "protocol/plan.h"

namespace myelin {

inline constexpr double kTicksInASecond = static_cast<double>(kSecond) / kTickLength;

// One node's.
struct DiskUse {
  double free = -1;             // bytes; negative if that is not known
  double growth = 0;            // the bytes that each tick adds for good
  std::string archive_trouble;  // why nothing moves to the run's archive
  MYELIN_FIELDS(free, growth, archive_trouble)
};

// Of a node's trouble. Such a disk still gives all that it has.
inline bool tells_of_full_disk(const std::string& trouble) {
  return trouble.find("No space left on device") != std::string::npos ||
         trouble.find("Disk quota exceeded") != std::string::npos;
}

// What the nodes keep of the modules' chunks, with an archive that counts as that many of the two copies.
constexpr double share_on_nodes(unsigned archive_copies) { return 1 - archive_copies / 2.0; }

struct DiskForecast {
  NodeId node = 0;
  double free = 0;
  double growth = 0;  // with that of the other nodes on its host, which are taken to share the disk

  double ticks() const { return free / growth; }
};

// The disk that is full first, if any is known to fill. `uses` are by node.
std::optional<DiskForecast> first_to_fill(std::span<const NodeSpec> nodes, std::span<const DiskUse> uses);

// Such as "the disk of n3 is full in 2.1 hours of ticks: it has 24 GB free, and takes 3.2 MB a second".
std::string describe(const DiskForecast& forecast, std::string_view disk);
std::string describe_bytes(double bytes);
std::string describe_ticks(double ticks);  // as a time
// What a user can change.
std::string advice_on_room(bool has_archive);

}  // namespace myelin
