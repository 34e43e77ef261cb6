#include "store/chunk_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/layout.h"
#include "store/patience.h"
#include "store/spill.h"

namespace myelin {

ChunkStore::ChunkStore(RunContext& context, StreamId stream, std::int64_t start)
    : ChunkStore(context, stream, start, stream == kLogStream ? 0 : context.run->options.first_tick) {}

ChunkStore::ChunkStore(RunContext& context, StreamId stream, std::int64_t start, std::int64_t first)
    : context_(context), stream_(stream), archived_(start), checked_(first) {}

ChunkStore::~ChunkStore() {
  drop_copy();
  if (saved_at_last_chunk_) context_.forget_growth(stream_);
}

bool ChunkStore::note_outcome(const std::string& error) {
  if (error_.empty() && !error.empty()) spdlog::error("the record could not be written: {}", error);
  error_ = error;
  if (!error.empty()) retry_at_ = context_.host.now() + kRetryTime;
  return error.empty();
}

void ChunkStore::store(ChunkSource source) {
  store_with([run = context_.run->id, stream = stream_, start = archived_, source = std::move(source)](
                 Files& files) { write_chunk(files, run, stream, start, source()); });
}

void ChunkStore::store(std::vector<BlockPtr> blocks) {
  if (std::ranges::none_of(blocks, is_spilled)) {
    return store([blocks = std::move(blocks)] {
      std::vector<ByteView> items(blocks.size());
      std::ranges::transform(blocks, items.begin(), &Block::record);
      return items;
    });
  }
  store_with([run = context_.run->id, stream = stream_, start = archived_,
              blocks = std::move(blocks)](Files& files) {
    ChunkWriter writer(run, stream, start);
    try {
      for (const BlockPtr& block : blocks) writer.add(files, unspill(files, block)->record);
    } catch (const DiskError&) {
      writer.file()->discard(files);
      throw;
    }
  });
}

void ChunkStore::store_with(std::function<void(Files&)> write) {
  storing_ = true;
  const std::int64_t start = archived_;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [write = std::move(write), path = layout::chunk(context_.run->id, stream_, start)](Files& files) {
        write(files);
        return std::pair(files.size(path), files.free_bytes());
      },
      [this, start](std::pair<std::int64_t, std::int64_t> size_and_room, const std::string& error) {
        storing_ = false;
        if (!note_outcome(error)) return;
        note_growth(size_and_room.first, size_and_room.second);
        if (archived_ == start) archived_ += kChunkPositions;
        settle(start, true);
      });
}

// A chunk of the input log has no fixed number of ticks, and a member that catches up writes several at once.
void ChunkStore::note_growth(std::int64_t bytes, std::int64_t free) {
  const Tick saved = context_.progress.saved;
  const Tick since = saved - std::exchange(saved_at_last_chunk_, saved).value_or(saved);
  const Tick ticks = stream_ == kLogStream ? since : kChunkTicks;
  if (ticks > 0)
    context_.note_chunk(stream_, static_cast<double>(bytes) / static_cast<double>(ticks),
                        static_cast<double>(free));
}

void ChunkStore::restart_at(std::int64_t start) { archived_ = start; }

std::int64_t ChunkStore::first_kept() const {
  return stream_ == kLogStream
             ? 0
             : std::min(kept_from(context_.run->options, context_.progress.saved), archived_);
}

void ChunkStore::doubt(std::int64_t position) {
  position = std::max(position, first_kept());
  if (position >= checked_) return;
  checked_ = round_down(position, kChunkPositions);
  step_ = Step::kCheck;
  plea_.begin_search();
  drop_copy();
}

void ChunkStore::settle(std::int64_t position, bool good) {
  if (position != checked_) return;
  if (good) checked_ += kChunkPositions;
  step_ = good ? Step::kCheck : Step::kAsk;
  asks_ = 0;
  ask_at_ = 0;
  giver_ = kNoNode;
  checked_ < archived_ ? plea_.begin_search() : plea_.end();
  lacking_.clear();
  lost_since_ = kNever;
  drop_copy();
}

void ChunkStore::drop_copy() {
  if (writer_ && copied_ < items_per_chunk(stream_))
    discard_later(context_.host, DiskLane::kArchive, writer_->file());
  writer_.reset();
  copied_ = unwritten_ = 0;
}

void ChunkStore::skip_what_is_spared() {
  const auto spared = context_.spared.find(stream_);
  const std::int64_t to =
      spared == context_.spared.end() ? 0 : std::min(round_down(spared->second, kChunkPositions), archived_);
  if (to < skipped_to_) {
    doubt(std::max(to, skipped_from_));
    skipped_to_ = to;
    if (!skips()) std::tie(skipped_from_, skipped_to_) = std::pair(INT64_MAX, 0);
  }
  if (checked_ >= to || step_ == Step::kCheck || step_ == Step::kOnDisk) return;
  skipped_from_ = std::min(skipped_from_, checked_);
  skipped_to_ = to;
  checked_ = to - kChunkPositions;
  settle(checked_, true);
}

