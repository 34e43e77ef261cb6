#include "node/tenure.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "consensus/replicated_log.h"
#include "control/input_log/ledger.h"
#include "control/stored_run.h"
#include "store/layout.h"

namespace myelin {
namespace {

// A member would fail on such a log at each start, before the repair could bring it the longer setup.
void check_log_fits_setup(Files& files, const Setup& setup) {
  StoredLog log;
  try {
    log = read_stored_log(std::array{&files}, layout::input_log(setup.id), setup.id);
  } catch (const RunError&) {
    return;  // the member recovers such a log from the others
  }
  try {
    Ledger ledger(setup);
    if (log.first > 0) ledger.restore(log.snapshot);
    for (const Bytes& bytes : log.entries) ledger.apply(decode_entry(bytes));
  } catch (const DecodeError&) {
    throw RunError("its input log does not fit its setup, which may be from before a node was added");
  }
}

}  // namespace

Tenure::Tenure(Files& files, const std::shared_ptr<const Setup>& setup) : foundings_(setup->foundings) {
  try {
    const StoredRun run(setup, {&files});
    stored_ = run.progress();
    given_up_ = run.replica(0).given_up;
    undone_ = run.replica(0).undone;
    // A stop may have been stored here without the members, whose log then does not have it.
    if (stored_.over()) ended_ = EndNotice::of(stored_, foundings_);
  } catch (const RunError& error) {
    spdlog::warn("only the other nodes can tell whether the run is over: {}", error.what());
    check_log_fits_setup(files, *setup);
  }
}

void Tenure::hear(const EndNotice& ended) {
  const auto age = [](const EndNotice& end) { return std::pair(end.generation, end.at.entries); };
  if (!ended_ || age(ended) >= age(*ended_)) ended_ = ended;
}

bool Tenure::missed_end(const Progress& heard) const {
  const Progress& progress = newest(heard);
  if (!ended_ || progress.over()) return false;
  if (const std::uint32_t own = generation_of(progress, foundings_); ended_->generation != own)
    return ended_->generation > own;
  // After its end a run goes on only under a new clock.
  return ended_->at.clock == progress.clock || ended_->at.entries >= progress.entries;
}

bool Tenure::keeps_cluster(const Progress& heard) const {
  const Progress& progress = newest(heard);
  return progress.clock != 0 && !progress.over() && !missed_end(heard);
}

}  // namespace myelin
