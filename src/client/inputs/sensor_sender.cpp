#include "client/inputs/sensor_sender.h"

#include <fmt/core.h>

#include "client/cluster/unheard_leader.h"
#include "protocol/start_notice.h"

namespace myelin {
namespace {

using Kind = msg::Offer::Kind;
using AnswerOutcome = msg::Answer::Outcome;

constexpr Nanos kResendPeriod = 25 * kMillisecond;
// It is the oldest that the run needs.
constexpr std::size_t kResendBytes = std::size_t{32} << 10;
constexpr std::size_t kMessageBytes = std::size_t{256} << 10;
// A node refuses more values. An offer has about ten, and interventions may ride along.
constexpr std::size_t kMessageOffers = kMaxClientValues / 32;
// A connection with much more is closed. Early samples leave room, so that those that are due wait little.
constexpr std::size_t kMostBacklog = std::size_t{32} << 20;
constexpr std::size_t kMostEarlyBacklog = std::size_t{1} << 20;
// Of early samples that a member has read and not kept. It may have no room for them yet.
constexpr std::size_t kMostUnheldBytes = std::size_t{2} << 20;
// Of interventions that are sent again with the offers that close their ticks.
constexpr std::size_t kRidingBytes = std::size_t{32} << 10;
constexpr Nanos kUnreachedAfter = 3 * kResendPeriod;
constexpr Nanos kGraceAfterEnd = 250 * kMillisecond;

std::size_t bytes_on_wire(const msg::Offer& offer) { return 16 + offer.sample.values.bytes().size(); }

// In lock-step a leader gives no answer for what it applies between two ballots, as in a change of members.
bool sealed_in_silence(const ClusterView& cluster, std::uint32_t sensor, Tick tick, Nanos sent) {
  if (!cluster.setup().options.lockstep || cluster.leader() == kNoNode) return false;
  const msg::Status& status = *cluster.nodes()[cluster.leader()].status;
  return status.request_sent > sent && status.progress.sealed[sensor] > tick;
}

}  // namespace

SensorSender::SensorSender(const ClusterView& cluster, std::uint32_t sensor, bool intervenes, bool paced)
    : cluster_(cluster), sensor_(sensor), intervenes_(intervenes), paced_(paced) {}

void SensorSender::offer(msg::Offer offer, Done done, bool replayed) {
  const Id id{offer.sample.tick, calls_++};
  const msg::Fingerprint print = fingerprint_of(offer);
  pending_.emplace(id, Pending{std::move(offer), print, replayed, std::move(done)});
  fresh_.insert(id);
}

void SensorSender::offer_at_once(msg::Offer fresh, Done done, const Outbox& out) {
  const Id id{fresh.sample.tick, calls_};
  offer(std::move(fresh), std::move(done));
  const msg::Offer& kept = pending_.at(id).offer;
  // Interventions must keep their order.
  if (intervenes_ || clock_ != cluster_.progress().clock || id.first >= first_early(out.now) ||
      bytes_on_wire(kept) > kMostBytesSentAhead || follows_another(id))
    return;
  note_departure(pending_.at(id), out.now);
  offered_under_ = clock_;
  out.send_ahead(
      cluster_.members(),
      msg::Offers{.sensor = sensor_, .offers = {kept}, .clock = clock_, .unreached = unreached(out.now)});
}

// The other members then pass an offer on as it comes. A short delay leaves them no time to bear witness.
NodeId SensorSender::unreached(Nanos now) const {
  const NodeId leader = paced_ ? silent_leader(cluster_, now) : kNoNode;
  return leader == kNoNode ? leader : cluster_.in_run(leader);
}

void SensorSender::offer_overdue(msg::Offer stale, Done done, Nanos now) {
  const Id id{stale.sample.tick, calls_};
  offer(std::move(stale), std::move(done));
  note_departure(pending_.at(id), now);
}

void SensorSender::note_departure(Pending& pending, Nanos now) const {
  msg::Offer& offer = pending.offer;
  const std::optional<Nanos> time = cluster_.time(now);
  if (!time || offer.departure) return;
  const Nanos left = *time - cluster_.progress().start_of(offer.sample.tick);
  if (offer.kind == Kind::kSample && !pending.replayed && pending.late_under == 0 &&
      left > cluster_.setup().model.sensors[sensor_].deadline * kTickLength) {
    pending.late_under = cluster_.progress().clock;
    pending.found_late = now;
  }
  if (!intervenes_) offer.departure = {trace_time(left), trace_time(cluster_.round_trip() / 2)};
}

bool SensorSender::was_late_by_earlier_clock(const Pending& pending) const {
  return pending.offer.kind == Kind::kSample && pending.late_under != 0 &&
         pending.late_under != cluster_.progress().clock;
}

// The new clock would find it early. But if that had started, the old one ran on only in this client.
void SensorSender::judge_again(Pending& pending) const {
  const Progress& progress = cluster_.progress();
  const std::optional<Nanos> left = cluster_.time(pending.found_late);
  if (!left || *left < progress.start_of(progress.hold) - time_before_hold(cluster_.setup().options)) {
    pending.offer.kind = Kind::kLate;
    return;
  }
  pending.late_under = 0;
  pending.offer.departure.reset();
  note_departure(pending, pending.found_late);
}

// A node may tell of a new clock's start without its time.
bool SensorSender::awaits_time(Nanos now) const {
  const Progress& progress = cluster_.progress();
  return paced_ && progress.clock != clock_ && progress.phase == Phase::kRunning && !cluster_.time(now) &&
         std::ranges::any_of(pending_,
                             [&](const auto& each) { return was_late_by_earlier_clock(each.second); });
}

SensorSender::Done SensorSender::finish(Id id) {
  fresh_.erase(id);
  for (Seat& seat : seats_) seat.queue.erase(id);
  return std::move(pending_.extract(id).mapped().done);
}

void SensorSender::receive(NodeId from, const msg::Answers& answers) {
  // A tick may have many thousands of interventions, so it is gone through once, not for each answer.
  std::map<Tick, std::map<msg::Fingerprint, std::vector<Id>>> named;
  for (const auto& [tick, fingerprint] : answers.held) named[tick].try_emplace(fingerprint);
  for (const msg::Answer& answer : answers.answers) named[answer.tick].try_emplace(answer.fingerprint);
  for (auto& [tick, ids] : named) {
    for (const auto& [id, pending] : of_tick(tick)) {
      if (const auto same = ids.find(pending.fingerprint); same != ids.end()) same->second.push_back(id);
    }
  }
  const auto seat = std::ranges::find(seats_, from, &Seat::node);
  if (seat != seats_.end() && answers.clock == clock_) {
    seat->confirmed = std::max(seat->confirmed, answers.asked);
    seat->awaited_since = kNever;
    seat->spoke = seat->has_spoken = true;
    for (const auto& [tick, fingerprint] : answers.held) {
      for (const Id& id : named[tick][fingerprint]) pending_.at(id).copies[seat - seats_.begin()] = kHeld;
    }
  }
  const bool outdated = answers.clock != 0 && offered_under_ != 0 && answers.clock != offered_under_;
  for (const msg::Answer& answer : answers.answers) {
    if (outdated && answer.outcome == AnswerOutcome::kError) continue;
    const std::vector<Id> answered = std::exchange(named[answer.tick][answer.fingerprint], {});
    for (const Id& id : answered) {
      const Pending& pending = pending_.at(id);
      if (answer.outcome == AnswerOutcome::kAccepted &&
          !(intervenes_ && pending.offer.kind != Kind::kNothing))
        answered_to_ = std::max(answered_to_, answer.tick);
    }
    if (!answered.empty() && !intervenes_) wake_followers(answer);
    for (const Id& id : answered) finish(id)(answer);
  }
}

// The last tick that may be offered now.
Tick SensorSender::horizon(Nanos now) const {
  return std::max({cluster_.tick(now), cluster_.progress().sealed[sensor_], answered_to_}) +
         msg::kMaxTicksAhead;
}

// The first tick that is not due before the next resend.
Tick SensorSender::first_early(Nanos now) const {
  if (!paced_) return INT64_MAX;
  const Tick sealed = cluster_.progress().sealed[sensor_];
  return cluster_.time(now) ? std::max(sealed, cluster_.tick(now) + kResendPeriod / kTickLength) : sealed;
}

// The first tick whose offers the members are asked to confirm.
Tick SensorSender::first_confirmed(Nanos now) const {
  return paced_ && intervenes_ ? cluster_.progress().sealed[sensor_] : first_early(now);
}

// A second sample for a tick waits for the first's answer, or it might get there before it.
bool SensorSender::follows_another(Id id) {
  const Pending& own = pending_.at(id);
  if (intervenes_ || own.tick_decided || own.offer.kind == Kind::kNothing) return false;
  return std::ranges::any_of(of_tick(id.first), [&](const auto& other) {
    return other.first < id && other.second.offer.kind != Kind::kNothing &&
           other.second.fingerprint != own.fingerprint;
  });
}

// Once the log has a sample for the tick, the order of the others does not matter.
void SensorSender::wake_followers(const msg::Answer& answer) {
  const bool logged = answer.outcome == AnswerOutcome::kAccepted || answer.outcome == AnswerOutcome::kLate;
  const bool decided =
      logged && std::ranges::any_of(of_tick(answer.tick), [&](const auto& other) {
        return other.second.fingerprint == answer.fingerprint && other.second.offer.kind != Kind::kNothing;
      });
  for (auto& [id, pending] : of_tick(answer.tick)) {
    if (pending.sent != kNever) continue;
    pending.tick_decided |= decided;
    fresh_.insert(id);
  }
}

// A member that is new or has restarted holds nothing, nor does any under a new clock.
void SensorSender::follow_members(Nanos now) {
  const bool new_clock = std::exchange(clock_, cluster_.progress().clock) != cluster_.progress().clock;
  const std::vector<NodeId>& members = cluster_.members();
  for (std::size_t index = 0; index < std::min(members.size(), kMembers); ++index) {
    const std::int64_t disconnections = cluster_.nodes()[members[index]].disconnections;
    Seat& seat = seats_[index];
    const bool redialled = std::exchange(seat.disconnections, disconnections) != disconnections;
    // Every refused call counts, and going through a long outage's samples for each would hold up `send`.
    if (!new_clock && seat.node == members[index] && !(redialled && seat.has_spoken)) continue;
    seat = {members[index], disconnections, {}, 0, seat.node == members[index] ? seat.awaited_since : kNever};
    for (auto& [id, pending] : pending_) pending.copies[index] = 0;
  }
  if (!new_clock || !paced_) return;
  for (auto& [id, pending] : pending_) {
    if (was_late_by_earlier_clock(pending)) judge_again(pending);
  }
  // The first are due in a moment, and resends would bring them one by one.
  const Tick last = horizon(now);
  for (auto next = pending_.lower_bound({cluster_.progress().sealed[sensor_], 0});
       next != pending_.end() && next->first.first <= last; ++next) {
    if (next->second.sent != kNever) let_out(next->first, now);
  }
}

void SensorSender::let_out(Id id, Nanos now) {
  Pending& pending = pending_.at(id);
  if (std::exchange(pending.sent, now) == kNever) note_departure(pending, now);
  for (Seat& seat : seats_) {
    if (seat.node != kNoNode) seat.queue.insert(id);
    if (id.first >= early_from_) seat.unheld_from = std::min(seat.unheld_from, id);
  }
}

// A sample that is too far ahead is refused here, before any member has a copy that could act later.
void SensorSender::release(Outbox& out, std::optional<Tick> held_from) {
  std::vector<Id> refused;
  for (auto next = fresh_.begin(); next != fresh_.end();) {
    const Id id = *next++;
    Pending& pending = pending_.at(id);
    const bool is_intervention = intervenes_ && pending.offer.kind != Kind::kNothing;
    if (!is_intervention && id.first > horizon(out.now)) {
      pending.found_far_ahead = std::min(pending.found_far_ahead, out.now);
      if (cluster_.known() && cluster_.current_as_of(pending.found_far_ahead)) refused.push_back(id);
    } else if (is_intervention || !held_from || id.first < *held_from) {
      fresh_.erase(id);
      if (!follows_another(id)) let_out(id, out.now);
    }
  }
  for (const Id& id : refused) {
    const msg::Answer refusal{id.first, AnswerOutcome::kError, pending_.at(id).fingerprint,
                              fmt::format("tick {} is more than 10 s ahead", id.first)};
    finish(id)(refusal);
    out.wake = out.now;
  }
}

void SensorSender::send_queued(Outbox& out) {
  const Tick early = first_early(out.now);
  std::map<std::vector<Id>, std::vector<NodeId>> batches;  // mostly the same for all
  for (std::size_t index = 0; index < kMembers; ++index) {
    Seat& seat = seats_[index];
    if (seat.queue.empty()) continue;
    if (const auto first = seat.queue.lower_bound({early_from_, 0}); first != seat.queue.end())
      seat.unheld_from = std::min(seat.unheld_from, *first);
    std::vector<Id> batch;
    std::size_t backlog = out.host.backlog(seat.node, Channel::kUrgent);
    while (!seat.queue.empty() &&
           backlog < (seat.queue.begin()->first < early ? kMostBacklog : kMostEarlyBacklog)) {
      Pending& pending = pending_.at(batch.emplace_back(seat.queue.extract(seat.queue.begin()).value()));
      pending.copies[index] = out.now;
      backlog += bytes_on_wire(pending.offer);
    }
    if (!seat.queue.empty()) out.due(out.now + kMillisecond);
    batches[std::move(batch)].push_back(seat.node);
  }
  for (const auto& [batch, members] : batches) send(batch, members, out);
}

void SensorSender::send(std::span<const Id> batch, std::span<const NodeId> members, Outbox& out) {
  for (auto next = batch.begin(); next != batch.end();) {
    offered_under_ = clock_;
    msg::Offers message{.sensor = sensor_, .replayed = pending_.at(*next).replayed, .clock = clock_};
    message.unreached = unreached(out.now);
    std::size_t bytes = 0;
    for (; next != batch.end() && pending_.at(*next).replayed == message.replayed && bytes < kMessageBytes &&
           message.offers.size() < kMessageOffers;
         ++next)
      bytes += bytes_on_wire(message.offers.emplace_back(pending_.at(*next).offer));
    if (message.offers.back().sample.tick >= first_confirmed(out.now) || (paced_ && bytes >= kResendBytes))
      message.asked = out.now;
    if (intervenes_) add_interventions(message);
    out.send(members, std::move(message));
  }
}

// A message arrives whole or not at all, so no member can seal a tick without its interventions.
void SensorSender::add_interventions(msg::Offers& message) const {
  Tick closed = -1;
  for (const msg::Offer& offer : message.offers) {
    if (offer.kind == Kind::kNothing) closed = std::max(closed, offer.sample.tick);
  }
  if (closed < 0) return;
  std::erase_if(message.offers, [&](const msg::Offer& offer) {
    return offer.kind == Kind::kSample && offer.sample.tick <= closed;
  });
  for (auto next = pending_.begin(); next != pending_.end() && next->first.first <= closed; ++next) {
    if (next->second.offer.kind == Kind::kSample) message.offers.push_back(next->second.offer);
  }
}

void SensorSender::ask(const Seat& seat, Outbox& out) const {
  out.send(seat.node, msg::Offers{.sensor = sensor_, .clock = clock_, .asked = out.now});
}

void SensorSender::resend_oldest(Outbox& out, Nanos sent_by) {
  // An intervention's answer does not wait for its tick.
  const Tick early = intervenes_ ? INT64_MAX : first_early(out.now);
  std::vector<Id> batch;
  std::size_t bytes = 0;
  for (auto& [id, pending] : pending_) {
    // A sealed tick is answered at once, or as soon as it has its marker.
    if (bytes >= (id.first < cluster_.progress().sealed[sensor_] ? kMessageBytes : kResendBytes)) break;
    if (id.first >= early && !cluster_.ended()) break;
    if (pending.sent == kNever) continue;
    bytes += bytes_on_wire(pending.offer);
    if (pending.sent > sent_by) continue;
    pending.sent = out.now;
    batch.push_back(id);
  }
  for (Seat& seat : seats_) {
    if (seat.node == kNoNode || batch.empty()) continue;
    seat.overdue = batch;
    ask(seat, out);
  }
}

void SensorSender::resend_read(Seat& seat, Nanos now) {
  if (!std::exchange(seat.spoke, false) || seat.confirmed <= seat.resent) return;
  for (const Id& id : std::exchange(seat.overdue, {})) {
    const auto pending = pending_.find(id);
    if (pending == pending_.end()) continue;
    const Nanos copy = pending->second.copies[&seat - seats_.data()];
    // One that holds it will answer by itself, unless the seal or the end has come without that.
    const bool passed = id.first < cluster_.progress().sealed[sensor_] || cluster_.ended();
    if (copy == kHeld ? !passed : copy >= seat.confirmed) continue;
    seat.queue.insert(id);
    seat.resent = now;
  }
}

// Returns whether the member has yet to tell of some. `send` waits meanwhile, so a long plan is not gone
// through again unless the member may lack more of it.
bool SensorSender::queue_unheld(Seat& seat, Nanos now) {
  const Tick last = intervenes_ ? kMaxTick : horizon(now);
  const bool has_news = std::exchange(seat.searched, seat.confirmed) != seat.confirmed;
  bool holds_all = true;
  bool in_doubt = false;
  std::size_t unheld_bytes = 0;
  for (auto next = pending_.lower_bound(std::max(seat.unheld_from, Id{early_from_, 0}));
       next != pending_.end() && next->first.first <= last && (has_news || !in_doubt); ++next) {
    const auto& [id, pending] = *next;
    if (holds_all) seat.unheld_from = id;
    const Nanos copy = pending.copies[&seat - seats_.data()];
    if (pending.sent == kNever || copy == kHeld) continue;
    holds_all = false;
    if (unheld_bytes >= kMostUnheldBytes) return true;
    if (copy != 0 && copy < seat.confirmed && !intervenes_) unheld_bytes += bytes_on_wire(pending.offer);
    copy < seat.confirmed ? void(seat.queue.insert(id)) : void(in_doubt = true);
  }
  return in_doubt;
}

void SensorSender::resend_early(Outbox& out) {
  const Tick before = std::exchange(early_from_, first_confirmed(out.now));
  for (Seat& seat : seats_) {
    if (early_from_ < before) seat.unheld_from = {};
    const bool in_doubt = queue_unheld(seat, out.now);
    // A wide sample, or a distant leader, cannot wait for the witnesses.
    const bool awaited = in_doubt || (paced_ && !seat.overdue.empty());
    seat.awaited_since = awaited ? std::min(seat.awaited_since, out.now) : kNever;
    if (!awaited || seat.node == kNoNode) continue;
    if (in_doubt && seat.queue.empty()) ask(seat, out);
    if (out.now - seat.awaited_since >= kUnreachedAfter)
      out.send(cluster_.members(),
               msg::Offers{.sensor = sensor_, .clock = clock_, .unreached = cluster_.in_run(seat.node)});
  }
}

std::optional<Tick> SensorSender::earliest_unanswered(bool ride) const {
  std::size_t bytes = 0;
  for (const auto& [id, pending] : pending_) {
    if (pending.offer.kind != Kind::kSample) continue;
    bytes += bytes_on_wire(pending.offer);
    if (!ride || bytes > kRidingBytes) return id.first;
  }
  return std::nullopt;
}

void SensorSender::poll(Outbox& out, std::optional<Tick> held_from) {
  give_up_ = cluster_.ended() && !pending_.empty() ? std::min(give_up_, out.now + kGraceAfterEnd) : kNever;
  // In lock-step only the leader answers, and the last may not have.
  const NodeId leader = cluster_.leader();
  const bool taken_over = leader != kNoNode && std::exchange(leader_, leader) != leader;
  if (pending_.empty()) return;
  const bool outlived = one_clock_ && clock_ != 0 && cluster_.progress().clock != clock_;
  if (cluster_.stored() || outlived || out.due(give_up_)) {
    give_up_ = kNever;
    fresh_.clear();
    for (Seat& seat : seats_) seat.queue.clear();
    for (auto& [id, pending] : std::exchange(pending_, {})) pending.done(std::nullopt);
    if (!fresh_.empty()) out.wake = out.now;
    return;
  }
  // An offer names the clock, so that a refusal holds for all its copies.
  if (cluster_.progress().clock == 0 || awaits_time(out.now)) return;
  follow_members(out.now);
  release(out, held_from);
  for (Seat& seat : seats_) resend_read(seat, out.now);
  const auto oldest = pending_.begin();
  const bool missed =
      taken_over || (oldest != pending_.end() &&
                     sealed_in_silence(cluster_, sensor_, oldest->first.first, oldest->second.sent));
  if (out.every(kResendPeriod, next_resend_) || missed) {
    resend_oldest(out, out.now - (missed ? 1 : kResendPeriod));
    resend_early(out);
  }
  send_queued(out);
}

}  // namespace myelin
