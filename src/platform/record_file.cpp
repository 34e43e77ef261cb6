#include "platform/record_file.h"

#include <fmt/core.h>

#include <cstring>

#include "base/errors.h"
#include "base/hash.h"

namespace myelin {
namespace {

struct [[gnu::packed]] FileHeader {
  char magic[4] = {'M', 'Y', 'L', 'N'};
  std::uint16_t version = kStoreVersion;
  FileKind kind{};
  Digest checksum = 0;
};

struct [[gnu::packed]] RecordHeader {
  std::uint32_t size = 0;
  std::uint32_t size_check = 0;  // without it, a damaged size would pass for a write that was cut short
  Digest checksum = 0;
};

template <class T>
ByteView raw(const T& header) {
  return {reinterpret_cast<const std::uint8_t*>(&header), sizeof header};
}

template <class T>
T take(ByteView& bytes) {
  T header;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes = bytes.subspan(sizeof header);
  return header;
}

Digest checksum_of(const FileHeader& header, Digest salt) {
  return hash(raw(header).first(offsetof(FileHeader, checksum)), salt);
}

std::uint32_t check_of(std::uint32_t size, Digest salt) {
  return static_cast<std::uint32_t>(hash(raw(size), salt));
}

}  // namespace

Bytes file_header(FileKind kind, Digest salt) {
  FileHeader header{.kind = kind};
  header.checksum = checksum_of(header, salt);
  return {raw(header).begin(), raw(header).end()};
}

void append_record(Bytes& file, ByteView record, Digest salt) {
  MYELIN_CHECK(record.size() <= UINT32_MAX);
  const auto size = static_cast<std::uint32_t>(record.size());
  append(file, raw(RecordHeader{size, check_of(size, salt), hash(record, salt)}));
  append(file, record);
}

ScannedFile scan_records(ByteView file, FileKind kind, Digest salt) {
  if (file.size() < sizeof(FileHeader)) return {.torn = true};
  const auto header = take<FileHeader>(file);
  if (header.checksum != checksum_of(header, salt) || header.kind != kind) return {};
  if (header.version != kStoreVersion) {
    throw RunError(fmt::format("the run is stored in format {}, and this release reads format {}",
                               unsigned{header.version}, kStoreVersion));
  }
  ScannedFile scanned;
  while (!file.empty()) {
    scanned.torn = file.size() < sizeof(RecordHeader);
    if (scanned.torn) return scanned;
    const auto record = take<RecordHeader>(file);
    if (record.size_check != check_of(record.size, salt)) return scanned;
    scanned.torn = record.size > file.size();
    if (scanned.torn || hash(file.first(record.size), salt) != record.checksum) return scanned;
    scanned.records.push_back(file.first(record.size));
    file = file.subspan(record.size);
  }
  scanned.whole = true;
  return scanned;
}

}  // namespace myelin
