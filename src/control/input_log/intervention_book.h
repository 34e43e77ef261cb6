#pragma once

#include <map>

#include "protocol/entries.h"
#include "protocol/raster.h"

namespace myelin {

// What the input log says of one module's interventions. Each is logged when it comes, which may be long
// before its tick is sealed, and a tick may have any number.
class InterventionBook {
 public:
  // Throws DecodeError.
  static InterventionKey key_of(const PackedSample& intervention);

  // In the order in which they act.
  struct Place {
    Tick tick = 0;
    std::uint64_t turn = 0;
    std::uint64_t stamp = 0;
    std::uint32_t fingerprint = 0;
    MYELIN_FIELDS(tick, stamp, fingerprint, turn)
    auto operator<=>(const Place&) const = default;
  };
  using Waiting = std::map<Place, std::vector<float>>;  // for their ticks to be sealed
  // Adds the seal's ticks to the module's feed, with those of its own and the earlier interventions that are
  // due.
  static void feed(const entry::Seal& seal, Waiting& waiting, Raster& ticks);

  // The same, and notes their outcomes.
  void take(const entry::Seal& seal, Raster& ticks);
  // Forgets the oldest outcomes before `stop` while there are over `most`. Gives the first tick that lost
  // none.
  Tick forget(Tick stop, std::size_t most);

  enum class Fate : std::uint8_t { kAccepted, kLate, kRefused };
  // Nothing if it is not in the log.
  std::optional<Fate> fate(const InterventionKey& key) const;
  const Waiting& waiting() const { return waiting_; }
  std::size_t waiting_values() const { return waiting_values_; }

  MYELIN_FIELDS(accepted_, waiting_, waiting_values_, refused_)

 private:
  std::map<InterventionKey, bool> accepted_;
  Waiting waiting_;
  std::size_t waiting_values_ = 0;
  std::vector<InterventionKey> refused_;  // of those that were not, the ones without a marker
};

}  // namespace myelin
