#include "store/page_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "store/module_files.h"
#include "store/patience.h"

namespace myelin {
namespace {

// One can be read, one sent and one synced at a time. More would only hold up the blocks that saving waits
// for.
constexpr Tick kFetchesAtOnce = 3;
constexpr unsigned kMostSilences = 10 * kFetchesAtOnce;
constexpr Nanos kLoanTime = 3 * kSecond;

}  // namespace

PageStore::PageStore(RunContext& context, ModuleId module, std::vector<Tick> held)
    : context_(context), module_(module), held_(std::move(held)) {
  if (learns(*context.run, module)) context.host.expect_large_buffers();
}

void PageStore::write(const PageFilePtr& page) {
  ++waiting_;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, page](Files& files) {
        const Bytes sums = sector_sums(*page);
        std::vector<ByteView> parts(page->parts.begin(), page->parts.end());
        parts.emplace_back(sums);
        files.replace_with_parts(path_of(run, page->id), parts);
        return true;
      },
      [this, page](bool written, const std::string& error) {
        --waiting_;
        if (written) {
          hold(page->id.number);
          if (failed_.empty()) error_.clear();
          return;
        }
        if (error_.empty()) spdlog::error("a page of a checkpoint could not be stored: {}", error);
        error_ = error;
        failed_.push_back(page);
        retry_at_ = context_.host.now() + kRetryTime;
      });
}

void PageStore::read(const FileId& id, std::function<void(Bytes)> done) {
  const auto file = std::make_shared<Bytes>();
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, id, file](Files& files) {
        return !(*file = read_durable_file(files, run, id)).empty();
      },
      [this, id, file, done = std::move(done)](bool found, const std::string& /*error*/) {
        if (!found) doubt(id);
        done(std::move(*file));
      });
}

void PageStore::hold(Tick page) {
  if (!has(page)) held_.insert(std::ranges::lower_bound(held_, page), page);
}

std::size_t PageStore::lacking(const Checkpoint& checkpoint) const {
  if (checkpoint.pages.empty()) return 0;
  return checkpoint.pages.size() - std::distance(std::ranges::lower_bound(held_, sweep_start(checkpoint)),
                                                 std::ranges::upper_bound(held_, checkpoint.tick));
}

CheckpointPtr PageStore::whole_by(const Tail& tail, Tick tick) const {
  CheckpointPtr found = tail.checkpoint_by(tick);
  while (found && lacking(*found) > 0) found = tail.checkpoint_by(found->tick - 1);
  return found;
}

Tick PageStore::settled() const {
  return latest_base(context_.run->options.first_tick, context_.progress.saved);
}

bool PageStore::lost(const Tail& tail) const {
  return !setbacks_.empty() && std::ranges::all_of(tail.checkpoints(), [&](const CheckpointPtr& checkpoint) {
    if (checkpoint->tick > settled()) return true;
    const auto found = setbacks_.find(checkpoint->tick);
    return found != setbacks_.end() &&
           std::ranges::any_of(found->second.denied, [&](Tick page) { return !has(page); });
  });
}

const std::string& PageStore::error() const {
  const auto failed = [](const FileFetcher& fetcher) { return fetcher.wanted() && !fetcher.error().empty(); };
  const auto found = std::ranges::find_if(fetchers_, failed);
  return found == fetchers_.end() ? error_ : found->error();
}

void PageStore::doubt(const FileId& id) { std::erase(held_, id.number); }

void PageStore::lend(NodeId to, const FileId& id) {
  lent_[to] = {id.number - kFetchesAtOnce * kBlockTicks, context_.now + kLoanTime};
}

void PageStore::discard() {
  if (learns(*context_.run, module_)) remove_before(kMaxTick);
}

void PageStore::fetch_from(NodeId source) {
  source_ = source;
  for (FileFetcher& fetcher : fetchers_) fetcher.fetch_from(source);
}

void PageStore::receive(NodeId from, msg::FileCopy& answer) {
  const auto asker = std::ranges::find(fetchers_, std::optional(answer.id), &FileFetcher::wanted);
  if (asker != fetchers_.end()) asker->receive(from, answer);
}

void PageStore::poll(const Tail& tail, bool held, std::optional<Tick> computed) {
  if (!failed_.empty() && context_.reached(retry_at_)) {
    for (const PageFilePtr& page : std::exchange(failed_, {})) write(page);
  }
  if (!tail.has_pages()) return target_.reset();
  if (to_survey_.empty() && (doubted_ || !surveyed_)) {
    for (const CheckpointPtr& checkpoint : std::views::reverse(tail.checkpoints())) {
      for (std::size_t page = 0; page < checkpoint->pages.size(); ++page) {
        const FileId id = page_of(context_.run->options, *checkpoint, page);
        if (doubted_ || !has(id)) to_survey_.push_back(id);
      }
    }
    surveyed_ = true;
    doubted_ = false;
    survey();
  }
  remove_old(tail);
  const CheckpointPtr begun = std::exchange(target_, nullptr);
  if (held && to_survey_.empty()) choose_target(tail, begun, computed);
  // Nobody waits for a reserve's pages, nor for those of a stand-in that can vouch for ticks already.
  const bool stands_in = role() == HolderRole::kExtra && !computed && whole_by(tail, settled());
  fetch(role() == HolderRole::kNone || stands_in);
}

