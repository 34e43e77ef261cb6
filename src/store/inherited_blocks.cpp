#include "store/inherited_blocks.h"

#include "store/snapshots.h"

namespace myelin {

Tick record_only_limit(const RunOptions& options) {
  if (options.edited) return options.first_tick;
  return snapshot_base(options, options.forked_at.value_or(options.first_tick));
}

Tail empty_tail(const RunOptions& options, ModuleId module) {
  Tail tail = Tail::at_first_tick(module, options.first_tick);
  if (record_only_limit(options) > options.first_tick) tail.disown_first_state();
  return tail;
}

Tick first_whole_block(const RunOptions& options, const Tail& tail) {
  return std::max(tail.start(), std::min(tail.base(), record_only_limit(options)));
}

bool is_record_only(const RunOptions& options, const Block& block) {
  return block.from < record_only_limit(options) && std::ranges::max(block.spikes) == 0 &&
         !decode_record_block(block.record).spikes.empty();
}

}  // namespace myelin
