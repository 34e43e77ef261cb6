// Bugs that are planted on purpose, to show that the checks can fail. None is in the product's code: they
// sit between a node and its disk, its engines or its log.
#pragma once

#include <map>

#include "engine/engine.h"
#include "platform/host.h"

namespace myelin::sim {

enum class Plant : std::uint8_t {
  kNone,
  kSkippedSync,      // a module's log is written, but not synced
  kDuplicatedFrame,  // every copy takes one tick's spikes in again in the next
  kEarlySpike,       // every copy takes one spike in a tick before its time
  kEmptyDiskVote,    // a member that lost its disk votes as if the run were new
};

// The job, on a disk that ignores sync().
std::function<void(Files&)> without_sync(std::function<void(Files&)> work);

// Changes what modules take in. Every copy errs alike, so comparing copies cannot show it.
class Misdelivery {
 public:
  Misdelivery(Plant plant, const Wiring& wiring) : plant_(plant), wiring_(wiring) {}
  bool tampers() const { return plant_ == Plant::kDuplicatedFrame || plant_ == Plant::kEarlySpike; }
  Intake deliver(ModuleId module, Tick tick, const Intake& intake);
  void see(ModuleId module, Tick tick, const std::vector<NeuronId>& fired) {
    if (tampers()) fired_[{module, tick}] = fired;
  }

 private:
  using Key = std::pair<ModuleId, Tick>;
  void tamper(Key step, LinkSpikes& spikes);
  std::vector<NeuronId> sent(const Link& link, Tick tick) const;

  Plant plant_;
  const Wiring& wiring_;
  std::map<Key, std::vector<NeuronId>> fired_;
  std::map<Key, Intake> delivered_;
  std::map<Key, NeuronId> withheld_;  // they came early
};

}  // namespace myelin::sim
