#include "node/file_server.h"

#include "protocol/large_messages.h"
#include "store/module_files.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxFileBacklog = 4 << 20;
constexpr Nanos kKeptUnasked = 10 * kSecond;

// Saving may be waiting for a list or a page, but never for a snapshot.
Channel channel_for(const FileId& id) {
  return id.kind == FileId::Kind::kSnapshot ? Channel::kPast : Channel::kFiles;
}

}  // namespace

void FileServer::receive(NodeId from, const msg::FileRequest& request) {
  constexpr std::size_t kMostReads = 64;
  const FileId& id = request.id;
  const Channel channel = request.trickles ? Channel::kTrickle : channel_for(id);
  if (const auto copy = copies_.find(id.module); copy != copies_.end()) copy->second.lend(from, id);
  const std::size_t backlog = context_.host.backlog(from, channel);
  if (const auto offered = offered_.find({from, id}); offered != offered_.end()) {
    offered->second.asked = context_.now;
    if (backlog == 0) context_.send(from, notice_of(offered->second.parcel), channel);
    return;
  }
  if (leaving_[{from, channel}].has(id, backlog) || backlog > kMaxFileBacklog ||
      reading_.size() >= kMostReads || !reading_.emplace(from, id).second)
    return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, generation = context_.run->generation, id](Files& files) {
        // So large a snapshot is left to the archive, which copies in parts.
        constexpr std::int64_t kLargestSnapshot = kMaxMessageBytes / 2;
        if (id.kind == FileId::Kind::kSnapshot && files.size(path_of(run, id)) > kLargestSnapshot)
          return std::pair<Bytes, Parcel>();
        Bytes file = read_module_file(files, run, id);
        if (!file.empty()) file = encode_envelope({run, msg::FileCopy{id, std::move(file)}, generation});
        Parcel parcel = id.kind == FileId::Kind::kSnapshot && goes_as_parcel(file) ? Parcel(file) : Parcel();
        return std::pair(std::move(file), std::move(parcel));
      },
      [this, from, id, channel](std::pair<Bytes, Parcel> answer, const std::string& error) {
        reading_.erase({from, id});
        auto& [message, parcel] = answer;
        if (parcel.name().size != 0) {
          context_.send(from, notice_of(parcel), channel);
          offered_[{from, id}] = {std::move(parcel), context_.host.now()};
          return;
        }
        if (!message.empty()) {
          leaving_[{from, channel}].add(id, message.size());
          return context_.send_encoded(from, std::move(message), channel);
        }
        if (const auto copy = copies_.find(id.module); copy != copies_.end()) copy->second.doubt(id);
        // What could not be read may be intact, and silence sends the asker on to the next node.
        if (error.empty()) context_.send(from, msg::FileCopy{id}, channel);
      });
}

void FileServer::receive(NodeId from, const msg::ParcelRequest& request) {
  const auto offered = std::ranges::find_if(offered_, [&](const auto& entry) {
    return entry.first.first == from && entry.second.parcel.name() == request.parcel;
  });
  if (offered == offered_.end()) return;
  const FileId id = offered->first.second;
  offered->second.asked = context_.now;
  std::optional<msg::ParcelPiece> piece = offered->second.parcel.answer(request);
  if (!piece || context_.host.backlog(from, channel_for(id)) > kMaxFileBacklog) return;
  if (is_last(*piece)) {
    leaving_[{from, channel_for(id)}].add(id, piece->bytes.size());
    offered_.erase(offered);
  }
  context_.send(from, std::move(*piece), channel_for(id));
}

void FileServer::poll() {
  std::erase_if(offered_,
                [&](const auto& entry) { return context_.reached(entry.second.asked + kKeptUnasked); });
}

}  // namespace myelin
