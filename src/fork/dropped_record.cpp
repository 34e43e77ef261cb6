#include "fork/dropped_record.h"

#include <ranges>
#include <thread>

#include "client/reading/dropped_ticks.h"
#include "fork/snapshot_search.h"
#include "platform/posix/compute_pool.h"
#include "retrace/retracing.h"

namespace myelin {
namespace {

// Their spikes have been dropped too.
std::vector<ModuleId> with_all_senders(const Wiring& wiring, std::vector<ModuleId> parts) {
  for (std::vector<ModuleId> more; !(more = senders_to(wiring, parts)).empty();)
    parts.insert(parts.end(), more.begin(), more.end());
  std::ranges::sort(parts);
  return parts;
}

class DroppedRecord final : public DroppedTicks {
 public:
  explicit DroppedRecord(RunFolder run) : run_(std::move(run)) {}

  std::optional<std::vector<Bytes>> approach(ModuleId module, Tick chunk,
                                             const std::set<ModuleId>& others) override {
    const Chunks& own = chunks_[module];
    if (const auto held = own.find(chunk); held != own.end()) {
      std::vector<Bytes> items(held->second.size());
      std::ranges::transform(held->second, items.begin(), &Block::record);
      return items;
    }
    try {
      if (!leads_to(module, chunk)) begin(others, chunk);
      advance(others);
    } catch (...) {
      retracing_.reset();
      throw;
    }
    return std::nullopt;
  }

 private:
  using Chunks = std::map<Tick, std::vector<BlockPtr>>;

  bool leads_to(ModuleId module, Tick chunk) const {
    return retracing_ && !retracing_->spent() && std::ranges::binary_search(parts_, module) &&
           chunk >= retracing_->next_chunk() && chunk + kChunkTicks <= reader_->progress().saved &&
           (chunk == sought_ || chunk == retracing_->next_chunk());
  }

  void begin(const std::set<ModuleId>& wanted, Tick chunk) {
    const RunOptions& options = blueprint_->options;
    retracing_.reset();
    log_.reset();
    reader_.emplace(run_, false, chunk + kChunkTicks);
    if (chunk + kChunkTicks > reader_->progress().saved)
      throw RunError("the nodes that answer have less of the run than it saved");
    parts_ = with_all_senders(blueprint_->wiring, {wanted.begin(), wanted.end()});
    sought_ = chunk;
    const NodeDisks disks = disks_of(run_);
    const ParentRecord record = record_of(*reader_, [] { return false; });
    Tick from = options.first_tick;
    std::vector<Snapshot> snapshots;
    for (const Tick tick : std::views::reverse(options.snapshots)) {
      auto found = tick <= chunk ? find_snapshots(*blueprint_, disks, record, tick, parts_) : std::nullopt;
      if (!found) continue;
      std::tie(from, snapshots) = std::pair(tick, std::move(*found));
      break;
    }
    retracing_.emplace(blueprint_, parts_, from, std::move(snapshots), pool_.width());
    log_ = reader_->open({kLogStream, 0, reader_->progress().entries});
  }

  void advance(const std::set<ModuleId>& wanted) {
    if (!retracing_->lacking().empty()) {
      std::optional<ItemRange> piece = reader_->next(log_);
      if (!piece) throw RunError("the nodes that answer have less of the input log than the run saved");
      retracing_->take(kLogStream, std::move(piece->items), piece->to);
    }
    // One digest may confirm several chunks.
    std::map<ModuleId, Chunks> fresh;
    for (std::vector<BlockPtr>& blocks : retracing_->advance(reader_->progress().saved, pool_).chunks) {
      const ModuleId module = blocks.front()->module;
      const Tick start = blocks.front()->from;
      if (wanted.contains(module) && start >= sought_) fresh[module][start] = std::move(blocks);
    }
    for (auto& [module, chunks] : fresh) chunks_[module] = std::move(chunks);
  }

  const RunFolder run_;
  const std::shared_ptr<const Blueprint> blueprint_ = std::make_shared<Blueprint>(*run_.setup());
  posix::ComputePool pool_{std::max(std::thread::hardware_concurrency(), 1U)};
  std::optional<StreamReader> reader_;
  StreamReader::Handle log_;
  std::vector<ModuleId> parts_;
  Tick sought_ = 0;  // the first chunk that was asked for
  std::optional<Retracing> retracing_;
  std::map<ModuleId, Chunks> chunks_;  // those of each that were confirmed last
};

}  // namespace

void recompute_dropped_ticks() {
  DroppedTicks::make = [](const RunFolder& run) -> std::unique_ptr<DroppedTicks> {
    return std::make_unique<DroppedRecord>(run);
  };
}

}  // namespace myelin
