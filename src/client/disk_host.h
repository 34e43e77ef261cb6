#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "client/folder/stored_disks.h"
#include "store/archive_folder.h"

namespace myelin {

// Stands in for a client's connections once a local run's nodes are gone: it answers each Read and
// Inspect from that node's disk, and drops every other message.
class DiskHost final : public PosixHost {
 public:
  explicit DiskHost(const RunFolder& folder) : run_(folder.setup()->id), disks_(folder) {}

  const StoredDisks& stored() const { return disks_; }

  void run(Actor& actor) override;
  void stop() override;
  void post(std::function<void()> task) override;
  std::string connection_error(NodeId /*node*/) override { return "the node is not running"; }

  Nanos now() override;
  std::uint64_t random() override { return now(); }
  Nanos cpu_used() override { return 0; }
  void send(Peer to, Channel channel, Bytes message) override;
  std::size_t backlog(Peer /*to*/, Channel /*channel*/) override { return 0; }
  // No client uses these.
  void impair_links(const LinkConditions& conditions) override;
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override;
  void disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) override;

 private:
  msg::Items answer(NodeId node, const msg::Read& request);
  msg::Inspection answer(NodeId node, const msg::Inspect& request);
  ArchiveFolder& archive();

  RunId run_;
  StoredDisks disks_;
  std::optional<ArchiveFolder> archive_;  // once it has been found
  Actor* actor_ = nullptr;
  bool stopped_ = false;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::function<void()>> tasks_;
};

}  // namespace myelin
