#include "fork/inherited_log.h"

#include <utility>

namespace myelin {

InheritedLog::InheritedLog(const Setup& fork, const std::vector<Snapshot>& snapshots, Store store)
    : snapshots_(snapshots),
      store_(std::move(store)),
      at_(fork.options.forked_at.value()),
      ledger_(fork),
      log_{.members = fork.plan.members},
      sealed_(ledger_.progress().sealed) {}

void InheritedLog::take(Entry entry) {
  if (auto* seal = std::get_if<entry::Seal>(&entry)) return take_seal(std::move(*seal));
  const auto* save = std::get_if<entry::Save>(&entry);
  if (ledger_.progress().saved == saved_) return;
  if (save != nullptr) take_save(*save);
  // Fillers keep a chunk of large entries small.
  if (std::holds_alternative<std::monostate>(entry)) append(entry);
}

void InheritedLog::take_seal(entry::Seal seal) {
  for (const std::uint32_t sensor : seal.sensors(sealed_.size())) sealed_[sensor] = seal.to;
  seal.from = std::min(seal.from, at_);
  seal.to = std::min(seal.to, at_);
  seal.refused.clear();
  for (auto* samples : {&seal.accepted, &seal.late})
    std::erase_if(*samples, [&](const PackedSample& sample) { return sample.tick >= at_; });
  std::erase_if(seal.traces, [&](const SampleTrace& trace) { return trace.tick >= at_; });
  if (seal.from < seal.to || !seal.accepted.empty() || !seal.late.empty()) append(std::move(seal));
}

void InheritedLog::take_save(const entry::Save& save) {
  entry::Save kept{
      .from = save.from, .to = std::min(save.to, saved_), .activity = save.activity, .digests = save.digests};
  kept.spikes_by_block = save.spikes_by_block;
  if (save.to > saved_ && !kept.spikes_by_block.empty())
    kept.spikes_by_block.resize(saved_ / kBlockTicks - save.from / kBlockTicks);
  for (ModuleId module = 0; save.to > saved_ && module < snapshots_.size(); ++module) {
    for (const BlockPtr& block : snapshots_[module].blocks) {
      if (block->to() == saved_) kept.digests.at(module) = block->digest;
      for (Tick tick = std::max(block->from, saved_); tick < std::min(block->to(), save.to); ++tick) {
        kept.activity.spikes -= block->spikes[tick - block->from];
        kept.activity.link_spikes -= block->link_spikes[tick - block->from];
        kept.activity.synaptic_events -= block->synaptic_events[tick - block->from];
      }
    }
  }
  append(kept);
}

void InheritedLog::append(const Entry& entry) {
  ledger_.apply(entry);
  log_.entries.push_back(encode_entry(entry));
  if (std::ssize(log_.entries) < kChunkPositions) return;
  store_(archive::PutChunk{kLogStream, log_.first, std::exchange(log_.entries, {})});
  log_.first += kChunkPositions;
  log_.snapshot = ledger_.snapshot();
}

void InheritedLog::finish(std::span<const entry::Seal> planned) {
  // A run that has stopped may have saved more ticks than it sealed. Those have no samples.
  for (std::uint32_t sensor = 0; sensor < sealed_.size(); ++sensor) {
    if (sealed_[sensor] < at_) append(entry::Seal{sensor, sealed_[sensor], at_});
  }
  for (const entry::Seal& seal : planned) append(seal);
  store_(archive::PutLog{std::move(log_)});
}

}  // namespace myelin
