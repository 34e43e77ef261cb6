#include "client/reading/record_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

// Beside the piece in the reader's hands. One piece may be a whole chunk, and is then the only one.
constexpr std::size_t kBytesAhead = std::size_t{256} << 10;
constexpr std::int64_t kBacklog = 512;  // positions behind the limit, past which an answer may be large
constexpr Nanos kRecordSilence = 100 * kMillisecond;
constexpr Nanos kSilenceWithBacklog = 500 * kMillisecond;
constexpr Nanos kPauseBetweenRounds = 20 * kMillisecond;
constexpr Nanos kPauseForRefill = 250 * kMillisecond;
constexpr Nanos kPauseAfterError = kSecond;
constexpr Nanos kLongestRound = 3 * kSecond;
constexpr Nanos kLongestCrowding = 2 * kSecond;  // of one connection by the others on a full link
constexpr int kMaxDoublings = 3;

std::size_t memory_of(const ItemRange& piece) {
  std::size_t bytes = sizeof(piece);
  for (const Bytes& item : piece.items) bytes += sizeof(Bytes) + item.size();
  return bytes;
}

}  // namespace

std::string describe(StreamId stream, std::int64_t from, std::int64_t to, const Model& model) {
  if (stream == kLogStream) return fmt::format("the input log, entries {} to {}", from, to - 1);
  return fmt::format("module {}, ticks {} to {}", model.part_name(stream), from, to - 1);
}

RecordStream::RecordStream(const Setup& setup, const ClusterView& cluster, Request request,
                           std::uint64_t spread)
    : setup_(setup),
      cluster_(cluster),
      request_(request),
      spread_(spread),
      next_(std::max(request.from, request.stream == kLogStream ? 0 : setup.options.first_tick)) {}

std::optional<ItemRange> RecordStream::take() {
  if (failed()) {
    search_afresh();
    throw RunError(std::exchange(error_, {}));
  }
  if (pieces_.empty()) return std::nullopt;
  ItemRange piece = std::move(pieces_.front());
  pieces_.pop_front();
  bytes_ -= memory_of(piece);
  return piece;
}

std::int64_t RecordStream::limit() const {
  const Progress& progress = cluster_.progress();
  if (request_.stream != kLogStream) return std::max(progress.saved, limit_heard_);
  const std::int64_t entries = omits_upkeep() ? progress.recorded() : progress.entries;
  return cluster_.stored() ? entries : std::max(entries, limit_heard_);
}

// Its first entries may come before the status that tells of it.
bool RecordStream::has_heard_of_a_resume() const {
  return omits_upkeep() && !cluster_.stored() && cluster_.progress().over() &&
         limit_heard_ > cluster_.progress().entries && heard_in_ >= cluster_.generation();
}

bool RecordStream::fetched_all() const {
  if (next_ >= request_.to) return true;
  return next_ >= limit() && cluster_.certain() && ended() && !has_heard_of_a_resume();
}

// A leader tells the nodes itself, and one that has yet to hear from it should wait and not refuse.
// But a node that has been in another run since hears nothing from the leader of a halted one.
SavedDigest RecordStream::known_limit() const {
  const Progress& progress = cluster_.progress();
  const bool may_have_left = request_.stream != kLogStream && !cluster_.clocked() && !progress.over();
  if (cluster_.leader() != kNoNode && !may_have_left) return {};
  if (request_.stream == kLogStream) return {omits_upkeep() ? progress.recorded() : progress.entries};
  const auto has_digest = [&](const Progress& known) {
    return request_.stream < known.last_digests.size() &&
           known.last_digests[request_.stream].tick == progress.saved;
  };
  if (has_digest(progress)) return progress.last_digests[request_.stream];
  // Of a halted run only the members have it.
  for (const NodeView& node : cluster_.nodes()) {
    if (node.status && node.status->replica.generation == cluster_.generation() &&
        has_digest(node.status->progress))
      return node.status->progress.last_digests[request_.stream];
  }
  return {progress.saved};
}

void RecordStream::accept(NodeId node, msg::Items items) {
  const std::int64_t step = positions_per_item(request_.stream);
  const std::int64_t first = round_down(items.from, step);
  const std::int64_t stop = std::min({first + std::ssize(items.items) * step, items.limit, request_.to});
  if (stop <= next_) return;
  items.items.resize((round_up(stop, step) - first) / step);
  items.items.erase(items.items.begin(), items.items.begin() + (next_ - first) / step);
  pieces_.push_back({next_, stop, std::move(items.items)});
  bytes_ += memory_of(pieces_.back());
  next_ = stop;
  preferred_ = node;
  error_.clear();
  search_afresh();
}

