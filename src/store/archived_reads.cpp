#include "store/archived_reads.h"

#include "store/chunks.h"

namespace myelin {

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
      [none = std::move(none), only_vouches](Files& /*own*/, ArchiveFolder& archive) {
        msg::Items answer = with_archived_items(archive, none, only_vouches ? 1 : kAnswerBytesOverNetwork);
        if (answer.items.empty()) return Bytes();
        if ((answer.archived = only_vouches)) answer.items.clear();
        return encode_envelope({archive.place().run, std::move(answer)});
      },
      [this, key, done = std::move(done)](Bytes message, const std::string& error) {
        under_way_.erase(key);
        done(std::move(message), error);
      });
}

}  // namespace myelin
