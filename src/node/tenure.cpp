#include "node/tenure.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "control/stored_run.h"

namespace myelin {

Tenure::Tenure(Files& files, std::shared_ptr<const Setup> setup) {
  try {
    const StoredRun run(std::move(setup), {&files});
    stored_ = run.progress();
    given_up_ = run.witness(0).given_up;
    // A stop may have been stored here without the members, whose log then does not have it.
    if (stored_.over()) ended_ = {stored_.entries, stored_.clock};
  } catch (const RunError& error) {
    spdlog::warn("only the other nodes can tell whether the run is over: {}", error.what());
  }
}

void Tenure::hear(const msg::Ended& ended) {
  if (!ended_ || ended.entries >= ended_->entries) ended_ = ended;
}

bool Tenure::missed_end(const Progress& heard) const {
  const Progress& progress = newest(heard);
  // After its end a run goes on only under a new clock.
  return ended_ && !progress.over() &&
         (ended_->clock == progress.clock || ended_->entries >= progress.entries);
}

bool Tenure::keeps_cluster(const Progress& heard) const {
  const Progress& progress = newest(heard);
  return progress.clock != 0 && !progress.over() && !missed_end(heard);
}

}  // namespace myelin
