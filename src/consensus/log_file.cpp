#include "consensus/log_file.h"

#include <deque>

#include "base/codec.h"
#include "base/hash.h"
#include "consensus/log_copy.h"
#include "platform/record_file.h"

namespace myelin::consensus {
namespace {

void replay(LogRecord record, NodeId nodes, LogState& state) {
  const LogIndex from = record.suffix.from;
  check_members(record.marks.epoch.members, nodes);
  check_suffix(record.suffix, nodes);
  MYELIN_WELL_FORMED(record.suffix.snapshot || (from >= state.first() && from <= state.end()));
  MYELIN_WELL_FORMED(is_index(record.marks.commit) && record.marks.commit <= record.suffix.end());
  for (const Position& vote : record.marks.votes) MYELIN_WELL_FORMED(is_index(vote.end));
  state.overwrite(from, std::move(record.suffix));
  static_cast<Marks&>(state) = std::move(record.marks);
}

// A log that supersedes the kept one has all that it committed.
void catch_up(LogState& own, LogState kept) {
  // Not so a founding that died halfway, after which the older generation went on.
  if (generation_of(own.epoch) > generation_of(kept.epoch)) return;
  if (kept.commit <= own.commit && kept.epoch.number <= own.epoch.number) return;
  if (own.position() >= kept.position()) {
    own.commit = std::max(own.commit, std::min(kept.commit, own.end()));
    return;
  }
  // The node has had no part in that generation, so it has forgotten nothing of it. But the copy of a first
  // seed must not complete a founding.
  const bool first_seed = kept.accepted.round == 0 && kept.commit < kept.end();
  if (generation_of(own.epoch) < generation_of(kept.epoch) && !first_seed)
    kept.standing = std::max(kept.standing, std::min(own.standing, Standing::kIntact));
  if (own.epoch.number >= kept.epoch.number) {
    kept.epoch = own.epoch;
    kept.written_off = own.written_off;
    kept.standing = std::max(kept.standing, own.standing);
  }
  kept.ceiling = std::max(kept.ceiling, own.ceiling);
  own = std::move(kept);
}

// Takes encoded bytes, and leaves large arrays where they are.
class Parts {
 public:
  explicit Parts(Bytes opening) : gathered_{std::move(opening)} {}

  void write(const char* data, std::size_t size) {
    constexpr std::size_t kLargeBytes = 64 << 10;
    const ByteView bytes(reinterpret_cast<const std::uint8_t*>(data), size);
    if (size < kLargeBytes) return append(gathered_.back(), bytes);
    parts_.insert(parts_.end(), {gathered_.back(), bytes});
    gathered_.emplace_back();
  }
  // The last call.
  std::vector<ByteView> finish() {
    parts_.emplace_back(gathered_.back());
    return std::move(parts_);
  }

 private:
  std::deque<Bytes> gathered_;
  std::vector<ByteView> parts_;
};

}  // namespace

LogFile::LogFile(const std::string& folder, Digest salt)
    : path_(folder.empty() ? "input.log" : folder + "/input.log"),
      kept_path_(folder.empty() ? "kept.log" : folder + "/kept.log"),
      salt_(salt) {
  append(marker_, bytes_of(std::vector{hash({}, salt)}));
}

LoadedLog LogFile::load(Files& files, NodeId nodes) const {
  LoadedLog own;
  if (files.exists(path_)) own = parse(files.read(path_), nodes);
  if (!files.exists(kept_path_)) return own;
  LoadedLog kept = parse(files.read(kept_path_), nodes);
  kept.damaged |= own.damaged;
  kept.spoiled |= own.spoiled;
  if (!own.state) return kept;
  if (kept.state) catch_up(*own.state, std::move(*kept.state));
  if (kept.damaged) own.state->standing = std::min(own.state->standing, Standing::kCopy);
  own.damaged = kept.damaged;
  own.spoiled = kept.spoiled;
  return own;
}

LoadedLog LogFile::parse(ByteView file, NodeId nodes) const {
  const ScannedFile scanned = scan_records(file, FileKind::kInputLog, salt_);
  if (scanned.records.empty()) return {.damaged = true};

  LogState state;
  try {
    for (const ByteView bytes : scanned.records) {
      MYELIN_WELL_FORMED(bytes.size() >= marker_.size());
      auto record = decode<LogRecord>(bytes.subspan(marker_.size()));
      replay(std::move(record), nodes, state);
    }
  } catch (const DecodeError&) {
    return {.damaged = true};
  }

  // A crash can spoil only the last record, since each is synced before the next is written.
  Bytes spoiled_opening;
  append_record(spoiled_opening, marker_, salt_);
  const ByteView last = scanned.records.back();
  const ByteView rest(last.data() + last.size(), file.data() + file.size());
  const ByteView beyond = rest.subspan(std::min(rest.size(), spoiled_opening.size()));
  const bool damaged = !std::ranges::search(beyond, marker_).empty();
  if (damaged) state.standing = std::min(state.standing, Standing::kCopy);
  return {std::move(state), damaged, !scanned.whole && !scanned.torn};
}

Bytes LogFile::file_of(const LogRecord& whole) const {
  Bytes file = file_header(FileKind::kInputLog, salt_);
  frame(file, whole);
  return file;
}

void LogFile::replace(Files& files, const LogRecord& whole) const { files.replace(path_, file_of(whole)); }

void LogFile::replace(Files& files, const Marks& marks, const LogState& log) const {
  std::vector<ByteView> entries;
  for (LogIndex index = log.snapshot_next(); index < log.end(); ++index) entries.emplace_back(log.at(index));
  const LogIndex from = log.snapshot_next();
  const auto suffix = std::tie(from, log.snapshot(), entries, log.successors());
  const LogRecord unused;
  Parts record(marker_);
  msgpack::packer<Parts> out(record);
  codec::write(out, std::tie(marks, suffix, unused.unused_identity, unused.unused_time));
  std::vector<ByteView> parts = record.finish();
  Bytes headers = file_header(FileKind::kInputLog, salt_);
  append_header_of_parts(headers, parts, salt_);
  parts.insert(parts.begin(), headers);
  files.replace_with_parts(path_, parts);
}

void LogFile::extend(Files& files, const LogRecord& change) const {
  Bytes tail;
  frame(tail, change);
  files.append(path_, tail);
  files.sync(path_);
}

void LogFile::frame(Bytes& file, const LogRecord& record) const {
  // In place, since a commit waits for it.
  const std::size_t start = file.size() + kRecordHeaderBytes;
  file.reserve(start + marker_.size() + encoded_size(record));
  file.resize(start);
  append(file, marker_);
  append_encoded(file, record);
  Bytes header;
  append_record_header(header, ByteView(file).subspan(start), salt_);
  std::ranges::copy(header, &file[start - kRecordHeaderBytes]);
}

}  // namespace myelin::consensus
