#pragma once

#include <map>
#include <vector>

#include "protocol/entries.h"

namespace myelin {

// What has become of a sensor's tick: one of these, or the fingerprint of its accepted sample.
inline constexpr std::uint64_t kNoSample = 0;
inline constexpr std::uint64_t kLateSample = 1;

// The outcomes of a sensor's ticks that lie over kMaxTicksBehind before the seal. Of the oldest it knows only
// which have a sample or a marker, which takes little room and suffices to mark a late sample.
class OldOutcomes {
 public:
  explicit OldOutcomes(Tick from = 0) : from_(from) {}

  // The first tick that is known in full.
  Tick from() const { return from_; }
  // Nothing if the tick has, or may have, a sample whose fingerprint is forgotten.
  std::optional<std::uint64_t> at(Tick tick) const;
  // It knows nothing at all of that tick.
  bool has_dropped(Tick tick) const { return tick < (stretches_.empty() ? from_ : stretches_.front().from); }

  // For a tick that has none yet. Throws DecodeError.
  void add(Tick tick, std::uint64_t outcome);
  // Forgets the fingerprints before that tick, and any that are too many.
  void forget_before(Tick tick);

  MYELIN_FIELDS(from_, by_tick_, stretches_)

 private:
  enum class Has : std::uint8_t { kNothing, kMarker, kSample };
  struct Stretch {  // up to the next
    Tick from = 0;
    Has has = Has::kNothing;
    MYELIN_FIELDS(from, has)
  };

  void extend(Tick to, Has has);
  void mark(Tick tick);

  Tick from_;
  std::map<Tick, std::uint64_t> by_tick_;  // without kNoSample
  std::vector<Stretch> stretches_;         // up to `from_`
};

}  // namespace myelin
