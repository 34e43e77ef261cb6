// A checkpoint of a module that has learnt more than can be copied between two ticks. One page is copied at
// the end of each block of a *sweep*, with that block's spikes, and the checkpoint at the sweep's end lists
// their hashes. Sweeps follow from the setup, so every holder has the same files.
#pragma once

#include <compare>
#include <functional>

#include "protocol/blocks.h"

namespace myelin {

// One of a module's files that never change, and that any holder can give to another.
struct FileId {
  // A kept page belongs to a snapshot, and outlives its checkpoint.
  enum class Kind : std::uint8_t { kList, kPage, kKeptPage, kSnapshot };
  Kind kind = Kind::kList;
  ModuleId module = 0;
  std::int64_t number = 0;  // of a list's piece or a snapshot, or the tick before which a page was copied
  Digest digest = 0;        // of a page, or 0 if any intact one will do
  MYELIN_FIELDS(kind, module, number, digest)
  auto operator<=>(const FileId&) const = default;
};

// The sweeps of one module.
class Sweeps {
 public:
  static constexpr std::size_t kMostPages = 512;
  // 0 if so little goes into the checkpoint itself.
  static std::size_t pages_for(const RunOptions& options, std::size_t learnt_bytes);

  Sweeps(const RunOptions& options, ModuleId module, std::size_t pages);

  // From one checkpoint to the next.
  Tick period() const { return period_; }
  // The first checkpoint at or after that tick.
  Tick end_from(Tick tick) const;
  // Which page is copied just before that tick, if any is.
  std::optional<std::size_t> page_at(Tick tick) const;
  FileId file(Tick end, std::size_t page, Digest digest) const;

 private:
  const RunOptions& options_;
  ModuleId module_;
  std::size_t pages_;
  Tick period_;
};

FileId page_of(const RunOptions& options, const Checkpoint& checkpoint, std::size_t page);
// The tick of its first page, or its own if it has none.
Tick sweep_start(const Checkpoint& checkpoint);

// The first record of a page's file. For all but the first page, it has what it takes to get there from the
// page before.
struct PageHead {
  std::uint32_t index = 0;
  std::uint32_t count = 0;
  Bytes recorded;
  Bytes unrecorded;
  std::vector<Bytes> intake;  // these three as in the block that ends there
  MYELIN_FIELDS(index, count, recorded, unrecorded, intake)
};

// A page on its way to the disk. It does not name the run, so a fork takes it as it is.
struct PageFile {
  // Sets the id's digest, and copies neither `state`, which only the first page has, nor `synapses`.
  PageFile(const FileId& file, const PageHead& head, Bytes state, Bytes synapses);

  FileId id;
  std::vector<Bytes> parts;
};
// A last record for its file, which counts for no digest: a checksum of each KiB before it, for mending.
Bytes sector_sums(const PageFile& page);
Bytes whole_file(const PageFile& page);
using PageFilePtr = std::shared_ptr<const PageFile>;

struct PageContent {
  PageHead head;
  ByteView state;
  ByteView synapses;
};
bool is_page_file(ByteView file, const FileId& id);
// What two damaged copies make together, which may not be whole.
Bytes mend_page_file(ByteView one, ByteView other, const FileId& id);
// The digest that a page has if it is intact, from the few bytes that `read` is asked for.
Digest digest_of_page(const std::function<Bytes(std::size_t offset, std::size_t size)>& read);
// It points into the file. Throws DecodeError unless that is this page.
PageContent open_page_file(ByteView file, const FileId& id);

// Gives the file of one of a checkpoint's pages. Throws RunError.
using PageSource = std::function<Bytes(std::size_t page)>;

}  // namespace myelin
