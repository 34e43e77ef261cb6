#include "store/snapshot_store.h"

#include <spdlog/spdlog.h>

#include "store/layout.h"
#include "store/patience.h"
#include "store/spill.h"

namespace myelin {

SnapshotStore::SnapshotStore(RunContext& context, ModuleId module)
    : context_(context),
      module_(module),
      fetcher_(context, kAnswerTime, std::bind_front(&SnapshotStore::hear, this)) {}

Tick SnapshotStore::write_from(const Tail& tail, Tick confirmed) {
  const RunOptions& options = context_.run->options;
  for (; next_ < options.snapshots.size(); ++next_) {
    const Tick base = snapshot_base(options, options.snapshots[next_]);
    if (confirmed < options.snapshots[next_] || writing_ || !context_.reached(retry_at_)) return base;
    if (auto snapshot = snapshot_to_keep(options, tail, next_)) {
      write(std::move(*snapshot));
      return base;
    }
    error_.clear();
    unchecked_.insert(next_);
  }
  return kMaxTick;
}

bool SnapshotStore::lags(Tick confirmed) const {
  const std::vector<Tick>& ticks = context_.run->options.snapshots;
  return next_ + 1 < ticks.size() && ticks[next_ + 1] <= confirmed;
}

std::size_t SnapshotStore::bytes_waiting(const Tail& tail) const {
  const std::vector<Tick>& ticks = context_.run->options.snapshots;
  const std::size_t begun = std::ranges::upper_bound(ticks, tail.end() + kLongestReach) - ticks.begin();
  return (begun - std::min<std::size_t>(begun, next_ + 2)) * tail.checkpoints().back()->state.size();
}

void SnapshotStore::write(Snapshot snapshot) {
  writing_ = true;
  const bool paged = !snapshot.checkpoint->pages.empty();
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, number = next_, snapshot = std::move(snapshot)](Files& files) {
        try {
          Snapshot whole = snapshot;
          unspill(files, whole.blocks);
          write_snapshot(files, run, number, whole);
        } catch (const DiskError& error) {
          return std::string(error.what());
        }
        return std::string();
      },
      [this, paged](const std::string& disk_error, const std::string& refusal) {
        writing_ = false;
        if (error_.empty() && !(disk_error + refusal).empty())
          spdlog::error("cannot keep a snapshot: {}{}", disk_error, refusal);
        error_ = disk_error;
        if (!error_.empty()) {
          retry_at_ = context_.host.now() + kRetryTime;
          return;
        }
        if (paged) unchecked_.insert(next_);
        ++next_;
      });
}

void SnapshotStore::doubt(std::uint32_t number) {
  if (number < next_) unchecked_.insert(number);
}

void SnapshotStore::doubt_all() {
  for (std::uint32_t number = 0; number < next_; ++number) doubt(number);
}

void SnapshotStore::complete(Tick until) {
  if (!postponed_.empty() && context_.reached(postponed_until_)) {
    unchecked_.insert(postponed_.begin(), postponed_.end());
    postponed_.clear();
    ++rounds_;
  }
  if (!fetcher_.wanted() && !in_archive_ && !unchecked_.empty() &&
      context_.run->options.snapshots[*unchecked_.begin()] <= until)
    check(unchecked_.extract(unchecked_.begin()).value());
  context_.wake_at(archive_.poll());
  fetcher_.poll();
}

void SnapshotStore::check(std::uint32_t number) {
  if (!context_.run->options.archive_replicated) return fetch(number);
  in_archive_ = true;
  archive_.run(
      ArchivePlace::of(*context_.run),
      [module = module_, number](Files& /*own*/, ArchiveFolder& archive) {
        return archive.of_snapshot(number).exists(layout::snapshot(archive.place().run, module, number));
      },
      [this, number](bool archived, const std::string& /*error*/) {
        in_archive_ = false;
        if (!archived) fetch(number);
      });
}

void SnapshotStore::fetch(std::uint32_t number) {
  checking_ = number;
  if (context_.refiller != kNoNode) fetcher_.fetch_from(context_.refiller);
  pages_ = std::make_shared<std::vector<FileId>>();
  const FileId id{FileId::Kind::kSnapshot, module_, number};
  if (!learns(*context_.run, module_)) return fetcher_.fetch(id);
  fetcher_.fetch(id, [run = context_.run, module = module_, number, pages = pages_](ByteView file) {
    const CheckpointPtr checkpoint =
        open_snapshot_file(file, *run, module, number).value_or(Snapshot()).checkpoint;
    for (std::size_t page = 0; checkpoint && page < checkpoint->pages.size(); ++page)
      pages->push_back(page_of(run->options, *checkpoint, page));
  });
}

void SnapshotStore::hear(const FileFetcher::Attempt& attempt) {
  constexpr unsigned kMostDoublings = 4;
  if (!attempt.found && !attempt.asked_all) return;
  if (!attempt.found) {
    fetcher_.give_up();
    if (postponed_.empty())
      postponed_until_ = context_.host.now() + (kRetryTime << std::min(rounds_, kMostDoublings));
    postponed_.insert(checking_);
  }
  if (pages_->empty()) {
    if (postponed_.empty() && unchecked_.empty()) rounds_ = 0;
    return;
  }
  fetcher_.fetch(pages_->back());
  pages_->pop_back();
}

}  // namespace myelin
