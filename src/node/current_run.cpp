#include "node/current_run.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "control/founding/generation_files.h"
#include "protocol/checks.h"
#include "store/layout.h"
#include "store/module_files.h"
#include "store/node_files.h"

namespace myelin {
namespace {

constexpr Nanos kSetupRequestGap = 200 * kMillisecond;
// For a node that has restarted to hear that its run ended meanwhile.
constexpr Nanos kTimeToHear = kSecond;
// For a leader that has lost both other voters to resign, and for its nodes to hear of that.
constexpr Nanos kTimeToResign = 3 * kSecond;
// A command's machine may die without closing its connections.
constexpr Nanos kLongestClaim = 30 * kSecond;

// Nodes of different generations have different logs.
bool steers(const Message& message) {
  return std::holds_alternative<msg::Consensus>(message) || std::holds_alternative<msg::Reports>(message) ||
         std::holds_alternative<msg::Bulletin>(message) || std::holds_alternative<msg::Invite>(message);
}

// And so, past the founding, modules may have computed other ticks.
bool carries_ticks(const Message& message) {
  return std::holds_alternative<msg::Frames>(message) || std::holds_alternative<msg::Shipment>(message) ||
         std::holds_alternative<msg::StatePiece>(message) || std::holds_alternative<msg::FileCopy>(message);
}

// The sender of these need not be among the run's nodes, as far as this one knows.
bool is_about_newcomers(const Message& message) {
  return std::holds_alternative<msg::Volunteer>(message) ||
         std::holds_alternative<msg::RosterRequest>(message) || std::holds_alternative<msg::Roster>(message);
}

}  // namespace

CurrentRun::CurrentRun(Host& host, const NodeIdentity& identity, const PeerRegister& peers,
                       StoredRuns& stored)
    : host_(host), identity_(identity), peers_(peers), stored_(stored) {
  refounding_.tell_of(peers);
  rejoin();
}

bool CurrentRun::admits(Peer from, const Envelope& envelope) {
  const auto& [run, message, generation, nodes] = envelope;
  if (in(run) == nullptr) return true;
  const Blueprint& own = *participant_->blueprint();
  if (steers(message) && generation != own.generation) {
    // A founding that has no leader may have died halfway.
    const auto* invite = std::get_if<msg::Invite>(&message);
    const bool outlived = invite != nullptr && invite->from_leader && !participant_->informed();
    if ((generation > own.generation || outlived) && !is_client(from)) request_setup(from, run);
    if (generation < own.generation) refounding_.tell_of_end(from, run);
    return false;
  }
  if (carries_ticks(message) && !is_client(from) && generation != own.generation) return false;
  // Its record may go on past the founding with other ticks.
  const auto* items = std::get_if<msg::Items>(&message);
  if (items != nullptr && items->generation < own.generation) return false;
  if (steers(message) && nodes > own.nodes.size() && !is_client(from)) {
    if (!participant_->knows_nodes(nodes)) {
      request_roster(from, run);
      return false;
    }
    run_host_->follow(identity_.names, *participant_->blueprint());
  }
  check_message(*participant_->blueprint(), message);
  return true;
}

void CurrentRun::receive(Peer from, Envelope& envelope) {
  auto& [run, message, generation, nodes] = envelope;
  const bool current = in(run) != nullptr;
  if (auto* open = std::get_if<msg::Open>(&message))
    return receive({{from, run}, std::move(*open), generation});
  if (const auto* claim = std::get_if<msg::Claim>(&message)) return receive({from, run}, *claim);
  if (std::holds_alternative<msg::SetupRequest>(message)) return current ? send_setup(from) : void();
  if (const auto* ended = std::get_if<msg::Ended>(&message)) {
    if (!current) return;
    tenure_.hear({generation, {ended->entries, ended->clock}});
    return ended->dispersed && ended->clock == participant_->progress().clock ? shelve() : void();
  }
  if (is_about_newcomers(message)) return current ? hear_of_newcomers(from, message) : void();
  // The pieces of a log are in memory, whatever has become of the disk.
  if (is_about_a_parcel(message)) return refounding_.receive(from, run, message, nullptr);
  if (RefoundingServer::takes(message)) {
    if (joining_) return;
    if (std::holds_alternative<msg::Dismiss>(message) && absence_.run == run) absence_ = {};
    // One that is still preparing may be waiting for a member or a copy that only a founding can replace.
    const bool led =
        current && running() && participant_->led() && participant_->progress().phase == Phase::kRunning;
    refounding_.receive(from, run, message, led ? participant_->blueprint().get() : nullptr);
    // A resume goes by what the disk holds. It has its answer, or each inspection would put it off again.
    if (in(run) != nullptr && outdated_ && !running()) reload(run);
    return;
  }
  if (!current) return hear_of_other_run(from, envelope);
  if (const auto* restoring = std::get_if<msg::Restoring>(&message);
      restoring != nullptr && has_been_given(*restoring)) {
    // The lost holders may have included a member, without which it could not be admitted again.
    voted_ = {run, participant_->synced_as_voter()};
    return reload(run);
  }
  // Only the leader can put the end in the log, so the word has to get there.
  if (steers(message) && !is_client(from) && missed_end())
    refounding_.pass_on_end(from, run, tenure_.ended());
  if (const auto sender = run_host_->in_run(from)) participant_->receive(*sender, message);
}

bool CurrentRun::has_been_given(const msg::Restoring& restoring) {
  const auto is_here = [&](const auto& stored) { return stored.second == run_host_->in_run(identity_.id); };
  return !joining_ && std::ranges::any_of(restoring.stored, is_here) &&
         std::exchange(restored_, restoring.serial) != restoring.serial;
}

void CurrentRun::hear_of_newcomers(Peer from, Message& message) {
  MYELIN_WELL_FORMED(!is_client(from));
  if (const auto* volunteer = std::get_if<msg::Volunteer>(&message))
    return participant_->receive(*volunteer, identity_.names[from] == volunteer->node.name);
  if (auto* roster = std::get_if<msg::Roster>(&message)) return participant_->receive(std::move(*roster));
  host_.send(from, Channel::kUrgent,
             encode_envelope({participant_->id(), msg::Roster::of(*participant_->blueprint())}));
}

void CurrentRun::request_roster(NodeId from, RunId run) {
  if (host_.now() < request_roster_at_) return;
  request_roster_at_ = host_.now() + kSetupRequestGap;
  host_.send(from, Channel::kUrgent, encode_envelope({run, msg::RosterRequest{}}));
}

void CurrentRun::hear_of_other_run(Peer from, const Envelope& envelope) {
  const auto& [run, message, generation, nodes] = envelope;
  if (joining_ || is_client(from)) return;
  const auto* invite = std::get_if<msg::Invite>(&message);
  const bool is_elsewhere = running() || claimed() || (shelved_ == run && claimant() != run);
  if (steers(message)) refounding_.tell_of_end(from, run, is_elsewhere);
  if (draining_) return;
  if (refounding_.left() == run || (declined_.run == run && generation <= declined_.generation)) return;
  const bool free =
      (!participant_ && shelved_ == 0) || (invite != nullptr && invite->running && !running() && !kept());
  // A node that reports may have just restarted, and then hands the setup to nobody.
  if (free && !std::holds_alternative<msg::Reports>(message)) request_setup(from, run);
}

void CurrentRun::disconnected(Peer peer) {
  refounding_.disconnected(peer);
  if (claim_ && claim_->command == peer) claim_.reset();
  if (!participant_) return;
  if (const auto lost = run_host_->in_run(peer)) participant_->disconnected(*lost);
}

Nanos CurrentRun::poll() {
  refounding_.forget_unused_logs();
  if (!joining_ && host_.now() >= refounding_.left_until()) {
    refounding_.come_back();
    if (!participant_) rejoin();
  }
  // Without a leader, all that it knows came from the disk.
  if (participant_ && outdated_ && !joining_ && !participant_->informed()) reload(participant_->id());
  if (participant_ && !joining_ && participant_->worth_reloading()) reload(participant_->id());
  if (draining_ && host_.now() >= joined_at_ + kTimeToHear) shelve();
  if (!participant_) return joining_ ? kNever : refounding_.left_until();
  run_host_->follow(identity_.names, *participant_->blueprint());
  participant_->set_draining(draining_);
  if (participant_->in_progress()) claim_.reset();
  if (missed_end()) {
    Message stop = msg::Stop{tenure_.ended().at.clock};
    participant_->receive(*run_host_->in_run(identity_.id), stop);
  }
  return participant_->poll();
}

archive::OpenRun CurrentRun::open() const {
  if (participant_) return {participant_->id(), running() || claimed(), participant_->led() || claimed()};
  // A command that has taken the node out of a run is about to change that run's files.
  return {refounding_.left(), refounding_.left() != 0};
}

RunId CurrentRun::claimant() const {
  return claim_ && host_.now() < claim_->since + kLongestClaim ? claim_->run : 0;
}

void CurrentRun::claim_for(const Asker& asker) {
  if (is_client(asker.peer)) claim_ = {asker.peer, asker.run, host_.now()};
}

std::string CurrentRun::occupation() const {
  if (!running() && (!kept() || host_.now() < joined_at_ + kTimeToHear)) return {};
  return fmt::format("another run is in progress{} (its id is {})",
                     running() ? "" : ", though halted: resume or stop it",
                     layout::run_folder(participant_->id()));
}

msg::Occupant CurrentRun::occupant() const {
  using Kind = msg::Occupant::Kind;
  if (is_absent() && absence_.occupant.run == absence_.run)
    return {Kind::kUndecided, absence_.run, absence_.occupant.label};
  if (!running() && !kept()) return {claimant() != 0 ? Kind::kUndecided : Kind::kNone, claimant()};
  const Kind kind = running()                           ? Kind::kRunning
                    : occupation().empty() || claimed() ? Kind::kUndecided
                                                        : Kind::kHalted;
  return {kind, participant_->id(), participant_->blueprint()->label};
}

RunId CurrentRun::open_run() const {
  if (is_absent()) return absence_.run;
  return participant_ && !tenure_.knows_of_end(participant_->progress()) ? participant_->id() : 0;
}

void CurrentRun::receive(const Asker& asker, const msg::Claim& claim) {
  MYELIN_WELL_FORMED(is_client(asker.peer));
  msg::Claimed answer{.attempt = claim.attempt,
                      .rival = claimant() == asker.run ? 0 : claimant(),
                      .refusal = in(asker.run) != nullptr ? "" : occupation()};
  if (answer.rival == 0 && answer.refusal.empty()) claim.takes ? claim_for(asker) : claim_.reset();
  host_.send(asker.peer, Channel::kUrgent, encode_envelope({asker.run, std::move(answer)}));
}

void CurrentRun::reply(const Asker& asker, std::string refusal, bool disk_failed) {
  if (is_client(asker.peer))
    host_.send(asker.peer, Channel::kUrgent,
               encode_envelope({asker.run, msg::Opened{std::move(refusal), disk_failed}}));
}

void CurrentRun::receive(OpenRequest request) {
  const Asker asker = request.asker;
  if (joining_) {
    if (is_client(asker.peer)) deferred_ = std::move(request);
    return;
  }
  if (refounding_.left() == asker.run && (!is_client(asker.peer) || refounding_.busy())) return;
  if (in(asker.run) != nullptr) {
    const std::uint32_t own = participant_->blueprint()->generation;
    if (request.generation > own || (request.generation < own && request.open.led)) return supersede(request);
    claim_for(asker);
    return store_lists(asker, std::move(request.open.lists));
  }
  if (std::string refusal = occupation(); !refusal.empty()) return reply(asker, std::move(refusal));
  if (kept()) return;  // the command asks again
  // The command may have chosen this node while it was silent.
  if (draining_ && request.open.founding) return reply(asker, "it is out of service for a drain");
  // A command opens each node once, so no other node may take this one away from it.
  if (claimant() != 0 && claimant() != asker.run && !is_client(asker.peer)) return;
  if (claimant() != 0 && claimant() != asker.run && is_client(asker.peer)) {
    if (host_.now() < claim_->since + kTimeToHear) return;  // of its end, or the end of its command
    return reply(asker, "another run is starting");
  }
  if (refounding_.left() == asker.run) refounding_.come_back();
  claim_.reset();
  claim_for(asker);
  request.open.founding = request.open.founding && is_client(asker.peer);
  const bool long_away = host_.now() > left_at_ + kTimeToResign;
  join(asker, [identity = identity_, request = std::move(request), long_away](Files& files) {
    try {
      return join_opened(files, identity, request.asker.run, request.open, request.generation, long_away);
    } catch (const DiskError& error) {
      return Joined{.disk_error = error.what()};
    }
  });
}

// Another node may have brought this one into the run, without them. If they cannot be stored, the copy
// that needs them says so.
void CurrentRun::store_lists(const Asker& asker, std::vector<msg::ListPiece> lists) {
  if (lists.empty()) return reply(asker, {});
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [run = asker.run, lists = std::move(lists)](Files& files) {
        write_list_pieces(files, run, lists);
        return true;
      },
      [this, asker](bool /*stored*/, const std::string& /*error*/) { reply(asker, {}); });
}

