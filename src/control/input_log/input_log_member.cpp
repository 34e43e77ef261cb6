#include "control/input_log/input_log_member.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "control/founding/describe_replica.h"
#include "control/founding/rivals.h"
#include "control/notes.h"
#include "platform/discard.h"
#include "store/layout.h"

namespace myelin {
namespace {

// Without live sensors, heartbeats may be rare.
constexpr Nanos kIdlePatience = 120 * kMillisecond;
constexpr Nanos kRobotIdleAfter = kSecond;

std::vector<std::string> names_of(const std::vector<NodeSpec>& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), &NodeSpec::name);
  return names;
}

}  // namespace

InputLogMember::InputLogMember(RunContext& context, bool founding,
                               std::shared_ptr<const consensus::Marks> synced_as_voter)
    : context_(context),
      ledger_(*context.run),
      chunk_store_(context, kLogStream, 0),
      log_(ReplicatedLog::open(context.host, *this,
                               {.self = context.self,
                                .founders = context.run->plan.members,
                                .folder = layout::input_log(context.run->id),
                                .salt = context.run->id,
                                .founding = founding,
                                .nodes = static_cast<NodeId>(context.run->nodes.size()),
                                .names = names_of(context.run->nodes),
                                .synced_as_voter = std::move(synced_as_voter)})) {}

void InputLogMember::apply(LogIndex index, const std::shared_ptr<const Bytes>& bytes) {
  MYELIN_CHECK(index == ledger_.progress().entries);
  const Entry entry = decode_entry(*bytes);
  ledger_.apply(entry);
  search_.see(entry);
  recent_.push_back(bytes);
  if (std::ssize(recent_) > kChunkPositions) later_bytes_ += bytes->size();
  bytes_since_snapshot_ += bytes->size();
  if ((index + 1) % kChunkPositions == 0) end_chunk();
  context_.update_now();
  context_.wake_at(context_.now);
  if (context_.run->options.lockstep && std::holds_alternative<entry::Seal>(entry))
    stepping_until_ = context_.now + kRobotIdleAfter;
  context_.adopt(ledger_.progress(), &ledger_.placement());
  if (!seat_) return;
  if (const auto* seal = std::get_if<entry::Seal>(&entry)) seat_->budget.note(*seal);
  seat_->coordinator.applied(entry);
}

// Hundreds of sensors fill a chunk in a few ticks, and a snapshot has the recent past of them all.
void InputLogMember::end_chunk() {
  constexpr std::size_t kSmallSnapshot = 1 << 20;
  std::shared_ptr<Bytes>& snapshot = snapshots_.emplace_back();
  if (snapshot_bytes_ > std::max(kSmallSnapshot, 2 * bytes_since_snapshot_)) return;
  snapshot = std::make_shared<Bytes>();
  bytes_since_snapshot_ = 0;
  // All members come to this entry at once, so on their own threads none would hear the sensors.
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run, ledger = std::make_shared<const Ledger>(ledger_)](Files& /*files*/) {
        return ledger->snapshot();
      },
      [this, snapshot](Bytes bytes, const std::string& error) {
        MYELIN_CHECK(error.empty());
        snapshot_bytes_ = bytes.size();
        *snapshot = std::move(bytes);
      });
}

void InputLogMember::restore(LogIndex next, ByteView snapshot) {
  ledger_.restore(snapshot);
  MYELIN_WELL_FORMED(next == ledger_.progress().entries && next % kChunkPositions == 0);
  recent_from_ = restored_at_ = next;
  recent_.clear();
  later_bytes_ = 0;
  snapshots_.clear();
  search_.clear();  // it has not seen the entries that the snapshot stands for
  chunk_store_.restart_at(next);
  context_.adopt(ledger_.progress(), &ledger_.placement());
}

void InputLogMember::send(NodeId to, Channel channel, Bytes message) {
  context_.send(to, msg::Consensus{std::move(message)}, channel);
}

ClockHistory InputLogMember::own_history() const { return history_of(*context_.run, ledger_, restored_at_); }

Bytes InputLogMember::history() const { return encode(own_history()); }

bool InputLogMember::shares(ByteView history) const {
  return !have_parted(decode<ClockHistory>(history), own_history());
}

std::optional<std::size_t> InputLogMember::stray(std::span<const Bytes> histories) const {
  std::vector<ClockHistory> decoded(histories.size());
  // Those of peers have been decoded once before, so this does not throw.
  std::ranges::transform(histories, decoded.begin(), [](const Bytes& history) {
    return history.empty() ? ClockHistory() : decode<ClockHistory>(history);
  });
  return find_stray(decoded);
}

