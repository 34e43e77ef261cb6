#include "node/refill/refill_job.h"

namespace myelin {

RefillJob::RefillJob(RunContext& context, std::vector<ModuleId> parts, Tick from, Take take)
    : context_(context), parts_(std::move(parts)), take_(std::move(take)), next_chunk_(from) {
  search_.emplace(context, parts_, from);
}

RefillJob::~RefillJob() {
  if (retracing_)
    context_.host.compute(kAside, [freed = std::move(retracing_)](Parallel& /*parallel*/) {}, [] {});
}

bool RefillJob::receive(NodeId from, msg::Items& items) {
  const auto tap = taps_.find(items.stream);
  return tap != taps_.end() && tap->second.receive(from, items);
}

std::map<StreamId, const StreamTap*> RefillJob::awaited() const {
  std::map<StreamId, const StreamTap*> streams;
  if (!retracing_ || computing_) return streams;
  for (const StreamId stream : retracing_->lacking()) streams[stream] = &taps_.at(stream);
  return streams;
}

void RefillJob::begin() {
  retracing_ = std::make_shared<Retracing>(context_.run, parts_, search_->tick(), search_->take(),
                                           context_.run->nodes[context_.self].threads);
  search_.reset();
  for (const auto& [stream, from] : retracing_->streams()) taps_.try_emplace(stream, context_, stream, from);
}

void RefillJob::poll(bool wanted) {
  if (search_) search_->done() ? begin() : search_->poll();
  if (!retracing_ || spent_ || !failure_.empty()) return;
  for (const auto& [stream, awaited_tap] : awaited()) {
    if (auto piece = taps_.at(stream).take()) retracing_->take(stream, std::move(piece->items), piece->limit);
  }
  for (auto& [stream, tap] : taps_) tap.poll();
  if (wanted && !computing_ && retracing_->lacking().empty() &&
      next_chunk_ + kChunkTicks <= context_.progress.saved)
    compute();
}

void RefillJob::compute() {
  computing_ = true;
  const auto outcome = std::make_shared<std::pair<Retracing::Yield, std::string>>();
  context_.host.compute(
      kAside,
      [outcome, retracing = retracing_, saved = context_.progress.saved](Parallel& parallel) {
        outcome->second = Stepper::failure_of([&] { outcome->first = retracing->advance(saved, parallel); });
      },
      lifeline_.guard([this, outcome] {
        computing_ = false;
        failure_ = outcome->second;
        spent_ = retracing_->spent();
        next_chunk_ = std::max(next_chunk_, retracing_->next_chunk());
        take_(std::move(outcome->first));
      }));
}

}  // namespace myelin
