#include "node/trimmer.h"

#include "control/founding/letting_go.h"
#include "store/patience.h"

namespace myelin {

void Trimmer::poll() {
  if (idle() || busy_ || !context_.reached(retry_at_)) return;
  busy_ = true;
  // On the lane that opens runs, so that no founding comes between the decision and the removal.
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run, saved = context_.logged_saved](Files& files) {
        let_go_of_old_chunks(files, *run, saved);
        return kept_from(run->options, saved);
      },
      [this](Tick trimmed, const std::string& error) {
        busy_ = false;
        trimmed_ = std::max(trimmed_, trimmed);
        if (!error.empty()) retry_at_ = context_.host.now() + kRetryTime;
      });
}

}  // namespace myelin
