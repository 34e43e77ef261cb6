#include "node/head_start.h"

#include <utility>

#include "node/shipping.h"

namespace myelin {

bool HeadStart::log_is_empty() const {
  return log_.tail(module_).reach() == context_.run->options.first_tick;
}

bool HeadStart::begin(CheckpointPtr checkpoint) {
  if (ahead_ && checkpoint->tick <= ahead_->end()) return false;
  ahead_ = Tail::within_chunk(std::move(checkpoint));
  orders_from_ = next_chunk() - kBlockTicks;
  return true;
}

bool HeadStart::orders_base(Tick tick) {
  if (!ahead_ || tick < orders_from_ || ahead_->checkpoints().back()->tick >= next_chunk()) return false;
  orders_from_ = tick + 4 * kBlockTicks;
  return true;
}

std::optional<Tail> HeadStart::take_whole() {
  if (!ahead_ || !log_is_empty()) return std::nullopt;
  const CheckpointPtr base =
      ahead_->checkpoint_by(latest_base(context_.run->options.first_tick, context_.progress.saved));
  if (!base || base->tick < next_chunk()) return std::nullopt;
  ahead_->prune(base->tick, kMaxTick);
  return std::exchange(ahead_, std::nullopt);
}

bool HeadStart::is_overtaken() const {
  const Tail& logged = log_.tail(module_);
  return ahead_ && !log_is_empty() && logged.end() >= std::max(ahead_->start(), logged.base());
}

bool HeadStart::rejoin() {
  const Tail ahead = *std::exchange(ahead_, std::nullopt);
  Tail& logged = log_.tail(module_);
  msg::Shipment further{.checkpoints = ahead.checkpoints()};
  for (Tick tick = logged.end(); tick < ahead.reach(); tick += kBlockTicks)
    further.blocks.push_back(ahead.block_at(tick));
  return unpack_shipment(further, logged);
}

}  // namespace myelin
