#include "node/file_server.h"

#include "store/module_files.h"

namespace myelin {
namespace {

// Saving may be waiting for a list or a page, but never for a snapshot.
Channel channel_for(const FileId& id) {
  return id.kind == FileId::Kind::kSnapshot ? Channel::kPast : Channel::kFiles;
}

}  // namespace

void FileServer::receive(NodeId from, const msg::FileRequest& request) {
  constexpr std::size_t kMaxBacklog = 4 << 20;
  constexpr std::size_t kMostReads = 64;
  const FileId& id = request.id;
  if (const auto copy = copies_.find(id.module); copy != copies_.end()) copy->second.lend(from, id);
  const std::size_t backlog = context_.host.backlog(from, channel_for(id));
  if (leaving_[{from, channel_for(id)}].has(id, backlog) || backlog > kMaxBacklog ||
      reading_.size() >= kMostReads || !reading_.emplace(from, id).second)
    return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, generation = context_.run->generation, id](Files& files) {
        // So large a snapshot is left to the archive, which copies in parts.
        constexpr std::int64_t kLargestSnapshot = kMaxMessageBytes / 2;
        if (id.kind == FileId::Kind::kSnapshot && files.size(path_of(run, id)) > kLargestSnapshot)
          return Bytes();
        Bytes file = read_module_file(files, run, id);
        return file.empty() ? file : encode_envelope({run, msg::FileCopy{id, std::move(file)}, generation});
      },
      [this, from, id](Bytes message, const std::string& error) {
        reading_.erase({from, id});
        if (!message.empty()) {
          leaving_[{from, channel_for(id)}].add(id, message.size());
          return context_.send_encoded(from, std::move(message), channel_for(id));
        }
        if (const auto copy = copies_.find(id.module); copy != copies_.end()) copy->second.doubt(id);
        // What could not be read may be intact, and silence sends the asker on to the next node.
        if (error.empty()) context_.send(from, msg::FileCopy{id}, channel_for(id));
      });
}

}  // namespace myelin
