#include "launch/lost_folder.h"

#include <fmt/format.h>

#include <utility>

#include "base/errors.h"
#include "client/cluster/cluster_file.h"
#include "client/cluster/key_file.h"
#include "launch/partial_folder.h"
#include "protocol/messages.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kAskGap = 500 * kMillisecond;
constexpr Nanos kLostFolderSilence = 8 * kSecond;

// Any node that holds the run has it. One of an older generation serves, as an old folder does.
class SetupFetcher final : Actor {
 public:
  SetupFetcher(const std::vector<NodeSpec>& nodes, const Bytes& key, RunId run)
      : host_(PosixHost::open({.nodes = addresses_of(nodes), .key = key})), nodes_(nodes.size()), run_(run) {
    host_->run(*this);
  }

  std::optional<Setup> setup;

 private:
  void receive(Peer /*from*/, ByteView message) override {
    const Envelope envelope = decode_envelope(message);
    if (const auto* open = std::get_if<msg::Open>(&envelope.message))
      setup = read_setup_file(open->setup_file);
  }
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override {
    const Nanos now = host_->now();
    std::uint64_t received = 0;
    for (NodeId node = 0; node < nodes_; ++node) received += host_->bytes_received(node, Channel::kUrgent);
    if (std::exchange(received_, received) != received) heard_ = now;
    if (setup || now > heard_ + kLostFolderSilence) host_->stop();
    if (now < ask_at_) return ask_at_;
    for (NodeId node = 0; node < nodes_; ++node)
      host_->send(node, Channel::kUrgent, encode_envelope({run_, msg::SetupRequest{}}));
    return ask_at_ = now + kAskGap;
  }

  std::unique_ptr<PosixHost> host_;
  const std::size_t nodes_;
  const RunId run_;
  std::uint64_t received_ = 0;
  Nanos heard_ = host_->now();
  Nanos ask_at_ = 0;
};

}  // namespace

StandInFolder::StandInFolder(const ClusterFile& cluster, RunId run, const std::vector<NodeSpec>& sources)
    : folder_(fs::temp_directory_path() / layout::run_folder(run)) {
  std::optional<Setup> setup = SetupFetcher(sources, read_key(cluster.key_file), run).setup;
  if (!setup) throw InputError("no node that answers takes part in a run " + layout::run_folder(run));
  const RunManifest manifest{
      .local = false, .key_file = cluster.key_file, .options = {{kClusterOption, cluster.file}}};
  RunFolder::create(folder_.path(), std::move(*setup), manifest);
}

Stopped stop_run(RunId run, const fs::path& cluster_file, const GoneNodes& gone) {
  const ClusterFile cluster = read_cluster_file(cluster_file);
  const std::string id = layout::run_folder(run);
  const StandInFolder stand_in(cluster, run, cluster.nodes);
  const RunFolder folder = stand_in.open();
  try {
    return stop_run(folder, gone);
  } catch (const RunError& error) {
    std::string text = error.what();
    const std::string path = folder.path();
    if (const std::size_t at = text.find(path); at != std::string::npos)
      text.replace(at, path.size(), fmt::format("{} --cluster {}", id, cluster_file.string()));
    throw RunError(text);
  }
}

}  // namespace myelin
