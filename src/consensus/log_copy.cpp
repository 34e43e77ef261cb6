#include "consensus/log_copy.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "consensus/log_file.h"
#include "platform/temporary_file.h"

namespace myelin {
namespace {

// An epoch's number begins with its generation, so every ballot of a new one outranks all earlier ones.
constexpr unsigned kEpochBits = 32;

}  // namespace

void remove_all_but(Files& files, const std::string& folder, const std::string& kept) {
  for (const std::string& name : files.list(folder)) {
    if (name.ends_with(kUnreadableSuffix)) continue;
    if (const std::string path = (folder + "/").append(name); path != kept) files.remove(path);
  }
}

std::uint32_t generation_of(const consensus::Epoch& epoch) { return epoch.number >> kEpochBits; }

std::optional<LogCopy> read_log_copy(Files& files, const std::string& folder, Digest salt) {
  const std::optional<consensus::LogState> log = consensus::LogFile(folder, salt).load(files).state;
  if (!log || (log->standing == consensus::Standing::kBlank && log->end() == 0)) return std::nullopt;
  consensus::Suffix whole = log->suffix(-1);
  // One that has had no leader is still of the ballot that it was founded from.
  return LogCopy{.generation = generation_of(log->epoch),
                 .members = log->epoch.members,
                 .position = {log->accepted.round == 0 ? log->epoch.agreed_in : log->accepted, log->end()},
                 .commit = log->commit,
                 .first = whole.from,
                 .snapshot = whole.snapshot ? *whole.snapshot : Bytes{},
                 .entries = std::move(whole.entries)};
}

void seed_log(Files& files, const std::string& folder, Digest salt, LogCopy log) {
  consensus::Suffix whole{.from = log.first, .entries = std::move(log.entries)};
  if (log.first > 0) whole.snapshot = std::make_shared<const Bytes>(std::move(log.snapshot));
  const consensus::Ballot ballot{.epoch = std::uint64_t{log.generation} << kEpochBits};
  const consensus::Marks marks{
      .epoch = {ballot.epoch, std::move(log.members), whole.end(), kNoNode, log.position.ballot},
      .ceiling = ballot,
      .accepted = ballot,
      .standing = consensus::Standing::kVoter,
      .commit = log.generation == 0 ? whole.end() : log.commit,
      .predecessors = std::move(log.predecessors),
      .written_off = std::move(log.written_off)};
  const consensus::LogFile file(folder, salt);
  copy_log_aside(files, folder);
  file.replace(files, {marks, std::move(whole)});
  remove_all_but(files, folder, file.path());
}

std::string earlier_logs(const std::string& folder) { return folder + "-earlier"; }

// Under names that differ for different content, so that nothing is ever replaced there.
void copy_log_aside(Files& files, const std::string& folder) {
  for (const std::string& name : files.list(folder)) {
    if (name.ends_with(kUnreadableSuffix)) continue;
    const std::string path = (folder + "/").append(name);
    Bytes part;
    std::size_t offset = 0;
    const auto next_part = [&] {
      return ByteView(part = files.read_part(path, offset += part.size(), 1 << 20));
    };
    replace_with_copy(
        files, fmt::format("{}/{:016x}-{}", earlier_logs(folder), hash_parts(next_part, 0), name), path);
  }
}

void set_log_aside(Files& files, const std::string& folder) {
  copy_log_aside(files, folder);
  remove_all_but(files, folder, {});
}

}  // namespace myelin