// A new clock is as good. The ledger has all earlier leaders' entries.
Bytes InputLogMember::signature(std::uint64_t process, ByteView proposal) const {
  const bool has_signed =
      std::ranges::count(ledger_.clocks().starts, process, &ClockHistory::Start::clock) > 0;
  if (has_signed || std::holds_alternative<entry::Prepare>(decode_entry(proposal))) return {};
  return encode_entry(entry::Signature{process});
}

std::optional<Bytes> InputLogMember::fill_in(ByteView outline) {
  return seat_ ? seat_->sealers.fill_in(outline) : std::nullopt;
}

// The first chunk needs all its entries before it can go to the disk.
bool InputLogMember::is_full() { return seat_ && later_bytes_ > seat_->budget.share(); }

std::size_t InputLogMember::bytes_to_spare() { return seat_ ? 2 * seat_->budget.share() : SIZE_MAX; }

void InputLogMember::receive(NodeId from, msg::Reports& reports) {
  if (!seat_) return;
  // A leader that slept with another member is not deposed, so it takes the time from a node that stayed
  // awake. That node's report comes before the answer which would set its clock back.
  constexpr Nanos kTimeToHearAll = 3 * kSecond;
  notice_suspend();
  if (context_.now - kTimeToHearAll < woke_at_) context_.catch_up_with_clock(reports.reports.front().reading);
  seat_->coordinator.receive(from, reports);
}

// By the clock that it had, a follower would vouch for late samples, or take over and set the run back. It
// learns the time anew, as after a restart.
void InputLogMember::notice_suspend() {
  const Nanos since_boot = ticks_->since_boot();
  if (suspends_.slept(since_boot, ticks_->now()) > 0) {
    woke_at_ = context_.now;
    context_.note_suspend();
  }
  if (seat_ && log_->leadership() == 0) context_.doubt_clock();
}

void InputLogMember::receive(Peer from, msg::Offers& offers) {
  if (!seat_) return;
  notice_suspend();
  if (context_.run->options.lockstep && offers.offers.empty() && offers.asked == 0) {
    roused_ |= context_.now >= stepping_until_;
    stepping_until_ = context_.now + kRobotIdleAfter;
  }
  seat_->sealers.receive(from, offers);
}

void InputLogMember::receive(NodeId from, msg::ClockProbe probe) {
  notice_suspend();
  if (!probe.reading) {
    probe.reading = context_.clock.read(context_.now);
    context_.send(from, probe);
  } else if (seat_) {
    seat_->coordinator.receive(probe);
  }
}

void InputLogMember::receive(const msg::Resume& resume) {
  if (seat_) seat_->coordinator.receive(resume);
}

void InputLogMember::receive(const msg::Restoring& restoring) {
  if (seat_) seat_->coordinator.receive(restoring);
}

void InputLogMember::receive(const msg::Stop& stop) {
  if (seat_) seat_->coordinator.receive(stop);
}

void InputLogMember::receive(Peer from, const msg::KeepSteps& request) {
  MYELIN_WELL_FORMED(is_client(from));
  if (seat_) seat_->coordinator.receive(from, request);
}

void InputLogMember::receive(Peer from, const msg::HandOver& plea) {
  if (!seat_ || plea.leader == kNoNode || plea.leader != log_->leader()) return;
  if (!is_client(from)) return log_->hand_over(from);
  if (plea.leader != context_.self) context_.send(plea.leader, plea);
}

void InputLogMember::add_nodes() {
  ledger_.add_nodes(*context_.run);
  log_->add_nodes(names_of(context_.run->nodes));
  if (seat_) seat_->coordinator.add_nodes();
}

void InputLogMember::follow_membership() {
  const std::vector<NodeId>& members = log_->members();
  const bool is_member = std::ranges::count(members, context_.self) > 0;
  // A former member's log tells who replaced it, unless a leader has told it of later entries.
  if (is_member || ledger_.progress().entries == context_.progress.entries)
    context_.suggest_members(members, log_->leadership() != 0);
  if (!is_member) {
    search_.clear();
    return seat_.reset();
  }
  if (!seat_) seat_.emplace(context_, ledger_, search_, *log_);
  had_seat_ = true;
}

void InputLogMember::poll_sealers() {
  ledger_.keep_within(seat_->budget.share());
  if (is_full() && log_->leadership() != 0) {
    for (const NodeId member : std::vector(log_->members())) log_->hand_over(member);
    if (log_->leadership() != 0) return;
  }
  // Only a paced run cannot wait.
  if (context_.run->options.paced || !log_->outruns_a_member()) seat_->sealers.poll();
}

