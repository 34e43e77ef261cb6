#pragma once

#include "protocol/setup.h"

namespace myelin {

enum class Withdrawal : std::uint8_t { kErased, kHasBegun, kUnknown };

// Takes a new run off a cluster's nodes, if they show now that it has not begun. What its command heard
// earlier shows nothing. It `may_begin` if two members may have got its setup.
Withdrawal withdraw_from_nodes(const Setup& setup, const Bytes& key, bool may_begin);

}  // namespace myelin
