#pragma once

#include <map>

#include "protocol/entries.h"
#include "protocol/raster.h"

namespace myelin {

// What the input log says of one module's interventions. Each is logged when it comes, which may be long
// before its tick is sealed, and a tick may have any number.
class InterventionBook {
 public:
  // In the order in which they act.
  struct Key {
    Tick tick = 0;
    std::uint64_t stamp = 0;
    std::uint32_t fingerprint = 0;
    MYELIN_FIELDS(tick, stamp, fingerprint)
    auto operator<=>(const Key&) const = default;
  };
  // Throws DecodeError.
  static Key key_of(const Sample& intervention);

  using Waiting = std::map<Key, std::vector<float>>;  // for their ticks to be sealed
  // Adds the seal's ticks to the module's feed, with those of its own and the earlier interventions that are
  // due.
  static void feed(const entry::Seal& seal, Waiting& waiting, Raster& ticks);

  // The same, and notes their outcomes.
  void take(const entry::Seal& seal, Raster& ticks);
  std::map<Key, bool>& outcomes() { return accepted_; }
  // Whether it was accepted, or nothing if it is not in the log.
  std::optional<bool> accepted(const Key& key) const;
  const Waiting& waiting() const { return waiting_; }
  std::size_t waiting_values() const { return waiting_values_; }

  MYELIN_FIELDS(accepted_, waiting_, waiting_values_)

 private:
  std::map<Key, bool> accepted_;
  Waiting waiting_;
  std::size_t waiting_values_ = 0;
};

}  // namespace myelin
