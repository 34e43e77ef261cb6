#pragma once

#include <deque>
#include <memory>

#include "protocol/raster.h"

namespace myelin {

// A range of one sensor's sealed ticks. It may hold tens of megabytes, and a member reads no offers while it
// handles them. So they lie in pages that never move, and that a copy of the window shares.
class SampleWindow {
 public:
  explicit SampleWindow(Raster ticks) : from_(ticks.from()), last_(std::move(ticks)) {}

  Tick from() const { return from_; }
  Tick to() const { return last_.to(); }
  std::size_t count() const { return count_of_full_ + last_.count(); }
  // Its ticks from that one on.
  Raster since(Tick tick) const;

  // To add ticks to.
  Raster& last_page();
  // Not past to().
  void drop_before(Tick tick);

 private:
  Tick from_;
  std::deque<std::shared_ptr<const Raster>> full_;
  std::size_t count_of_full_ = 0;  // from `from_` on
  Raster last_;
};

}  // namespace myelin
