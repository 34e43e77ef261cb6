#include "control/input_log/sample_window.h"

#include <algorithm>
#include <utility>

namespace myelin {

Raster SampleWindow::since(Tick tick) const {
  Raster ticks(std::max(tick, from_));
  for (const auto& page : full_) ticks.extend(*page, page->to());
  ticks.extend(last_, last_.to());
  return ticks;
}

Raster& SampleWindow::last_page() {
  constexpr std::size_t kPageValues = 1 << 16;
  if (last_.count() >= kPageValues) {
    count_of_full_ += last_.count();
    full_.push_back(std::make_shared<const Raster>(std::exchange(last_, Raster(to()))));
  }
  return last_;
}

void SampleWindow::drop_before(Tick tick) {
  while (!full_.empty() && from_ < tick) {
    count_of_full_ -= full_.front()->at(from_++).size();
    if (from_ == full_.front()->to()) full_.pop_front();
  }
  from_ = std::max(from_, tick);
  last_.drop_before(tick);
}

}  // namespace myelin
