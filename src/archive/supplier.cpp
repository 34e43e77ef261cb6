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
    const bool same = asker.run == run && asker.request.unit == request.unit;
    if (same) asker.request = request;
    if (same && asker.part) return answer(from, run, std::move(*asker.part));
    if (same && asker.upload) {
      asker.asked = context_.now;
      // Beside a live run, the disk may rest for longer than the asker would wait in silence.
      if (asker.upload->reading() && request.piece.parcel.size == 0)
        context_.send(from, run, Part{{request.unit}});
      return asker.upload->receive(request.piece);
    }
    asker.waits = same;
    if (!asker.upload && !asker.part) return context_.send(from, run, Part{{request.unit}});
    askers_.erase(found);
  }
  if (askers_.size() >= kMostAskers) return context_.send(from, run, Part{{request.unit}});
  askers_[from] = {run, request};
  load(from, run, request);
}

void Supplier::load(Peer from, RunId run, const PartRequest& request) {
  const std::size_t own_room = context_.open.live ? kLeastPartRoom : kMostPartRoom;
  const std::size_t room = context_.host.small_bytes(std::min<std::size_t>(request.room, own_room));
  context_.on_disk([run, request, room](Files& files) { return pack_part(files, run, request, room); },
                   [this, from, run, unit = request.unit](auto packed, const std::string& /*error*/) {
                     auto& [part, large] = packed;
                     Asker& asker = askers_.at(from);
                     asker.asked = context_.now;
                     if (part.state == Part::State::kHere)
                       return asker.waits ? answer(from, run, std::move(part))
                                          : void(asker.part = std::move(part));
                     if (large) return offer(from, std::move(*large));
                     askers_.erase(from);
                     if (!unit.scraps) unit.is_immutable() ? index_.suspect(run, unit) : index_.expire(run);
                     context_.send(from, run, Part{{unit}, Part::State::kLacking});
                   });
}

void Supplier::answer(Peer to, RunId run, Part part) {
  const PartRequest last = std::move(askers_.extract(to).mapped().request);
  part.request.next_chunks.resize(part.files.size() - 1);
  if (last.next_chunks.size() >= part.files.size() && askers_.empty() && !context_.open.live) {
    const auto unsent = last.next_chunks.begin() + std::ssize(part.request.next_chunks);
    const PartRequest next{*unsent, {}, {unsent + 1, last.next_chunks.end()}, last.room};
    askers_[to] = {.run = run, .request = next, .waits = false};
    load(to, run, next);
  }
  context_.send(to, run, std::move(part));
}

void Supplier::offer(Peer to, Payload payload) {
  if (!payload.extents.empty()) context_.skip_rest();
  Asker& asker = askers_.at(to);
  asker.upload = std::make_unique<Upload>(
      std::move(payload), context_.disk_queue(), [this, to, &asker](msg::ParcelPiece piece) {
        asker.asked = context_.now;
        context_.send(
            to, asker.run,
            Part{{asker.request.unit}, Part::State::kInPieces, {}, std::move(piece), context_.open.live});
      });
  asker.upload->give_notice();
}

void Supplier::poll() {
  std::erase_if(askers_, [&](const auto& entry) {
    const Asker& asker = entry.second;
    if (asker.part) return context_.reached(asker.asked + kUnclaimed);
    return asker.upload && !asker.upload->reading() &&
           (asker.upload->over() || context_.reached(asker.asked + kUnclaimed));
  });
}

}  // namespace myelin::archive
