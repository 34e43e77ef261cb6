#include "archive/fork_calls.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "protocol/messages.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/log_segments.h"
#include "store/module_files.h"
#include "store/node_files.h"

namespace myelin::archive {
namespace {

void put(Files& files, RunId run, const PutChunk& chunk) {
  MYELIN_WELL_FORMED(chunk.start >= 0 && chunk.start % kChunkPositions == 0);
  MYELIN_WELL_FORMED(chunk.items.size() == items_per_chunk(chunk.stream));
  write_chunk(files, run, chunk.stream, chunk.start, chunk.items);
}

// A segment for each module. The node joins them when it opens the run.
void put(Files& files, RunId run, const PutTail& request) {
  const auto& [checkpoint, blocks] = request.tail.fields();
  MYELIN_WELL_FORMED(checkpoint && std::ranges::count(blocks, nullptr) == 0);
  std::vector<LogRecord> records(blocks.begin(), blocks.end());
  records.emplace_back(checkpoint);
  append_to_segment(files, run, checkpoint->module, true, records);
}

void put(Files& files, RunId run, const PutLog& request) {
  MYELIN_WELL_FORMED(request.log.first >= 0 && request.log.first <= kMaxTick);
  seed_log(files, layout::input_log(run), run, request.log);
}

void put(Files& files, RunId run, const PutPage& page) { write_module_file(files, run, page.id, page.file); }

}  // namespace

ForkAnswer get_snapshots(Files& files, const Setup& setup, const GetSnapshots& request,
                         const TrustPage& trust) {
  MYELIN_WELL_FORMED(request.tick >= 0 && request.tick <= kMaxTick);
  ForkAnswer answer;
  std::size_t bytes = 0;
  for (auto& [module, snapshot] :
       read_snapshots(files, setup, request.tick, request.modules, answer.error, trust)) {
    if (bytes >= kAnswerBytesFromDisk) {
      answer.left_out.push_back(module);
      continue;
    }
    bytes += encoded_size(snapshot);
    answer.snapshots.push_back(std::move(snapshot));
  }
  return answer;
}

ForkAnswer serve(Files& files, RunId run, const ForkRequest& request, const TrustPage& trust) {
  const auto store = [&](const auto& part) {
    if (run == 0 || files.exists(layout::setup(run)) || files.exists(layout::tombstone(run)))
      throw RunError("a run with that id has begun already");
    put(files, run, part);
    return ForkAnswer{};
  };
  const auto fetch = [&](const GetSnapshots& wanted) {
    const std::optional<Setup> setup = read_setup(files, run);
    return setup ? get_snapshots(files, *setup, wanted, trust) : ForkAnswer{};
  };
  const auto read = [&](const GetPage& page) {
    return ForkAnswer{.page = read_module_file(files, run, page.id)};
  };
  return std::visit(Overloaded{fetch, read, store}, request);
}

ForkRequest decode_request(ByteView request) {
  codec::limit_elements(request, kMaxValues);
  return decode<ForkRequest>(request);
}

Bytes fork_part(ByteView whole, std::size_t offset) {
  const ByteView part = whole.subspan(offset, std::min(kForkPartBytes, whole.size() - offset));
  return {part.begin(), part.end()};
}

}  // namespace myelin::archive