// The node leaves its run only for a setup that it can take part in.
void CurrentRun::supersede(const OpenRequest& request) {
  joining_ = true;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [identity = identity_, request, own = participant_->blueprint()->generation](Files& files) {
        const Setup setup = check_opened(files, identity, request.asker.run, request.open);
        MYELIN_WELL_FORMED(setup.generation == request.generation);
        return setup.generation > own || is_half_founded(files, setup.id, setup.generation);
      },
      [this, request](bool sound, const std::string& error) {
        if (!sound) {
          reply(request.asker, error);
          return end_joining();
        }
        leave(request.asker.run);
        after_writes(host_, lifeline_, [this, request] {
          joining_ = false;
          receive(request);
          if (!joining_) end_joining();
        });
      });
}

void CurrentRun::note_repair(RunId run) {
  stored_.forget();
  outdated_ |= joining_ || in(run) != nullptr;
}

void CurrentRun::reload(RunId run) {
  leave(run);
  joining_ = true;
  after_writes(host_, lifeline_, [this] { rejoin(); });
}

void CurrentRun::rejoin() {
  join(std::nullopt, [identity = identity_](Files& files) { return join_current(files, identity); });
}

void CurrentRun::join(std::optional<Asker> asker, std::function<Joined(Files&)> work) {
  joining_ = true;
  outdated_ = false;
  lifeline_.on_disk(
      host_, DiskLane::kArchive, std::move(work), [this, asker](Joined joined, const std::string& failure) {
        const std::string error = failure + joined.disk_error;
        if (!error.empty()) spdlog::error("cannot take part in the run: {}", error);
        stored_.forget();
        const auto [voted_in, synced] = std::exchange(voted_, {});
        if (joined.declined.run != 0) declined_ = joined.declined;
        if (joined.run) {
          if (participant_) leave(participant_->id());
          if (std::exchange(measured_, joined.run->id) != joined.run->id) host_.forget_peak_memory();
          tenure_ = std::move(joined.tenure);
          joined_at_ = host_.now();
          shelved_ = 0;
          absence_ = {};
          founder_ = joined.founding;
          spdlog::info("taking part in run {}", layout::run_folder(joined.run->id));
          const bool same_run = voted_in == joined.run->id;
          run_host_.emplace(host_, identity_.names, *joined.run);
          participant_.emplace(*run_host_, *run_host_->in_run(identity_.id), std::move(joined.run),
                               std::move(joined.log), joined.founding, stored_, same_run ? synced : nullptr);
          refounding_.keep_spare(participant_->blueprint());
          for (NodeId node = 0; node < participant_->blueprint()->nodes.size(); ++node) {
            if (peers_.complete() && run_host_->retired(node)) participant_->retire(node);
          }
          participant_->heed_additions(
              [this](const std::string& name) { return peers_.is_added(name) || peers_.is_missed(name); });
        }
        if (asker) reply(*asker, error, !joined.disk_error.empty());
        end_joining();
      });
}

