#include "control/input_log/sample_rereader.h"

#include "store/chunks.h"
#include "store/patience.h"

namespace myelin {

const Bytes* SampleRereader::stored_entry(LogIndex index) {
  constexpr std::size_t kPieceBytes = 4 << 20;
  for (const auto& [first, entries] : pieces_) {
    if (first <= index && index < first + std::ssize(entries)) return &entries[index - first];
  }
  if (reading_ || !context_.reached(retry_at_)) return nullptr;
  reading_ = true;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, index](Files& files) {
        return read_chunk(files, run, kLogStream, index, kPieceBytes);
      },
      [this, index](std::vector<Bytes> entries, const std::string& /*error*/) {
        reading_ = false;
        if (!entries.empty()) return void(pieces_[index] = std::move(entries));
        // The other members feed the modules until this one has copied it.
        store_.doubt(index);
        retry_at_ = context_.host.now() + kAnswerTime;
      });
  return nullptr;
}

void SampleRereader::poll(const Entries& recent) {
  // New samples must not miss their deadlines behind old ones.
  constexpr std::size_t kCostOfOnePoll = 256 << 10;
  constexpr std::size_t kCostOfAnEntry = 256;
  const LogIndex recent_from = ledger_.progress().entries - std::ssize(recent);
  std::size_t cost = 0;
  const auto read = [&](std::optional<LogIndex> index) -> const Bytes* {
    if (!index) return nullptr;
    if (cost >= kCostOfOnePoll) {
      context_.wake_at(context_.now);
      return nullptr;
    }
    const Bytes* entry = *index >= recent_from ? recent[*index - recent_from].get() : stored_entry(*index);
    if (entry != nullptr) cost += kCostOfAnEntry + entry->size();
    return entry;
  };
  const auto searched = [&] { return search_.next_to_reread(ledger_.progress().entries); };
  while (const Bytes* entry = read(ledger_.next_to_reread()))
    ledger_.reread(ledger_.next_to_reread().value(), decode_entry(*entry));
  const std::int64_t revision = search_.revision();
  while (const Bytes* entry = read(searched())) search_.reread(decode_entry(*entry));
  if (revision != search_.revision()) context_.wake_at(context_.now);
  std::erase_if(pieces_, [&, next = searched()](const auto& piece) {
    const auto has = [&](LogIndex index) {
      return piece.first <= index && index < piece.first + std::ssize(piece.second);
    };
    return !(next && has(*next)) && std::ranges::none_of(ledger_.backlogs(), [&](const auto& backlog) {
      return has(backlog.second.next);
    });
  });
}

}  // namespace myelin