void ChunkStore::poll(const std::vector<NodeId>& likely) {
  if (checked_ < first_kept() && step_ != Step::kOnDisk)
    settle(checked_ = first_kept() - kChunkPositions, true);
  skip_what_is_spared();
  if (checked_ >= archived_ || step_ == Step::kOnDisk || unwritten_ > 1) return;
  if (step_ == Step::kCheck) return context_.reached(check_at_) ? check() : void();
  if (step_ == Step::kAsked && error_.empty()) plea_.poll(wanted());
  if (!context_.reached(std::max(ask_at_, retry_at_))) return;
  constexpr std::size_t kRoundsOfAsking = 4;
  if (!unread_ || asks_ < kRoundsOfAsking * context_.run->nodes.size() || copied_ > 0) return ask(likely);
  // Nobody has given it, and the error may pass.
  step_ = Step::kCheck;
  context_.wake_at(check_at_ = context_.now + kAnswerTime);
}

void ChunkStore::check() {
  step_ = Step::kOnDisk;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, stream = stream_, start = checked_](Files& files) {
        return !files.is_unsynced(layout::chunk(run, stream, start)) &&
               !read_chunk(files, run, stream, start, 1).empty();
      },
      [this, start = checked_](bool good, const std::string& error) {
        unread_ = !error.empty();
        settle(start, good);
      });
}

void ChunkStore::ask(const std::vector<NodeId>& likely) {
  std::vector<NodeId> order = likely;
  for (NodeId node = 0; node < context_.run->nodes.size(); ++node) {
    if (std::ranges::find(likely, node) == likely.end()) order.push_back(node);
  }
  std::erase(order, context_.self);
  const NodeId asked = giver_ != kNoNode ? std::exchange(giver_, kNoNode) : order[asks_++ % order.size()];
  context_.send(asked, msg::Read{stream_, wanted()}, Channel::kBulk);
  step_ = Step::kAsked;
  context_.wake_at(ask_at_ = context_.now + kAnswerTime);
}

void ChunkStore::copy(std::vector<Bytes> items) {
  MYELIN_WELL_FORMED(copied_ + items.size() <= items_per_chunk(stream_));
  if (!writer_) {
    writer_ = std::make_shared<ChunkWriter>(context_.run->id, stream_, checked_,
                                            context_.host.small_bytes(ChunkWriter::kBufferBytes));
  }
  copied_ += items.size();
  ++unwritten_;
  step_ = copied_ == items_per_chunk(stream_) ? Step::kOnDisk : Step::kAsk;
  ask_at_ = 0;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [writer = writer_, items = std::move(items)](Files& files) {
        for (const Bytes& item : items) writer->add(files, item);
        return true;
      },
      [this, writer = writer_, last = step_ == Step::kOnDisk](bool written, const std::string& error) {
        if (writer != writer_) return;
        --unwritten_;
        if (last || !written) settle(checked_, note_outcome(error));
      });
}

void ChunkStore::receive(NodeId from, msg::Items& items) {
  if (step_ != Step::kAsked || items.from != wanted()) return;
  plea_.hear(from, items);
  if (items.archived) return settle(checked_, true);
  if (!items.items.empty()) {
    giver_ = from == context_.self ? kNoNode : from;
    return copy(std::move(items.items));
  }
  if (items.refill == Refill::kRefused) return;
  // The other nodes are still asked while the chunk is being recomputed, but in no hurry.
  const bool is_refilled = stream_ != kLogStream && context_.refiller != kNoNode;
  if (!plea_.is_supplied() && (!is_refilled || asks_ < context_.run->nodes.size()))
    ask_at_ = std::min(ask_at_, context_.now + kAskGap);
  if (is_refilled) {
    lacking_.clear();
    lost_since_ = kNever;
    return;
  }
  if (!items.error.empty()) lacking_.erase(from);
  if (unread_ || !items.error.empty()) return;
  // A node that is not sure the chunk is complete may yet write it.
  if (items.limit >= checked_ + kChunkPositions) lacking_.insert(from);
  if (lacking_.size() + 1 < context_.run->nodes.size()) return;
  if (!awaits_recomputing()) context_.fail(fmt::format("{} {}", kNoGoodCopy, name_chunk()));
  ask_at_ = context_.now + kRetryTime;
  lacking_.clear();
  step_ = Step::kAsk;
}

// A command that watches the run can recompute a module's ticks.
bool ChunkStore::awaits_recomputing() {
  lost_since_ = std::min(lost_since_, context_.now);
  return stream_ != kLogStream && awaits_restoring(lost_since_, context_.restoring_at, context_.now);
}

std::string ChunkStore::name_chunk() const {
  const std::int64_t last = checked_ + kChunkPositions - 1;
  if (stream_ == kLogStream) return fmt::format("entries {} to {} of the input log", checked_, last);
  return fmt::format("ticks {} to {} of module {}", checked_, last, context_.run->model.part_name(stream_));
}

}  // namespace myelin
