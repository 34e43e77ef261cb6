#include "store/transfer.h"

#include "base/hash.h"

namespace myelin {
namespace {

constexpr std::size_t kPiecesInAJob = 16;
constexpr std::size_t kBytesInAJob = kPiecesInAJob * kParcelPieceBytes;

}  // namespace

DiskQueue disk_queue(Host& host, DiskLane lane) {
  return [&host, lane, lifeline = std::make_shared<Lifeline>()](auto work, auto done) {
    lifeline->on_disk(
        host, lane,
        [work = std::move(work)](Files& files) {
          work(files);
          return true;
        },
        [done = std::move(done)](bool /*worked*/, const std::string& error) { done(error); });
  };
}

Payload Payload::of(Bytes bytes) {
  const Digest digest = hash(bytes);
  return {.head = std::move(bytes), .digest = digest};
}

Payload Payload::of_file(const std::string& path, std::size_t size, Digest digest) {
  return {.extents = {{std::make_shared<std::string>(path), 0, size}}, .digest = digest};
}

std::size_t Payload::size() const {
  std::size_t bytes = head.size();
  for (const FileExtent& extent : extents) bytes += extent.size;
  return bytes;
}

Bytes Payload::read(Files& files, std::size_t offset, std::size_t most) const {
  Bytes bytes;
  // The offset and length of what is wanted of the next stretch.
  const auto within = [&](std::size_t size) {
    const std::size_t skipped = std::min(offset, size);
    offset -= skipped;
    return std::pair(skipped, std::min(size - skipped, most - bytes.size()));
  };
  const auto [first, count] = within(head.size());
  append(bytes, ByteView(head).subspan(first, count));
  for (const FileExtent& extent : extents) {
    const auto [skipped, size] = within(extent.size);
    if (size == 0) continue;
    Bytes part = files.read_part(*extent.path, extent.offset + skipped, size);
    if (part.size() != size) throw DiskError(*extent.path + " has become shorter");
    bytes.empty() ? void(bytes = std::move(part)) : append(bytes, part);
  }
  return bytes;
}

Upload::Upload(Payload payload, DiskQueue disk, std::function<void(msg::ParcelPiece)> send)
    : payload_(std::make_shared<Payload>(std::move(payload))),
      name_{payload_->digest, payload_->size()},
      disk_(std::move(disk)),
      send_(std::move(send)) {}

void Upload::give_notice() {
  if (!reading_) send_(notice_of(name_));
}

void Upload::receive(const msg::ParcelRequest& request) {
  if (request.parcel != name_) return give_notice();
  if (request.offset < name_.size && wanted_.size() < kWidestParcelWindow) wanted_.insert(request.offset);
  read_next();
}

void Upload::read_next() {
  if (reading_ || wanted_.empty()) return;
  reading_ = true;
  const auto pieces = std::make_shared<std::vector<msg::ParcelPiece>>();
  while (!wanted_.empty() && pieces->size() < kPiecesInAJob)
    pieces->push_back({name_, wanted_.extract(wanted_.begin()).value()});
  disk_(
      [payload = payload_, pieces](Files& files) {
        for (msg::ParcelPiece& piece : *pieces)
          piece.bytes = payload->read(files, piece.offset, kParcelPieceBytes);
      },
      lifeline_.guard([this, pieces](const std::string& error) {
        reading_ = false;
        over_ = !error.empty() || is_last(pieces->back());
        if (!error.empty()) return;
        for (msg::ParcelPiece& piece : *pieces) send_(std::move(piece));
        read_next();
      }));
}

Download::Download(msg::ParcelName name, const std::string& neighbour, DiskQueue disk, Done done)
    : assembly_(name),
      file_(std::make_shared<TemporaryFile>(neighbour)),
      disk_(std::move(disk)),
      done_(std::move(done)) {}

Download::~Download() {
  disk_([file = file_](Files& files) { file->discard(files); }, [](const std::string& /*error*/) {});
}

void Download::receive(const msg::ParcelPiece& piece, Nanos now) {
  // A notice travels behind the pieces that were asked for before it.
  constexpr Nanos kCrossingTime = 90 * kMillisecond;
  if (is_notice(piece) && silence(now) > kCrossingTime) {
    assembly_.interrupt();
    moved_at_ = now;
  } else if (assembly_.add(piece, now)) {
    moved_at_ = now;
    write_next();
  }
}

std::vector<msg::ParcelRequest> Download::requests(Nanos now, std::size_t window) {
  moved_at_ = moved_at_.value_or(now);
  if (assembly_.bytes().size() >= 2 * kBytesInAJob) return {};
  std::vector<msg::ParcelRequest> due = assembly_.requests(now, window);
  std::erase_if(due, [&](const msg::ParcelRequest& request) { return request.offset >= name().size; });
  return due;
}

void Download::write_next() {
  const bool last = assembly_.whole();
  if (writing_ || (!last && assembly_.bytes().size() < kBytesInAJob)) return;
  writing_ = true;
  disk_([file = file_, bytes = assembly_.take()](Files& files) { file->append(files, bytes); },
        lifeline_.guard([this, last, file = file_, done = done_](const std::string& error) {
          if (last || !error.empty()) return done(error.empty() ? file : nullptr, error);
          writing_ = false;
          moved_at_.reset();
          write_next();
        }));
}

}  // namespace myelin
