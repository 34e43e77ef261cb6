#include "fork/node_disk.h"

#include <fmt/core.h>

#include <mutex>
#include <semaphore>

#include "archive/archived_units.h"
#include "archive/messages.h"
#include "archive/repair_units.h"
#include "base/codec.h"
#include "client/cluster/archive_survey.h"
#include "client/cluster/key_file.h"
#include "client/folder/archive_files.h"
#include "client/folder/node_data.h"
#include "client/folder/stalled_disks.h"
#include "platform/posix/descriptor_budget.h"
#include "platform/posix/interruption.h"
#include "protocol/messages.h"
#include "store/chunks.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPingGap = 100 * kMillisecond;
constexpr Nanos kSilence = 5 * kSecond;        // a node answers pings while its disk works
constexpr Nanos kLongestBreak = 10 * kSecond;  // in place of that, after a lost connection
constexpr Nanos kStallGap = kSecond;           // disks that stall together do not say so at one moment
constexpr int kMostSends = 20;                 // of one part

class StoredDisk final : public NodeDisk {
 public:
  StoredDisk(const RunFolder& run, NodeId node) : files_(read_node_data(run, node)), setup_(run.setup()) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    if (!files_) return {};
    // A gathered run's nodes have no setup of their own.
    const auto* wanted = std::get_if<archive::GetSnapshots>(&request);
    return wanted != nullptr ? get_snapshots(*files_, *setup_, *wanted)
                             : archive::serve(*files_, run, request);
  }
  Files* files() override { return files_.get(); }

 private:
  std::unique_ptr<Files> files_;
  std::shared_ptr<const Setup> setup_;
};

class NewDisk final : public NodeDisk {
 public:
  explicit NewDisk(fs::path data) : data_(std::move(data)) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    make_output_folder(data_);
    return archive::serve(*open_files(data_), run, request);
  }
  Files* files() override {
    make_output_folder(data_);
    return files_.get();
  }

 private:
  fs::path data_;
  std::unique_ptr<Files> files_ = open_files(data_);
};

class ArchiveDisk final : public NodeDisk {
 public:
  explicit ArchiveDisk(const Setup& run) : run_(run) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    ArchiveFolder folder = open_archive(ArchivePlace::of(run_));
    if (const auto* chunk = std::get_if<archive::PutChunk>(&request)) {
      Files& files = folder.of_chunk(chunk->start);
      write_chunk(files, run, chunk->stream, chunk->start, chunk->items);
      if (!archive::has_intact(files, run, {archive::RepairUnit::Kind::kChunk, chunk->stream, chunk->start}))
        throw DiskError("a chunk in " + folder.place().folder + " reads back wrong");
      return {};
    }
    const auto& wanted = std::get<archive::GetSnapshots>(request);
    const std::vector<Tick>& ticks = run_.options.snapshots;
    return get_snapshots(folder.of_snapshot(std::ranges::find(ticks, wanted.tick) - ticks.begin()), run_,
                         wanted);
  }

 private:
  const Setup& run_;
};

using Turns = std::counting_semaphore<>;

// Decides whether a hung disk is given up, or waited for because too few would be left.
class StallJudge {
 public:
  StallJudge(const std::vector<Address>& nodes, Bytes key) : key_(std::move(key)) {
    for (const Address& node : nodes) {
      NodeSpec spec{.machine = static_cast<std::uint32_t>(nodes_.size())};
      std::tie(spec.name, spec.host, spec.port) = std::tie(node.name, node.host, node.port);
      spec.retired = node.port == 0;
      nodes_.push_back(std::move(spec));
    }
  }

  bool gives_up(const std::string& node, std::size_t enough) {
    const std::lock_guard one_at_a_time(mutex_);
    const ArchiveSurvey survey(nodes_, key_, enough);
    if (std::ranges::count(survey.silent(), node) > 0) return true;
    if (!survey.hung().empty() && !std::exchange(told_of_wait_, true))
      fmt::print(stderr, "{}\n", waiting_for_disks(survey.hung()));
    return false;
  }

 private:
  std::vector<NodeSpec> nodes_;
  const Bytes key_;
  std::mutex mutex_;
  bool told_of_wait_ = false;
};

