#include "protocol/pages.h"

#include <cstring>

#include "base/codec.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "protocol/run_context.h"

namespace myelin {
namespace {

Digest salt_of(const FileId& id) { return hash(bytes_of(std::vector<std::int64_t>{id.module, id.number})); }

// It has the hash of the rest.
Bytes framing_of(ByteView content, Digest salt) {
  Bytes framing = file_header(FileKind::kPage, salt);
  append_record_header(framing, content, salt);
  return framing;
}

std::size_t framing_bytes() {
  static const std::size_t bytes = framing_of({}, 0).size();
  return bytes;
}

Digest digest_of(ByteView file) { return hash(file.first(framing_bytes())) | 1U; }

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

void begin_page_file(const PageHead& head, Bytes& file) {
  const Bytes encoded = encode(head);
  file.assign(framing_bytes(), 0);
  append(file, bytes_of(std::vector<std::uint64_t>{encoded.size()}));
  append(file, encoded);
}

Digest seal_page_file(const FileId& id, Bytes& file) {
  std::ranges::copy(framing_of(ByteView(file).subspan(framing_bytes()), salt_of(id)), file.begin());
  return digest_of(file);
}

bool is_page_file(ByteView file, const FileId& id) {
  return single_record(file, FileKind::kPage, salt_of(id)) &&
         (id.digest == 0 || id.digest == digest_of(file));
}

std::pair<PageHead, ByteView> split_page_file(ByteView file) {
  std::uint64_t length = 0;
  MYELIN_WELL_FORMED(file.size() >= framing_bytes() + sizeof length);
  std::memcpy(&length, file.data() + framing_bytes(), sizeof length);
  const ByteView rest = file.subspan(framing_bytes() + sizeof length);
  MYELIN_WELL_FORMED(length <= rest.size());
  auto head = decode<PageHead>(rest.first(length));
  MYELIN_WELL_FORMED(head.index < head.count && head.count <= Sweeps::kMostPages);
  return {std::move(head), rest.subspan(length)};
}

}  // namespace myelin
