#include "store/archived_reads.h"

#include "store/chunks.h"
#include "store/layout.h"

namespace myelin {
namespace {

// The archive has a good copy, and this disk no other.
bool can_vouch(Files& own, ArchiveFolder& archive, StreamId stream, Tick start) {
  const RunId run = archive.place().run;
  const std::string path = layout::chunk(run, stream, start);
  const auto check = [&](Files& files) {
    return files.exists(path) ? check_chunk(files, path, run, stream, start) : std::nullopt;
  };
  const std::optional<CheckedFile> archived = check(archive.of_chunk(start));
  if (!archived) return false;
  const std::optional<CheckedFile> kept = check(own);
  return !kept || kept->digest == archived->digest;
}

}  // namespace

msg::Items with_archived_items(ArchiveFolder& archive, msg::Items none, std::size_t answer_bytes) {
  none.items =
      read_chunk(archive.of_chunk(none.from), archive.place().run, none.stream, none.from, answer_bytes);
  if (!none.items.empty()) none.error.clear();
  return none;
}

void ArchivedReads::read(Peer asker, const ArchivePlace& place, msg::Items none, bool only_vouches,
                         Done done) {
  // Whoever needs it asks again.
  constexpr std::size_t kMostWaiting = 4096;
  const std::tuple key(asker, place.run, none.stream, none.from);
  if (under_way_.size() >= kMostWaiting || !under_way_.insert(key).second) return;
  jobs_.run(
      place,
      [none = std::move(none), only_vouches](Files& own, ArchiveFolder& archive) {
        msg::Items answer = only_vouches ? none : with_archived_items(archive, none, kAnswerBytesOverNetwork);
        answer.archived = only_vouches && can_vouch(own, archive, none.stream, none.from);
        if (answer.items.empty() && !answer.archived) return Bytes();
        answer.error.clear();
        return encode_envelope({archive.place().run, std::move(answer)});
      },
      [this, key, done = std::move(done)](Bytes message, const std::string& error) {
        under_way_.erase(key);
        done(std::move(message), error);
      });
}

}  // namespace myelin
