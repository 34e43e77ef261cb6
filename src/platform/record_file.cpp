#include "platform/record_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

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
static_assert(sizeof(RecordHeader) == kRecordHeaderBytes);

template <class T>
ByteView raw(const T& header) {
  return {reinterpret_cast<const std::uint8_t*>(&header), sizeof header};
}

template <class T>
T peek(ByteView bytes) {
  T header;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

Digest checksum_of(const FileHeader& header, Digest salt) {
  return hash(raw(header).first(offsetof(FileHeader, checksum)), salt);
}

std::uint32_t check_of(std::uint32_t size, Digest salt) {
  return static_cast<std::uint32_t>(hash(raw(size), salt));
}

// A power cut can leave a file its new length, with zeros for what was not written. Whether that explains a
// fault in the first `size` bytes. They may end in zeros of their own, so more must follow.
bool is_unwritten(ByteView bytes, std::size_t size) {
  return bytes.size() > size && std::ranges::all_of(bytes.subspan(size - 1), std::logical_not());
}

ByteView from(ByteView bytes, std::size_t offset) { return bytes.subspan(std::min(offset, bytes.size())); }

// Where to change from one copy to the other, in order: at either end, and before each place where they
// differ.
std::vector<std::size_t> seams(ByteView one, ByteView other, std::size_t size) {
  constexpr std::size_t kMostSeams = 64;
  constexpr std::size_t kLeastGap = 16;
  const std::size_t common = std::min({one.size(), other.size(), size});
  std::vector<std::size_t> found{0};
  for (std::size_t at = 0, equal = 0; at < common && found.size() < kMostSeams; ++at) {
    if (one[at] == other[at]) {
      ++equal;
    } else if (std::exchange(equal, 0) >= kLeastGap) {
      found.push_back(at);
    }
  }
  found.push_back(common);
  return found;
}

// The record with which `own` begins, with its start taken from `other`. Records that are equal only in their
// first part have different headers, so `other` gives that only where it must.
std::optional<Bytes> mend_record(ByteView own, ByteView other, Digest salt) {
  constexpr std::size_t kMostStretches = 11;  // the one before the first difference, and ten more
  for (const ByteView header : {own, other}) {
    const std::optional<std::size_t> size = framed_size(header, salt);
    if (!size || own.size() < *size) continue;
    Bytes record(own.begin(), own.begin() + static_cast<std::ptrdiff_t>(*size));
    const auto is_mended_by = [&](ByteView copy, std::size_t begin, std::size_t end) {
      std::ranges::copy(copy.subspan(begin, end - begin), record.data() + begin);
      std::ranges::copy(header.first(sizeof(RecordHeader)), record.begin());
      return hash(from(record, sizeof(RecordHeader)), salt) == peek<RecordHeader>(header).checksum;
    };
    const std::vector<std::size_t> places = seams(own, other, *size);
    for (const std::size_t seam : places) {
      if (is_mended_by(other, 0, seam)) return record;
    }
    // The damage may alternate between the copies. A Gray code goes through every choice of a copy for each
    // stretch, and changes one stretch at a time.
    const std::size_t stretches = places.size() - 1;
    for (unsigned step = 1; stretches <= kMostStretches && step < 1U << stretches; ++step) {
      const auto at = static_cast<std::size_t>(std::countr_zero(step));
      const bool from_own = ((step ^ (step >> 1)) >> at & 1U) != 0;
      if (is_mended_by(from_own ? own : other, places[at], places[at + 1])) return record;
    }
  }
  return std::nullopt;
}

}  // namespace

Bytes file_header(FileKind kind, Digest salt) {
  FileHeader header{.kind = kind};
  header.checksum = checksum_of(header, salt);
  return {raw(header).begin(), raw(header).end()};
}

void append_record_header(Bytes& file, ByteView record, Digest salt) {
  MYELIN_CHECK(record.size() <= UINT32_MAX);
  const auto size = static_cast<std::uint32_t>(record.size());
  append(file, raw(RecordHeader{size, check_of(size, salt), hash(record, salt)}));
}

void append_header_of_parts(Bytes& file, std::span<const ByteView> record, Digest salt) {
  std::size_t size = 0;
  for (const ByteView part : record) size += part.size();
  MYELIN_CHECK(size <= UINT32_MAX);
  auto next = record.begin();
  const Digest digest = hash_parts([&] { return next == record.end() ? ByteView() : *next++; }, salt);
  append(file, raw(RecordHeader{static_cast<std::uint32_t>(size), check_of(size, salt), digest}));
}

void append_record(Bytes& file, ByteView record, Digest salt) {
  append_record_header(file, record, salt);
  append(file, record);
}

