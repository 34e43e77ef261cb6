#include "node/drain_mark.h"

#include "base/text.h"
#include "store/layout.h"
#include "store/patience.h"

namespace myelin {

void DrainMark::set(bool drained) {
  if (wanted_ != drained) error_.clear();
  wanted_ = drained;
}

Nanos DrainMark::poll() {
  if (is_stored()) return kNever;
  if (host_.now() < try_at_) return try_at_;
  try_at_ = kNever;
  stored_.reset();
  // At a start, the archive's lane is busy with the logs of the current run.
  lifeline_.on_disk(
      host_, wanted_ ? DiskLane::kArchive : DiskLane::kInputLog,
      [wanted = wanted_](Files& files) {
        if (!wanted) return !files.read_if_there(layout::kDrained).empty();
        // A power cut may undo a removal, so the file is emptied first.
        files.replace(layout::kDrained, bytes_of(std::string_view(*wanted ? "drained\n" : "")));
        if (!*wanted) files.remove(layout::kDrained);
        return *wanted;
      },
      [this](bool drained, const std::string& error) {
        awaited_ = false;
        error_ = error;
        if (error.empty()) stored_ = drained;
        try_at_ = host_.now() + (error.empty() ? 0 : kRetryTime);
      });
  return kNever;
}

}  // namespace myelin
