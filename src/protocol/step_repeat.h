// A step's repeat names the sample that it stands for, since another connection's may have got in between.
// The fingerprint travels as its turn, which only interventions need otherwise. It is not logged.
#pragma once

#include "protocol/messages.h"

namespace myelin {

inline msg::Offer step_repeat(Tick tick, msg::Fingerprint fingerprint) {
  return {{.tick = tick, .turn = fingerprint}, msg::Offer::Kind::kRepeat, true};
}

inline std::optional<msg::Fingerprint> stands_for(const msg::Offer& offer) {
  if (offer.kind != msg::Offer::Kind::kRepeat || !offer.of_step) return std::nullopt;
  return offer.sample.turn;
}

}  // namespace myelin