void InputLogMember::archive() {
  // The other two commit without this member, so it must not keep their entries for as long as its disk is
  // out. It copies the chunk from them afterwards.
  constexpr std::size_t kMaxWaitingChunks = 2;
  if (snapshots_.size() > kMaxWaitingChunks && log_->disk_failed() && !chunk_store_.error().empty())
    chunk_store_.restart_at(recent_from_ + kChunkPositions);
  const bool encoded = !snapshots_.empty() && !(snapshots_.front() && snapshots_.front()->empty());
  if (chunk_store_.archived() > recent_from_ && encoded) {
    recent_from_ += kChunkPositions;
    const auto archived = recent_.begin() + kChunkPositions;
    discard(context_.host, std::vector(std::move_iterator(recent_.begin()), std::move_iterator(archived)));
    recent_.erase(recent_.begin(), archived);
    for (const auto& entry : recent_ | std::views::take(kChunkPositions)) later_bytes_ -= entry->size();
    if (snapshots_.front()) log_->compact(recent_from_, std::move(*snapshots_.front()));
    snapshots_.pop_front();
  }
  if (!snapshots_.empty() && chunk_store_.can_store()) {
    chunk_store_.store([entries = std::vector(recent_.begin(), recent_.begin() + kChunkPositions)] {
      std::vector<ByteView> items;
      items.reserve(entries.size());
      for (const auto& entry : entries) items.emplace_back(*entry);
      return items;
    });
  }
}

void InputLogMember::poll() {
  notice_suspend();
  const Blueprint& run = *context_.run;
  const bool sensing = run.options.paced ? !run.model.sensors.empty() : context_.now < stepping_until_;
  const bool live = sensing && context_.running() && !context_.far_behind();
  backoff_.see(context_.now, log_->leader(), ledger_.progress().saved);
  // Members learn their round trip from many answers, which on very long links no leader would live to see.
  const Nanos trips = 3 * (run.options.link_delay + run.options.link_jitter);
  const Nanos least = trips > kIdlePatience ? trips : 0;
  const Nanos patience =
      std::max(backoff_.stretch(live ? live_patience(run) : kIdlePatience) + run.options.link_jitter, least);
  if (std::exchange(patience_, patience) != patience) log_->set_patience(patience);
  if (std::exchange(roused_, false) && live) log_->hurry(patience);

  follow_membership();
  if (log_->leadership() != 0) context_.keep_clock();
  if (seat_) {
    seat_->coordinator.poll(seat_->sealers.proposed());
    poll_sealers();
    rereader_.poll(recent_);
    chunk_store_.poll(context_.members);
  }
  archive();
  const std::uint64_t leadership = log_->leadership();
  context_.wake_at(log_->poll());
  if (leadership != log_->leadership()) context_.wake_at(context_.now);
}

void InputLogMember::describe(const msg::StatusRequest& request, msg::Status& status) const {
  if (const consensus::LogState* log = log_->state()) {
    // A leader will commit what is past the mark in a moment, and entries may be large. But a reopening must
    // show.
    status.replica = context_.led() && !status.progress.over()
                         ? describe_replica(*context_.run, *log, nullptr, status.progress)
                         : describer_.describe(*context_.run, *log, ledger_.progress(), status.progress);
    status.replica.clocks = own_history();
    status.replica.voting = seat_ && log_->voting();
  }
  // A reader must tell the holders that no leader reaches which of their ticks are saved.
  if ((!context_.led() || !context_.has_clock()) && status.progress.last_digests.empty())
    status.progress.last_digests = ledger_.last_digests();
  if (!seat_) return;
  if (request.notes_from != INT64_MAX) tell_notes(ledger_, request.notes_from, status);
  if (log_->leader() != kNoNode) status.leader = log_->leader();
  seat_->coordinator.describe(request, status);
}

void InputLogMember::describe(msg::Report& report) const {
  if (!seat_) return;
  report.voting = log_->voting();
  report.usage.refused_in_time = seat_->sealers.refused_in_time();
  report.log_gap = chunk_store_.archived() - chunk_store_.checked();
}

std::string InputLogMember::trouble() const {
  // A former member goes on trying to write its log, and must get no seat until it can.
  if (!had_seat_) return {};
  if (seat_ && !chunk_store_.error().empty()) return chunk_store_.error();
  return log_->disk_failed() ? "its input log cannot be written: " + log_->disk_error() : "";
}

std::optional<std::vector<Bytes>> InputLogMember::recent_items(LogIndex from) const {
  if (from < recent_from_ || from >= ledger_.progress().entries) return std::nullopt;
  const LogIndex stop =
      std::min(round_down(from, kChunkPositions) + kChunkPositions, ledger_.progress().entries);
  std::vector<Bytes> items;
  for (std::size_t bytes = 0; from < stop && bytes < kAnswerBytesFromMemory; ++from)
    bytes += items.emplace_back(*recent_[from - recent_from_]).size();
  return items;
}

}  // namespace myelin
