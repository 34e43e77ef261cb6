#include "node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "archive/keeper.h"
#include "node/inspection_server.h"
#include "node/joining.h"
#include "node/participant.h"
#include "node/past_runs.h"
#include "node/refounding_server.h"
#include "node/run_host.h"
#include "node/surveyor.h"
#include "protocol/checks.h"
#include "store/layout.h"
#include "store/list_files.h"
#include "store/node_files.h"

namespace myelin {
namespace {

constexpr Nanos kSetupRequestGap = 200 * kMillisecond;
// For a node that has restarted to hear that its run ended meanwhile.
constexpr Nanos kTimeToHear = kSecond;

// Nodes of different generations have different logs. What modules compute is the same in both.
bool steers(const Message& message) {
  return std::holds_alternative<msg::Consensus>(message) || std::holds_alternative<msg::Reports>(message) ||
         std::holds_alternative<msg::Bulletin>(message) || std::holds_alternative<msg::Invite>(message);
}

std::vector<archive::Machine> machines_of(const NodeIdentity& identity) {
  std::vector<archive::Machine> machines;
  for (Peer peer = 0; peer < identity.names.size(); ++peer) {
    const NodeSpec spec = identity.specs.empty() ? NodeSpec{.machine = peer} : identity.specs[peer];
    machines.push_back({identity.names[peer], spec.machine, spec.zone});
  }
  return machines;
}

class NodeActor final : public Node {
 public:
  NodeActor(Host& host, NodeIdentity identity) : host_(host), identity_(std::move(identity)) { rejoin(); }

  void receive(Peer from, ByteView bytes) override {
    auto [run, message, generation] = decode_envelope(bytes, is_client(from) ? kMaxClientValues : kMaxValues);
    if (const auto* stored = std::get_if<msg::Archive>(&message))
      return keeper_.receive(from, run, stored->message);
    if (const auto* ping = std::get_if<msg::Ping>(&message)) return surveyor_.receive(from, *ping);
    const bool current = participant_ && participant_->id() == run;
    if (current && steers(message) && generation != participant_->blueprint()->generation) {
      if (generation > participant_->blueprint()->generation && !is_client(from)) request_setup(from, run);
      if (generation < participant_->blueprint()->generation) refounding_.tell_of_end(from, run);
      return;
    }
    if (current) check_message(*participant_->blueprint(), message);
    if (auto* open = std::get_if<msg::Open>(&message))
      return receive({from, run, std::move(*open), generation});
    if (const auto* request = std::get_if<msg::StatusRequest>(&message)) return describe(from, run, *request);
    if (const auto* inspect = std::get_if<msg::Inspect>(&message))
      return inspections_.receive(from, run, *inspect);
    if (std::holds_alternative<msg::SetupRequest>(message)) return current ? send_setup(from) : void();
    if (const auto* ended = std::get_if<msg::Ended>(&message)) return current ? tenure_.hear(*ended) : void();
    if (RefoundingServer::takes(message)) {
      if (!joining_) refounding_.receive(from, run, message, current && running() && participant_->led());
      return;
    }
    if (current) {
      if (const auto sender = run_host_->in_run(from)) participant_->receive(*sender, message);
      return;
    }

    if (joining_) return;
    if (!is_client(from)) {
      const auto* invite = std::get_if<msg::Invite>(&message);
      if (steers(message)) refounding_.tell_of_end(from, run);
      if (refounding_.left() == run) return;
      const bool free = !participant_ || (invite != nullptr && invite->running && !running() && !kept());
      // A node that reports may have just restarted, and then hands the setup to nobody.
      if (free && !std::holds_alternative<msg::Reports>(message)) request_setup(from, run);
    } else if (const auto* read = std::get_if<msg::Read>(&message)) {
      past_.read(from, run, *read);
    }
  }

  void disconnected(Peer peer) override {
    if (!participant_) return;
    if (const auto lost = run_host_->in_run(peer)) participant_->disconnected(*lost);
  }

