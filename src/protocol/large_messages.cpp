#include "protocol/large_messages.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

constexpr Nanos kKeptUnheard = 60 * kSecond;
constexpr Nanos kLookPeriod = 200 * kMillisecond;

auto named(const msg::ParcelName& name) {
  return [name](const auto& arrival) { return arrival.assembly.name() == name; };
}

}  // namespace

bool LargeMessages::takes(const msg::ParcelPiece& piece) const {
  return is_notice(piece) || std::ranges::any_of(arrivals_, named(piece.parcel));
}

std::optional<Bytes> LargeMessages::receive(Peer from, RunId run, const msg::ParcelPiece& piece) {
  MYELIN_WELL_FORMED(piece.parcel.size > 0 && piece.parcel.size <= kMaxMessageBytes);
  auto arrival = std::ranges::find_if(arrivals_, named(piece.parcel));
  if (arrival == arrivals_.end()) arrival = arrivals_.insert(arrival, {ParcelAssembly(piece.parcel), run});
  ParcelAssembly& assembly = arrival->assembly;
  arrival->heard = host_.now();
  if (is_notice(piece) || assembly.add(piece, arrival->heard)) {
    if (std::exchange(arrival->from, from) != from) assembly.interrupt();
  } else if (piece.bytes.empty() && arrival->from == from) {
    arrival->from.reset();
  }
  if (!assembly.whole()) return std::nullopt;
  Bytes message = std::move(assembly.bytes());
  arrivals_.erase(arrival);
  return message;
}

void LargeMessages::disconnected(Peer peer) {
  for (Arrival& arrival : arrivals_) {
    if (arrival.from != peer) continue;
    // A client comes back as another peer, and gives notice again.
    if (is_client(peer)) arrival.from.reset();
    arrival.assembly.interrupt();
    arrival.rests_until = host_.now() + kLookPeriod;
  }
}

Nanos LargeMessages::poll() {
  if (arrivals_.empty()) return kNever;
  const Nanos now = host_.now();
  std::erase_if(arrivals_, [&](const Arrival& arrival) { return now > arrival.heard + kKeptUnheard; });
  for (Arrival& arrival : arrivals_) {
    if (!arrival.from || now < arrival.rests_until) continue;
    for (const msg::ParcelRequest& request : arrival.assembly.requests(now))
      host_.send(*arrival.from, Channel::kUrgent, encode_envelope({arrival.run, request}));
  }
  return now + kLookPeriod;
}

}  // namespace myelin