void CurrentRun::end_joining() {
  joining_ = false;
  if (deferred_) receive(*std::exchange(deferred_, std::nullopt));
}

void CurrentRun::leave(RunId run) {
  if (in(run) != nullptr) participant_->leave();
  abandon(run);
}

void CurrentRun::leave_for_founding(RunId run) {
  if (in(run) == nullptr) return;
  Absence absence{occupant(), open_run()};
  leave(run);
  absence_ = std::move(absence);
}

// A leader that stayed would take the nodes that have gone to other work for failed, and replace them.
void CurrentRun::shelve() {
  if (!participant_ || joining_ || running() || kept() || claimed()) return;
  shelved_ = participant_->id();
  leave(shelved_);
  joining_ = true;
  after_writes(host_, lifeline_, [this] {
    join(std::nullopt, [](Files& files) {
      write_current_run(files, 0);
      return Joined{};
    });
  });
}

void CurrentRun::abandon(RunId run) {
  if (in(run) != nullptr) {
    participant_.reset();
    left_at_ = host_.now();
  }
  if (absence_.run == run) absence_ = {};
}

void CurrentRun::request_setup(NodeId from, RunId run) {
  // Others go first: the last one asked may have nothing to give, and yet always be the first to be heard.
  if (host_.now() < request_setup_at_ + (from == asked_for_setup_ ? kSetupRequestGap : 0)) return;
  asked_for_setup_ = from;
  request_setup_at_ = host_.now() + kSetupRequestGap;
  host_.send(from, Channel::kUrgent, encode_envelope({run, msg::SetupRequest{}}));
}

void CurrentRun::send_setup(Peer to) {
  // Until the log has begun, only the command opens nodes: a member opened from here would not be a founder.
  // A fork's members have their log beforehand and vote without that, so only its launch is waited for.
  const bool forked = participant_->blueprint()->options.forked_at.has_value();
  if (participant_->progress().clock == 0 && (!forked || (founder_ && claimed()))) return;
  if (sending_setup_ || host_.backlog(to, Channel::kBulk) > 0) return;
  sending_setup_ = true;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [run = participant_->blueprint(), led = participant_->led()](Files& /*files*/) {
        return encode_envelope(
            {run->id, msg::Open{.setup_file = setup_file(*run), .led = led}, led ? run->generation : 0});
      },
      [this, to](Bytes message, const std::string& /*error*/) {
        sending_setup_ = false;
        host_.send(to, Channel::kBulk, std::move(message));
      });
}

}  // namespace myelin
