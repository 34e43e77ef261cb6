#include "archive/supplier.h"

#include "archive/repair_units.h"

namespace myelin::archive {
namespace {

constexpr std::size_t kMostAskers = 2;
constexpr Nanos kUnclaimed = 2 * kSecond;

// The answer, and the unit if it is too large for that.
std::pair<Part, std::optional<Payload>> pack_part(Files& files, RunId run, const PartRequest& request,
                                                  std::size_t room) {
  Part part{request, Part::State::kLacking};
  std::optional<Payload> payload = pack(files, run, request.unit, room);
  if (!payload || payload->size() > room) return {std::move(part), std::move(payload)};
  part.state = Part::State::kHere;
  part.files = pack_chunks(files, run, request.next_chunks, room - payload->size());
  part.files.insert(part.files.begin(), payload->read(files));
  return {std::move(part), std::nullopt};
}

}  // namespace

void Supplier::receive(Peer from, RunId run, const PartRequest& request) {
  if (const auto found = askers_.find(from); found != askers_.end()) {
    Asker& asker = found->second;
    if (!asker.upload) return context_.send(from, run, Part{{request.unit}});
    if (asker.run == run && asker.unit == request.unit) {
      asker.asked = context_.now;
      return asker.upload->receive(request.piece);
    }
    askers_.erase(found);
  }
  if (askers_.size() >= kMostAskers) return context_.send(from, run, Part{{request.unit}});
  askers_[from] = {run, request.unit};
  load(from, run, request);
}

void Supplier::load(Peer from, RunId run, const PartRequest& request) {
  const std::size_t own_room = context_.open.live ? kLeastPartRoom : kMostPartRoom;
  const std::size_t room = context_.host.small_bytes(std::min<std::size_t>(request.room, own_room));
  context_.on_disk([run, request, room](Files& files) { return pack_part(files, run, request, room); },
                   [this, from, run, unit = request.unit](auto packed, const std::string& /*error*/) {
                     auto& [part, large] = packed;
                     if (large) return offer(from, std::move(*large));
                     askers_.erase(from);
                     if (part.state == Part::State::kHere) return context_.send(from, run, std::move(part));
                     if (!unit.scraps) unit.is_immutable() ? index_.suspect(run, unit) : index_.expire(run);
                     context_.send(from, run, Part{{unit}, Part::State::kLacking});
                   });
}

void Supplier::offer(Peer to, Payload payload) {
  Asker& asker = askers_.at(to);
  asker.upload = std::make_unique<Upload>(
      std::move(payload), context_.disk_queue(), [this, to, &asker](msg::ParcelPiece piece) {
        asker.asked = context_.now;
        context_.send(to, asker.run,
                      Part{{asker.unit}, Part::State::kInPieces, {}, std::move(piece), context_.open.live});
      });
  asker.upload->give_notice();
}

void Supplier::poll() {
  std::erase_if(askers_, [&](const auto& entry) {
    const Asker& asker = entry.second;
    return asker.upload && !asker.upload->reading() &&
           (asker.upload->over() || context_.reached(asker.asked + kUnclaimed));
  });
}

}  // namespace myelin::archive
