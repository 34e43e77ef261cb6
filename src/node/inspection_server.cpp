#include "node/inspection_server.h"

#include "archive/inspection.h"
#include "protocol/messages.h"

namespace myelin {

void InspectionServer::receive(Peer client, RunId run, const msg::Inspect& request) {
  const auto is_chunk_start = [](std::int64_t position) {
    return position >= 0 && position < std::int64_t{1} << 62 && position % kChunkPositions == 0;
  };
  MYELIN_WELL_FORMED(request.of_logs() || (is_chunk_start(request.tick) && is_chunk_start(request.entry)));
  if (is_sending_much(host_, client) || !served_.insert(client).second) return;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [run, request](Files& files) { return archive::inspect_disk(files, run, request); },
      [this, client, run](msg::Inspection found, const std::string& /*error*/) {
        served_.erase(client);
        findings_(run, found);
        host_.send(client, Channel::kBulk, encode_envelope({run, std::move(found)}));
      });
}

}  // namespace myelin