ScannedFile scan_records(ByteView file, FileKind kind, Digest salt) {
  if (file.size() < sizeof(FileHeader)) return {.torn = true};
  const auto header = peek<FileHeader>(file);
  if (header.checksum != checksum_of(header, salt) || header.kind != kind)
    return {.torn = is_unwritten(file, sizeof header)};
  if (header.version < kOldestStoreVersion || header.version > kStoreVersion) {
    throw RunError(fmt::format("the run is stored in format {}, and this release reads formats {} to {}",
                               unsigned{header.version}, kOldestStoreVersion, kStoreVersion));
  }
  ScannedFile scanned;
  const auto stop = [&](bool torn) {
    scanned.torn = torn;
    return std::move(scanned);
  };
  for (ByteView rest = file.subspan(sizeof header); !rest.empty();) {
    if (rest.size() < sizeof(RecordHeader)) return stop(true);
    const auto record = peek<RecordHeader>(rest);
    if (record.size_check != check_of(record.size, salt)) return stop(is_unwritten(rest, sizeof record));
    const std::size_t size = sizeof record + record.size;
    if (size > rest.size()) return stop(true);
    const ByteView content = rest.subspan(sizeof record, record.size);
    if (hash(content, salt) != record.checksum) return stop(is_unwritten(rest, size));
    scanned.records.push_back(content);
    rest = rest.subspan(size);
  }
  scanned.whole = true;
  return scanned;
}

std::optional<std::size_t> framed_size(ByteView rest, Digest salt) {
  if (rest.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = peek<RecordHeader>(rest);
  if (header.size_check != check_of(header.size, salt)) return std::nullopt;
  return sizeof header + header.size;
}

std::optional<ByteView> first_record(ByteView rest, Digest salt) {
  const std::optional<std::size_t> size = framed_size(rest, salt);
  if (!size || *size > rest.size()) return std::nullopt;
  const ByteView record = from(rest.first(*size), sizeof(RecordHeader));
  return hash(record, salt) == peek<RecordHeader>(rest).checksum ? std::optional(record) : std::nullopt;
}

std::vector<ByteView> salvage_records(ByteView file, Digest salt) {
  std::vector<ByteView> records;
  while (file.size() >= sizeof(RecordHeader)) {
    const std::optional<ByteView> record = first_record(file, salt);
    if (record) records.push_back(*record);
    file = file.subspan(record ? sizeof(RecordHeader) + record->size() : 1);
  }
  return records;
}

std::size_t record_size(ByteView header) { return peek<RecordHeader>(header).size; }

Bytes mend_records(ByteView one, ByteView other, FileKind kind, Digest salt) {
  Bytes file = file_header(kind, salt);
  for (;;) {
    auto record = mend_record(from(one, file.size()), from(other, file.size()), salt);
    if (!record) record = mend_record(from(other, file.size()), from(one, file.size()), salt);
    if (!record) return file;
    append(file, *record);
  }
}

std::optional<CheckedFile> check_records(Files& files, const std::string& path, FileKind kind, Digest salt) {
  constexpr std::size_t kPartBytes = 256 << 10;
  if (!files.exists(path)) return std::nullopt;
  CheckedFile checked;
  Bytes part;
  ByteView rest;
  // At least `least` bytes, unless the file ends.
  const auto take = [&](std::size_t least, std::size_t most) {
    if (rest.size() < least) rest = part = files.read_part(path, checked.bytes, kPartBytes);
    const ByteView taken = rest.first(std::min(most, rest.size()));
    rest = rest.subspan(taken.size());
    checked.bytes += taken.size();
    return taken;
  };
  if (!scan_records(take(sizeof(FileHeader), sizeof(FileHeader)), kind, salt).whole) return std::nullopt;
  for (;; ++checked.records) {
    const ByteView framing = take(sizeof(RecordHeader), sizeof(RecordHeader));
    if (framing.empty()) return checked;
    if (!framed_size(framing, salt)) return std::nullopt;
    checked.digest = hash(framing, checked.digest);
    const auto header = peek<RecordHeader>(framing);
    std::size_t left = header.size;
    const auto next_part = [&] {
      const ByteView taken = take(std::min<std::size_t>(left, 1), left);
      left -= taken.size();
      return taken;
    };
    if (hash_parts(next_part, salt) != header.checksum || left > 0) return std::nullopt;
  }
}

Bytes single_record_file(FileKind kind, ByteView record, Digest salt) {
  Bytes file = file_header(kind, salt);
  append_record(file, record, salt);
  return file;
}

std::optional<ByteView> single_record(ByteView file, FileKind kind, Digest salt) {
  const ScannedFile scanned = scan_records(file, kind, salt);
  return scanned.whole && scanned.records.size() == 1 ? std::optional(scanned.records[0]) : std::nullopt;
}

}  // namespace myelin
