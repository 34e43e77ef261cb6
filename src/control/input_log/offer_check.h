#pragma once

#include "protocol/messages.h"

namespace myelin {

// Why no state of the run would take one of these offers. Empty if it is well formed. `values` are its own.
std::string fault_in_offer(const Setup& run, const msg::Offers& offers, const msg::Offer& offer,
                           std::span<const float> values);

}  // namespace myelin
