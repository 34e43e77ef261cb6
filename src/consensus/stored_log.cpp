#include <fmt/core.h>

#include "base/errors.h"
#include "consensus/log_file.h"

namespace myelin {
namespace {

using consensus::LogFile;
using consensus::LogState;

struct Copy {
  std::size_t disk = 0;
  LogState log;
};

std::vector<Copy> load_copies(std::span<Files* const> disks, const LogFile& file, StoredLog& stored) {
  std::vector<Copy> copies;
  stored.logs.resize(disks.size());
  for (std::size_t disk = 0; disk < disks.size(); ++disk) {
    try {
      auto loaded = file.load(*disks[disk]);
      stored.spoiled[disk] = loaded.spoiled;
      if (loaded.damaged)
        stored.problems.push_back(fmt::format("{} on disk {} is damaged", file.path(), disk));
      stored.logs[disk] = std::make_shared<const LogState>(loaded.state.value_or(LogState()));
      if (loaded.state) copies.push_back({disk, std::move(*loaded.state)});
    } catch (const DiskError& error) {
      stored.problems.push_back(
          fmt::format("{} on disk {} cannot be read: {}", file.path(), disk, error.what()));
    }
  }
  return copies;
}

// Members may have applied entries and stopped before any of them stored the commit mark.
LogIndex committed_by_votes(const LogState& one, const LogState& other) {
  LogIndex commit = 0;
  for (const auto& vote : one.votes) {
    for (const auto& second : other.votes) commit = std::max(commit, consensus::committed_by(vote, second));
  }
  return commit;
}

// The first committed entry of `copy` that `newest` contradicts or lacks.
std::optional<LogIndex> find_conflict(const LogState& copy, const LogState& newest) {
  for (LogIndex index = std::max(copy.first(), newest.first()); index < copy.commit; ++index) {
    if (index >= newest.end() || copy.at(index) != newest.at(index)) return index;
  }
  return copy.commit > newest.end() ? std::optional(newest.end()) : std::nullopt;
}

// All before `end` is committed. A log of the newest's ballot is part of that one, whatever its commit mark.
StoredLog::Earlier committed_before(LogIndex end, const LogState& copy, const LogState& newest) {
  end = std::min({end, copy.end(), copy.accepted == newest.accepted ? end : copy.commit});
  StoredLog::Earlier earlier{copy.first()};
  for (LogIndex index = copy.first(); index < end; ++index) earlier.entries.push_back(copy.at(index));
  return earlier;
}

}  // namespace

void found_log(Files& files, const std::string& folder, Digest salt, const std::vector<NodeId>& founders,
               bool again) {
  const auto standing = again ? consensus::Standing::kCopy : consensus::Standing::kVoter;
  LogFile(folder, salt).replace(files, {{.epoch = {.members = founders}, .standing = standing}});
}

StoredLog read_stored_log(std::span<Files* const> disks, const std::string& folder, Digest salt,
                          LogIndex adopted) {
  StoredLog stored;
  stored.earlier.resize(disks.size());
  stored.spoiled.resize(disks.size());
  const std::vector<Copy> copies = load_copies(disks, LogFile(folder, salt), stored);
  if (copies.empty()) return stored;
  const auto greatest = [&](auto key) -> const Copy& {
    return *std::ranges::max_element(copies, {}, [&](const Copy& copy) { return key(copy.log); });
  };
  const Copy& newest = greatest([](const LogState& log) { return log.position(); });
  const Copy& compacted = greatest([](const LogState& log) { return log.snapshot_next(); });
  stored.members = greatest([](const LogState& log) { return log.epoch.number; }).log.epoch.members;

  LogIndex commit = adopted;
  for (const Copy& copy : copies) {
    commit = std::max(commit, copy.log.commit);
    for (const Copy& other : copies) {
      if (other.disk < copy.disk) commit = std::max(commit, committed_by_votes(copy.log, other.log));
    }
    if (const auto index = find_conflict(copy.log, newest.log)) {
      stored.problems.push_back(fmt::format("disks {} and {} disagree on entry {} of the input log",
                                            copy.disk, newest.disk, *index));
    }
  }
  stored.first = compacted.log.snapshot_next();
  if (compacted.log.snapshot()) stored.snapshot = *compacted.log.snapshot();
  for (LogIndex index = stored.first; index < std::min(commit, newest.log.end()); ++index) {
    stored.entries.push_back(newest.log.at(index));
  }
  for (const Copy& copy : copies)
    stored.earlier[copy.disk] = committed_before(stored.first, copy.log, newest.log);
  return stored;
}

}  // namespace myelin
