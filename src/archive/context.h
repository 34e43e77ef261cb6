#pragma once

#include <deque>

#include "archive/messages.h"
#include "store/transfer.h"

namespace myelin::archive {

struct Machine {
  std::string name;
  std::uint32_t number = 0;  // nodes with the same one fail together
  std::string zone;
  bool retired = false;  // it has been drained, and taken out of the cluster file
};

// For the rest of the node, which may have the run's files open or in memory.
struct NodeHooks {
  std::function<void(RunId)> leave;     // before its files are removed or rewritten
  std::function<void(RunId)> repaired;  // after its logs, setup or outcome have been added to
};

// What the parts of a node's archive service share: the cluster, and one paced queue for all their disk jobs.
class Context {
 public:
  Context(Host& machine, Peer id, std::vector<Machine> cluster)
      : host(machine), self(id), peers(std::move(cluster)) {}

  Host& host;
  const Peer self;
  std::vector<Machine> peers;
  OpenRun open;
  Nanos now = 0;
  Nanos wake = kNever;
  std::vector<std::pair<RunId, Message>> to_self;

  void send(Peer to, RunId run, Message message);
  // If not, it asks for a poll then.
  bool reached(Nanos time) {
    if (now < time) wake = std::min(wake, time);
    return now >= time;
  }

  // As Lifeline::on_disk. Jobs run in order. Beside a live run each comes after a rest that grows with the
  // bytes of the one before.
  template <class Work, class Done>
  void on_disk(Work work, Done done, DiskLane lane = DiskLane::kUpkeep) {
    const auto result = std::make_shared<std::invoke_result_t<Work, Files&>>();
    jobs_.push_back(
        {lane, [result, work = std::move(work)](Files& files) { *result = work(files); },
         [result, done = std::move(done)](const std::string& error) { done(std::move(*result), error); }});
  }
  DiskQueue disk_queue();
  // After checking a file that is streamed: its pieces have their own rests.
  void skip_rest() { rest_until_ = now; }
  void poll_disk();
  // Of the last job, with an allowance for each file.
  std::int64_t last_cost() const { return last_cost_; }
  // A job has taken so long that the disk counts as lost.
  bool stuck() const;

 private:
  struct Job {
    DiskLane lane;
    std::function<void(Files&)> work;
    std::function<void(const std::string&)> done;
  };

  std::deque<Job> jobs_;
  Nanos busy_since_ = kNever;
  Nanos rest_until_ = INT64_MIN;
  std::int64_t last_cost_ = 0;
  Lifeline lifeline_;
};

constexpr Nanos time_for(std::int64_t bytes, std::int64_t megabytes_a_second) {
  return bytes * kMicrosecond / megabytes_a_second;
}

}  // namespace myelin::archive
