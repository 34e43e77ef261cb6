#pragma once

#include "client/repair/record_check.h"

namespace myelin {

// As check_record(), over a connection of its own and once all nodes have had time to answer. A run whose end
// is in doubt is checked as far as it is known, and the doubt is one of its problems.
RecordCheck check_run(const RunFolder& folder, Nanos reading_time, const WorkMeter& meter);

}  // namespace myelin
