#include "client/session.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/default_float_mode.h"
#include "base/errors.h"
#include "client/cluster/key_file.h"
#include "client/cluster/present_cluster.h"
#include "client/disk_host.h"
#include "client/folder/linked_copy.h"
#include "client/folder/run_hints.h"
#include "client/folder/steady_look.h"
#include "platform/posix/greeting.h"
#include "platform/posix/thread.h"

namespace myelin {
namespace {

constexpr Nanos kCheckPeriod = 20 * kMillisecond;
constexpr Nanos kPatienceWithoutSignOfLife = 5 * kSecond;
constexpr Nanos kShortSilence = kSecond;
constexpr Nanos kPatience = 60 * kSecond;

}  // namespace

Session::Session(const RunFolder& folder, Nodes nodes)
    : folder_(folder.as_it_is_now()),
      addresses_(folder_.addresses()),
      takes_nodes_in_(nodes != Nodes::kOfTheFolder && !local_),
      patience_(folder_.manifest().local || RunClaim::stands(folder_.path()) ? kPatience
                                                                             : kPatienceWithoutSignOfLife) {
  check_own_nodes(folder_);
  pick_host();
  if (!takes_nodes_in_) client_->take_no_nodes_in();
  if (nodes == Nodes::kThatAReaderNeeds) client_->cluster().ask_members_first();
  thread_ = std::thread([this] { serve(); });
}

void Session::close() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(closing_, true)) return;
    host_->stop();
    wake();
  }
  thread_.join();
}

void Session::wake() {
  if (!std::exchange(woken_, true)) host_->post([] {});
}

// The claim comes first: it is taken before the nodes start, and released after they have.
bool Session::nodes_are_gone() {
  if (!folder_.manifest().local) return false;
  const bool expected = RunClaim::stands(folder_.path()) && !(client_ && client_->cluster().ended());
  return !expected && !folder_.any_node_running();
}

void Session::pick_host() {
  std::unique_ptr<PosixHost> host;
  const StoredDisks* stored = nullptr;
  const auto look = [&](const RunFolder& present) {
    on_disks_ = nodes_are_gone();
    // One that turns to the disks has seen only the start that it was connected to.
    if (const std::lock_guard lock(mutex_); !client_ || !on_disks_) addresses_ = present.addresses();
    return on_disks_ ? std::make_unique<DiskHost>(present) : nullptr;
  };
  // A disk may have been exchanged, or the nodes started, while the disks were being read.
  const auto open_disks = [&](const RunFolder& present) {
    constexpr int kMostLooks = 3;
    auto disks = look(present);
    for (int count = 1; count < kMostLooks && disks && disks->stored().leave_doubt(present); ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      disks = look(present.as_it_is_now());
    }
    return disks;
  };
  if (auto disks =
          folder_.manifest().local ? steady_look(folder_, open_disks, std::logical_not()) : nullptr) {
    stored = &disks->stored();
    host = std::move(disks);
  } else {
    host = PosixHost::open({.nodes = addresses_, .key = read_key(folder_.key_file())});
  }
  const std::lock_guard lock(mutex_);
  client_ ? client_->move_to(*host) : void(client_.emplace(*host, folder_.setup()));
  client_->cluster().recall(hints_of(folder_));
  if (stored) {
    const StoredRun& run = stored->run();
    client_->cluster().turn_to_disks(run.progress(), run.placement(), run.members(), stored->replicas());
    client_->cluster().add_notes(run.notes(), run.progress().entries);
  }
  host_ = std::move(host);
}

void Session::serve() {
  const DefaultFloatMode mode;
  posix::wake_promptly();
  std::exception_ptr failure = std::make_exception_ptr(RunError("the connection to the run is closed"));
  try {
    for (;;) {
      host_->run(*this);
      if (const std::lock_guard lock(mutex_); closing_) break;
      pick_host();
    }
  } catch (...) {
    failure = std::current_exception();
  }
  const std::lock_guard lock(mutex_);
  failure_ = std::move(failure);
  hooks_.clear();
  client_.reset();
  changed_.notify_all();
}

void Session::receive(Peer from, ByteView message) {
  const std::lock_guard lock(mutex_);
  client_->receive(from, message);
  note_added_nodes();
}

void Session::note_added_nodes() {
  for (const NodeSpec& added : std::span(client_->cluster().specs()).subspan(addresses_.size()))
    addresses_.push_back({added.host, added.port, added.name});
}

void Session::disconnected(Peer peer) {
  const std::lock_guard lock(mutex_);
  client_->disconnected(peer);
}

