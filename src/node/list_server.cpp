#include "node/list_server.h"

#include "store/list_files.h"

namespace myelin {

void ListServer::receive(NodeId from, const msg::ListRequest& request) {
  constexpr std::size_t kMaxBacklog = 4 << 20;
  if (context_.host.backlog(from, Channel::kBulk) > kMaxBacklog ||
      !reading_.emplace(from, request.module).second)
    return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, request](Files& files) {
        Bytes file = read_list_piece(files, run, request.module, request.piece);
        return file.empty()
                   ? file
                   : encode_envelope({run, msg::ListPiece{request.module, request.piece, std::move(file)}});
      },
      [this, from, request](Bytes message, const std::string& /*error*/) {
        reading_.erase({from, request.module});
        if (!message.empty()) return context_.send_encoded(from, std::move(message), Channel::kBulk);
        if (const auto copy = copies_.find(request.module); copy != copies_.end())
          copy->second.lists().doubt(request.piece);
        context_.send(from, msg::ListPiece{request.module, request.piece}, Channel::kBulk);
      });
}

}  // namespace myelin