void RecordStream::supply(Tick chunk, std::vector<Bytes> items) {
  if (dropped() == chunk) accept(preferred_, {request_.stream, chunk, std::move(items), chunk + kChunkTicks});
}

bool RecordStream::continues_in(const msg::Items& items) const {
  const std::int64_t step = positions_per_item(request_.stream);
  return items.from / step <= next_ / step && items.from / step > next_ / step - std::ssize(items.items);
}

// An answer is good whoever asked for it, and however long ago.
void RecordStream::receive(NodeId node, msg::Items items) {
  MYELIN_WELL_FORMED(items.from >= 0 && items.limit <= kMaxTick * 16);
  if (request_.only != kNoNode && node != request_.only) return;
  if (omits_upkeep()) items.limit = std::min(items.limit, std::max(items.recorded, limit()));
  if (items.limit > limit_heard_) heard_in_ = items.generation;
  limit_heard_ = std::max(limit_heard_, items.limit);
  const std::int64_t step = positions_per_item(request_.stream);
  if (round_down(items.from, step) > next_) return;
  if (!items.items.empty() && items.limit > next_) return accept(node, std::move(items));
  if (items.from / step != next_ / step) return;
  // A node that is behind may yet catch up, which neither a disk nor a check of its copy waits for.
  const bool final = cluster_.stored() || request_.only != kNoNode;
  const Tick kept = kept_from(setup_.options, std::min(limit(), kMaxTick));
  if (request_.stream != kLogStream && request_.only == kNoNode && next_ < kept) {
    is_dropped_ = true;
    next_round_ = kNever;
    error_ = fmt::format("--keep has dropped {}; `myelin export` and Python's readers recompute them",
                         describe(request_.stream, next_, kept, setup_.model));
  } else if (!items.error.empty()) {
    unread_[node] = std::move(items.error);
  } else if (items.refill == Refill::kUnderWay && request_.only == kNoNode) {
    is_refilled_ = true;
    lacking_.erase(node);
  } else if (next_ < (final ? limit() : items.limit)) {
    lacking_.insert(node);
  }
  if (node == asked_) asked_ = kNoNode;
}

std::vector<NodeId> RecordStream::holders() const {
  if (request_.only != kNoNode) return {request_.only};
  if (request_.stream == kLogStream) return cluster_.members();
  std::vector<NodeId> nodes;
  for (const Holder& holder : cluster_.placement().holders[request_.stream]) nodes.push_back(holder.node);
  return nodes;
}

std::vector<NodeId> RecordStream::candidates() const {
  std::vector<NodeId> nodes = holders();
  // Disks share no load, and each one that is read costs the memory of its module log.
  const bool second_first =
      !cluster_.stored() && (spread_ + request_.stream + request_.from / kChunkPositions) % 2 == 1;
  if (second_first && nodes.size() >= 2) std::swap(nodes[0], nodes[1]);
  if (request_.only != kNoNode) return nodes;
  if (rounds_ > 0 && next_ < limit()) {
    for (NodeId node = 0; node < cluster_.nodes().size(); ++node) {
      const auto& status = cluster_.nodes()[node].status;
      const bool stranger = !cluster_.stored() && status && status->role == msg::Status::Role::kStranger;
      if (!stranger && std::ranges::count(nodes, node) == 0) nodes.push_back(node);
    }
  }
  std::ranges::stable_partition(nodes, [&](NodeId node) { return node == preferred_; });
  if (request_.stream == kLogStream || cluster_.stored() || limit() - next_ > kBacklog) return nodes;
  // A keeper whose copy computes elsewhere was left for being slow, and gets the newest ticks last.
  const std::vector<Holder>& all = cluster_.placement().holders[request_.stream];
  for (const std::size_t slot : {0, 1}) {
    if (computer(all, slot) == all[slot].node) continue;
    const auto keeper = std::ranges::find(nodes, all[slot].node);
    const auto guest = std::ranges::find(nodes, computer(all, slot));
    if (keeper < guest) std::iter_swap(keeper, guest);
  }
  return nodes;
}

bool RecordStream::gave_up_on_asked(Outbox& out) {
  const NodeView& node = cluster_.nodes()[asked_];
  if (node.disconnections != asked_disconnections_) return true;
  // A disk always answers in the end.
  if (cluster_.stored()) return false;
  // Until the position is saved, silence is the right answer. But saving may be waiting for this very node,
  // so the other holders get the question too. Each keeps it until it can answer.
  if (next_ >= limit()) {
    const auto untried = [&](NodeId holder) { return !tried_.contains(holder); };
    return cluster_.time(out.now) && std::ranges::any_of(holders(), untried) &&
           out.due(asked_at_ + kRecordSilence);
  }
  expected_ = std::min(expected_, out.now);
  const Nanos silence = asked_for_backlog_ ? kSilenceWithBacklog : kRecordSilence;
  Nanos since = std::max(expected_, node.loaded);
  if (asked_for_backlog_) since = std::clamp(cluster_.loaded(), since, since + kLongestCrowding);
  // Rounds in which all have answered at once say nothing about the link.
  if (!out.due(since + (silence << std::min(slow_rounds_ / 2, kMaxDoublings)))) return false;
  return round_is_slow_ = true;
}

