#include "sim/cluster/users.h"

#include "sim/cluster/audit.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

// A stream ends with the run, which may be resumed.
constexpr Nanos kReopenAfter = 50 * kMillisecond;

}  // namespace

class User::Process final : public Actor {
 public:
  Process(User& user, Host& host) : user_(user), host_(host), client_(host, user.setup_) {}
  ~Process() override { user_.forget(); }

  void receive(Peer from, ByteView message) override { client_.receive(from, message); }
  void disconnected(Peer peer) override { client_.disconnected(peer); }
  Nanos poll() override {
    const Nanos wanted = user_.act(client_, host_.now());
    return std::min(wanted, client_.poll());
  }

 private:
  User& user_;
  Host& host_;
  Client client_;
};

void User::start() {
  if (!machine_.running())
    machine_.start([this](Host& host) { return std::make_unique<Process>(*this, host); });
}

Reader::Reader(Cluster& cluster, const std::vector<StreamId>& streams, NodeId only)
    : User(cluster, "a reader"), only_(only) {
  for (const StreamId stream : streams) cursors_.push_back({stream, start_of(stream)});
}

std::int64_t Reader::start_of(StreamId stream) const {
  return stream == kLogStream ? 0 : cluster_.setup().options.first_tick;
}

bool Reader::satisfied() const {
  return std::ranges::all_of(cursors_, [&](const Cursor& cursor) {
    const Progress& progress = cluster_.progress();
    return refusals_.contains(cursor.id) ||
           cursor.next >= (cursor.id == kLogStream ? progress.recorded() : progress.saved);
  });
}

void Reader::forget() {
  for (Cursor& cursor : cursors_) {
    const bool rereads = cluster_.random().chance(0.2);
    cursor = {cursor.id, rereads ? cluster_.random().between(start_of(cursor.id), cursor.next) : cursor.next};
  }
}

Nanos Reader::act(Client& client, Nanos now) {
  // Without a leader, a reader may find a commit of which no node has learnt. The run is then bound by it.
  if (const ClusterView& view = client.cluster();
      view.leader() == kNoNode && view.progress().saved > cluster_.history().saved()) {
    Audit(cluster_).check_committed(view.progress().saved);
    cluster_.history().see_saved(view.progress().saved);
  }
  for (Cursor& cursor : cursors_) {
    if (!cursor.stream && now >= cursor.reopen)
      cursor.stream = client.read({.stream = cursor.id, .from = cursor.next, .only = only_});
    if (!cursor.stream) continue;
    try {
      drain(cursor);
      if (!cursor.stream->finished()) continue;
    } catch (const RunError& error) {
      require(cluster_.may_fail, "a reader was refused: {}", error.what());
      refusals_[cursor.id] = error.what();
    }
    cursor.stream.reset();
    cursor.reopen = now + kReopenAfter;
  }
  return now + kReopenAfter;
}

void Reader::end_wait(Cursor& cursor) {
  const Nanos now = cluster_.world().now();
  longest_wait_ = std::max(longest_wait_, now - std::exchange(cursor.moved, now));
}

Nanos Reader::take_longest_wait() {
  for (Cursor& cursor : cursors_) end_wait(cursor);
  return std::exchange(longest_wait_, 0);
}

void Reader::drain(Cursor& cursor) {
  while (const auto piece = cursor.stream->take()) {
    require(piece->from == cursor.next && piece->to > piece->from, "a reader at {} was given {} to {}",
            cursor.next, piece->from, piece->to);
    see(cursor.id, *piece);
    cursor.next = piece->to;
    end_wait(cursor);
    refusals_.erase(cursor.id);
  }
}

void Reader::see(StreamId stream, const ItemRange& piece) {
  const std::int64_t step = positions_per_item(stream);
  std::size_t item = 0;
  for (std::int64_t from = piece.from; from < piece.to; from = round_down(from, step) + step) {
    const Bytes& bytes = piece.items.at(item++);
    if (stream == kLogStream) {
      cluster_.history().log().see(from, bytes);
    } else {
      const Tick to = std::min(piece.to, round_down(from, step) + step);
      cluster_.history().see_block(stream, from, to, bytes, "a reader");
    }
  }
}

Motor::Motor(Cluster& cluster, std::uint32_t actuator)
    : User(cluster, "an actuator's client"),
      actuator_(actuator),
      next_(cluster.random().chance(0.5) ? msg::kFromNow : first_live_tick(cluster.setup())) {}

Nanos Motor::act(Client& client, Nanos now) {
  if (!stream_ && now >= reopen_) stream_ = client.actuator(actuator_, next_);
  if (!stream_) return reopen_;
  try {
    while (const auto value = stream_->take()) {
      require(next_ == msg::kFromNow || value->tick == next_, "an actuator gave tick {} for tick {}",
              value->tick, next_);
      cluster_.history().see_actuator(actuator_, value->tick, value->values, "its client");
      next_ = value->tick + 1;
    }
    if (!stream_->finished()) return now + kReopenAfter;
  } catch (const RunError& error) {
    require(cluster_.may_fail, "an actuator's client was refused: {}", error.what());
  }
  stream_.reset();
  return reopen_ = now + kReopenAfter;
}

}  // namespace myelin::sim
