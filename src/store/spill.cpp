#include "store/spill.h"

#include "store/log_segments.h"

namespace myelin {
namespace {

// A malformed one stays as it is, for whoever uses it to refuse.
Bytes only_spikes(const Bytes& record) {
  try {
    RecordBlock whole = decode_record_block(record);
    return encode_record_block({whole.digest, std::move(whole.spikes)});
  } catch (const DecodeError&) {
    return record;
  }
}

}  // namespace

BlockPtr spill(const Block& block, SpilledBlock place) {
  auto rest = std::make_shared<Block>(block);
  rest->spilled = std::make_shared<SpilledBlock>(std::move(place));
  rest->record = Bytes();
  rest->unrecorded = Bytes();
  rest->intake.clear();
  rest->spilled_bytes += block.bytes() - rest->bytes();
  return rest;
}

BlockPtr unspill(Files& files, const BlockPtr& block) {
  if (!is_spilled(block)) return block;
  const auto& [file, offset, size] = *block->spilled;
  try {
    BlockPtr whole = read_block(files, file->run, {{file, &file->path}, offset, size});
    if (whole && key_of(whole) == key_of(block) && whole->digest == block->digest) return whole;
    throw DiskError(file->path + " is damaged, or has been removed");
  } catch (const DiskError&) {
    file->failed = true;
    throw;
  }
}

void unspill(Files& files, std::vector<BlockPtr>& blocks) {
  for (BlockPtr& block : blocks) block = unspill(files, block);
}

BlockPtr with_spikes(Files& files, const BlockPtr& block, bool with_intake) {
  if (!is_spilled(block)) return block;
  auto recalled = std::make_shared<Block>(*unspill(files, block));
  recalled->record = only_spikes(recalled->record);
  if (!with_intake) recalled->intake.clear();
  return recalled;
}

}  // namespace myelin
