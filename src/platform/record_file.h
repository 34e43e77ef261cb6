// The framing of every stored file: a header, then checksummed records. docs/internals/formats.md has the
// bytes.
#pragma once

#include <memory>
#include <optional>

#include "platform/files.h"

namespace myelin {

inline constexpr std::uint16_t kStoreVersion = 5;  // of new files
inline constexpr std::uint16_t kOldestStoreVersion = 1;

enum class FileKind : std::uint16_t {
  kSetup = 1,
  kInputLog,
  kModuleLog,
  kChunk,
  kCurrentRun,
  kOutcome,
  kLists,
  kSnapshot,
  kPage
};

// `salt` seeds the checksums, so a file that was meant for another run or place reads as damaged.
Bytes file_header(FileKind kind, Digest salt);
// What goes before a record.
inline constexpr std::size_t kRecordHeaderBytes = 16;
void append_record_header(Bytes& file, ByteView record, Digest salt);
void append_header_of_parts(Bytes& file, std::span<const ByteView> record, Digest salt);  // none is empty
void append_record(Bytes& file, ByteView record, Digest salt);

struct ScannedFile {
  std::vector<ByteView> records;  // up to the first damage; they point into the file's bytes
  bool whole = false;             // nothing follows them
  bool torn = false;              // what follows is a write that was cut short: it ends early, or in zeros
};

// Throws RunError for an intact header of a version that this release does not know.
ScannedFile scan_records(ByteView file, FileKind kind, Digest salt);

// Of the record with which `rest` begins: its length with its header if that is intact, and itself if it is.
std::optional<std::size_t> framed_size(ByteView rest, Digest salt);
std::optional<ByteView> first_record(ByteView rest, Digest salt);

// Every record that is intact, also beyond damage. They point into the file's bytes.
std::vector<ByteView> salvage_records(ByteView file, Digest salt);

// The length of the record that has this header, which is not checked.
std::size_t record_size(ByteView header);

// Of two damaged copies of one file, the records from the first on that either has, or both together.
Bytes mend_records(ByteView one, ByteView other, FileKind kind, Digest salt);

// A stretch of a file, such as a record with its framing.
struct FileExtent {
  std::shared_ptr<const std::string> path;
  std::size_t offset = 0;
  std::size_t size = 0;
};

struct CheckedFile {
  std::size_t bytes = 0;
  std::size_t records = 0;
  Digest digest = 0;  // the hashes of their headers, chained
};

// Nothing unless the file is there and whole. It is read a part at a time. Throws DiskError.
std::optional<CheckedFile> check_records(Files& files, const std::string& path, FileKind kind, Digest salt);

// Files of one record. It counts only if the file is whole.
Bytes single_record_file(FileKind kind, ByteView record, Digest salt);
std::optional<ByteView> single_record(ByteView file, FileKind kind, Digest salt);

}  // namespace myelin
