#include "archive/fork_calls.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "protocol/messages.h"
#include "store/ancestors.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "store/log_segments.h"
#include "store/module_files.h"
#include "store/node_files.h"

namespace myelin::archive {
namespace {

void put(Files& files, RunId run, const PutChunk& chunk) {
  const auto& [stream, start, items, first] = chunk;
  MYELIN_WELL_FORMED(start >= 0 && start % kChunkPositions == 0);
  MYELIN_WELL_FORMED(!items.empty() && first + items.size() <= items_per_chunk(stream));
  if (items.size() == items_per_chunk(stream)) return write_chunk(files, run, stream, start, items);
  const std::string path = layout::chunk(run, stream, start);
  // The node may be serving the run, and may have a good copy already.
  const std::string partial =
      fmt::format("{}/{}{}-portions", path.substr(0, path.rfind('/')), kTemporaryPrefix, start);
  if (first == 0) files.remove(partial);
  append_to_chunk(files, partial, run, stream, start, first, items);
  files.sync(partial);
  if (first + items.size() < items_per_chunk(stream)) return;
  if (!check_chunk(files, partial, run, stream, start)) throw DiskError(path + " has not been written whole");
  files.rename(partial, path);
}

std::vector<LogRecord> records_in(const PutTail& request) {
  const auto& [checkpoint, blocks] = request.tail.fields();
  MYELIN_WELL_FORMED((checkpoint || !blocks.empty()) && std::ranges::count(blocks, nullptr) == 0);
  std::vector<LogRecord> records(blocks.begin(), blocks.end());
  if (checkpoint) records.emplace_back(checkpoint);
  return records;
}

// A segment for each module. The node joins them when it opens the run.
void put(Files& files, RunId run, const PutTail& request) {
  const std::vector<LogRecord> records = records_in(request);
  append_to_segment(files, run, key_of(records.back()).module, !request.continues, records);
}

void put(Files& files, RunId run, const PutLog& request) {
  MYELIN_WELL_FORMED(request.log.first >= 0 && request.log.first <= kMaxTick);
  seed_log(files, layout::input_log(run), run, request.log);
}

void put(Files& files, RunId run, const PutPage& page) { write_module_file(files, run, page.id, page.file); }

void restore(Files& files, RunId run, const PutChunk& chunk) {
  MYELIN_WELL_FORMED(chunk.stream != kLogStream);
  put(files, run, chunk);
}

void restore(Files& files, RunId run, const PutPage& page) { put(files, run, page); }

void restore(Files& files, RunId run, const PutSnapshot& request) {
  MYELIN_WELL_FORMED(request.snapshot.checkpoint);
  write_snapshot(files, run, request.number, request.snapshot);
}

// The node may be writing its own segments. This file counts only once it is whole, as a kept tail.
void restore(Files& files, RunId run, const PutTail& request) {
  const std::vector<LogRecord> records = records_in(request);
  const auto path_with = [&](const char* prefix) {
    return fmt::format("{}/{}recomputed-{}", layout::module_log(run), prefix, key_of(records.back()).module);
  };
  const std::string path = path_with(kTemporaryPrefix);
  if (!request.continues) files.remove(path);
  Bytes bytes = request.continues ? Bytes() : file_header(FileKind::kModuleLog, run);
  for (const LogRecord& record : records) append_record(bytes, encode(record), run);
  files.append(path, bytes);
  files.sync(path);
  if (request.tail.checkpoint) files.rename(path, path_with(layout::kKeptPrefix));
}

// None unless the chunk is there and whole.
std::optional<Digest> last_digest(Files& files, RunId run, ModuleId module, Tick start) {
  std::size_t items = 0;
  Bytes last;
  const auto keep_last = [&](ByteView item) {
    if (++items == items_per_chunk(module)) last.assign(item.begin(), item.end());
  };
  if (!visit_chunk(files, run, module, start, keep_last)) return std::nullopt;
  return decode_record_block(last).digest;
}

template <class Item>
std::vector<std::vector<Item>> in_portions(std::vector<Item> items, const auto& size_of) {
  constexpr std::size_t kPortionBytes = 4 << 20;
  std::vector<std::vector<Item>> portions(1);
  for (std::size_t bytes = 0; Item & item : items) {
    if (bytes >= kPortionBytes) {
      portions.emplace_back();
      bytes = 0;
    }
    bytes += std::invoke(size_of, portions.back().emplace_back(std::move(item)));
  }
  return portions;
}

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
    for (BlockPtr& block : snapshot.blocks) {
      if (!is_spilled(block)) continue;
      // Nothing is recomputed from a block after the snapshot's tick.
      block = with_spikes(files, block, block->from < request.tick);
      answer.abridged = true;
    }
    bytes += encoded_size(snapshot);
    answer.snapshots.push_back(std::move(snapshot));
  }
  return answer;
}

