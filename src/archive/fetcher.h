#pragma once

#include "archive/disk_index.h"

namespace myelin::archive {

// Carries out the coordinator's orders: it copies units of stored runs to this node's disk, one at a time,
// except for small chunks. What fails is left for the next order.
class Fetcher {
 public:
  Fetcher(Context& context, DiskIndex& index, const NodeHooks& hooks)
      : context_(context), index_(index), hooks_(hooks) {}

  void receive(RunId run, Order order);
  void receive(Peer from, RunId run, Part& part);
  // No write has failed of late.
  bool writable() const { return context_.now >= unwritable_until_; }
  void poll();

 private:
  enum class Step : std::uint8_t { kIdle, kOnDisk, kAsking, kWriting };

  bool called_off() const;
  void look();
  void next();
  void unroll();
  Nanos patience() const;
  void ask();
  void take_piece(const Part& part);
  void note_speed(std::size_t bytes);
  void take_files(Part& part);
  void give_up_on_source();
  std::vector<RepairUnit> next_chunks() const;
  void write(const RepairUnit& unit, std::function<void(Files&)> work);
  void written(const RepairUnit& unit, const std::string& error);
  void tidy_up();
  void admit_log();
  void fail(const std::string& error);

  Context& context_;
  DiskIndex& index_;
  const NodeHooks& hooks_;
  std::map<RunId, Order> orders_;
  Nanos unwritable_until_ = INT64_MIN;

  Step step_ = Step::kIdle;
  RunId run_ = 0;
  std::deque<Transfer> transfers_;  // the next few that the disk lacks, each of one unit
  std::deque<Transfer> later_;      // the rest of the order
  Digest tidy_ = 0;
  Admission admission_;
  Inventory seen_;       // at the last look
  bool unseen_ = false;  // the disk has changed since the last look

  Peer source_ = 0;
  std::optional<Download> download_;
  bool source_is_busy_ = false;  // with a live run
  std::uint32_t room_ = kLeastPartRoom;
  unsigned writes_ = 0;  // under way
  std::string write_error_;
  Nanos began_ = 0;  // to ask for this unit
  Nanos ask_at_ = 0;
  Nanos waits_since_ = 0;  // for the next part
  Nanos part_time_ = 0;    // of the last
  unsigned unanswered_ = 0;
};

}  // namespace myelin::archive
