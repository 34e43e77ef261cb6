#include "store/list_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "store/module_files.h"
#include "store/patience.h"

namespace myelin {
namespace {

// Shorter than for a chunk, since saving may be waiting.
constexpr Nanos kPatience = 100 * kMillisecond;

}  // namespace

ListStore::ListStore(RunContext& context, ModuleId module)
    : context_(context),
      module_(module),
      pieces_(list_pieces(*context.run, module)),
      fetcher_(context, kPatience, std::bind_front(&ListStore::hear, this)) {
  go_to(0);
}

std::shared_ptr<const SynapseLists> ListStore::take() {
  if (!read_ && !fetcher_.on_disk()) {
    read_ = std::make_shared<SynapseLists>();
    go_to(0);
  }
  return next_ == pieces_ ? std::exchange(read_, nullptr) : nullptr;
}

void ListStore::doubt(std::int64_t piece) {
  if (piece >= intact_ || fetcher_.on_disk()) return;
  intact_ = piece;
  if (piece >= next_) return;
  read_.reset();
  go_to(piece);
}

void ListStore::discard() {
  if (pieces_ == 0 || std::ranges::count(context_.run->plan.homes[module_], context_.self) > 0) return;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run, module = module_](Files& files) {
        remove_lists(files, *run, module);
        return true;
      },
      [](bool /*removed*/, const std::string& /*error*/) {});
}

void ListStore::go_to(std::uint32_t piece) {
  next_ = piece;
  if (piece == pieces_) return;
  fetcher_.fetch({FileId::Kind::kList, module_, piece},
                 [run = context_.run, module = module_, piece, wanted = std::weak_ptr(read_)](ByteView file) {
                   if (const auto lists = wanted.lock()) join_list_file(*run, module, piece, file, *lists);
                 });
}

void ListStore::hear(const FileFetcher::Attempt& attempt) {
  if (attempt.found) {
    lost_since_ = kNever;
    go_to(next_ + 1);
    intact_ = std::max(intact_, next_);
    return;
  }
  intact_ = std::min(intact_, next_);
  // Before anything is saved, the command may still be handing the lists out.
  if (attempt.asked_all && std::exchange(had_state_, has_state_) && has_state_ && attempt.all_lack_it &&
      context_.running() && context_.progress.saved > context_.run->options.first_tick) {
    lost_since_ = std::min(lost_since_, context_.now);
    if (awaits_restoring(lost_since_, context_.restoring_at, context_.now)) return;
    context_.fail(fmt::format(
        "no node has a good copy of the synapse lists of module {}; `myelin resume` restores them",
        context_.run->model.part_name(module_)));
  }
}

}  // namespace myelin
