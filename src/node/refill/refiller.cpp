#include "node/refill/refiller.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "control/repair/memory_budget.h"
#include "placement/memory.h"
#include "store/chunks.h"
#include "store/layout.h"

namespace myelin {
namespace {

// A keeper that has not asked for so long has what it wanted, or asks another node.
constexpr Nanos kLifeOfAWant = 3 * kSecond;
// It may only be waiting for its disk, and beginning again can take hours.
constexpr Nanos kLifeOfAnIdleJob = 15 * kSecond;
// For a sender's keepers to fetch what they lack, or to ask for it here.
constexpr Nanos kTimeForSenders = 5 * kSecond;

}  // namespace

void Refiller::receive(NodeId keeper, const msg::Read& read) {
  MYELIN_WELL_FORMED(read.stream != kLogStream && read.from >= context_.run->options.first_tick &&
                     read.from <= kMaxTick && read.from % kBlockTicks == 0);
  wants_[read.stream] = {keeper, read.from, wanted_at_ = context_.now};
}

void Refiller::answer(ModuleId module, Want& want) {
  if (context_.backlog(want.keeper, Channel::kPast) > 0) return;
  const std::vector<Bytes>& chunk = chunks_.at({module, want.chunk()});
  msg::Items answer{.stream = module,
                    .from = want.from,
                    .limit = want.chunk() + kChunkTicks,
                    .generation = context_.run->generation,
                    .refill = Refill::kUnderWay};
  const std::size_t most = context_.host.small_bytes(kAnswerBytesOverNetwork);
  for (std::size_t index = (want.from - want.chunk()) / kBlockTicks, bytes = 0;
       index < chunk.size() && bytes < most; ++index)
    bytes += answer.items.emplace_back(chunk[index]).size();
  context_.send(want.keeper, std::move(answer), Channel::kPast);
  want.answered = true;
}

bool Refiller::add_lacking_senders() {
  bool added = false;
  for (const auto& [sender, tap] : job_->awaited()) {
    if (tap->lacked_since() == kNever) continue;
    // What is here already only has to reach its keeper.
    const bool is_here = chunks_.contains({sender, round_down(tap->position(), kChunkTicks)});
    if ((wants_.contains(sender) && !is_here) || context_.reached(tap->lacked_since() + kTimeForSenders))
      added |= lacking_senders_.insert(sender).second;
  }
  return added;
}

std::string Refiller::obstacle(const std::vector<ModuleId>& parts) const {
  const Blueprint& run = *context_.run;
  double bytes = 0;
  for (const ModuleId part : parts) {
    if (list_pieces(run, part) > 0)
      return fmt::format("module {} has synapse lists", run.model.part_name(part));
    bytes += planned_bytes(run.model, run.wiring, run.plan, part);
  }
  const std::int64_t limit = context_.host.memory_limit();
  if (limit > 0 &&
      bytes > claimable_of(spare_bytes(run, run.wiring, context_.placement, context_.self, limit)))
    return fmt::format("that takes {:.0f} MB", bytes / 1e6);
  return {};
}

// The earliest go first, since the later ones may need their spikes.
void Refiller::begin_job() {
  job_.reset();
  Tick from = kMaxTick;
  for (const auto& [module, want] : wants_) from = has(module, want) ? from : std::min(from, want.chunk());
  std::vector<ModuleId> parts(lacking_senders_.begin(), lacking_senders_.end());
  for (const auto& [module, want] : wants_) {
    if (want.chunk() == from) parts.push_back(module);
  }
  if (from == kMaxTick) return;
  parts = with_unrecorded_senders(context_.run->model, context_.run->wiring, parts);
  if (const std::string cause = obstacle(parts); !cause.empty()) return refuse(parts, cause);
  spdlog::info("recomputing the record of {} from tick {}", name_parts(context_.run->model, parts), from);
  job_.emplace(context_, std::move(parts), from, std::bind_front(&Refiller::keep, this));
}

void Refiller::refuse(const std::vector<ModuleId>& parts, const std::string& cause) {
  spdlog::warn("cannot recompute the record of {}: {}", name_parts(context_.run->model, parts), cause);
  for (const ModuleId part : parts) {
    const auto want = wants_.extract(part);
    if (want.empty()) continue;
    context_.send(want.mapped().keeper,
                  msg::Items{.stream = part, .from = want.mapped().from, .refill = Refill::kRefused},
                  Channel::kPast);
  }
  lacking_senders_.clear();
  job_.reset();
}

// No keeper is left behind by more than the chunks that are held.
bool Refiller::is_next_chunk_wanted() const {
  bool wanted = false;
  for (const auto& [module, want] : wants_) {
    if (has(module, want) && want.chunk() + kChunkTicks < job_->next_chunk()) return false;
    wanted |= !has(module, want) && job_->will_give(module, want.chunk());
  }
  return wanted && unwritten_ == 0;
}

void Refiller::poll() {
  if (wants_.empty() && !job_ && chunks_.empty()) return;
  std::erase_if(wants_, [&](const auto& want) { return context_.reached(want.second.asked + kLifeOfAWant); });
  if (context_.reached(wanted_at_ + kLifeOfAnIdleJob)) {
    job_.reset();
    chunks_.clear();
    lacking_senders_.clear();
  }
  bool any_open = false;
  bool any_served = false;
  for (auto& [module, want] : wants_) {
    const bool held = has(module, want);
    if (held && !want.answered) answer(module, want);
    any_open |= !held;
    any_served |= job_ && (held ? job_->will_give(module, want.chunk() + 2 * kChunkTicks)
                                : job_->will_give(module, want.chunk()));
  }
  if (job_ && !job_->failure().empty())
    return refuse(std::vector(job_->parts()), std::string(job_->failure()));
  if (any_open && (!any_served || add_lacking_senders())) begin_job();
  if (job_) job_->poll(is_next_chunk_wanted());
}

void Refiller::keep(Retracing::Yield yield) {
  std::set<ModuleId> renewed;  // one digest may confirm several chunks
  for (const std::vector<BlockPtr>& blocks : yield.chunks) {
    const ModuleId module = blocks.front()->module;
    const Tick start = blocks.front()->from;
    if (!wants_.contains(module) && !lacking_senders_.contains(module) &&
        !chunks_.contains({module, start - kChunkTicks}))
      continue;
    if (renewed.insert(module).second) {
      std::erase_if(chunks_, [&](const auto& held) {
        return held.first.first == module && held.first.second != start - kChunkTicks;
      });
    }
    std::vector<Bytes>& items = chunks_[{module, start}];
    for (const BlockPtr& block : blocks) items.push_back(block->record);
  }
  // The keepers fetch these like any that they lack.
  const RunId run = context_.run->id;
  for (const PageFilePtr& page : yield.pages) {
    if (wants_.contains(page->id.module))
      store([run, page](Files& files) { write_module_file(files, run, page->id, whole_file(*page)); });
  }
  for (auto& kept : yield.snapshots) {
    const ModuleId module = kept.second.checkpoint->module;
    if (!wants_.contains(module)) continue;
    store([run, module, kept = std::move(kept)](Files& files) {
      if (!files.exists(layout::snapshot(run, module, kept.first)))
        write_snapshot(files, run, kept.first, kept.second);
    });
  }
}

void Refiller::store(std::function<void(Files&)> write) {
  ++unwritten_;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [write = std::move(write)](Files& files) {
        write(files);
        return true;
      },
      [this](bool /*written*/, const std::string& error) {
        --unwritten_;
        if (!error.empty()) spdlog::error("cannot keep a recomputed snapshot: {}", error);
      });
}

}  // namespace myelin
