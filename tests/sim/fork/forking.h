// Does what `myelin fork` does before it opens the new run, on simulated disks.
#pragma once

#include "control/stored_run.h"
#include "fork/inheritance.h"

namespace myelin::sim {

// A stored run, as far as these disks have it.
class ForkSource {
 public:
  // One disk for each of the run's nodes. Null stands for a machine that is lost.
  ForkSource(std::shared_ptr<const Setup> setup, const std::vector<Files*>& disks);

  Tick saved() const { return record_.progress.saved; }
  std::uint64_t interventions_from(Tick tick) const;
  // Puts the past of `fork` on the disks of its nodes. False if the state would have to be recomputed.
  bool bequeath(const Setup& fork, const std::vector<Files*>& disks) const;

 private:
  std::vector<Bytes> read_chunk(StreamId stream, std::int64_t from, std::int64_t to) const;

  std::shared_ptr<const Setup> setup_;
  std::vector<Files*> disks_;
  std::vector<Files*> left_;
  StoredRun stored_;
  ParentRecord record_;
};

}  // namespace myelin::sim