class RemoteDisk final : public NodeDisk, Actor {
 public:
  // With `turns`, it is connected only during a call, for which it waits its turn.
  RemoteDisk(Address node, Bytes key, std::shared_ptr<Turns> turns, std::shared_ptr<StallJudge> judge)
      : node_(std::move(node)), key_(std::move(key)), turns_(std::move(turns)), judge_(std::move(judge)) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    const Bytes whole = encode(request);
    const std::lock_guard one_at_a_time(mutex_);
    const Turn turn(*this);
    // The record has two copies, and a fork needs three machines.
    const bool reads = std::holds_alternative<archive::GetSnapshots>(request) ||
                       std::holds_alternative<archive::GetPage>(request);
    enough_disks_ = reads ? 2 : 3;
    for (std::size_t offset = 0; offset < whole.size(); offset += archive::kForkPartBytes) {
      exchange(run, {.request = archive::fork_part(whole, offset),
                     .more = offset + archive::kForkPartBytes < whole.size(),
                     .continues = offset > 0});
    }
    Bytes answer = std::move(reply_.answer);
    while (reply_.more) {
      exchange(run, {.continues = true});
      append(answer, reply_.answer);
    }
    return decode<archive::ForkAnswer>(answer);
  }

 private:
  struct Turn {
    explicit Turn(RemoteDisk& of) : disk(of) {
      if (disk.turns_) disk.turns_->acquire();
    }
    Turn(const Turn&) = delete;
    ~Turn() {
      if (!disk.turns_) return;
      disk.host_.reset();
      disk.connected_ = false;
      disk.turns_->release();
    }
    RemoteDisk& disk;
  };

  void exchange(RunId run, archive::ForkCall call) {
    if (failure_.empty()) {
      if (!host_) host_ = PosixHost::open({.nodes = {node_}, .key = key_});
      if (serial_ == 0) caller_ = host_->random();
      call.caller = caller_;
      call.serial = ++serial_;
      call_ = archive::encode_message(run, std::move(call));
      sends_ = 0;
      sent_ = false;
      await_reply();
    }
    if (!failure_.empty()) throw RunError(fmt::format("node {}: {}", node_.name, failure_));
  }

  void await_reply() {
    for (;;) {
      hung_since_ = kNever;
      heard_ = ping_at_ = host_->now();
      host_->run(*this);
      if (call_.empty() || !failure_.empty()) return;
      if (judge_->gives_up(node_.name, enough_disks_)) {
        failure_ = msg::kHungDisk;
        return;
      }
    }
  }

  void receive(Peer /*from*/, ByteView bytes) override {
    heard_ = host_->now();
    connected_ = true;
    trouble_.clear();
    const Envelope envelope = decode_envelope(bytes);
    if (const auto* status = std::get_if<msg::Status>(&envelope.message)) {
      // It would not know a repeated call for one.
      if (std::exchange(pid_, status->pid).value_or(status->pid) != status->pid && sends_ > 0)
        end("it has restarted");
      hung_since_ = status->trouble == msg::kHungDisk ? std::min(hung_since_, heard_) : kNever;
      if (heard_ - kStallGap > hung_since_) host_->stop();
    }
    const auto* content = std::get_if<msg::Archive>(&envelope.message);
    if (content == nullptr) return;
    archive::Message message = archive::decode_message(content->message);
    auto* reply = std::get_if<archive::ForkReply>(&message);
    MYELIN_WELL_FORMED(reply != nullptr);
    reply_ = std::move(*reply);
    call_.clear();
    end(reply_.error);
  }

  void disconnected(Peer node) override {
    connected_ = sent_ = false;
    const bool again = !std::exchange(trouble_, "no connection: " + host_->connection_error(node)).empty();
    if ((again && !pid_) || sends_ >= kMostSends) end(trouble_);
  }

  Nanos poll() override {
    const Nanos now = host_->now();
    if (connected_ && !call_.empty() && failure_.empty() && !std::exchange(sent_, true)) {
      ++sends_;
      host_->send(0, Channel::kUrgent, call_);
    }
    if (interrupted()) end("interrupted");
    // Pings wait behind a large request.
    if (const std::size_t backlog = host_->backlog(0, Channel::kUrgent);
        backlog < std::exchange(backlog_, backlog) && connected_)
      heard_ = now;
    // And their answers behind a large answer.
    if (inflow_.flows(*host_, 0)) heard_ = now;
    if (now > heard_ + (trouble_.empty() ? kSilence : kLongestBreak))
      end(trouble_.empty() ? "it does not answer" : trouble_);
    if (now < ping_at_) return ping_at_;
    host_->send(0, Channel::kUrgent, encode_envelope({0, msg::StatusRequest{}}));
    return ping_at_ = now + kPingGap;
  }

  void end(std::string failure) {
    if (failure_.empty()) failure_ = std::move(failure);
    host_->stop();
  }

  const Address node_;
  const Bytes key_;
  const std::shared_ptr<Turns> turns_;
  const std::shared_ptr<StallJudge> judge_;
  std::mutex mutex_;
  std::unique_ptr<PosixHost> host_;
  bool connected_ = false;
  std::string failure_;  // for good, since a late answer could not be told from the next

  std::optional<std::int64_t> pid_;  // once it has answered
  std::string trouble_;              // with the last connection, until there is another
  std::uint64_t caller_ = 0;
  std::uint64_t serial_ = 0;
  Bytes call_;         // until its reply
  bool sent_ = false;  // over this connection
  int sends_ = 0;
  archive::ForkReply reply_;
  std::size_t enough_disks_ = 0;
  Nanos hung_since_ = kNever;
  Nanos heard_ = 0;
  Nanos ping_at_ = 0;
  std::size_t backlog_ = 0;
  Inflow inflow_;
};

}  // namespace

NodeDisks local_disks(const fs::path& run_folder, const Setup& setup) {
  NodeDisks disks;
  for (const NodeSpec& node : setup.nodes)
    disks.push_back(std::make_unique<NewDisk>(run_folder / run_file::kNodes / node.name));
  return disks;
}

NodeDisks remote_disks(const std::vector<Address>& nodes, const Bytes& key) {
  const std::size_t at_once = posix::descriptor_budget(256, 16);  // each takes seven descriptors
  const auto turns = nodes.size() > at_once ? std::make_shared<Turns>(at_once) : nullptr;
  const auto judge = std::make_shared<StallJudge>(nodes, key);
  NodeDisks disks;
  for (const Address& node : nodes) disks.push_back(std::make_unique<RemoteDisk>(node, key, turns, judge));
  return disks;
}

std::shared_ptr<NodeDisk> archive_disk(const Setup& run) { return std::make_shared<ArchiveDisk>(run); }

NodeDisks disks_of(const RunFolder& run) {
  if (!run.manifest().local) return remote_disks(run.addresses(), read_key(run.key_file()));
  NodeDisks disks;
  for (NodeId node = 0; node < run.setup()->nodes.size(); ++node)
    disks.push_back(std::make_unique<StoredDisk>(run, node));
  return disks;
}

}  // namespace myelin
