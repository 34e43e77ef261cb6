#include "realtime/frame_echoes.h"

#include <algorithm>

namespace myelin {
namespace {

// A longer one timed a pause or a restart, and not the network.
constexpr Nanos kLongestRoundTrip = 2 * kMaxOptionTime + kSecond;

// A sample counts as at most twice the mean, so that a stall is not mistaken for a slow network.
Nanos blend(Nanos mean, Nanos sample, int samples) {
  return mean == 0 ? sample : mean + (std::min(sample, 2 * mean) - mean) / samples;
}

}  // namespace

void FrameEchoes::stamp(NodeId to, msg::Frames& frames, Nanos now) const {
  frames.stamp = now;
  if (const Nanos offset = peers_[to].offset; offset != kNever) frames.echo = now + offset;
}

std::optional<Nanos> FrameEchoes::heard(NodeId from, const msg::Frames& frames, Nanos now) {
  Contact& peer = peers_[from];
  peer.offset = frames.stamp - now;
  if (!frames.echo || *frames.echo >= now || *frames.echo < now - kLongestRoundTrip) return std::nullopt;
  const Nanos round_trip = now - *frames.echo;
  peer.recent = blend(peer.recent, round_trip, 16);
  recent_ = blend(recent_, round_trip, 64);
  return round_trip;
}

}  // namespace myelin
