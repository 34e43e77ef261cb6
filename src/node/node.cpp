#include "node/node.h"

#include <algorithm>
#include <utility>

#include "archive/inspection.h"
#include "archive/service.h"
#include "node/availability.h"
#include "node/current_run.h"
#include "node/inspection_server.h"
#include "node/stored_runs.h"
#include "node/surveyor.h"
#include "protocol/large_messages.h"
#include "store/node_files.h"

namespace myelin {
namespace {

std::vector<archive::Machine> machines_of(const NodeIdentity& identity) {
  std::vector<archive::Machine> machines;
  for (Peer peer = 0; peer < identity.names.size(); ++peer) {
    const NodeSpec spec = identity.specs.empty() ? NodeSpec{.machine = peer} : identity.specs[peer];
    machines.push_back({identity.names[peer], spec.machine, spec.zone});
  }
  return machines;
}

// Hands each message to the part of the node that it is for.
class NodeActor final : public Node {
 public:
  NodeActor(Host& host, NodeIdentity identity) : host_(host), identity_(std::move(identity)) {}

  void receive(Peer from, ByteView bytes) override {
    Envelope envelope = decode_envelope(bytes, is_client(from) ? kMaxClientValues : kMaxValues);
    const auto& [run, message, generation, nodes] = envelope;
    if (const auto* stored = std::get_if<msg::Archive>(&message))
      return archive_.receive(from, run, stored->message);
    if (const auto* ping = std::get_if<msg::Ping>(&message)) return surveyor_.receive(from, *ping);
    if (const auto* piece = std::get_if<msg::ParcelPiece>(&message);
        piece != nullptr && large_.takes(*piece)) {
      if (const std::optional<Bytes> whole = large_.receive(from, run, *piece)) receive(from, *whole);
      return;
    }
    if (std::holds_alternative<msg::CallOff>(message) && is_client(from)) return call_off(from, run);
    if (availability_.receive(from, envelope)) return;
    if (!current_.admits(from, envelope)) return;
    if (is_client(from) && host_.disk_hangs() && needs_the_disk(run, message)) return;
    if (const auto* request = std::get_if<msg::StatusRequest>(&message)) return describe(from, run, *request);
    if (const auto* inspect = std::get_if<msg::Inspect>(&message))
      return inspections_.receive(from, run, *inspect);
    if (std::holds_alternative<msg::SetupRequest>(message) && is_client(from) && is_past(run))
      return stored_.send_setup(from, run);
    const auto* read = std::get_if<msg::Read>(&message);
    if (read != nullptr && is_client(from) && (is_past(run) || read->adopted > 0))
      return stored_.read(from, run, *read);
    current_.receive(from, envelope);
  }

  void disconnected(Peer peer) override {
    current_.disconnected(peer);
    availability_.disconnected(peer);
    stored_.disconnected(peer);
    large_.disconnected(peer);
  }

  Nanos poll() override {
    const Nanos wake = std::min({current_.poll(), surveyor_.poll(paced_run() != 0), stored_.poll(),
                                 large_.poll(), availability_.poll(), inspections_.poll(), offer_live_run()});
    inspections_.set_draining(!availability_.in_service());
    const archive::Service::Stage stage{progress() != nullptr ? progress()->entries : 0, settled()};
    return std::min(
        {wake, peers_.poll(), archive_.poll(current_.open(), stage), reader_jobs_.poll(paced_run())});
  }

  const Progress* progress() const override {
    return current_.participant() != nullptr ? &current_.participant()->progress() : nullptr;
  }
  bool settled() const override {
    return current_.participant() != nullptr && current_.participant()->settled();
  }

 private:
  Nanos offer_live_run() {
    constexpr Nanos kGap = 500 * kMillisecond;
    const Participant* own = current_.participant();
    if (own == nullptr || !own->in_progress() || own->blueprint()->options.archive.empty()) return kNever;
    if (host_.now() < offer_at_) return offer_at_;
    archive_.attend(ArchivePlace::of(*own->blueprint()), own->keepers());
    return offer_at_ = host_.now() + kGap;
  }

  RunId paced_run() const {
    const Participant* own = current_.participant();
    return own != nullptr && own->in_progress() && own->blueprint()->options.paced ? own->id() : 0;
  }

  bool is_past(RunId run) { return run != 0 && current_.in(run) == nullptr && !current_.joining(); }

  // A command repeats these, and learns from the status why they get no answer. It may go on without this
  // node, which must then not be left out of its run, or with a heap of work for its disk.
  bool needs_the_disk(RunId run, const Message& message) {
    return std::holds_alternative<msg::HoldingsRequest>(message) ||
           (std::holds_alternative<msg::Open>(message) && current_.in(run) != nullptr);
  }