std::vector<std::uint8_t> link_chunks(const std::function<Files&(Tick)>& from, Files& to, RunId fork,
                                      const ShareChunks& request) {
  MYELIN_WELL_FORMED(request.from >= 0 && request.from <= kMaxTick && request.from % kChunkTicks == 0 &&
                     request.module != kLogStream);
  Files::Links links;
  std::vector<std::uint8_t> linked;
  for (const std::optional<Digest>& digest : request.digests) {
    const Tick start = request.from + std::ssize(linked) * kChunkTicks;
    Files& source = from(start);
    const std::string path = layout::chunk(request.parent, request.module, start);
    const RunId writer = writer_of(request.ancestors, fork, start);
    // What the parent has inherited may be a copy with its own salt, as in a gathered run.
    const auto fits = [&] {
      return is_chunk_by(source, path, writer, request.module, start) &&
             last_digest(source, request.parent, request.module, start) == digest;
    };
    linked.push_back(digest && !source.is_unsynced(path) && if_readable(fits) ? 1 : 0);
    if (linked.back() != 0)
      links.emplace_back(source.location(path), layout::chunk(fork, request.module, start));
  }
  const std::vector<bool> made = to.link(links);
  for (auto next = made.begin(); std::uint8_t& one : linked) one = one != 0 && *next++ ? 1 : 0;
  return linked;
}

std::vector<std::uint8_t> share_chunks(Files& from, Files& to, RunId fork, const ShareChunks& request) {
  note_ancestors(to, fork, request.ancestors);
  return link_chunks([&](Tick /*start*/) -> Files& { return from; }, to, fork, request);
}

ForkAnswer serve(Files& files, RunId run, const ForkRequest& request, const TrustPage& trust) {
  const auto check_is_new = [&] {
    if (run == 0 || files.exists(layout::setup(run)) || files.exists(layout::tombstone(run)))
      throw RunError("a run with that id has begun already");
  };
  const auto share = [&](const ShareChunks& chunks) {
    check_is_new();
    return ForkAnswer{.linked = share_chunks(files, files, run, chunks)};
  };
  const auto store = [&](const auto& part) {
    check_is_new();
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
  const auto put_back = [&](const Restore& part) {
    if (!files.exists(layout::setup(run))) throw RunError("it does not have the run");
    std::visit([&](const auto& content) { restore(files, run, content); }, part.content);
    return ForkAnswer{};
  };
  return std::visit(Overloaded{fetch, read, put_back, share, store}, request);
}

std::vector<ForkRequest> split_request(ForkRequest request) {
  std::vector<ForkRequest> requests;
  if (auto* chunk = std::get_if<PutChunk>(&request)) {
    for (std::uint32_t next = 0;
         std::vector<Bytes> & items : in_portions(std::move(chunk->items), std::ranges::size)) {
      const std::uint32_t first = std::exchange(next, next + items.size());
      requests.emplace_back(PutChunk{chunk->stream, chunk->start, std::move(items), first});
    }
  } else if (auto* tail = std::get_if<PutTail>(&request)) {
    for (std::vector<BlockPtr>& blocks : in_portions(std::move(tail->tail.blocks), &Block::bytes))
      requests.emplace_back(PutTail{{nullptr, std::move(blocks)}, !requests.empty()});
    std::get<PutTail>(requests.back()).tail.checkpoint = tail->tail.checkpoint;
  } else {
    requests.push_back(std::move(request));
  }
  return requests;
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
