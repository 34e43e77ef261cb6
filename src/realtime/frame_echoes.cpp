#include "realtime/frame_echoes.h"

#include <algorithm>

namespace myelin {
namespace {

// A longer one timed a pause or a restart, and not the network.
constexpr Nanos kLongestRoundTrip = 2 * kMaxOptionTime + kSecond;

// A sample counts as at most twice the mean, so that a stall is not mistaken for a slow network.
void blend(Nanos& mean, Nanos sample, int samples) {
  mean = mean == 0 ? sample : mean + (std::min(sample, 2 * mean) - mean) / samples;
}

}  // namespace

void FrameEchoes::stamp(NodeId to, msg::Frames& frames, Nanos now) const {
  const Contact& peer = peers_[to];
  frames.stamp = now;
  if (peer.heard != INT64_MIN) frames.echo = peer.stamp + (now - peer.heard);
}

void FrameEchoes::heard(NodeId from, const msg::Frames& frames, Nanos now, TimeSum& sum) {
  Contact& peer = peers_[from];
  peer.heard = now;
  peer.stamp = frames.stamp;
  if (!frames.echo || *frames.echo >= now || *frames.echo < now - kLongestRoundTrip) return;
  const Nanos round_trip = now - *frames.echo;
  blend(peer.recent, round_trip, 16);
  blend(recent_, round_trip, 64);
  sum.add(round_trip);
}

}  // namespace myelin
