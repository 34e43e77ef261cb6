#include "archive/supplier.h"

#include "archive/repair_units.h"
#include "base/hash.h"

namespace myelin::archive {
namespace {

constexpr std::size_t kMostParcels = 2;
// Encrypting one takes the node's thread about a tenth of a tick.
constexpr std::size_t kPartBytes = 128 << 10;
constexpr Nanos kUnclaimed = 2 * kSecond;

}  // namespace

void Supplier::receive(Peer from, RunId run, const PartRequest& request) {
  if (const auto found = parcels_.find(from); found != parcels_.end()) {
    Parcel& parcel = found->second;
    const bool same = parcel.run == run && parcel.request.unit == request.unit;
    if (same) {
      parcel.request.offset = request.offset;
      parcel.asked = context_.now;
    }
    if (!parcel.packed) return context_.send(from, run, Part{request});
    if (same) return answer(from);
    parcels_.erase(found);
  }
  if (parcels_.size() >= kMostParcels) return context_.send(from, run, Part{request});
  parcels_[from] = {run, request, context_.now};
  load(from, run, request);
}

void Supplier::load(Peer asker, RunId run, const PartRequest& request) {
  context_.on_disk(
      [run, request](Files& files) {
        Packed packed{pack(files, run, request.unit)};
        if (!packed.file) return packed;
        packed.digest = hash(*packed.file);
        if (packed.file->size() < kPartBytes)
          packed.next_chunks = pack_chunks(files, run, request.next_chunks, kPartBytes - packed.file->size());
        return packed;
      },
      [this, asker, run, unit = request.unit](Packed packed, const std::string& /*error*/) {
        if (!packed.file && !unit.scraps)
          unit.is_immutable() ? index_.suspect(run, unit) : index_.expire(run);
        parcels_.at(asker).packed = std::move(packed);
        parcels_.at(asker).asked = context_.now;
        answer(asker);
      });
}

void Supplier::answer(Peer asker) {
  const Parcel& parcel = parcels_.at(asker);
  const auto& [file, digest, next_chunks] = *parcel.packed;
  Part part{parcel.request, Part::State::kLacking};
  if (file && part.request.offset < file->size()) {
    const ByteView rest = ByteView(*file).subspan(part.request.offset);
    const ByteView bytes = rest.first(std::min(rest.size(), kPartBytes));
    part = {parcel.request, Part::State::kHere,           file->size(),
            digest,         {bytes.begin(), bytes.end()}, next_chunks};
  }
  const bool last = part.request.offset + part.bytes.size() >= part.size;
  context_.send(asker, parcel.run, std::move(part));
  if (last) parcels_.erase(asker);
}

void Supplier::poll() {
  std::erase_if(parcels_, [&](const auto& entry) {
    return entry.second.packed && context_.reached(entry.second.asked + kUnclaimed);
  });
}

}  // namespace myelin::archive
