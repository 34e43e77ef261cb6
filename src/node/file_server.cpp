#include "node/file_server.h"

#include "store/module_files.h"

namespace myelin {
namespace {

constexpr std::size_t kMaxFileBacklog = 4 << 20;
constexpr Nanos kKeptUnasked = 10 * kSecond;

// A usual page takes one round trip.
std::size_t most_in_a_message(const FileId& id) {
  return id.kind == FileId::Kind::kSnapshot ? 8 * kParcelPieceBytes : kAnswerBytesOverNetwork;
}

}  // namespace

// A message begins anew with each connection, and pieces go on from the last that came.
bool FileServer::loses_messages(NodeId asker, const FileId& id) {
  constexpr Nanos kMemory = 60 * kSecond;
  const auto sent = sent_whole_.find({asker, id.module});
  if (sent != sent_whole_.end() && sent->second == id) in_pieces_until_[asker] = context_.now + kMemory;
  const auto until = in_pieces_until_.find(asker);
  return until != in_pieces_until_.end() && context_.now < until->second;
}

void FileServer::receive(NodeId from, const msg::FileRequest& request) {
  constexpr std::size_t kMostReads = 64;
  const FileId& id = request.id;
  const Channel channel = channel_for(id, request.trickles);
  if (const auto copy = copies_.find(id.module); copy != copies_.end()) copy->second.lend(from, id);
  const std::size_t backlog = context_.host.backlog(from, channel);
  if (const auto offered = offered_.find({from, id}); offered != offered_.end()) {
    offered->second.asked = context_.now;
    offered->second.channel = channel;
    if (backlog <= kMaxFileBacklog) offered->second.upload->receive(request.piece);
    return;
  }
  if (leaving_[{from, channel}].has(id, backlog) || backlog > kMaxFileBacklog ||
      reading_.size() >= kMostReads || !reading_.emplace(from, id).second)
    return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, generation = context_.run->generation, id,
       most = context_.host.small_bytes(loses_messages(from, id) ? kParcelPieceBytes
                                                                 : most_in_a_message(id))](Files& files) {
        std::pair<Bytes, Payload> answer;
        const std::string path = path_of(run, id);
        if (std::cmp_greater(files.size(path), most)) {
          if (const auto checked = check_module_file(files, path, run, id))
            answer.second = Payload::of_file(path, checked->bytes, checked->digest);
        } else if (Bytes file = read_module_file(files, run, id); !file.empty()) {
          answer.first = encode_envelope({run, msg::FileCopy{id, std::move(file)}, generation});
        }
        return answer;
      },
      [this, from, id, channel](std::pair<Bytes, Payload> answer, const std::string& error) {
        reading_.erase({from, id});
        auto& [message, large] = answer;
        if (large.size() > 0) return offer(from, id, channel, std::move(large));
        if (!message.empty()) {
          leaving_[{from, channel}].add(id, message.size());
          sent_whole_[{from, id.module}] = id;
          return context_.send_encoded(from, std::move(message), channel);
        }
        if (const auto copy = copies_.find(id.module); copy != copies_.end()) copy->second.doubt(id);
        // What could not be read may be intact, and silence sends the asker on to the next node.
        if (error.empty()) context_.send(from, msg::FileCopy{id}, channel);
      });
}

void FileServer::offer(NodeId to, const FileId& id, Channel channel, Payload payload) {
  Offered& offered = offered_[{to, id}] = {channel, context_.host.now()};
  offered.upload =
      std::make_unique<Upload>(std::move(payload), disk_queue(context_.host, DiskLane::kArchive),
                               [this, to, id, &offered](msg::ParcelPiece piece) {
                                 if (is_last(piece) && !is_notice(piece))
                                   leaving_[{to, offered.channel}].add(id, piece.bytes.size());
                                 context_.send(to, msg::FileCopy{id, {}, std::move(piece)}, offered.channel);
                               });
  offered.upload->give_notice();
}

void FileServer::poll() {
  std::erase_if(offered_, [&](const auto& entry) {
    return entry.second.upload->over() || context_.reached(entry.second.asked + kKeptUnasked);
  });
}

}  // namespace myelin
