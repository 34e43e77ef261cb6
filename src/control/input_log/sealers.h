#pragma once

#include "control/coordinator.h"
#include "control/input_log/sample_sealer.h"

namespace myelin {

// A member's sealers, one for each sensor.
class Sealers {
 public:
  Sealers(RunContext& context, const Ledger& ledger, InputSearch& search, ReplicatedLog& log,
          SampleBudget& budget, const Coordinator& coordinator);

  void receive(Peer from, msg::Offers& offers);
  void poll();
  // As in LogUser.
  std::optional<Bytes> fill_in(ByteView outline) const;
  // The least of theirs, or 0 without sensors.
  Tick proposed() const;
  std::uint64_t refused_in_time() const;

 private:
  // While this stays the same, a sealer that is idle has nothing to do.
  struct Moment {
    Tick tick = 0;
    std::uint64_t clock = 0;
    std::uint64_t leadership = 0;
    bool operator==(const Moment&) const = default;
  };

  bool closed() const;
  std::optional<Moment> moment() const;

  RunContext& context_;
  const Blueprint& run_;
  const Ledger& ledger_;
  ReplicatedLog& log_;
  const Coordinator& coordinator_;
  std::vector<SampleSealer> sealers_;
  std::optional<Moment> polled_at_;
  std::vector<bool> idle_;  // by sensor
};

}  // namespace myelin
