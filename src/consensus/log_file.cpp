#include "consensus/log_file.h"

#include "base/codec.h"
#include "base/hash.h"
#include "consensus/log_copy.h"
#include "platform/record_file.h"

namespace myelin::consensus {
namespace {

// Some disks keep only whole seconds.
constexpr Nanos kTimeToWrite = kSecond;
constexpr int kMostRestamps = 3;

// A backup made of hard links has the same file in another folder.
Digest identity_of(Files& files, const std::string& path) {
  const Digest file = files.identity(path);
  const std::size_t slash = path.rfind('/');
  if (file == 0 || slash == std::string::npos) return file;
  return hash(bytes_of(std::vector{files.identity(path.substr(0, slash))}), file);
}

LogRecord no_change_after(const LogRecord& record) {
  return {record.marks, {.from = record.suffix.end(), .successors = record.suffix.successors}};
}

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

// An earlier release noted neither the file nor the time.
void note_copying(LoadedLog& log, Digest identity, Files::Times times) {
  const bool changed_since = times.changed > (log.written != 0 ? log.written : times.written) + kTimeToWrite;
  const bool another_file = log.file != 0 ? log.file != identity : changed_since;
  log.state->restored |= another_file;
  log.state->torn |= changed_since && !another_file;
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
  kept.torn = own.torn;
  kept.restored = own.restored;
  own = std::move(kept);
}

}  // namespace

LogFile::LogFile(const std::string& folder, Digest salt)
    : path_(folder.empty() ? "input.log" : folder + "/input.log"),
      kept_path_(folder.empty() ? "kept.log" : folder + "/kept.log"),
      salt_(salt) {
  append(marker_, bytes_of(std::vector{hash({}, salt)}));
}

LoadedLog LogFile::load(Files& files, NodeId nodes) const {
  LoadedLog own;
  if (files.exists(path_)) {
    const Files::Times times = files.times(path_);  // first, since its member may be writing
    own = parse(files.read(path_), nodes);
    if (own.state) note_copying(own, identity_of(files, path_), times);
  }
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
  Digest identity = 0;
  Nanos written = 0;
  try {
    for (const ByteView bytes : scanned.records) {
      MYELIN_WELL_FORMED(bytes.size() >= marker_.size());
      auto record = decode<LogRecord>(bytes.subspan(marker_.size()));
      if (record.file != 0) identity = record.file;
      written = record.written;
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
  state.torn |= !scanned.whole;
  return {std::move(state), damaged, !scanned.whole && !scanned.torn, identity, written};
}

Bytes LogFile::file_of(const LogRecord& whole) const {
  Bytes file = file_header(FileKind::kInputLog, salt_);
  frame(file, whole);
  return file;
}

void LogFile::replace(Files& files, const LogRecord& whole) const {
  files.replace(path_, file_of(whole));
  LogRecord second = no_change_after(whole);
  second.file = identity_of(files, path_);
  if (second.file != 0) extend(files, std::move(second));
}

void LogFile::extend(Files& files, LogRecord change) const {
  // A write that stalls would pass for a later change to the file, so another follows that allows for the
  // stall.
  Nanos stall = 0;
  for (int restamps = 0; restamps <= kMostRestamps; ++restamps) {
    files.renew_times(path_);
    const Nanos began = files.times(path_).written;
    change.written = began + stall;
    Bytes tail;
    frame(tail, change);
    files.append(path_, tail);
    const Nanos changed = files.times(path_).changed;
    files.sync(path_);
    if (changed <= change.written + kTimeToWrite) return;
    stall = changed - began;
    change = no_change_after(change);
  }
}

void LogFile::frame(Bytes& file, const LogRecord& record) const {
  Bytes marked = marker_;
  append(marked, encode(record));
  append_record(file, marked, salt_);
}

}  // namespace myelin::consensus
