#include "node/stored_runs.h"

#include "base/codec.h"
#include "base/hash.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin {
namespace {

constexpr std::int64_t kMostBytes = 256 << 20;

// About what an open run takes. Of its module log, only the places of the blocks are in memory.
std::int64_t memory_of(Files& files, const Setup& setup) {
  constexpr std::int64_t kForEachModule = 64 << 10;
  constexpr std::int64_t kLeast = 1 << 20;
  return kLeast + kForEachModule * setup.model.part_count() + files.size(layout::setup(setup.id)) +
         files.size_of_folder(layout::input_log(setup.id));
}

// Changes when the outcome does, and when a log's file comes, goes or grows.
Digest version_of(Files& files, RunId run) {
  std::vector<std::pair<std::string, std::int64_t>> sizes;
  for (const std::string& folder : {layout::module_log(run), layout::input_log(run)}) {
    for (const std::string& name : files.list(folder))
      sizes.emplace_back(name, files.size(folder + '/' + name));
  }
  const std::string outcome = layout::outcome(run);
  return hash(encode(sizes), hash(if_readable([&] { return files.read_if_there(outcome); })));
}

}  // namespace

const StoredRun* StoredRuns::Cache::open(Files& files, RunId run) {
  // They may lack what could not be read a moment ago.
  if (const std::uint64_t now = files.failed_reads(); std::exchange(failed_reads, now) != now)
    entries.clear();
  const Digest version = version_of(files, run);
  entries.remove_if([&](const Entry& entry) { return entry.run == run && entry.version != version; });
  if (const auto found = std::ranges::find(entries, run, &Entry::run); found != entries.end()) {
    entries.splice(entries.begin(), entries, found);
    return found->stored.get();
  }
  auto setup = read_setup(files, run);
  if (!setup) return nullptr;
  const std::int64_t bytes = memory_of(files, *setup);
  std::int64_t total = bytes;
  entries.remove_if([&](const Entry& entry) { return (total += entry.bytes) > kMostBytes; });
  auto stored = std::make_unique<StoredRun>(std::make_shared<Setup>(std::move(*setup)), std::vector{&files});
  return entries.emplace_front(Entry{run, version, bytes, std::move(stored)}).stored.get();
}

void StoredRuns::forget() { cache_ = std::make_shared<Cache>(); }

void StoredRuns::answer(Peer client, RunId run,
                        std::function<std::optional<Message>(const StoredRun*)> make) {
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

void StoredRuns::describe(Peer client, RunId run, std::uint32_t generation, msg::Status status) {
  answer(client, run, [generation, status = std::move(status)](const StoredRun* stored) mutable {
    status.witness = stored == nullptr ? Witness{Witness::Log::kNone} : stored->witness(0);
    if (stored != nullptr) {
      if (const Setup& setup = stored->setup(); setup.generation > generation)
        status.roster = msg::Roster::of(setup);
      status.role = msg::Status::Role::kArchive;
      status.progress = stored->progress();
      status.placement = stored->placement();
      status.members = stored->members();
    }
    return std::optional<Message>(std::move(status));
  });
}

void StoredRuns::read(Peer client, RunId run, const msg::Read& read) {
  answer(client, run, [read](const StoredRun* stored) {
    return stored == nullptr ? std::nullopt : std::optional<Message>(stored->read(0, read));
  });
}

std::function<msg::Items(Files&)> StoredRuns::reading(RunId run, const msg::Read& read) const {
  return [cache = cache_, run, read](Files& files) {
    const StoredRun* stored = cache->open(files, run);
    return stored == nullptr ? msg::Items{} : stored->read(0, read);
  };
}

}  // namespace myelin
