#include "retrace/retracing.h"

#include "protocol/checks.h"

namespace myelin {
namespace {

// A node's thread for such jobs also builds its substitutes' modules.
constexpr int kBlocksAtOnce = 4;

}  // namespace

Retracing::Retracing(std::shared_ptr<const Blueprint> run, std::span<const ModuleId> parts, Tick tick,
                     std::vector<Snapshot> snapshots, unsigned threads)
    : run_(std::move(run)),
      first_(tick),
      snapshots_(std::move(snapshots)),
      group_(run_, parts, threads),
      samples_(*run_, group_.sensors(), tick),
      next_chunk_(round_up(tick, kChunkTicks)) {
  for (const ModuleId part : group_.computed()) tails_.try_emplace(part, *run_, part, next_chunk_);
  for (const auto& [stream, from] : streams()) lacking_.insert(stream);
}

std::map<StreamId, std::int64_t> Retracing::streams() const {
  std::map<StreamId, std::int64_t> streams{{kLogStream, 0}};
  for (const ModuleId sender : group_.senders())
    streams[sender] = ModuleGroup::first_heard(run_->options, first_);
  return streams;
}

void Retracing::take(StreamId stream, std::vector<Bytes> items, std::int64_t limit) {
  MYELIN_CHECK(lacking_.erase(stream) > 0);
  inflows_[stream] = {{std::move_iterator(items.begin()), std::move_iterator(items.end())}, limit};
}

bool Retracing::read_log(Tick saved, Tick to) {
  samples_.drop_before(group_.tick());
  for (std::deque<Bytes>& items = inflows_[kLogStream].items;
       last_mark_ < std::min(to, saved) || !samples_.reach(to); items.pop_front()) {
    if (items.empty()) return false;
    Entry entry = decode_entry(items.front());
    check_entry(*run_, entry);
    samples_.take(entry);
    entry::Save* save = checkable_save(run_->options, entry);
    if (save == nullptr) continue;
    last_mark_ = save->to;
    if (save->to > first_) marks_.push_back({.to = save->to, .digests = std::move(save->digests)});
  }
  return true;
}

bool Retracing::hear(ModuleId sender, Tick saved, Tick to) {
  auto& [items, limit] = inflows_[sender];
  for (; group_.heard_until(sender) < to; items.pop_front()) {
    const Tick end = std::min(group_.heard_until(sender) + kBlockTicks, to);
    if (items.empty() || computed_end(run_->options, limit) < std::min(end, saved)) return false;
    group_.hear(sender, decode_record_block(items.front()), end);
  }
  return true;
}

void Retracing::collect(Yield& yield) {
  for (auto& [part, tail] : tails_) {
    Stepper& stepper = group_.stepper(part);
    tail.take(stepper);
    PageFilePtr page = std::exchange(stepper.page, nullptr);
    if (page && page->id.kind == FileId::Kind::kKeptPage) yield.pages.push_back(std::move(page));
  }
  for (; !marks_.empty() && marks_.front().to <= group_.tick(); marks_.pop_front()) {
    const entry::Save& mark = marks_.front();
    for (auto& [part, tail] : tails_) {
      RetracedTail::Yield own = tail.confirm({mark.to, mark.digests[part]});
      std::ranges::move(own.chunks, std::back_inserter(yield.chunks));
      std::ranges::move(own.snapshots, std::back_inserter(yield.snapshots));
    }
    next_chunk_ = std::max(next_chunk_, round_down(mark.to, kChunkTicks));
  }
}

Retracing::Yield Retracing::advance(Tick saved, Parallel& parallel) {
  if (group_.tick() < 0) group_.begin(first_, std::exchange(snapshots_, {}), parallel);
  Yield yield;
  for (int blocks = 0; blocks < kBlocksAtOnce && yield.chunks.empty() && !spent(); ++blocks) {
    const Tick to = std::min(group_.tick() + kBlockTicks, computed_end(run_->options, saved));
    if (to <= group_.tick()) throw RunError("the input log has no digest for its last saved ticks");
    if (!read_log(saved, to)) lacking_.insert(kLogStream);
    for (const ModuleId sender : group_.senders()) {
      if (!hear(sender, saved, to)) lacking_.insert(sender);
    }
    if (!lacking_.empty()) break;
    group_.step_to(to, samples_, parallel);
    group_.end_blocks(parallel);
    collect(yield);
  }
  return yield;
}

}  // namespace myelin
