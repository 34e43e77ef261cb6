#include "node/past_runs.h"

#include "store/node_files.h"

namespace myelin {

const StoredRun* PastRuns::Cache::open(Files& files, RunId id) {
  if (run == id) return stored.get();
  auto setup = read_setup(files, id);
  if (!setup) return nullptr;
  stored = std::make_unique<StoredRun>(std::make_shared<Setup>(std::move(*setup)), std::vector{&files});
  run = id;
  return stored.get();
}

void PastRuns::forget() { cache_ = std::make_shared<Cache>(); }

void PastRuns::answer(Peer client, RunId run, std::function<std::optional<Message>(const StoredRun*)> make) {
  // Clients ask again, so requests past these limits are dropped.
  constexpr std::size_t kMaxQueued = 128;
  constexpr std::size_t kMaxBacklog = 64 << 20;
  if (queued_ >= kMaxQueued || host_.backlog(client, Channel::kBulk) > kMaxBacklog) return;
  ++queued_;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [cache = cache_, run, make = std::move(make)](Files& files) {
        auto message = make(cache->open(files, run));
        return message ? encode_envelope({run, std::move(*message)}) : Bytes{};
      },
      [this, client](Bytes message, const std::string& /*error*/) {
        --queued_;
        if (!message.empty()) host_.send(client, Channel::kBulk, std::move(message));
      });
}

void PastRuns::describe(Peer client, RunId run, msg::Status status) {
  answer(client, run, [status = std::move(status)](const StoredRun* stored) mutable {
    status.entries_known = stored == nullptr ? kLacksRun : stored->entries_known(0);
    if (stored != nullptr) {
      status.role = msg::Status::Role::kArchive;
      status.progress = stored->progress();
      status.placement = stored->placement();
      status.members = stored->members();
    }
    return std::optional<Message>(std::move(status));
  });
}

void PastRuns::read(Peer client, RunId run, const msg::Read& read) {
  answer(client, run, [read](const StoredRun* stored) {
    return stored == nullptr ? std::nullopt : std::optional<Message>(stored->read(0, read));
  });
}

}  // namespace myelin