// One at a time, so that new pages do not wait behind them all.
void PageStore::survey() {
  if (to_survey_.empty()) return;
  read(to_survey_.front(), [this](const Bytes& file) {
    if (!file.empty()) hold(to_survey_.front().number);
    to_survey_.pop_front();
    survey();
  });
}

// It stays with the one that it has begun, unless nobody gives it that one's pages.
void PageStore::choose_target(const Tail& tail, const CheckpointPtr& begun, std::optional<Tick> computed) {
  const CheckpointPtr whole = whole_by(tail, settled());
  const auto cost = [&](const Checkpoint& checkpoint) {
    const auto found = setbacks_.find(checkpoint.tick);
    return std::tuple(found == setbacks_.end() ? 0 : found->second.rounds, lacking(checkpoint),
                      &checkpoint != begun.get());
  };
  for (const CheckpointPtr& checkpoint : tail.checkpoints()) {
    if (checkpoint->tick > settled() || checkpoint->pages.empty()) continue;
    // A snapshot's pages would stay on a reserve's disk for good.
    if (role() == HolderRole::kNone &&
        page_of(context_.run->options, *checkpoint, 0).kind == FileId::Kind::kKeptPage)
      continue;
    // Its own runner makes them sooner than they would come, unless it is far behind.
    const Tick period = Sweeps(context_.run->options, module_, checkpoint->pages.size()).period();
    const bool own = computed && (waiting() > 0 || *computed <= checkpoint->tick) &&
                     checkpoint->tick < *computed + 2 * period;
    if (whole && (checkpoint->tick <= whole->tick || own)) continue;
    if (!target_ || cost(*checkpoint) <= cost(*target_)) target_ = checkpoint;
  }
}

void PageStore::fetch(bool trickles) {
  while (target_ && std::ssize(fetchers_) < kFetchesAtOnce)
    fetchers_.emplace_back(context_, kAnswerTime, std::bind_front(&PageStore::hear, this))
        .fetch_from(source_);
  for (FileFetcher& fetcher : fetchers_) {
    const Tick page = fetcher.wanted().value_or(FileId{}).number;
    if (!target_ || page < sweep_start(*target_) || page > target_->tick || has(page)) fetcher.give_up();
  }
  std::size_t page = 0;
  const Homes holders = context_.placement.staying(module_);
  for (std::size_t index = 0; FileFetcher & fetcher : fetchers_) {
    // Blocks trickle behind the pages, so each holder sends one at a time.
    const bool is_used = target_ && (!trickles || index < holders.size());
    if (is_used && trickles) fetcher.fetch_from(holders[index++]);
    for (; is_used && !fetcher.wanted() && !fetcher.on_disk() && page < target_->pages.size(); ++page) {
      const FileId id = page_of(context_.run->options, *target_, page);
      if (!has(id) && std::ranges::count(fetchers_, std::optional(id), &FileFetcher::wanted) == 0)
        fetcher.fetch(id);
    }
    fetcher.trickle(trickles);
    fetcher.poll();
  }
}

void PageStore::hear(const FileFetcher::Attempt& attempt) {
  if (attempt.found) hold(attempt.id.number);
  if (!target_ || !(attempt.found || attempt.asked_all)) return;
  Setbacks& setbacks = setbacks_[target_->tick];
  // An answer may be waiting behind the twin's own writes, and another checkpoint's would wait no less.
  setbacks.silences = !attempt.found && attempt.unanswered ? setbacks.silences + 1 : 0;
  if (setbacks.silences % kMostSilences == 0) setbacks.rounds = attempt.found ? 0 : setbacks.rounds + 1;
  setbacks.denied.erase(attempt.id.number);
  if (attempt.holders_lack_it) setbacks.denied.insert(attempt.id.number);
}

void PageStore::remove_old(const Tail& tail) {
  if (tail.base() == kMaxTick) return;
  Tick needed = sweep_start(*tail.checkpoints().front());
  // A tail that replaces another may begin earlier.
  removed_before_ = std::min(removed_before_, needed);
  // Until its base is whole, older pages may be all that the other holder could go back to.
  if (lacking(*tail.checkpoints().front()) > 0) return;
  setbacks_.erase(setbacks_.begin(), setbacks_.upper_bound(tail.base()));
  std::erase_if(lent_, [&](const auto& loan) { return context_.reached(loan.second.second); });
  for (const auto& [node, loan] : lent_) needed = std::min(needed, loan.first);
  if (needed > removed_before_) remove_before(needed);
}

void PageStore::remove_before(Tick tick) {
  removed_before_ = tick;
  held_.erase(held_.begin(), std::ranges::lower_bound(held_, tick));
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, module = module_, tick](Files& files) {
        remove_pages_before(files, run, module, tick);
        return true;
      },
      // What is left goes with the next.
      [this, tick](bool /*removed*/, const std::string& /*error*/) {
        held_.erase(held_.begin(), std::ranges::lower_bound(held_, tick));
      });
}

}  // namespace myelin
