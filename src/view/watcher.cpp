#include "view/watcher.h"

#include "client/reports/run_status.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

constexpr Nanos kPeriod = 500 * kMillisecond;  // a survey takes time from every node's ticks
constexpr Nanos kWaitForAnswers = 300 * kMillisecond;
// A live run's log is read from at most this far back, and the rest once the run has ended.
constexpr std::int64_t kMostLiveBacklog = 32 * kChunkPositions;
constexpr auto kEndure = Session::Silence::kIsEndured;

bool answered_since(const ClusterView& cluster, Nanos asked) {
  const auto settled = [&](const NodeView& node) {
    return node.answered >= asked || (!node.reachable && node.disconnections > 0);
  };
  return cluster.stored() || (std::ranges::all_of(cluster.nodes(), settled) &&
                              (cluster.leader() == kNoNode || !cluster.health().empty()));
}

}  // namespace

Watcher::Watcher(RunFolder folder)
    : folder_(std::move(folder)),
      session_(std::make_shared<Session>(folder_)),
      history_(*folder_.setup(), 0) {
  Snapshot first;
  survey(first);
  publish(std::move(first));
  thread_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
}

std::shared_ptr<const Watcher::Snapshot> Watcher::latest() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

void Watcher::publish(Snapshot snapshot) {
  snapshot.history = history_.describe();
  snapshot.session = session_;
  const std::lock_guard lock(mutex_);
  latest_ = std::make_shared<const Snapshot>(std::move(snapshot));
}

// A session that has turned to the disks stays with them, and local nodes get new ports at each start.
void Watcher::reconnect_if_resumed() {
  if (session_ && !session_->look([](Client& client, Nanos) { return client.cluster().stored(); })) return;
  const std::vector<std::uint16_t> ports = folder_.manifest().ports;
  folder_.reread_manifest();
  if (session_ && ports == folder_.manifest().ports) return;
  log_.reset();
  session_ = std::make_shared<Session>(folder_);
}

void Watcher::survey(Snapshot& snapshot) {
  const Nanos asked = monotonic_now();
  session_->change([](Client& client) { client.cluster().survey(true); });
  session_->wait([&](Client& client) { return answered_since(client.cluster(), asked); }, kWaitForAnswers,
                 kEndure);
  session_->look([&](Client& client, Nanos now) {
    ClusterView& cluster = client.cluster();
    snapshot.status = describe_run(folder_, cluster, now);
    snapshot.progress = cluster.known() ? std::optional(cluster.progress()) : std::nullopt;
    cluster.survey(false);
  });
}

// True if there is more to read at once.
bool Watcher::read_log(const Progress& progress) {
  const bool ended = session_->look([](Client& client, Nanos) { return client.cluster().ended(); });
  const bool far_behind = progress.entries - history_.next_entry() > kMostLiveBacklog;
  if (ended ? !history_.whole() : far_behind) {
    history_ = History(*folder_.setup(), ended ? 0 : progress.entries - kMostLiveBacklog / 2);
    log_.reset();
  }
  // In bounded reads: to follow the log would cost its leader a message for every entry.
  const std::int64_t most = ended ? kMostLiveBacklog : 4 * kChunkPositions;
  const std::int64_t to = std::min(progress.entries, history_.next_entry() + most);
  session_->change([&](Client& client) {
    if (!log_ || log_->finished()) log_ = client.read({kLogStream, history_.next_entry(), to});
  });
  while (const std::optional<ItemRange> piece = session_->take(*log_, kWaitForAnswers, kEndure)) {
    for (const Bytes& item : piece->items) history_.add(decode_entry(item));
  }
  return ended && history_.next_entry() < progress.entries;
}

void Watcher::watch(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Snapshot snapshot = *latest();
    bool busy = false;
    try {
      reconnect_if_resumed();
      survey(snapshot);
      busy = snapshot.progress && read_log(*snapshot.progress);
      if (snapshot.progress && snapshot.progress->entries == history_.next_entry())
        snapshot.inputs = history_.inputs_of_saved_ticks(snapshot.progress->totals);
      snapshot.error.clear();
    } catch (const std::exception& error) {
      snapshot.error = error.what();
      log_.reset();
      session_.reset();
    }
    publish(std::move(snapshot));
    std::mutex alone;
    std::unique_lock lock(alone);
    std::condition_variable_any().wait_for(lock, stop, std::chrono::nanoseconds(busy ? 0 : kPeriod),
                                           [] { return false; });
  }
}

}  // namespace myelin
