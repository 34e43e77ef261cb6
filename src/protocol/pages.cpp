#include "protocol/pages.h"

#include "base/codec.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "protocol/run_context.h"

namespace myelin {
namespace {

constexpr std::size_t kRecords = 3;  // without the sums
constexpr std::size_t kSectorBytes = 1024;
using SectorSum = std::uint32_t;

Digest salt_of(const FileId& id) { return hash(bytes_of(std::vector<std::int64_t>{id.module, id.number})); }

// A record's header has its hash.
Digest chain(ByteView record_header, Digest digest) { return hash(record_header, digest) | 1U; }

// None unless the file is whole, and has that digest.
std::vector<ByteView> records_of(ByteView file, const FileId& id) {
  ScannedFile scanned = scan_records(file, FileKind::kPage, salt_of(id));
  if (scanned.records.size() == kRecords + 1) scanned.records.pop_back();
  Digest digest = 0;
  for (const ByteView record : scanned.records)
    digest = chain({record.data() - kRecordHeaderBytes, kRecordHeaderBytes}, digest);
  return scanned.whole && (id.digest == 0 || id.digest == digest) ? scanned.records : std::vector<ByteView>();
}

ByteView stretch_of(ByteView file, std::size_t offset, std::size_t most) {
  const ByteView rest = file.subspan(std::min(offset, file.size()));
  return rest.first(std::min(most, rest.size()));
}

Bytes sums_of(ByteView bytes) {
  std::vector<SectorSum> sums;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kSectorBytes)
    sums.push_back(hash(stretch_of(bytes, offset, kSectorBytes)));
  return {bytes_of(sums).begin(), bytes_of(sums).end()};
}

// Takes from `other` the sectors that match either copy's sum. The record's checksums then have the last
// word.
Bytes with_good_sectors(ByteView one, ByteView other) {
  Bytes file(one.begin(), one.end());
  if (one.size() < kSectorBytes) return file;
  constexpr std::size_t kEach = kSectorBytes + sizeof(SectorSum);
  const std::size_t sectors = (one.size() - kRecordHeaderBytes + kEach - 1) / kEach;
  const std::size_t sums = one.size() - sectors * sizeof(SectorSum);
  for (std::size_t index = 0; index < sectors; ++index) {
    const ByteView sector =
        stretch_of(stretch_of(other, 0, sums - kRecordHeaderBytes), index * kSectorBytes, kSectorBytes);
    const auto vouches = [&, sum = sums_of(sector)](ByteView copy) {
      return std::ranges::equal(sum, stretch_of(copy, sums + index * sizeof(SectorSum), sizeof(SectorSum)));
    };
    if (vouches(one) || vouches(other)) std::ranges::copy(sector, file.data() + index * kSectorBytes);
  }
  return file;
}

}  // namespace

std::size_t Sweeps::pages_for(const RunOptions& options, std::size_t learnt_bytes) {
  constexpr std::size_t kMostInCheckpoint = 2;
  const std::size_t pages = (learnt_bytes + options.page_bytes - 1) / options.page_bytes;
  return pages > kMostInCheckpoint ? std::min(pages, kMostPages) : 0;
}

// The rest between sweeps spares the disk, and lets a standby keep up. A longer one would leave a new holder
// more to recompute.
Sweeps::Sweeps(const RunOptions& options, ModuleId module, std::size_t pages)
    : options_(options),
      module_(module),
      pages_(pages),
      period_(
          round_up(std::max<Tick>(static_cast<Tick>(pages) * kBlockTicks * 3 / 2, 1), options.sweep_step)) {}

Tick Sweeps::end_from(Tick tick) const {
  return tick + (checkpoint_phase(module_, period_) + period_ - tick % period_) % period_;
}

std::optional<std::size_t> Sweeps::page_at(Tick tick) const {
  const auto after = static_cast<std::size_t>((end_from(tick) - tick) / kBlockTicks);
  return after < pages_ ? std::optional(pages_ - 1 - after) : std::nullopt;
}

FileId Sweeps::file(Tick end, std::size_t page, Digest digest) const {
  const auto snapshot = std::ranges::lower_bound(options_.snapshots, end + kLongestReach);
  const bool kept = snapshot != options_.snapshots.end() && *snapshot < end + kLongestReach + period_;
  return {kept ? FileId::Kind::kKeptPage : FileId::Kind::kPage, module_,
          end - static_cast<Tick>(pages_ - 1 - page) * kBlockTicks, digest};
}

FileId page_of(const RunOptions& options, const Checkpoint& checkpoint, std::size_t page) {
  return Sweeps(options, checkpoint.module, checkpoint.pages.size())
      .file(checkpoint.tick, page, checkpoint.pages.at(page));
}

Tick sweep_start(const Checkpoint& checkpoint) {
  return checkpoint.tick - std::max<Tick>(std::ssize(checkpoint.pages) - 1, 0) * kBlockTicks;
}

PageFile::PageFile(const FileId& file, const PageHead& head, Bytes state, Bytes synapses)
    : id{file.kind, file.module, file.number}, parts{file_header(FileKind::kPage, salt_of(id))} {
  const auto add = [&](Bytes record) {
    append_record_header(parts.emplace_back(), record, salt_of(id));
    id.digest = chain(parts.back(), id.digest);
    parts.push_back(std::move(record));
  };
  add(encode(head));
  add(std::move(state));
  add(std::move(synapses));
}

Bytes sector_sums(const PageFile& page) {
  Bytes file;
  for (const Bytes& part : page.parts) append(file, part);
  Bytes record;
  append_record(record, sums_of(file), salt_of(page.id));
  return record;
}

Bytes whole_file(const PageFile& page) {
  Bytes file;
  for (const Bytes& part : page.parts) append(file, part);
  append(file, sector_sums(page));
  return file;
}

bool is_page_file(ByteView file, const FileId& id) { return records_of(file, id).size() == kRecords; }

Bytes mend_page_file(ByteView one, ByteView other, const FileId& id) {
  if (one.size() < other.size()) std::swap(one, other);
  return mend_records(with_good_sectors(one, other), with_good_sectors(other, one), FileKind::kPage,
                      salt_of(id));
}

Digest digest_of_page(const std::function<Bytes(std::size_t offset, std::size_t size)>& read) {
  Digest digest = 0;
  std::size_t offset = file_header(FileKind::kPage, 0).size();
  for (std::size_t record = 0; record < kRecords; ++record) {
    const Bytes header = read(offset, kRecordHeaderBytes);
    if (header.size() < kRecordHeaderBytes) return 0;
    digest = chain(header, digest);
    offset += kRecordHeaderBytes + record_size(header);
  }
  return digest;
}

PageContent open_page_file(ByteView file, const FileId& id) {
  const std::vector<ByteView> records = records_of(file, id);
  MYELIN_WELL_FORMED(records.size() == kRecords);
  PageContent content{decode<PageHead>(records[0]), records[1], records[2]};
  MYELIN_WELL_FORMED(content.head.index < content.head.count && content.head.count <= Sweeps::kMostPages);
  return content;
}

}  // namespace myelin
