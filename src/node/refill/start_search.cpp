#include "node/refill/start_search.h"

#include "store/patience.h"

namespace myelin {

StartSearch::StartSearch(RunContext& context, std::vector<ModuleId> parts, Tick latest)
    : context_(context),
      parts_(std::move(parts)),
      number_(std::ranges::upper_bound(context.run->options.snapshots, latest) -
              context.run->options.snapshots.begin() - 1),
      fetcher_(context, kAnswerTime, std::bind_front(&StartSearch::hear, this)) {
  fetch_next();
}

bool StartSearch::receive(NodeId from, msg::FileCopy& file) {
  if (fetcher_.wanted() != file.id) return false;
  fetcher_.receive(from, file);
  return true;
}

void StartSearch::fetch_next() {
  if (next_->snapshot && next_->pages.size() == next_->snapshot->checkpoint->pages.size()) {
    found_.push_back(*std::exchange(next_->snapshot, std::nullopt));
    found_.back().pages = [fetched = next_](std::size_t index) { return fetched->pages.at(index); };
    next_ = std::make_shared<Fetched>();
  }
  if (done()) return;
  if (next_->snapshot) {
    return fetcher_.fetch(
        page_of(context_.run->options, *next_->snapshot->checkpoint, next_->pages.size()),
        [next = next_](ByteView file) { next->pages.emplace_back(file.begin(), file.end()); });
  }
  const FileId id{FileId::Kind::kSnapshot, parts_[found_.size()], number_};
  fetcher_.fetch(id, [run = context_.run, id, next = next_](ByteView file) {
    next->snapshot = open_snapshot_file(file, *run, id.module, id.number);
  });
}

void StartSearch::hear(const FileFetcher::Attempt& attempt) {
  if (attempt.found && next_->snapshot) return fetch_next();
  if (!attempt.found && !attempt.asked_all && fetcher_.error().empty()) return;
  fetcher_.give_up();
  number_ -= std::exchange(stride_, 2 * stride_);
  found_.clear();
  next_ = std::make_shared<Fetched>();
  fetch_next();
}

}  // namespace myelin
