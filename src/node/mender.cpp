#include "node/mender.h"

#include "store/module_files.h"
#include "store/patience.h"

namespace myelin {

Mender::Mender(RunContext& context)
    : context_(context), fetcher_(context, kAnswerTime, std::bind_front(&Mender::hear, this)) {}

void Mender::mend(const archive::RepairUnit& unit) {
  using Kind = archive::RepairUnit::Kind;
  const bool of_module = unit.stream < context_.run->model.part_count();
  const bool is_snapshot =
      unit.kind == Kind::kSnapshot && unit.position < std::ssize(context_.run->options.snapshots);
  if (unit.kind == Kind::kChunk && (of_module || unit.stream == kLogStream)) {
    chunks_.emplace(unit.stream, unit.position);
  } else if (of_module && (is_snapshot || unit.kind == Kind::kKeptPage)) {
    files_.insert(unit.file());
  }
}

bool Mender::receive(NodeId from, msg::Items& items) {
  if (!chunk_store_ || items.stream != stream_ ||
      round_down(items.from, kChunkPositions) != chunk_store_->checked())
    return false;
  chunk_store_->receive(from, items);
  return true;
}

bool Mender::receive(NodeId from, msg::FileCopy& file) {
  if (fetcher_.wanted() != file.id) return false;
  fetcher_.receive(from, file);
  return true;
}

void Mender::poll() {
  if (chunk_store_ && chunk_store_->idle()) chunk_store_.reset();
  if (!chunk_store_ && !chunks_.empty()) {
    const auto [stream, start] = chunks_.extract(chunks_.begin()).value();
    chunk_store_.emplace(context_, stream_ = stream, start + kChunkPositions, start);
  }
  if (chunk_store_)
    chunk_store_->poll(stream_ == kLogStream ? context_.members : context_.placement.staying(stream_));
  if (!fetcher_.wanted() && !files_.empty()) fetcher_.fetch(files_.extract(files_.begin()).value());
  fetcher_.poll();
}

// The next inspection shows whether it worked. A page that nobody has whole stays, since a checkpoint may
// need it, and the archive may put its damaged copies together.
void Mender::hear(const FileFetcher::Attempt& attempt) {
  if (attempt.asked_all) fetcher_.give_up();
  if (!attempt.holders_lack_it || attempt.id.kind != FileId::Kind::kSnapshot) return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, id = attempt.id](Files& files) {
        drop_if_damaged(files, run, id);
        return true;
      },
      [](bool /*dropped*/, const std::string& /*error*/) {});
}

}  // namespace myelin
