#include "sim/life_cycle/given.h"

#include "base/hash.h"
#include "protocol/raster.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {

// A run's last block grows when it is resumed, so it is compared tick by tick.
void Given::see_spikes(StreamId stream, Tick block, ByteView item, const ItemRange& piece) {
  Raster spikes;
  decode_spikes(decode_record_block(item).spikes, block, block + kBlockTicks, kNeurons, spikes);
  for (Tick tick = std::max(block, piece.from); tick < std::min(block + kBlockTicks, piece.to); ++tick) {
    const std::vector fired(spikes.at(tick).begin(), spikes.at(tick).end());
    require(spikes_.try_emplace({stream, tick}, fired).first->second == fired,
            "the spikes of tick {} have changed", tick);
  }
}

std::int64_t Given::see(StreamId stream, std::int64_t reached, const ItemRange& piece) {
  require(piece.from == reached, "a reader of stream {} goes from {} to {}", stream, reached, piece.from);
  const std::int64_t step = positions_per_item(stream);
  for (std::int64_t at = round_down(piece.from, step); const Bytes& item : piece.items) {
    if (stream != kLogStream) see_spikes(stream, at, item, piece);
    if (at + step > piece.to) break;
    const auto [known, is_new] = items_.try_emplace({stream, at}, hash(item));
    require(known->second == hash(item), "{} {} has changed",
            stream == kLogStream ? "entry" : "the block at tick", at);
    at += step;
    if (stream != kLogStream || !is_new) continue;
    const Entry entry = decode_entry(item);
    if (const auto* save = std::get_if<entry::Save>(&entry)) {
      see_saved(save->to);
      last_save_ = std::max(last_save_, save->to);
    }
    if (const auto* seal = std::get_if<entry::Seal>(&entry)) {
      for (const PackedSample& sample : seal->accepted) logged_.insert(sample.tick);
    }
  }
  if (stream == kLogStream) {
    entries_ = std::max(entries_, piece.to);
  } else {
    see_saved(piece.to);
  }
  return piece.to;
}

void Given::check_receipts() const {
  require(last_save_ >= saved_, "the entries that were given save only {} of {} ticks", last_save_, saved_);
  for (const Tick tick : accepted_)
    require(logged_.contains(tick), "the log lacks the sample for tick {}, which was accepted", tick);
}

Given Given::before(Tick tick) const {
  Given past;
  past.saved_ = tick;
  for (const auto& [place, digest] : items_) {
    if (place.first != kLogStream && place.second + kBlockTicks <= tick) past.items_[place] = digest;
  }
  for (const auto& [place, fired] : spikes_) {
    if (place.second < tick) past.spikes_[place] = fired;
  }
  return past;
}

}  // namespace myelin::sim