// A node that has gone silent may have been given another address.
bool Session::cluster_has_moved() {
  const auto lost = [](const NodeView& node) { return !node.reachable && node.disconnections > 0; };
  if (host_->now() < next_look_at_file_ || std::ranges::none_of(client_->cluster().nodes(), lost))
    return false;
  next_look_at_file_ = host_->now() + kSecond;
  const std::filesystem::path file = folder_.manifest().cluster_file();
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(file, missing);
  if (missing || std::exchange(file_written_, written) == written) return false;
  std::vector<NodeSpec> nodes = client_->cluster().specs();
  try {
    listed_ = read_cluster_addresses(file).nodes;
    readdress(nodes, listed_);
  } catch (const InputError&) {
    return false;  // it is being edited
  }
  // One that has left may serve until it is shut down, and one that the command does without needs no
  // address.
  std::vector<Address> addresses = addresses_of(nodes);
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const NodeSpec& known = client_->cluster().specs()[node];
    if (nodes[node].retired || (known.retired && !known.unlisted)) addresses[node] = addresses_[node];
  }
  return std::exchange(addresses_, addresses) != addresses;
}

// The run's nodes tell of added ones, unless all of them have been replaced.
void Session::try_listed_nodes() {
  if (!takes_nodes_in_ || listed_.empty() || silence_ < kShortSilence || !client_->cluster().known()) return;
  client_->cluster().meet({.nodes = std::exchange(listed_, {})}, *host_);
  note_added_nodes();
}

bool Session::needs_another_host() {
  if (!folder_.manifest().local) return cluster_has_moved();
  if (std::ranges::any_of(client_->cluster().nodes(), &NodeView::reachable)) return false;
  if (nodes_are_gone()) return true;
  folder_.reread_manifest();
  return std::exchange(addresses_, folder_.addresses()) != folder_.addresses();
}

// Counted in steps, so that a pause of this process is not held against the nodes.
void Session::count_silence() {
  const Nanos contact = client_->cluster().last_contact();
  silence_ = contact == contact_ ? silence_ + kCheckPeriod : 0;
  contact_ = contact;
  if (contact != kNever) patience_ = kPatience;
}

Nanos Session::poll() {
  const std::lock_guard lock(mutex_);
  woken_ = false;
  Nanos wake = client_->poll();
  const Nanos now = host_->now();
  // By index: a hook may add another.
  for (std::size_t index = 0; index < hooks_.size(); ++index)
    wake = std::min(wake, hooks_[index](*client_, now));
  if (closing_) host_->stop();
  if (!client_->cluster().stored()) {
    if (now >= next_check_) {
      next_check_ = now + kCheckPeriod;
      count_silence();
      try_listed_nodes();
      if (needs_another_host()) host_->stop();
    }
    wake = std::min(wake, next_check_);
  }
  changed_.notify_all();
  return wake;
}

std::string Session::silence_message() {
  const Setup& setup = *folder_.setup();
  std::string message = fmt::format("no node of {} answers", folder_.path().string());
  constexpr NodeId kListed = 3;
  for (NodeId node = 0; node < std::min<NodeId>(setup.nodes.size(), kListed); ++node) {
    const NodeView& view = client_->cluster().nodes()[node];
    std::string error = view.reachable ? "" : host_->connection_error(node);
    if (view.reachable && view.status && view.status->role == msg::Status::Role::kStranger)
      error = "it does not have this run";
    message += fmt::format("\n  {}: {}", setup.nodes[node].name, error.empty() ? "silent" : error);
  }
  return message;
}

// Empty unless most nodes are of another release, which no wait will mend.
std::string Session::refusal_of_release() {
  const ClusterView& cluster = client_->cluster();
  if (silence_ < kShortSilence || cluster.stored()) return {};
  const std::ptrdiff_t listed = std::ranges::count(cluster.specs(), false, &NodeSpec::retired);
  std::ptrdiff_t others = 0;
  for (NodeId node = 0; node < cluster.nodes().size(); ++node) {
    const std::string error = host_->connection_error(node);
    if (cluster.nodes()[node].reachable || error.find(posix::kRunsAnotherRelease) == std::string::npos)
      continue;
    if (2 * ++others > listed)
      return fmt::format("cannot use node {} of {}: {}", cluster.specs()[node].name, folder_.path().string(),
                         error);
  }
  return {};
}

bool Session::wait(const std::function<bool(Client&)>& done, Nanos timeout, Silence silence) {
  const auto began = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  for (;;) {
    if (failure_) std::rethrow_exception(failure_);
    if (done(*client_)) return true;
    if (const std::string refusal = refusal_of_release(); !refusal.empty()) throw RunError(refusal);
    if (silence == Silence::kIsAnError && silence_ >= patience_ && !client_->cluster().stored()) {
      throw RunError(silence_message());
    }
    const Nanos left = timeout - (std::chrono::steady_clock::now() - began).count();
    if (left <= 0) return false;
    changed_.wait_for(lock, std::chrono::nanoseconds(std::min(left, kSecond)));
  }
}

void Session::after_events(Hook hook) {
  change([&](Client&) { hooks_.push_back(std::move(hook)); });
}

// Each start of a local run has new ports.
bool Session::outdated() {
  return look([&](Client&, Nanos) { return on_disks_ && folder_.as_it_is_now().addresses() != addresses_; });
}

std::string Session::connection_error(NodeId node) {
  return look([&](Client&, Nanos) { return host_->connection_error(node); });
}

}  // namespace myelin
