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

const StoredRun* StoredRuns::Cache::open(Files& files, RunId run, std::int64_t adopted) {
  // They may lack what could not be read a moment ago.
  if (const std::uint64_t now = files.failed_reads(); std::exchange(failed_reads, now) != now)
    entries.clear();
  const Digest version = version_of(files, run);
  entries.remove_if([&](const Entry& entry) { return entry.run == run && entry.version != version; });
  const auto fits = [&](const Entry& entry) { return entry.run == run && entry.adopted == adopted; };
  if (const auto found = std::ranges::find_if(entries, fits); found != entries.end()) {
    entries.splice(entries.begin(), entries, found);
    return found->stored.get();
  }
  auto setup = read_setup(files, run);
  if (!setup) return nullptr;
  const std::int64_t bytes = memory_of(files, *setup);
  std::int64_t total = bytes;
  entries.remove_if([&](const Entry& entry) { return (total += entry.bytes) > kMostBytes; });
  auto stored =
      std::make_unique<StoredRun>(std::make_shared<Setup>(std::move(*setup)), std::vector{&files}, adopted);
  return entries.emplace_front(Entry{run, adopted, version, bytes, std::move(stored)}).stored.get();
}

void StoredRuns::send_setup(Peer client, RunId run) {
  if (is_sending_much(host_, client) || std::exchange(sending_setup_, true)) return;
  jobs_.on_disk(
      run,
      [run](Files& files) {
        Bytes file = files.read(layout::setup(run));
        MYELIN_WELL_FORMED(read_setup_file(file).id == run);
        return encode_envelope({run, msg::Open{.setup_file = std::move(file)}});
      },
      [this, client](Bytes message, const std::string& error) {
        sending_setup_ = false;
        if (error.empty()) host_.send(client, Channel::kBulk, std::move(message));
      });
}

void StoredRuns::forget() {
  cache_ = std::make_shared<Cache>();
  upkeep_cache_ = std::make_shared<Cache>();
}

void StoredRuns::describe(Peer client, RunId run, const msg::StatusRequest& request, msg::Status own) {
  // Clients ask again.
  constexpr std::size_t kMostAtOnce = 128;
  if (describing_ >= kMostAtOnce) return;
  ++describing_;
  auto make = [cache = cache_, run, request, own = std::move(own)](Files& files) {
    const StoredRun* stored = cache->open(files, run, request.adopted);
    msg::Status status = own;
    status.replica = stored == nullptr ? ReplicaState{ReplicaState::Log::kNone} : stored->replica(0);
    if (stored != nullptr) {
      if (const Setup& setup = stored->setup(); request.lacks_roster_of(setup))
        status.roster = msg::Roster::of(setup);
      status.role = msg::Status::Role::kArchive;
      status.progress = stored->progress();
      status.placement = stored->placement();
      status.members = stored->members();
    }
    return encode_envelope({run, std::move(status)});
  };
  lifeline_.on_disk(host_, DiskLane::kArchive, std::move(make),
                    [this, client](Bytes message, const std::string& /*error*/) {
                      --describing_;
                      if (!message.empty()) host_.send(client, Channel::kBulk, std::move(message));
                    });
}

void StoredRuns::read(Peer client, RunId run, const msg::Read& read) {
  constexpr std::size_t kMostWaiting = 16'384;
  auto& waiting = readers_[client].waiting;
  const auto same = [&](const auto& other) {
    return other.first == run && other.second.stream == read.stream && other.second.from == read.from;
  };
  if (waiting.size() < kMostWaiting && std::ranges::none_of(waiting, same)) waiting.emplace_back(run, read);
}

void StoredRuns::answer_next(Peer client, Reader& reader) {
  const auto& [run, read] = reader.waiting.front();
  reader.on_disk = true;
  jobs_.on_disk(
      run,
      [cache = jobs_.lane_for(run) == DiskLane::kUpkeep ? upkeep_cache_ : cache_, run, read](Files& files) {
        const StoredRun* stored = cache->open(files, run, read.adopted);
        if (stored == nullptr) return Answer();
        msg::Items items = stored->read(0, read, kAnswerBytesOverNetwork);
        if (items.items.empty() && may_be_archived(items) && !stored->setup().options.archive.empty())
          return Answer{{}, ArchivePlace::of(stored->setup()), std::move(items)};
        return Answer{encode_envelope({run, std::move(items)})};
      },
      [this, client](Answer answer, const std::string& /*error*/) {
        send(client, std::move(answer));
        const auto found = readers_.find(client);
        if (found == readers_.end()) return;
        found->second.on_disk = false;
        found->second.waiting.pop_front();
      });
}

void StoredRuns::send(Peer client, Answer answer) {
  if (!answer.message.empty()) return host_.send(client, Channel::kBulk, std::move(answer.message));
  if (!answer.archive) return;
  archive_.read(
      client, answer.archive, answer.none, false,
      [this, client, run = answer.archive.run, none = answer.none](Bytes message, const std::string& error) {
        msg::Items items = none;
        if (items.error.empty()) items.error = error;
        host_.send(client, Channel::kBulk,
                   message.empty() ? encode_envelope({run, std::move(items)}) : std::move(message));
      });
}

// An answer is read only when the connection has room for it.
Nanos StoredRuns::poll() {
  constexpr Nanos kBacklogWait = 2 * kMillisecond;
  Nanos wake = archive_.poll();
  std::erase_if(readers_, [](const auto& reader) { return reader.second.waiting.empty(); });
  for (auto& [client, reader] : readers_) {
    if (reader.on_disk) continue;
    if (host_.backlog(client, Channel::kBulk) > kAnswerBytesOverNetwork) {
      wake = host_.now() + kBacklogWait;
    } else {
      answer_next(client, reader);
    }
  }
  return wake;
}

std::function<msg::Items(Files&)> StoredRuns::reading(RunId run, const msg::Read& read) const {
  return [cache = cache_, run, read](Files& files) {
    const StoredRun* stored = cache->open(files, run);
    return stored == nullptr ? msg::Items{} : stored->read(0, read, kAnswerBytesOverNetwork);
  };
}

}  // namespace myelin
