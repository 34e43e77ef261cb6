#include "launch/mending.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "client/reading/certain_progress.h"
#include "client/repair/record_check.h"
#include "control/repair/losses.h"
#include "launch/interrupts.h"
#include "launch/life_cycle.h"
#include "launch/this_machine.h"
#include "store/patience.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToMend = 15 * kSecond;

// The nodes do it, once the check has shown them the damage.
bool await_mending(const RunFolder& folder) {
  Session session(folder, Session::Nodes::kOfTheFolder);
  if (!await_certainty(session, false)) return false;
  for (Nanos deadline = kNever; !interrupted() && monotonic_now() < deadline;) {
    if (!check_record(*folder.setup(), session).may_be_mended) return true;
    deadline = std::min(deadline, monotonic_now() + kTimeToMend);
    std::this_thread::sleep_for(std::chrono::seconds(2));
  }
  return false;
}

}  // namespace

bool mend_after(const RunError& failure, const RunFolder& folder) {
  if (interrupted() || std::string_view(failure.what()).find(kNoGoodCopy) == std::string_view::npos)
    return false;
  const bool mended = folder.manifest().local ? repair_local_run(folder, true) : await_mending(folder);
  return mended || std::string_view(failure.what()).find(kStateOfModule) != std::string_view::npos;
}

void repair_after_nodes(const RunFolder& folder) {
  try {
    repair_local_run(folder, false);
  } catch (const RunError& error) {
    spdlog::warn("the run or its snapshots may be short of copies, which `myelin verify` tells: {}",
                 error.what());
  }
}

void secure_snapshots(const RunFolder& folder) {
  const RunOptions& options = folder.setup()->options;
  if (options.snapshots != options.unasked_snapshots && !impatient()) repair_after_nodes(folder);
}

}  // namespace myelin