// A holder that is down may come back, and a live run repairs damage, so the want of a copy can pass.
Nanos RecordStream::patience_for_a_copy() const {
  if (cluster_.stored()) return 0;
  const auto lacks = [&](NodeId node) { return lacking_.contains(node); };
  if (ended() || request_.only != kNoNode) {
    return std::ranges::all_of(candidates(), lacks) ? 0 : 10 * kSecond;
  }
  return !request_.waits_with_run || std::ranges::all_of(holders(), lacks) ? 30 * kSecond : kNever;
}

void RecordStream::end_round(Outbox& out) {
  tried_.clear();
  if (next_ >= limit()) {
    next_round_ = out.now + kPauseBetweenRounds;
    return;
  }
  if (std::exchange(round_is_slow_, false)) ++slow_rounds_;
  if (rounds_++ == 0 && request_.only == kNoNode) {
    tried_ = lacking_;  // on to the other nodes, at once
    return;
  }
  if (std::exchange(is_refilled_, false)) {
    next_round_ = out.now + kPauseForRefill;
    missed_at_ = kNever;
    return;
  }
  next_round_ = out.now + kPauseBetweenRounds;
  // No one round uses up the patience, since this process may have been paused in it.
  // Nor does one in which a node that may have the piece was busy giving others.
  const bool busy = std::ranges::any_of(candidates(), [&](NodeId node) {
    return !has_answered(node) && cluster_.nodes()[node].delivered > missed_at_;
  });
  missed_for_ =
      missed_at_ == kNever || busy ? 0 : missed_for_ + std::min(out.now - missed_at_, kLongestRound);
  missed_at_ = out.now;
  if (missed_for_ < patience_for_a_copy()) return;
  // The nodes may be back before the reader gets here, and the error would then be stale.
  next_round_ = cluster_.stored() || request_.only != kNoNode ? kNever : out.now + kPauseAfterError;
  const std::int64_t stop = std::min(round_down(next_, kChunkPositions) + kChunkPositions, limit());
  const char* verb = !unread_.empty() ? "can read" : "has";
  if (!std::ranges::all_of(holders(), std::bind_front(&RecordStream::has_answered, this))) verb = "gives";
  error_ =
      fmt::format("no node {} a good copy of {}", verb, describe(request_.stream, next_, stop, setup_.model));
  for (const auto& [node, error] : unread_)
    error_ += fmt::format("; on {}, {}", cluster_.specs()[node].name, error);
  for (const NodeId node : holders()) {
    if (!has_answered(node))
      error_ += fmt::format("; {} may, but does not give it", cluster_.specs()[node].name);
  }
}

void RecordStream::ask_next(Outbox& out) {
  while (out.due(next_round_)) {
    const std::vector<NodeId> nodes = candidates();
    const auto untried = std::ranges::find_if(nodes, [&](NodeId node) { return !tried_.contains(node); });
    if (untried == nodes.end()) {
      end_round(out);
      continue;
    }
    asked_ = *untried;
    tried_.insert(asked_);
    asked_disconnections_ = cluster_.nodes()[asked_].disconnections;
    asked_for_backlog_ = limit() - next_ > kBacklog;
    asked_at_ = out.now;
    expected_ = kNever;
    out.send(asked_, msg::Read{request_.stream, next_, known_limit(),
                               request_.stream == kLogStream ? cluster_.adopted_on(asked_) : 0});
    gave_up_on_asked(out);  // starts the wait
    return;
  }
}

void RecordStream::search_afresh() {
  asked_ = kNoNode;
  tried_.clear();
  lacking_.clear();
  unread_.clear();
  rounds_ = slow_rounds_ = 0;
  round_is_slow_ = is_refilled_ = is_dropped_ = false;
  next_round_ = 0;
  missed_at_ = kNever;
}

void RecordStream::poll(Outbox& out) {
  if (cluster_.stored() && next_ >= limit() && !fetched_all()) {
    error_ = cluster_.doubt();
    return;
  }
  // Never asking past the limit keeps two streams of one client from displacing each other's waiting Read.
  if (!cluster_.known() || fetched_all() || (next_ > limit() && !request_.ahead) || bytes_ >= kBytesAhead)
    return;
  if (asked_ != kNoNode && !gave_up_on_asked(out)) return;
  asked_ = kNoNode;
  ask_next(out);
}

}  // namespace myelin