  Nanos poll() override {
    const Nanos wake = std::min(poll_run(), surveyor_.poll());
    // A command that has taken the node out of a run is about to change that run's files.
    if (refounding_.left() != 0 && !participant_)
      return std::min(wake, keeper_.poll({refounding_.left(), true}, {}));
    if (!participant_) return std::min(wake, keeper_.poll({}, {}));
    return std::min(wake, keeper_.poll({participant_->id(), running()},
                                       {participant_->progress().entries, participant_->settled()}));
  }
  const Progress* progress() const override { return participant_ ? &participant_->progress() : nullptr; }
  bool settled() const override { return participant_ && participant_->settled(); }

 private:
  struct OpenRequest {
    Peer from;
    RunId run;
    msg::Open open;
    std::uint32_t generation;
  };
  struct Asker {
    Peer peer;
    RunId run;
  };

  Nanos poll_run() {
    if (!joining_ && host_.now() >= refounding_.left_until()) {
      refounding_.come_back();
      if (!participant_) rejoin();
    }
    if (!participant_) return joining_ ? kNever : refounding_.left_until();
    if (tenure_.missed_end(participant_->progress())) {
      Message stop = msg::Stop{tenure_.ended_clock()};
      participant_->receive(*run_host_->in_run(identity_.id), stop);
    }
    return participant_->poll();
  }

  bool in(RunId run) const { return participant_ && participant_->id() == run; }
  bool kept() const { return participant_ && tenure_.keeps_cluster(participant_->progress()); }
  bool running() const {
    return participant_ && participant_->in_progress() && !tenure_.missed_end(participant_->progress());
  }

  void send(Peer to, RunId run, Message message, Channel channel = Channel::kUrgent) {
    host_.send(to, channel, encode_envelope({run, std::move(message)}));
  }

  void reply(const Asker& asker, std::string refusal) {
    if (is_client(asker.peer)) send(asker.peer, asker.run, msg::Opened{std::move(refusal)});
  }

  void receive(OpenRequest request) {
    const Asker asker{request.from, request.run};
    if (joining_) {
      if (is_client(request.from)) deferred_ = std::move(request);
      return;
    }
    if (refounding_.left() == request.run && (!is_client(request.from) || refounding_.busy())) return;
    if (in(request.run) && request.generation > participant_->blueprint()->generation)
      return supersede(request);
    if (in(request.run)) return store_lists(asker, std::move(request.open.lists));
    if (running()) return reply(asker, "another run is in progress");
    if (kept()) {
      if (host_.now() < joined_at_ + kTimeToHear) return;  // the command asks again
      return reply(asker,
                   fmt::format("another run is in progress, though halted: resume or stop it (its id is {})",
                               layout::run_folder(participant_->id())));
    }
    if (refounding_.left() == request.run) refounding_.come_back();
    request.open.founding = request.open.founding && is_client(request.from);
    join(asker, [identity = identity_, request = std::move(request)](Files& files) {
      return join_opened(files, identity, request.run, request.open, request.generation);
    });
  }

  // The node leaves its run only for a setup that it can take part in.
  void supersede(const OpenRequest& request) {
    joining_ = true;
    lifeline_.on_disk(
        host_, DiskLane::kArchive,
        [identity = identity_, request](Files& files) {
          const Setup setup = check_opened(files, identity, request.run, request.open);
          MYELIN_WELL_FORMED(setup.generation == request.generation);
          return true;
        },
        [this, request](bool sound, const std::string& error) {
          if (!sound) {
            reply({request.from, request.run}, error);
            return end_joining();
          }
          leave(request.run);
          after_writes(host_, lifeline_, [this, request] {
            joining_ = false;
            receive(request);
            if (!joining_) end_joining();
          });
        });
  }

  void end_joining() {
    joining_ = false;
    if (deferred_) receive(*std::exchange(deferred_, std::nullopt));
  }

  void rejoin() {
    join(std::nullopt, [identity = identity_](Files& files) { return join_current(files, identity); });
  }

  void leave(RunId run) {
    if (!in(run)) return;
    participant_->leave();
    participant_.reset();
  }

