#pragma once

#include "protocol/entries.h"

namespace myelin {

struct Rebalancing {
  entry::Place place;
  std::vector<std::string> reasons;  // for the run's log
};

}  // namespace myelin
