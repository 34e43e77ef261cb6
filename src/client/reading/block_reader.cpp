#include "client/block_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"

namespace myelin {

BlockReader::BlockReader(const RunFolder& folder, std::vector<ModuleId> modules, const Selection& selection)
    : reader_(folder, selection.follow, selection.to),
      modules_(std::move(modules)),
      next_(std::max(selection.from, first_live_tick(*folder.setup()))) {
  const Tick to = selection.follow ? selection.to : std::min(selection.to, reader_.progress().saved);
  for (const ModuleId module : modules_) cursors_.push_back({reader_.open({module, next_, to})});
}

BlockReader::BlockReader(StreamReader reader, std::vector<ModuleId> modules, Tick from, Tick to)
    : reader_(std::move(reader)), modules_(std::move(modules)), next_(from) {
  for (const ModuleId module : modules_) cursors_.push_back({reader_.open({module, from, to})});
}

bool BlockReader::wait(Nanos timeout) {
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::nanoseconds(std::min(timeout, kNever / 2));
  return std::ranges::all_of(cursors_, [&](const Cursor& cursor) {
    return next_ < cursor.piece.to ||
           reader_.wait(cursor.stream, (deadline - std::chrono::steady_clock::now()).count());
  });
}

bool BlockReader::next(BlockRow& row) {
  if (cursors_.empty()) return false;
  row.from = next_;
  row.to = row.first() + kBlockTicks;
  row.blocks.clear();
  for (Cursor& cursor : cursors_) {
    if (next_ >= cursor.piece.to) {
      cursor.piece = {};  // its memory goes before the next comes
      std::optional<ItemRange> piece = reader_.next(cursor.stream);
      if (!piece) return false;
      cursor.piece = std::move(*piece);
    }
    row.to = std::min(row.to, cursor.piece.to);
    const std::size_t index = next_ / kBlockTicks - cursor.piece.from / kBlockTicks;
    row.blocks.push_back(decode_record_block(cursor.piece.items[index]));
  }
  next_ = row.to;
  return true;
}

bool BlockReader::use_next(BlockRow& row, const std::function<void()>& use) {
  if (half_used_) throw RunError(fmt::format("this reader has failed in the ticks before {}", next_));
  if (!next(row)) return false;
  half_used_ = true;
  use();
  half_used_ = false;
  return true;
}

}  // namespace myelin
