#pragma once

#include "control/input_log/input_search.h"
#include "control/input_log/ledger.h"

namespace myelin {

// What the input log says of one sensor's offers.
class Verdicts {
 public:
  Verdicts(const Ledger& ledger, const InputSearch& search, const Sensor& spec, std::uint32_t sensor)
      : ledger_(ledger), search_(search), spec_(spec), sensor_(sensor) {}

  // For the offer with that key and fingerprint. Nothing until the log has decided it.
  std::optional<msg::Answer> answer(const InterventionKey& key, msg::Fingerprint fingerprint);
  // For a step's repeat of the sample with that fingerprint.
  std::optional<msg::Answer> of_repeat(Tick tick, msg::Fingerprint repeated);
  // The fingerprint of the last accepted sample that has values, if it is still known.
  std::optional<msg::Fingerprint> last_accepted();

 private:
  std::optional<msg::Answer> of_intervention(const InterventionKey& key, msg::Fingerprint offered) const;
  std::optional<msg::Answer> of_forgotten(const InterventionKey& key, msg::Fingerprint offered) const;
  std::optional<msg::Answer> of_sample(Tick tick, msg::Fingerprint offered);
  std::optional<msg::Fingerprint> repeated_in(Tick tick);

  const Ledger& ledger_;
  const InputSearch& search_;
  const Sensor& spec_;
  const std::uint32_t sensor_;
  // The last answer of repeated_in(), so that the ticks of a long step are gone through once.
  Tick repeat_tick_ = INT64_MIN;
  std::optional<msg::Fingerprint> repeated_;
};

}  // namespace myelin
