#pragma once

#include <map>

#include "protocol/messages.h"

namespace myelin {

// The large samples that a witness has had in time, and whose bytes the leader has asked for. It leaves their
// ticks open for a while.
class AwaitedSamples {
 public:
  // After an outage there may be many, and they come one after another.
  void add(const msg::Mention& sample, Nanos now, bool after_outage) {
    const Nanos turn = after_outage ? std::clamp(last_until_, now, now + kLongestTurn) : now;
    if (awaited_.try_emplace(sample.tick, sample.fingerprint, turn + kWait).second)
      last_until_ = turn + kWait;
  }
  // Says whether it was awaited.
  bool arrives(const msg::Mention& sample) {
    const auto found = awaited_.find(sample.tick);
    const bool was_awaited = found != awaited_.end() && found->second.fingerprint == sample.fingerprint;
    if (was_awaited) awaited_.erase(found);
    return was_awaited;
  }
  void give_up(Nanos now) {
    while (!awaited_.empty() && awaited_.begin()->second.until <= now) awaited_.erase(awaited_.begin());
  }
  Tick first() const { return awaited_.empty() ? kMaxTick : awaited_.begin()->first; }

 private:
  static constexpr Nanos kWait = 50 * kMillisecond;
  static constexpr Nanos kLongestTurn = 2 * kSecond;

  struct Awaited {
    msg::Fingerprint fingerprint = 0;
    Nanos until = 0;
  };

  std::map<Tick, Awaited> awaited_;
  Nanos last_until_ = 0;
};

}  // namespace myelin