  // Another node may have brought this one into the run, without them. If they cannot be stored, the copy
  // that needs them says so.
  void store_lists(const Asker& asker, std::vector<msg::ListPiece> lists) {
    if (lists.empty()) return reply(asker, {});
    lifeline_.on_disk(
        host_, DiskLane::kArchive,
        [run = asker.run, lists = std::move(lists)](Files& files) {
          write_list_pieces(files, run, lists);
          return true;
        },
        [this, asker](bool /*stored*/, const std::string& /*error*/) { reply(asker, {}); });
  }

  void join(std::optional<Asker> asker, std::function<Joined(Files&)> work) {
    joining_ = true;
    lifeline_.on_disk(host_, DiskLane::kArchive, std::move(work),
                      [this, asker](Joined joined, const std::string& error) {
                        if (!error.empty()) spdlog::error("cannot take part in the run: {}", error);
                        past_.forget();
                        if (joined.run) {
                          if (participant_) participant_->leave();
                          tenure_ = std::move(joined.tenure);
                          joined_at_ = host_.now();
                          spdlog::info("taking part in run {}", layout::run_folder(joined.run->id));
                          participant_.reset();
                          run_host_.emplace(host_, identity_.names, *joined.run);
                          participant_.emplace(*run_host_, *run_host_->in_run(identity_.id),
                                               std::move(joined.run), std::move(joined.log), joined.founding);
                        }
                        if (asker) reply(*asker, error);
                        end_joining();
                      });
  }

  void describe(Peer to, RunId run, const msg::StatusRequest& request) {
    if (request.with_survey && !joining_ && !(participant_ && participant_->in_progress())) surveyor_.begin();
    msg::Status status{.pid = identity_.pid,
                       .data = identity_.data,
                       .request_sent = request.sent,
                       .threads = identity_.threads,
                       .survey = request.with_survey ? surveyor_.last() : std::nullopt,
                       .surveying = surveyor_.busy()};
    if (participant_ && participant_->id() == run) {
      participant_->describe(request, status);
    } else if (!joining_ && run != 0) {
      return past_.describe(to, run, std::move(status));
    }
    send(to, run, std::move(status));
  }

  void repair(RunId run, const msg::Inspection& found) {
    if (!joining_ && in(run)) participant_->repair(found);
    keeper_.hear(run, found);
  }

  void request_setup(NodeId from, RunId run) {
    if (host_.now() < request_setup_at_) return;
    request_setup_at_ = host_.now() + kSetupRequestGap;
    send(from, run, msg::SetupRequest{});
  }

  void send_setup(Peer to) {
    // Until the log has begun, only the command opens nodes: a member opened from here would not be a
    // founder.
    if (participant_->progress().clock == 0 || sending_setup_ || host_.backlog(to, Channel::kBulk) > 0)
      return;
    sending_setup_ = true;
    lifeline_.on_disk(
        host_, DiskLane::kArchive,
        [run = participant_->blueprint(), led = participant_->led()](Files& /*files*/) {
          return encode_envelope({run->id, msg::Open{setup_file(*run)}, led ? run->generation : 0});
        },
        [this, to](Bytes message, const std::string& /*error*/) {
          sending_setup_ = false;
          host_.send(to, Channel::kBulk, std::move(message));
        });
  }

  Host& host_;
  const NodeIdentity identity_;
  std::optional<RunHost> run_host_;
  std::optional<Participant> participant_;
  archive::Keeper keeper_{host_, identity_.id, machines_of(identity_), [this](RunId run) {
                            if (in(run)) participant_.reset();
                          }};
  PastRuns past_{host_, keeper_};
  InspectionServer inspections_{host_, std::bind_front(&NodeActor::repair, this)};
  Tenure tenure_;
  Nanos joined_at_ = 0;
  RefoundingServer refounding_{host_, identity_.threads, std::bind_front(&NodeActor::leave, this),
                               [this] { past_.forget(); }};
  bool joining_ = false;
  std::optional<OpenRequest> deferred_;
  Nanos request_setup_at_ = INT64_MIN;
  bool sending_setup_ = false;
  Surveyor surveyor_{host_, identity_.id, identity_.names, identity_.threads};
  Lifeline lifeline_;
};

}  // namespace

std::unique_ptr<Node> Node::open(Host& host, NodeIdentity identity) {
  return std::make_unique<NodeActor>(host, std::move(identity));
}

}  // namespace myelin
