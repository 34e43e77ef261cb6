#include "control/input_log/sample_window.h"

#include <algorithm>
#include <utility>

namespace myelin {

Raster SampleWindow::since(Tick tick) const {
  Raster ticks(std::max(tick, from_));
  while (quiet_to_ && ticks.to() < *quiet_to_) ticks.close_tick();
  if (quiet_to_) return ticks;
  for (const auto& page : full_) ticks.extend(*page, page->to());
  ticks.extend(last_, last_.to());
  return ticks;
}

Raster& SampleWindow::last_page() {
  constexpr std::size_t kPageValues = 1 << 16;
  if (quiet_to_) {
    last_ = since(from_);
    quiet_to_.reset();
  }
  if (last_.count() >= kPageValues) {
    count_of_full_ += last_.count();
    full_.push_back(std::make_shared<const Raster>(std::exchange(last_, Raster(to()))));
  }
  return last_;
}

void SampleWindow::pad_to(Tick end) {
  if (quiet_to_) quiet_to_ = end;
  while (to() < end) last_.close_tick();
}

void SampleWindow::drop_before(Tick tick) {
  while (!full_.empty() && from_ < tick) {
    count_of_full_ -= full_.front()->at(from_++).size();
    if (from_ == full_.front()->to()) full_.pop_front();
  }
  from_ = std::max(from_, tick);
  if (quiet_to_) return;
  last_.drop_before(tick);
  if (full_.empty() && last_.count() == 0) quiet_to_ = std::exchange(last_, Raster()).to();
}

}  // namespace myelin