  void call_off(Peer command, RunId run) {
    called_off_ = run;
    called_off_at_ = host_.now();
    host_.send(command, Channel::kUrgent, encode_envelope({run, msg::CallOff{}}));
  }

  void describe(Peer to, RunId run, const msg::StatusRequest& request) {
    const Participant* participant = current_.participant();
    if (request.with_survey && !current_.joining() && (participant == nullptr || !participant->in_progress()))
      surveyor_.begin();
    msg::Status status{.pid = identity_.pid,
                       .data = identity_.data,
                       .request_sent = request.sent,
                       .threads = identity_.threads,
                       .survey = request.with_survey ? surveyor_.last() : std::nullopt,
                       .surveying = surveyor_.busy(),
                       .trouble = host_.disk_hangs() ? msg::kHungDisk : "",
                       .awaits_order = run != 0 && current_.left() == run};
    if (request.with_cluster) status.cluster = availability_.cluster();
    if (called_off_ == run) status.since_call_off = host_.now() - called_off_at_;
    if (is_past(run) || request.adopted > 0) return stored_.describe(to, run, request, std::move(status));
    if (current_.in(run) != nullptr) {
      status.disk.archive_trouble = archive_.archive_trouble(run);
      participant->describe(request, status);
      status.replica.given_up = current_.tenure().given_up();
      status.replica.undone = current_.tenure().undone();
    }
    host_.send(to, Channel::kUrgent, encode_envelope({run, std::move(status)}));
  }

  InspectionServer::Findings expect(RunId run, const msg::Inspect& request) {
    const Participant* participant = current_.in(run);
    return std::bind_front(
        &NodeActor::repair, this, run,
        participant != nullptr ? participant->due_on_disk(request.saved) : Participant::Reaches());
  }

  void repair(RunId run, const Participant::Reaches& due, msg::Inspection& found) {
    const archive::Inventory inventory = archive::decode_inventory(found.inventory);
    if (Participant* participant = current_.in(run); participant != nullptr && !current_.joining()) {
      participant->repair(found, inventory, due);
      if (const RunOptions& options = participant->blueprint()->options;
          options.keep > 0 && participant->informed())
        found.kept_from = kept_from(options, participant->progress().saved);
      // Where pages are damaged, `verify` counts on an older checkpoint that only the disk may still have.
      if (participant->informed() && participant->has_pages()) current_.note_repair(run);
    }
    archive_.hear(run, found.request, inventory);
    if (found.problems.empty()) return;
    lifeline_.on_disk(
        host_, DiskLane::kArchive,
        [current = current_.participant() != nullptr ? current_.participant()->id() : 0](Files& files) {
          if (archive::is_current_run_damaged(files)) write_current_run(files, current);
          return true;
        },
        // The next inspection shows whether it worked.
        [](bool /*written*/, const std::string& /*error*/) {});
  }

  Host& host_;
  NodeIdentity identity_;
  LargeMessages large_{host_};
  ReaderJobs reader_jobs_{host_};
  StoredRuns stored_{host_, reader_jobs_};
  PeerRegister peers_{
      host_,
      identity_,
      {.added = [this](const NodeSpec& node) { archive_.add_peer({node.name, node.machine, node.zone}); },
       .retired = [this](const std::string& name, bool retired) { archive_.set_retired(name, retired); }}};
  CurrentRun current_{host_, identity_, peers_, stored_};
  archive::Service archive_{host_,
                            identity_.id,
                            machines_of(identity_),
                            {.leave = [this](RunId run) { current_.abandon(run); },
                             .repaired = [this](RunId run) { current_.note_repair(run); }}};
  Availability availability_{host_, identity_, peers_, current_, archive_};
  InspectionServer inspections_{host_, identity_.names[identity_.id], reader_jobs_,
                                std::bind_front(&NodeActor::expect, this)};
  Surveyor surveyor_{host_, identity_.id, identity_.names, identity_.threads};
  std::optional<RunId> called_off_;  // by the last `stop`
  Nanos called_off_at_ = 0;
  Nanos offer_at_ = INT64_MIN;
  Lifeline lifeline_;
};

}  // namespace

std::unique_ptr<Node> Node::open(Host& host, NodeIdentity identity) {
  // It has yet to hear what it is to compute.
  constexpr std::int64_t kSharesOfMemory = 8;
  const std::int64_t memory = host.memory_limit();
  identity.most_log_bytes = host.small_bytes(memory > 0 ? memory / kSharesOfMemory : SIZE_MAX);
  return std::make_unique<NodeActor>(host, std::move(identity));
}

}  // namespace myelin
