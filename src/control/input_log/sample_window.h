#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "protocol/raster.h"

namespace myelin {

// A range of one sensor's sealed ticks. It may hold tens of megabytes, and a member reads no offers while it
// handles them. So they lie in pages that never move, and that a copy of the window shares.
class SampleWindow {
 public:
  explicit SampleWindow(Raster ticks) : from_(ticks.from()), last_(std::move(ticks)) { drop_before(from_); }

  Tick from() const { return from_; }
  Tick to() const { return quiet_to_ ? *quiet_to_ : last_.to(); }
  std::size_t count() const { return quiet_to_ ? 0 : count_of_full_ + last_.count(); }
  // Its ticks from that one on.
  Raster since(Tick tick) const;

  // To add ticks to.
  Raster& last_page();
  // Adds empty ticks.
  void pad_to(Tick end);
  // Not past to().
  void drop_before(Tick tick);

 private:
  Tick from_;
  // Its end, while all its ticks are empty. They are then in no page, so a silent sensor touches none.
  std::optional<Tick> quiet_to_;
  std::deque<std::shared_ptr<const Raster>> full_;
  std::size_t count_of_full_ = 0;  // from `from_` on
  Raster last_;
};

}  // namespace myelin
