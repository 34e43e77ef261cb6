#include "consensus/kept_log.h"

#include "base/errors.h"
#include "consensus/log_copy.h"
#include "platform/reading.h"

namespace myelin {
namespace {

using consensus::LogFile;
using consensus::LogRecord;

// It may have forgotten promises, or never have made them, so it votes only once it has been admitted.
LogRecord as_copy(const consensus::LogState& state) {
  LogRecord whole{state, state.suffix(-1)};
  whole.marks.standing = std::min(whole.marks.standing, consensus::Standing::kCopy);
  return whole;
}

Bytes kept_file(const LogFile& log, const consensus::LogState& state) {
  LogRecord whole = as_copy(state);
  whole.marks.votes.clear();  // on two disks, one member's vote would pass for a commit
  return log.file_of(whole);
}

std::string unreadable_name(const std::string& path) { return path + kUnreadableSuffix; }

bool is_readable(Files& files, const std::string& path) {
  return !Reading([&] { return std::optional(files.read_if_there(path)); }).unknown();
}

}  // namespace

std::optional<Bytes> kept_log_file(Files& files, const std::string& folder, Digest salt,
                                   std::int64_t entries) {
  const LogFile log(folder, salt);
  const auto state = log.load(files).state;
  if (!state || state->commit < entries) return std::nullopt;
  return kept_file(log, *state);
}

std::optional<Bytes> committed_log_file(Files& files, const std::string& folder, Digest salt,
                                        const consensus::Position& position) {
  const LogFile log(folder, salt);
  auto state = log.load(files).state;
  if (!state || state->position() != position) return std::nullopt;
  // Only the members that stay can commit a change of members.
  state->commit = std::max(state->commit, state->end() - (state->stopped() ? 1 : 0));
  return kept_file(log, *state);
}

void keep_log(Files& files, const std::string& folder, Digest salt, ByteView file) {
  const LogFile log(folder, salt);
  const auto kept = log.parse(file).state;
  MYELIN_WELL_FORMED(kept.has_value());
  // The next start of a member would write it over its own.
  std::optional<consensus::LogState> own;
  try {
    own = log.load(files).state;
  } catch (const DiskError&) {
    own.reset();  // the repair sets a log aside that stays unreadable, and this disk needs its copy meanwhile
  }
  if (own && generation_of(own->epoch) != generation_of(kept->epoch)) copy_log_aside(files, folder);
  files.replace(log.kept_path(), file);
}

void keep_commit_mark(Files& files, const std::string& folder, Digest salt, std::int64_t entries) {
  const LogFile log(folder, salt);
  auto state = log.load(files).state;
  if (!state || state->commit >= entries || state->end() < entries) return;
  state->commit = entries;
  files.replace(log.kept_path(), kept_file(log, *state));
}

void admit_log(Files& files, const std::string& folder, Digest salt, const consensus::Position& position,
               LogIndex commit) {
  const LogFile log(folder, salt);
  auto state = log.load(files).state;
  if (!state || state->position() != position) return;
  state->standing = consensus::Standing::kIntact;
  state->commit = std::clamp(commit, state->commit, state->end());
  log.replace(files, {*state, state->suffix(-1)});
  files.remove(log.kept_path());
}

void cut_damaged_log(Files& files, const std::string& folder, Digest salt) {
  const LogFile log(folder, salt);
  const consensus::LoadedLog loaded = log.load(files);
  if (!loaded.damaged && !loaded.spoiled) return;
  loaded.state ? log.replace(files, as_copy(*loaded.state)) : files.remove(log.path());
  files.remove(log.kept_path());
}

void set_unreadable_log_aside(Files& files, const std::string& folder, Digest salt) {
  const LogFile log(folder, salt);
  for (const std::string& path : {log.path(), log.kept_path()}) {
    if (!is_readable(files, path)) files.rename(path, unreadable_name(path));
  }
}

void bring_back_unreadable_log(Files& files, const std::string& folder, Digest salt) {
  const std::string path = LogFile(folder, salt).path();
  const std::string aside = unreadable_name(path);
  if (files.exists(aside) && !files.exists(path) && is_readable(files, aside)) files.rename(aside, path);
}

void drop_damaged_kept_log(Files& files, const LogFile& log, const consensus::LogState& state) {
  if (!files.exists(log.kept_path()) || !log.parse(files.read(log.kept_path())).damaged) return;
  // A power cut can undo a removal.
  files.replace(log.kept_path(), kept_file(log, state));
  files.remove(log.kept_path());
}

}  // namespace myelin
