#include "node/machine_past.h"

#include <utility>

#include "base/text.h"
#include "store/layout.h"

namespace myelin {

void MachinePast::recall() {
  if (std::exchange(asked_, true)) return;
  lifeline_.on_disk(
      host_, DiskLane::kArchive, [](Files& files) { return files.read_if_there(layout::kLostTime); },
      [this](const Bytes& text, const std::string& /*error*/) {
        disk_is_free_ = true;
        const std::optional<double> lost = parse_number<double>(std::string(text.begin(), text.end()));
        if (lost && *lost >= 0 && *lost <= 1) lost_ = {kMemory, *lost};
      });
}

void MachinePast::see() {
  constexpr Nanos kLongestGap = 5 * kSecond;
  constexpr Nanos kBetweenWrites = 20 * kSecond;
  if (host_.now() < seen_at_ + kIdleProbesLast / 2) return;
  seen_at_ = host_.now();
  host_.tick_host()->probe_idle_threads();
  const MachineTimes newest = host_.machine_times();
  const MachineTimes change = newest - std::exchange(times_, newest);
  if (change.at <= 0 || change.at >= kLongestGap) return;
  lost_.add(change.lost_share(threads_), change.at);
  if ((unstored_ += change.at) < kBetweenWrites) return;
  disk_is_free_ ? store() : recall();
}

void MachinePast::store() {
  unstored_ = 0;
  disk_is_free_ = false;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [text = fmt::format("{:.4f}", lost())](Files& files) {
        files.replace(layout::kLostTime, bytes_of(std::string_view(text)));
        return true;
      },
      [this](bool /*done*/, const std::string& /*error*/) { disk_is_free_ = true; });
}

}  // namespace myelin
