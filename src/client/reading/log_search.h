// Finds places in the input log without reading all of it.
#pragma once

#include "client/log_reader.h"

namespace myelin {

// A position shortly before the saved mark reaches that tick, or 0.
std::int64_t position_before(const LogReader& log, Tick tick);

// Those of the sensor's last accepted sample that has any, among the entries before `position` and the ticks
// before `tick`. Empty if there is none. Throws RunError.
std::vector<float> last_values(const LogReader& log, std::uint32_t sensor, std::int64_t position, Tick tick);

}  // namespace myelin
