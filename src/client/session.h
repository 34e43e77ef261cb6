// Drives a Client on a thread of its own: over sockets while nodes run, and over their disks after that.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/client.h"
#include "client/folder/run_folder.h"

namespace myelin {

class Session final : Actor {
 public:
  // A check goes by the nodes that its folder has. Any other client follows the run onto added ones.
  // A reader does too, and begins as ClusterView::ask_members_first says.
  enum class Nodes : std::uint8_t { kOfTheRun, kOfTheFolder, kThatAReaderNeeds };
  explicit Session(const RunFolder& folder, Nodes nodes = Nodes::kOfTheRun);
  ~Session() override { close(); }
  // From then on the other calls throw RunError, as they do whatever ended the session's thread.
  void close();

  // Gives the client and the local time to `action`, alone, and returns what that does.
  template <class Action>
  auto look(Action&& action) {
    const std::lock_guard lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    return action(*client_, host_->now());
  }
  // The same, with a poll after it.
  template <class Action>
  auto change(Action&& action) {
    return look([&](Client& client, Nanos) {
      wake();
      return action(client);
    });
  }

  enum class Silence : std::uint8_t { kIsAnError, kIsEndured };
  // False if the time runs out before `done` holds. Nodes of another release are an error either way.
  bool wait(const std::function<bool(Client&)>& done, Nanos timeout = kNever,
            Silence silence = Silence::kIsAnError);
  // For a RecordStream or an ActuatorStream: whether its take() has something to give, or it has ended.
  bool wait_for(const auto& stream, Nanos timeout, Silence silence = Silence::kIsAnError) {
    return wait([&](Client&) { return stream.ready() || stream.finished(); }, timeout, silence);
  }
  // The next of such a stream. Nothing at its end, or if the time runs out. Throws RunError.
  auto take(auto& stream, Nanos timeout, Silence silence = Silence::kIsAnError) {
    wait_for(stream, timeout, silence);
    return change([&](Client&) { return stream.take(); });
  }
  // It runs after every event, and gets the local time. It returns the time by which it wants to run again:
  // the same one if it changed the client.
  using Hook = std::function<Nanos(Client&, Nanos)>;
  void after_events(Hook hook);
  std::string connection_error(NodeId node);
  // It reads the disks as they were, and the nodes have been started again since.
  bool outdated();
  bool local() const { return local_; }

 private:
  void receive(Peer from, ByteView message) override;
  void disconnected(Peer peer) override;
  Nanos poll() override;

  void serve();
  void wake();
  bool nodes_are_gone();
  void pick_host();
  bool cluster_has_moved();
  bool needs_another_host();
  void count_silence();
  void note_added_nodes();
  void try_listed_nodes();
  std::string refusal_of_release();
  std::string silence_message();

  RunFolder folder_;
  const bool local_ = folder_.manifest().local;
  std::vector<Address> addresses_;
  std::filesystem::file_time_type file_written_;  // of the cluster file
  std::vector<NodeSpec> listed_;                  // in that file, until they are tried
  const bool takes_nodes_in_;
  Nanos next_look_at_file_ = 0;
  std::recursive_mutex mutex_;  // hooks and a sensor's callbacks call back in
  std::condition_variable_any changed_;
  std::unique_ptr<PosixHost> host_;
  std::optional<Client> client_;
  std::deque<Hook> hooks_;
  std::exception_ptr failure_;
  bool closing_ = false;
  bool woken_ = false;
  std::atomic<bool> on_disks_ = false;  // already while they are being opened
  Nanos next_check_ = 0;
  Nanos contact_ = kNever;
  Nanos silence_ = 0;
  Nanos patience_;
  std::thread thread_;
};

}  // namespace myelin
